package watcher

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// The kernel and the blocks know an asset only by its number. So does the executor, which asks nobody. A handler asks the ledger for the rest.

// noteBooks takes a block's. No copy of the executor's state shares the map that results.
func (e *executor) noteBooks(books []chain.Books) {
	if len(books) == 0 {
		return
	}
	e.books = maps.Collect(maps.All(e.books))
	for _, b := range books {
		if b.Asset != 0 {
			e.books[b.Asset] = b
		}
	}
}

// takeListed learns the books that no block has told of since the executor began. A block lists all that it changes,
// so those are still as the ledger gave them, once the executor has reached the block of that answer.
func (e *executor) takeListed() {
	if e.listed == nil || e.height < e.listed.Height {
		return
	}
	var quiet []chain.Books
	for _, a := range e.listed.Assets {
		number := chain.AssetNumber(a.Number)
		if _, told := e.books[number]; !told {
			quiet = append(quiet, chain.Books{Asset: number, Supply: a.Supply, Escrow: a.Escrow, Debts: a.Debts})
		}
	}
	e.noteBooks(quiet)
	e.listed = nil
}

// uncoveredAssets is how much more Kestrel owes of each other asset than its escrow holds, given all that it owes but for debts.
func (k kestrel) uncoveredAssets(owed audit.Sums) (uncovered map[chain.AssetNumber]uint64) {
	for asset, books := range k.books {
		if lacking := less(add(owed.Of(asset), books.Debts), books.Escrow); lacking > 0 {
			if uncovered == nil {
				uncovered = map[chain.AssetNumber]uint64{}
			}
			uncovered[asset] = lacking
		}
	}
	return uncovered
}

// assetAlarms has a sentence for each asset that is not safe to deposit. None of them stops dollars.
func (k kestrel) assetAlarms() map[uint32]string {
	alarms := map[uint32]string{}
	for asset, lacking := range k.shortAssets {
		alarms[uint32(asset)] = fmt.Sprintf("%v, by %s; stop deposits of that asset", errUncovered, sumOf(asset, lacking))
	}
	return alarms
}

// sumOf writes a sum with no help from the ledger.
func sumOf(asset chain.AssetNumber, units uint64) string {
	if asset == 0 {
		return phrase.Dollars(units)
	}
	return fmt.Sprintf("%s units of asset %d", phrase.Number(units), asset)
}

// listedAssets are the ledger's, by their numbers.
type listedAssets []*api.Asset

// assetsUpTo asks the ledger only if a view's session has yet to learn of some asset. The list only grows, and a restore ends a session.
func (w watcher) assetsUpTo(ctx context.Context, v view, asset chain.AssetNumber) (listedAssets, error) {
	if known := v.ends.assets.Load(); known != nil && int(asset) < len(*known) {
		return *known, nil
	}
	listed, err := w.askForAssets(ctx, v)
	if err == nil && int(asset) >= len(listed) {
		err = errBusy()
	}
	return listed, err
}

func (w watcher) askForAssets(ctx context.Context, v view) (listedAssets, error) {
	said, err := askAside(ctx, w.feeds.Assets)
	if err != nil {
		return nil, errBusy()
	}
	v.ends.assets.Store(new(listedAssets(said.Assets)))
	return said.Assets, nil
}

// denomination is nil for dollars.
func (w watcher) denomination(ctx context.Context, v view, asset chain.AssetNumber) (d *api.Denomination, _ error) {
	if asset == 0 {
		return d, nil
	}
	listed, err := w.assetsUpTo(ctx, v, asset)
	if err != nil {
		return nil, err
	}
	return listed[asset].Denomination, nil
}

// findAsset takes a request's id or symbol.
func (w watcher) findAsset(ctx context.Context, v view, name string) (chain.AssetNumber, chain.AssetID, error) {
	if name == "" || name == (chain.AssetID{}).String() {
		return 0, chain.AssetID{}, nil
	}
	listed, err := w.askForAssets(ctx, v)
	if err != nil {
		return 0, chain.AssetID{}, err
	}
	i := slices.IndexFunc(listed, func(a *api.Asset) bool {
		return strings.EqualFold(name, a.Denomination.GetId()) || name == a.Denomination.GetSymbol()
	})
	if i < 0 {
		return 0, chain.AssetID{}, connect.NewError(connect.CodeInvalidArgument, chain.UnknownAsset)
	}
	return chain.AssetNumber(i), listed[i].Denomination.Chain().ID, nil
}
