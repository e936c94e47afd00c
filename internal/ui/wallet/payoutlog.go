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
	"github.com/kestrel-bridge/kestrel/client"
)

// The ledger forgets a reference after its retention, and an old file of rows would then be paid again. So before a
// run sends any rows, it stores the hashes of their references beside the key, in a file that is named after the height.
// It does the same for rows that it finds saved. A row is also the payment of a command with --reference, so each reads the other's files.

func (w *Wallet) payoutLogs(status *api.StatusResponse) string {
	return filepath.Join(w.OrdersDir, "payouts-"+status.ChainID().String())
}

func (w *Wallet) rememberRows(status *api.StatusResponse, height uint64, rows []*RowResult) error {
	var hashes []byte
	for _, r := range rows {
		hash := chain.HashReference(w.Key(), r.Reference)
		hashes = append(hashes, hash[:]...)
	}
	lock, err := create(filepath.Join(w.payoutLogs(status), fmt.Sprintf("%d-%s", height, rand.Text())), hashes)
	if err != nil {
		return errUnusable(err)
	}
	return lock.Close()
}

func whyForgotten(height uint64) string {
	return fmt.Sprintf("it was sent at block %d and may have been paid, but that is older than the ledger's memory; delete the row", height)
}

// rememberFoundRows stores the references that the ledger has, unless this machine knows of as early a try. After a restore its own may be later.
func (w *Wallet) rememberFoundRows(status *api.StatusResponse, rows []*RowResult) error {
	found := slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool { return r.takenAt == 0 || r.since != 0 && r.since <= r.takenAt })
	if len(found) == 0 {
		return nil
	}
	first := slices.MinFunc(found, func(a, b *RowResult) int { return cmp.Compare(a.takenAt, b.takenAt) })
	return w.rememberRows(status, first.takenAt, found)
}

// readPayoutLogs tells of each stored reference, with the height of its file.
func (w *Wallet) readPayoutLogs(status *api.StatusResponse, tell func(_ chain.ReferenceHash, height uint64)) error {
	logs, err := os.ReadDir(w.payoutLogs(status))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errUnusable(err)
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
			tell(chain.ReferenceHash(hash), height)
		}
	}
	return nil
}

// refuseForgottenRows refuses the rows that the ledger does not have, and may have had. The rest
// get the height of their first try, since the ledger may forget that before they are sent.
func (w *Wallet) refuseForgottenRows(status *api.StatusResponse, rows []*RowResult) error {
	tried := func(r *RowResult, height uint64) {
		r.since = min(cmp.Or(r.since, math.MaxUint64), max(height, 1))
		if r.Result == rowUnsent && status.Height >= height+status.ReferenceBlocks {
			r.Result, r.Why = rowRefused, whyForgotten(height)
		}
	}
	byHash := map[chain.ReferenceHash]*RowResult{}
	for _, r := range rows {
		byHash[chain.HashReference(w.Key(), r.Reference)] = r
	}
	for _, r := range having(rows, rowUnsent) {
		named := *w
		named.Reference = r.Reference
		dir, _ := named.place(nil)
		orders, err := readOrdersIn(dir)
		if err != nil {
			return errUnusable(err)
		}
		for _, k := range orders {
			switch {
			case k.Chain != status.ChainID():
			case k.Reference.IsZero():
				r.Result, r.Why = rowRefused, fmt.Sprintf("an earlier release ordered it, as %s; finish that with its own command, and delete the row", k.ID())
			default:
				tried(r, k.Expiry-min(k.Expiry, status.Constants.GetMoveLifetime()))
			}
		}
	}
	return w.readPayoutLogs(status, func(hash chain.ReferenceHash, height uint64) {
		if r := byHash[hash]; r != nil {
			tried(r, height)
		}
	})
}

// heedPayouts is for a named payment that the ledger does not have. A payout's row with its name counts as an earlier try.
func (w *Wallet) heedPayouts(j *job) error {
	try := client.Order{Reference: w.firstReference(j)}
	err := w.readPayoutLogs(j.status, func(hash chain.ReferenceHash, height uint64) {
		if hash == try.Reference {
			try.Expiry = min(cmp.Or(try.Expiry, math.MaxUint64), max(height, 1))
		}
	})
	if err != nil || try.Expiry == 0 {
		return err
	}
	if j.status.Height >= try.Expiry+j.status.ReferenceBlocks {
		return &RepeatError{
			what:   fmt.Sprintf("A payout had this reference at block %d. It may have been paid, but that is older than the ledger's memory.", try.Expiry),
			advice: "To make another, give it another reference",
		}
	}
	j.tries = append(j.tries, &kept{Order: try})
	return nil
}
