package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// What users hold at genesis, in cents. The busiest are also the richest, so
// that they can cover their share of a bank run and its fees.
const (
	leastBalance  = 10_00
	medianBalance = 200_00
	topBalance    = 100_000_000_00 // extra, divided by the user's rank
	ledgerDivisor = 4              // a user's ledger balance is this much smaller
)

// Secret is the key of the i'th user. Anyone who knows the seed has it, so it
// is for tests only.
func Secret(seed uint64, i int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(keySeed(seed, i)) }

func keySeed(seed uint64, i int) []byte {
	material := wire.Writer("kestrel load user\x00")
	material.U64(seed)
	material.U64(uint64(i))
	digest := sha256.Sum256(material)
	return digest[:]
}

// Accounts are n users with their money. A genesis lists them first.
func Accounts(seed uint64, n int) []genesis.Account {
	accounts := make([]genesis.Account, n)
	random := rand.New(rand.NewPCG(seed, 0))
	for rank := range n {
		balance := leastBalance + lognormal(random, medianBalance) + topBalance/uint64(rank+1)
		accounts[userOfRank(rank, n)] = genesis.Account{Ledger: balance / ledgerDivisor, Kestrel: balance}
	}
	var wg sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for w := range workers {
		wg.Go(func() {
			for i := n * w / workers; i < n*(w+1)/workers; i++ {
				accounts[i].Key = chain.KeyOf(Secret(seed, i))
			}
		})
	}
	wg.Wait()
	return accounts
}

// Users are the plan's Accounts, with money for their tips too.
func (p Plan) Users() []genesis.Account {
	const tips = 64 // those who send more have enough already
	accounts := Accounts(p.Seed, p.Accounts)
	for i := range accounts {
		accounts[i].Ledger += tips * p.Tip
	}
	return accounts
}

// userOfRank scatters the ranks, from the busiest user down, over n users. The
// stride is a prime above any n, so no two ranks meet.
func userOfRank(rank, n int) int {
	const stride = 2654435761
	return int(uint64(rank) * stride % uint64(n))
}

// lognormal is at least 1, and a million times the median at most.
func lognormal(random *rand.Rand, median float64) uint64 {
	const sigma = 1.2
	return 1 + uint64(median*min(math.Exp(sigma*random.NormFloat64()), 1e6))
}

// zipf holds, for each rank, the weight of the ranks up to it. Unlike
// rand.Zipf it takes any exponent from 0 up.
type zipf []float64

func newZipf(n int, exponent float64) zipf {
	z, sum := make(zipf, n), 0.0
	for rank := range z {
		sum += math.Pow(float64(rank+1), -exponent)
		z[rank] = sum
	}
	return z
}

func (z zipf) rank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}

// users counts those of the plan's part. Each part has every so many'th rank, so that all have rich and poor alike.
func (p Plan) users() int { return (p.Accounts-p.Part-1)/max(p.Parts, 1) + 1 }

// user is the one that has a rank within the plan's part.
func (p Plan) user(rank int) int { return userOfRank(rank*max(p.Parts, 1)+p.Part, p.Accounts) }

func (a *author) busyUser() int { return a.user(a.zipf.rank(a.random)) }

func (a *author) anyUser() int {
	if a.Parts > 1 {
		return a.user(a.random.IntN(a.users()))
	}
	return a.random.IntN(a.Accounts)
}

// nextUser goes through all the users in a random order, and then through them all again.
func (a *author) nextUser() (user int) {
	if len(a.waiting) == 0 {
		a.waiting = a.random.Perm(a.users())
	}
	user, a.waiting = a.user(a.waiting[0]), a.waiting[1:]
	return user
}
