package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// This file has rules 1 to 5 and 20 of docs/assets.md: the list of assets, and their books.

const (
	mostAssets    = 512 // with dollars
	mostSupply    = 1 << 55
	dailyListings = 16
)

// asset is one line of the list.
type asset struct {
	symbol    string
	listedAt  uint64 // the height, or 0 for the genesis
	issuer    chain.Key
	stopped   bool
	mintsFrom uint64 // the height
	supply    uint64
	escrow    uint64 // That of dollars is in the outcome.
}

// assetList is what the model keeps of assets.
type assetList struct {
	assets       []*asset // by number
	assetNumbers map[chain.AssetID]chain.AssetNumber
	listSerial   uint64
	booksAtStart []chain.Books // of the block being replayed

	purses  map[purse]chain.Account
	purseOf map[chain.Account]purse
}

func newAssetList(g *genesis.Genesis) assetList {
	l := assetList{
		assets: []*asset{{issuer: g.Issuer}}, assetNumbers: map[chain.AssetID]chain.AssetNumber{{}: 0},
		purses: map[purse]chain.Account{}, purseOf: map[chain.Account]purse{},
	}
	for _, listing := range g.Assets {
		l.addAsset(listing, 0)
	}
	return l
}

func encodeListing(l chain.Listing) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(l.Symbol))), []byte(l.Symbol), []byte{l.Decimals}, l.Issuer[:])
}

func idOf(l chain.Listing) chain.AssetID {
	return sha256.Sum256(append([]byte("kestrel asset\x00"), encodeListing(l)...))
}

func (l *assetList) addAsset(listing chain.Listing, height uint64) {
	l.assetNumbers[idOf(listing)] = chain.AssetNumber(len(l.assets))
	l.assets = append(l.assets, &asset{symbol: listing.Symbol, listedAt: height, issuer: listing.Issuer})
}

func (m *model) escrowOf(a chain.AssetNumber) *uint64 {
	if a == 0 {
		return &m.outcome.Escrow
	}
	return &m.assets[a].escrow
}

// checkListMove has what rule 3 asks of both of the council's moves.
func (m *model) checkListMove(what string, serial uint64, fields []byte, approvals []chain.Approval) *breach {
	switch {
	case m.Rules < fifthEdition:
		return broke(IllegalMove, "the edition has no assets")
	case serial != m.listSerial+1:
		return broke(IllegalMove, "its serial is %d, and the list's is %d", serial, m.listSerial)
	}
	return m.checkQuorum(slices.Concat([]byte(what), m.id[:], binary.LittleEndian.AppendUint64(nil, serial), fields), approvals)
}

func soundSymbol(symbol string) bool {
	const letters, digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "0123456789"
	return len(symbol) >= 2 && len(symbol) <= 12 && strings.Trim(symbol, letters+digits) == "" && strings.Contains(letters, symbol[:1]) &&
		!slices.Contains([]string{"USD", "DOLLAR", "DOLLARS", "CENT", "CENTS"}, symbol)
}

func (m *model) listAsset(move chain.ListAsset) *breach {
	l := move.Listing
	if b := m.checkListMove("kestrel listing\x00", move.Serial, encodeListing(l), move.Approvals); b != nil {
		return b
	}
	switch earlier := m.assets[max(len(m.assets)-dailyListings, 0)].listedAt; {
	case m.BlockFuel == 0:
		return broke(IllegalMove, "the guest is not the kernel")
	case !soundSymbol(l.Symbol) || l.Decimals > 12 || l.Issuer.SmallOrder():
		return broke(IllegalMove, "its symbol, its decimals or its issuer is not allowed")
	case slices.ContainsFunc(m.assets, func(a *asset) bool { return a.symbol == l.Symbol }):
		return broke(AppliedTwice, "%s is listed already", l.Symbol)
	case len(m.assets) == mostAssets:
		return broke(Overfull, "the list is full")
	case earlier > 0 && m.height < earlier+24*m.EpochBlocks:
		return broke(Overfull, "%d assets have been listed since block %d", dailyListings, earlier)
	}
	m.listSerial = move.Serial
	m.addAsset(l, m.height)
	return nil
}

func (m *model) setIssuer(move chain.SetIssuer) *breach {
	if b := m.checkListMove("kestrel issuer\x00", move.Serial, slices.Concat(move.Asset[:], move.Issuer[:]), move.Approvals); b != nil {
		return b
	}
	number, listed := m.assetNumbers[move.Asset]
	a, stops := m.assets[number], move.Issuer == chain.Key{}
	if !listed || !stops && move.Issuer.SmallOrder() {
		return broke(IllegalMove, "its asset is not listed, or anyone can sign for its issuer")
	}
	if m.listSerial, a.stopped = move.Serial, stops; !stops {
		a.issuer, a.mintsFrom = move.Issuer, m.height+m.UnbondBlocks
	}
	return nil
}

// allBooks has every asset's, by number.
func (m *model) allBooks() []chain.Books {
	all := make([]chain.Books, len(m.assets))
	for i, a := range m.assets {
		all[i] = chain.Books{Asset: chain.AssetNumber(i), Supply: a.supply, Escrow: *m.escrowOf(chain.AssetNumber(i))}
	}
	for _, d := range m.debts {
		sum := &all[m.assetOf(d.Payee)].Debts
		*sum = saturatingSum(*sum, d.Amount)
	}
	return all
}

// endBooks lists those that the block has changed, and the one whose turn it is.
func (m *model) endBooks() {
	others := uint64(len(m.assets) - 1)
	for i, now := range m.allBooks() {
		before := chain.Books{Asset: now.Asset}
		if i < len(m.booksAtStart) {
			before = m.booksAtStart[i]
		}
		if now.Supply != before.Supply || i > 0 && (now != before || uint64(i) == 1+m.height%others) {
			m.outcome.Books = append(m.outcome.Books, now)
		}
	}
}
