package wallet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// The ledger forgets a reference after its retention, and an old file of rows would then be paid again. So before a
// run sends any rows, it stores the hashes of their references beside the key, in a file that is named after the height.

func (w *Wallet) payoutLogs(status *api.StatusResponse) string {
	return filepath.Join(w.OrdersDir, "payouts-"+status.ChainID().String())
}

func (w *Wallet) rememberRows(status *api.StatusResponse, rows []*RowResult) error {
	var hashes []byte
	for _, r := range rows {
		hash := chain.HashReference(w.Key(), r.Reference)
		hashes = append(hashes, hash[:]...)
	}
	lock, err := create(filepath.Join(w.payoutLogs(status), fmt.Sprintf("%d-%s", status.Height, rand.Text())), hashes)
	if err != nil {
		return errUnusable(err)
	}
	return lock.Close()
}

func whyForgotten(height uint64) string {
	return fmt.Sprintf("it was sent at block %d and may have been paid, but that is older than the ledger's memory; delete the row", height)
}

// refuseForgottenRows is for rows that the ledger does not have. It refuses those that it may have had. The rest
// get the height of their first try, since the ledger may forget that before they are sent.
func (w *Wallet) refuseForgottenRows(status *api.StatusResponse, rows []*RowResult) error {
	logs, err := os.ReadDir(w.payoutLogs(status))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errUnusable(err)
	}
	byHash := map[chain.ReferenceHash]*RowResult{}
	for _, r := range rows {
		byHash[chain.HashReference(w.Key(), r.Reference)] = r
	}
	for _, log := range logs {
		var height uint64
		if _, err := fmt.Sscanf(log.Name(), "%d-", &height); err != nil {
			continue
		}
		hashes, err := os.ReadFile(filepath.Join(w.payoutLogs(status), log.Name()))
		if err != nil {
			return errUnusable(err)
		}
		const size = len(chain.ReferenceHash{})
		for hash := range slices.Chunk(hashes[:len(hashes)/size*size], size) {
			if r := byHash[chain.ReferenceHash(hash)]; r != nil {
				r.since = min(cmp.Or(r.since, math.MaxUint64), max(height, 1))
				if status.Height >= height+status.ReferenceBlocks {
					r.Result, r.Why = rowRefused, whyForgotten(height)
				}
			}
		}
	}
	return nil
}
