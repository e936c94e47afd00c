package load

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// The mix may be of many assets. Dollars have half of its moves, the first other asset 35%, and the
// rest share what is left by Zipf's law. Each is held by the busiest users, so many that there is a purse for each user in all.
const (
	dollarShare, secondShare = 0.5, 0.35
	leastHolders             = 4

	// One in so many transfers of another asset goes to any user, and so may open a purse. Only the richest pay for that.
	openingOneIn, openers = 20, 100
)

// Issuer is the key that mints every asset of a seed. Like Secret, it is for tests only.
func Issuer(seed uint64) ed25519.PrivateKey { return Secret(seed, 0) }

// Listings are the plan's assets other than dollars, as a genesis must list them.
func (p Plan) Listings() (all []chain.Listing) {
	issuer := chain.KeyOf(Issuer(p.Seed))
	for number := 1; number < p.Assets; number++ {
		all = append(all, chain.Listing{Symbol: fmt.Sprint("A", number), Decimals: uint8(number % 9), Issuer: issuer})
	}
	return all
}

// assetShares has, for each asset, the weight of those up to it.
func (p Plan) assetShares() zipf {
	shares := zipf{dollarShare, dollarShare + secondShare}[:min(max(p.Assets, 1), 2)]
	rest := newZipf(max(p.Assets-2, 0), 1)
	for _, sum := range rest {
		shares = append(shares, dollarShare+secondShare+(1-dollarShare-secondShare)*sum/rest[len(rest)-1])
	}
	return shares
}

// holders is how many users have a purse of each asset. They are those of the first ranks.
func (p Plan) holders() []int {
	counts, shares := []int{p.Accounts}, p.assetShares()
	for i := 1; i < len(shares); i++ {
		count := math.Round(float64(p.Accounts) * (shares[i] - shares[i-1]) / (1 - dollarShare))
		counts = append(counts, min(max(int(count), leastHolders), p.Accounts))
	}
	return counts
}

// Purses are those of the plan's Users. Each holds as many units as its user has cents.
func (p Plan) Purses(users []genesis.Account) (purses []genesis.Account) {
	for asset, count := range p.holders()[1:] {
		for rank := range count {
			purse := users[p.user(rank)]
			purse.Asset = chain.AssetNumber(asset + 1)
			purses = append(purses, purse)
		}
	}
	return purses
}

// mixedAsset is one in which the mix moves money.
type mixedAsset struct {
	id      chain.AssetID
	holders int
	hot     *rand.Zipf // over their ranks
}

func (p Plan) mixedAssets(random *rand.Rand) (all []mixedAsset) {
	ids, counts := []chain.AssetID{{}}, slices.Replace(p.holders(), 0, 1, p.users())
	for _, l := range p.Listings() {
		ids = append(ids, l.ID())
	}
	for i, count := range counts {
		all = append(all, mixedAsset{ids[i], count, rand.NewZipf(random, mixSkew, 1, uint64(count-1))})
	}
	return all
}

// drawRun is a withdrawal by any holder of an asset, of half of what it began with.
func (m *mixer) drawRun(asset mixedAsset) *request {
	r := m.newRequest(withdrawal, m.user(m.draws.IntN(asset.holders)))
	user := m.accounts[r.from]
	r.move = chain.WithSum(chain.Withdraw{To: user.Key}, chain.Sum{Asset: asset.id, Units: user.Kestrel / 2})
	return r
}
