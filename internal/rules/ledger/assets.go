package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The council lists assets, and their issuers mint and burn them on the ledger. docs/assets.md states these rules.
//
// Whatever a stolen quorum does here takes effect at once only if it can take nobody's money. A new asset has
// no holders, and a stop only stops. A new issuer could drain every pool of its asset, so it waits out a notice.

// Asset is dollars, or one that has been listed.
type Asset struct {
	chain.Denomination
	Number      chain.AssetNumber
	Listed      uint64    // the height of the block that listed it, or 0 for the genesis
	FirstIssuer chain.Key // Its id covers this.
	Issuer      chain.Key // Dollars may have none.
	MintsFrom   uint64    // the first block in which the issuer may mint, or Stopped
}

// Stopped is Asset.MintsFrom while nobody may mint.
const Stopped = math.MaxUint64

// assets is among the counters. A draft replaces a list or a map before it changes it, so putting back the struct undoes that.
type assets struct {
	serial  uint64
	listed  []Asset // by their numbers
	numbers map[chain.AssetID]chain.AssetNumber
	books   []books // by their numbers
}

func foundAssets(g *genesis.Genesis) assets {
	dollars := Asset{Issuer: g.Issuer}
	if g.Issuer == (chain.Key{}) {
		dollars.MintsFrom = Stopped
	}
	a := assets{listed: []Asset{dollars}, numbers: map[chain.AssetID]chain.AssetNumber{{}: 0}, books: []books{{}}}
	for _, l := range g.Assets {
		a.list(l, 0)
	}
	for _, account := range g.Accounts {
		b := &a.books[account.Asset]
		if b.supply += account.Ledger + account.Kestrel; account.Asset != 0 {
			b.escrow += account.Kestrel
		}
	}
	for _, seat := range g.Seats {
		a.books[0].supply += seat.Stake
	}
	return a
}

func (a *assets) list(l chain.Listing, height uint64) {
	asset := Asset{Denomination: l.Denomination(), Number: chain.AssetNumber(len(a.listed)), Listed: height, FirstIssuer: l.Issuer, Issuer: l.Issuer}
	a.listed, a.books, a.numbers = append(slices.Clip(a.listed), asset), append(slices.Clip(a.books), books{}), maps.Clone(a.numbers)
	a.numbers[asset.ID] = asset.Number
}

// Asset finds one by its id.
func (l *Ledger) Asset(id chain.AssetID) (Asset, bool) {
	number, ok := l.assets.numbers[id]
	if !ok {
		return Asset{}, false
	}
	return l.AssetAt(number), true
}

// AssetAt finds one by a number less than Assets.
func (l *Ledger) AssetAt(number chain.AssetNumber) Asset { return l.assets.listed[number] }

// AssetNamed finds one by its symbol.
func (l *Ledger) AssetNamed(symbol string) (Asset, bool) {
	i := slices.IndexFunc(l.assets.listed, func(a Asset) bool { return a.Name() == symbol })
	if i < 0 {
		return Asset{}, false
	}
	return l.assets.listed[i], true
}

// Assets is how many there are, dollars included.
func (l *Ledger) Assets() int { return len(l.assets.listed) }

// AssetSerial is that of the council's last ListAsset or SetIssuer.
func (l *Ledger) AssetSerial() uint64 { return l.assets.serial }

func checkCouncilOnAssets(v view, serial uint64, message []byte, approvals []chain.Approval) chain.Reason {
	switch {
	case !v.Constants().Has(chain.Assets):
		return chain.NotEnabled
	case serial != v.AssetSerial()+1:
		return chain.WrongSerial
	case !v.councilApproves(message, approvals):
		return chain.NoQuorum
	}
	return chain.OK
}

func checkListing(v view, m chain.ListAsset) (effect, chain.Reason) {
	if reason := checkCouncilOnAssets(v, m.Serial, m.ToSign(v.ID()), m.Approvals); reason != chain.OK {
		return nil, reason
	}
	switch _, taken := v.AssetNamed(m.Listing.Symbol); {
	case !v.Constants().Kernel():
		return nil, chain.NoKernel
	case m.Listing.Validate() != nil:
		return nil, chain.Malformed
	case taken:
		return nil, chain.SymbolTaken
	case v.Assets() == abi.MaxAssets:
		return nil, chain.AssetsFull
	case listedTooMany(v):
		return nil, chain.ListingTooSoon
	}
	return func(d *Draft) {
		d.l.assets.serial = m.Serial
		d.l.assets.list(m.Listing, d.height)
	}, chain.OK
}

