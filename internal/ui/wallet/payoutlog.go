package wallet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// The ledger forgets a reference after its retention, and an old file of rows would then be paid again. So before a
// run sends any rows, it stores the hashes of their references beside the key, in a file that is named after the height and the cursor.
// It does the same for rows that it finds saved. A row is also the payment of a command with --reference, so each reads the other's files.

func (w *Wallet) payoutLogs(status *api.StatusResponse) string {
	return filepath.Join(w.OrdersDir, "payouts-"+status.ChainID().String())
}

// cursorMark comes between a log's name and its cursor. The logs of earlier releases have neither.
const cursorMark = "@"

func (w *Wallet) rememberRows(status *api.StatusResponse, height uint64, rows []*RowResult) error {
	var hashes []byte
	for _, r := range rows {
		hash := client.FirstReference(w.Key(), r.Reference)
		hashes = append(hashes, hash[:]...)
	}
	name := fmt.Sprintf("%d-%s%s%s", height, rand.Text(), cursorMark, url.PathEscape(status.Cursor))
	lock, err := create(filepath.Join(w.payoutLogs(status), name), hashes)
	if err != nil {
		return errUnusable(err)
	}
	return lock.Close()
}

func whyForgotten(height uint64) string {
	return fmt.Sprintf("it was sent at block %d or later and may have been paid, but that is older than the ledger's memory; delete the row", height)
}

// rememberFoundRows stores the references that the ledger has, unless this machine knows of as early a try.
func (w *Wallet) rememberFoundRows(status *api.StatusResponse, rows []*RowResult) error {
	found := slices.DeleteFunc(slices.Clone(rows), func(r *RowResult) bool { return r.takenAt == 0 || r.tried != nil && r.tried.Since <= r.takenAt })
	if len(found) == 0 {
		return nil
	}
	first := slices.MinFunc(found, func(a, b *RowResult) int { return cmp.Compare(a.takenAt, b.takenAt) })
	return w.rememberRows(status, first.takenAt, found)
}

// readPayoutLogs tells of each stored reference, with the try that its file stands for.
func (w *Wallet) readPayoutLogs(status *api.StatusResponse, tell func(chain.ReferenceHash, client.Try) error) error {
	logs, err := os.ReadDir(w.payoutLogs(status))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errUnusable(err)
	}
	for _, log := range logs {
		var try client.Try
		if _, err := fmt.Sscanf(log.Name(), "%d-", &try.Since); err != nil {
			continue
		}
		_, try.Cursor, _ = strings.Cut(log.Name(), cursorMark)
		hashes, err := os.ReadFile(filepath.Join(w.payoutLogs(status), log.Name()))
		if err != nil {
			return errUnusable(err)
		}
		const size = len(chain.ReferenceHash{})
		for hash := range slices.Chunk(hashes[:len(hashes)/size*size], size) {
			if err := tell(chain.ReferenceHash(hash), try); err != nil {
				return err
			}
		}
	}
	return nil
}

// dateRows marks the rows that the ledger does not have, and may have had. The rest
// get their first try, since the ledger may forget that before they are sent.
func (w *Wallet) dateRows(ctx context.Context, status *api.StatusResponse, rows []*RowResult) error {
	j := &job{status: status}
	tried := func(r *RowResult, try client.Try) error {
		a, err := w.ageOf(ctx, j, try)
		if r.tried == nil || a.since < r.tried.Since {
			r.tried = &client.Try{Since: a.since, Cursor: status.Cursor}
		}
		if a.forgotten && r.takenAt == 0 {
			r.Result, r.Why = rowForgotten, whyForgotten(a.since)
		}
		return err
	}
	byHash := map[chain.ReferenceHash]*RowResult{}
	for _, r := range rows {
		for _, hash := range w.hashesOf(r.Reference) {
			byHash[hash] = r
		}
	}
	for _, r := range having(rows, rowUnsent) {
		named := *w
		named.Reference = r.Reference
		orders, err := named.readOrders(j)
		if lost, ok := errors.AsType[*RepeatError](err); ok {
			r.orderedEarlier(lost.Earlier)
		} else if err != nil {
			return errUnusable(err)
		}
		for _, k := range append(orders, j.older...) {
			if !slices.Contains(client.References(w.Key(), r.Reference), k.Reference) {
				r.orderedEarlier(k.ID().String())
			} else if err := tried(r, k.Try(status.Constants)); err != nil {
				return err
			}
		}
	}
	return w.readPayoutLogs(status, func(hash chain.ReferenceHash, try client.Try) error {
		if r := byHash[hash]; r != nil {
			return tried(r, try)
		}
		return nil
	})
}

// orderedEarlier is for a row whose order has none of its name's references, so that the ledger cannot find it by its name.
func (r *RowResult) orderedEarlier(id string) {
	r.Result, r.Why = rowForgotten, fmt.Sprintf("an earlier release ordered it, as %s; finish that with its own command, and delete the row", id)
}

// heedPayouts is for a named payment that the ledger does not have. A payout's row with its name counts as an earlier try.
func (w *Wallet) heedPayouts(ctx context.Context, j *job) error {
	hashes := w.hashesOf(w.Reference)
	return w.readPayoutLogs(j.status, func(hash chain.ReferenceHash, try client.Try) error {
		if !slices.Contains(hashes, hash) {
			return nil
		}
		a, err := w.ageOf(ctx, j, try)
		if a.forgotten {
			return &RepeatError{
				what:   fmt.Sprintf("A payout had this reference at block %d. It may have been paid, but that is older than the ledger's memory.", try.Since),
				advice: "To make another, give it another reference",
			}
		}
		j.triedSince(a.since)
		return err
	})
}
