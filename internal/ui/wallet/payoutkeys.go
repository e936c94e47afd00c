package wallet

// A reference belongs to one key, so the ledger would pay a row again for another. Each key that runs a payout therefore leaves a note
// in its user's home, and a payout asks whether the other keys that are noted there have made its payments.
// A note is named after the chain and the key, and holds the path of that key's orders. A key has one for each directory that it has used.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
)

// notePayer notes this key, and shares the note's lock until done is called. So other keys' runs can tell that one of its own is under way.
// A home that cannot be used is like none, which a payout does without.
func (w *Wallet) notePayer(id chain.ID) (done func()) {
	if w.PayersDir == "" {
		return func() {}
	}
	orders, err := filepath.Abs(w.OrdersDir)
	note := flock.New(filepath.Join(w.PayersDir, id.String(), fmt.Sprintf("%s-%.8x", w.Key(), sha256.Sum256([]byte(orders)))), flock.SetFlag(os.O_RDWR))
	if err == nil && !exists(note.Path()) {
		var made *flock.Flock
		if made, err = create(note.Path(), []byte(orders)); err == nil {
			err = made.Close()
		}
	}
	if err == nil || errors.Is(err, fs.ErrExist) {
		err = note.RLock()
	}
	if err != nil {
		w.note("Warning: this user's keys cannot be noted, so only the results may stop a second key from paying these rows: %v", err)
	}
	return func() { _ = note.Close() } // Nothing is left to write.
}

// otherPayer is what a note says of another key. Its wallet cannot sign.
type otherPayer struct {
	Wallet
	notePath string
}

// running reports whether a payout of the key is under way.
func (p *otherPayer) running() (bool, error) {
	note := flock.New(p.notePath, flock.SetFlag(os.O_RDWR))
	defer note.Close()
	free, err := note.TryLock()
	return !free, err
}

// mayHaveOrdered is false if no command with that reference has stored an order in this directory.
func (p *otherPayer) mayHaveOrdered(reference string) bool {
	return slices.ContainsFunc(client.Spellings(reference), func(spelling string) bool {
		return !isAbsent(filepath.Join(p.OrdersDir, referencesDir, p.referenceDirName(spelling)))
	})
}

// isAbsent is false for a path that cannot be examined.
func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// heedOtherKeys stops each row that another key has paid, or may have: with the same reference, recipient, amount and tag.
// A run calls it again once it has stored its own tries. So of two runs at once, at least one learns of the other.
// That second look need only be at the rows that the other keys' records have.
func (w *Wallet) heedOtherKeys(ctx context.Context, status *api.StatusResponse, rows []*RowResult, onlyRecorded bool) error {
	if w.PayersDir == "" {
		return nil
	}
	dir := filepath.Join(w.PayersDir, status.ChainID().String())
	notes, _ := os.ReadDir(dir) // If that cannot be used, notePayer has said so.
	// Once the ledger has been asked about every row of a key, each further note adds only what its own directory holds.
	searched := map[chain.Key]bool{}
	for _, note := range notes {
		var key chain.Key
		address, _, _ := strings.Cut(note.Name(), "-")
		if key.UnmarshalText([]byte(address)) != nil || key == w.Key() || slices.Contains(w.IgnoredKeys, key) {
			continue
		}
		other := &otherPayer{Wallet: *w, notePath: filepath.Join(dir, note.Name())}
		orders, err := os.ReadFile(other.notePath)
		other.Signer, other.OrdersDir = signer.Command{Key: key}, string(orders)
		onlyStored := onlyRecorded || searched[key]
		if onlyStored && err == nil && isAbsent(other.OrdersDir) {
			continue
		}
		if due := having(rows, rowUnsent); err == nil && len(due) > 0 {
			searched[key], err = true, other.stopWhatItPaid(ctx, status, due, onlyStored)
		}
		if err != nil {
			return fmt.Errorf("asking whether another key has paid the rows: %w; if that key's payments are others, pass --ignore-key %s", err, key)
		}
	}
	return nil
}

// stopWhatItPaid takes another wallet's rows. Its record cannot show that it has not paid one:
// it may have done so by another command or on another machine, and the directory may since have become another key's.
func (p *otherPayer) stopWhatItPaid(ctx context.Context, status *api.StatusResponse, rows []*RowResult, onlyStored bool) error {
	own, rowOf := make([]*RowResult, len(rows)), make(map[*RowResult]*RowResult, len(rows))
	for i, r := range rows {
		own[i] = p.newRowResult(r.asRow())
		rowOf[own[i]] = r
	}
	if _, err := p.readRecord(status.ChainID(), own); err != nil {
		return err
	}
	if onlyStored {
		own = slices.DeleteFunc(own, func(r *RowResult) bool { return len(r.stored.tries) == 0 && !p.mayHaveOrdered(r.Reference) })
	}
	// This comes before the ledger is asked, since that run may save its rows and end at any moment.
	running, err := p.running()
	if err != nil {
		return err
	}
	if err := p.lookUpRows(ctx, own, rowUnsent); err != nil {
		return err
	}
	if err := p.dateRows(ctx, status, own); err != nil {
		return err
	}
	for _, r := range own {
		var what string
		switch {
		case r.Result == rowSaved || r.Result == rowPaid:
			what = "has paid it, as " + r.ID
		case r.Result == rowForgotten && (r.stored.same || r.ordered) && r.stored.last.Result != rowRejected:
			what = "has sent it, longer ago than the ledger remembers"
		case running && r.Result == rowUnsent && r.stored.same:
			return fmt.Errorf("a run of that key may be sending row %d, so wait for it to end", rowOf[r].Row)
		default:
			continue
		}
		rowOf[r].Result = rowForgotten
		rowOf[r].Why = fmt.Sprintf("another key that this user has used %s; if that key's payments are others, pass --ignore-key %s", what, p.Key())
	}
	return nil
}