func listedTooMany(v view) bool {
	if v.Assets() <= chain.DailyListings {
		return false
	}
	at := v.AssetAt(chain.AssetNumber(v.Assets() - chain.DailyListings)).Listed
	return at > 0 && v.Height()+1 < at+chain.ListingPeriods*v.Constants().EpochBlocks
}

func checkSetIssuer(v view, m chain.SetIssuer) (effect, chain.Reason) {
	if reason := checkCouncilOnAssets(v, m.Serial, m.ToSign(v.ID()), m.Approvals); reason != chain.OK {
		return nil, reason
	}
	asset, listed := v.Asset(m.Asset)
	switch asset.MintsFrom = Stopped; {
	case !listed:
		return nil, chain.UnknownAsset
	case m.Issuer == chain.Key{}:
	case m.Issuer.SmallOrder():
		return nil, chain.UnsafeKey
	default:
		asset.Issuer, asset.MintsFrom = m.Issuer, v.Height()+1+v.Constants().UnbondBlocks
	}
	return func(d *Draft) {
		a := &d.l.assets
		a.serial, a.listed = m.Serial, slices.Clone(a.listed)
		a.listed[asset.Number] = asset
	}, chain.OK
}

func checkMint(v view, t *terms, m chain.Mint) chain.Reason {
	switch asset := v.AssetAt(t.asset); {
	case m.Sum.Units == 0:
		return chain.Malformed
	case asset.Issuer != t.sender.Key:
		return chain.NotIssuer
	case v.Height()+1 < asset.MintsFrom:
		return chain.MintingStopped
	case saturatingAdd(v.Books(t.asset).Supply, m.Sum.Units) > chain.MaxSupply:
		return chain.OverSupply
	}
	_, reason := checkRecipient(v, t, m.To, t.asset, m.MaxAccountFee)
	return reason
}

func checkBurn(v view, t *terms, m chain.Burn) chain.Reason {
	switch t.spend(m.Sum.Units); {
	case m.Sum.Units == 0:
		return chain.Malformed
	case v.AssetAt(t.asset).Issuer != t.sender.Key:
		return chain.NotIssuer
	}
	return chain.OK
}

func (d *Draft) mint(asset chain.AssetNumber, m chain.Mint) {
	d.books(asset).supply += m.Sum.Units
	to, _ := d.l.accounts.findPurse(m.To, asset)
	d.credit(to, m.Sum.Units)
}

const assetsSection = 60

// writeAssets writes nothing while a chain has only the dollars of its genesis. Their escrow and their debts have older places.
func (l *Ledger) writeAssets(w *wire.Writer) {
	a := &l.assets
	if a.serial == 0 && len(a.listed) == 1 && a.books[0].supply == l.founded.books[0].supply {
		return
	}
	w.U64(a.serial)
	wire.WriteList(w, a.listed[1:], func(asset Asset, w *wire.Writer) {
		chain.Listing{Symbol: asset.Symbol, Decimals: asset.Decimals, Issuer: asset.FirstIssuer}.Write(w)
		w.U64(asset.Listed)
		w.U64(a.books[asset.Number].escrow)
		wire.WriteList(w, a.books[asset.Number].debts.list, chain.Debt.Write)
	})
	for _, asset := range a.listed {
		w.B32(asset.Issuer)
		w.U64(asset.MintsFrom)
		w.U64(a.books[asset.Number].supply)
	}
	if len(a.listed) > 1 {
		l.accounts.writeAssets(w)
	}
}

// readAssets follows readDebts, and keeps what that has read.
func (l *Ledger) readAssets(r *wire.Reader) {
	a := assets{serial: r.U64(), listed: []Asset{{}}, numbers: map[chain.AssetID]chain.AssetNumber{{}: 0}, books: []books{l.assets.books[0]}}
	for range min(r.Len(4+1+32+8+8+4), abi.MaxAssets-1) {
		a.list(chain.ReadListing(r), r.U64())
		b := &a.books[len(a.books)-1]
		b.escrow = r.U64()
		b.debts.add(wire.ReadList(r, chain.DebtSize, chain.ReadDebt)...)
	}
	for i := range a.listed {
		a.listed[i].Issuer, a.listed[i].MintsFrom, a.books[i].supply = r.B32(), r.U64(), r.U64()
	}
	if l.assets = a; len(a.listed) > 1 {
		l.accounts.readAssets(r, len(a.listed))
	}
}
