package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A key's orders may be deleted along with its file, as when each job unpacks the key afresh. Only a command that might
// then repeat a payment is refused. To tell which, each order has a trace beside the signpost, which is a file that names the order's directory.
//
// A trace that has only a payment's name refuses that payment, unless its order is found. A reference has one for good.
// Any other order has an open trace until it is deleted, which refuses nothing until that directory is seen to have gone.
// So a trace does no harm if its order was finished by hand, or by a user with another home.

const openSuffix = ".open"

func (w *Wallet) traces(id chain.ID) string { return w.signpost(id) + ".traces" }

// trace is the same for equal commands, with --anew or without.
func (w *Wallet) trace(j *job, id chain.ID) string {
	if w.Reference != "" {
		return filepath.Join(w.traces(id), "reference-"+filepath.Base(w.shelf()))
	}
	return filepath.Join(w.traces(id), "move-"+client.Order{Sender: w.Key(), Move: j.asked}.ID().String())
}

func (w *Wallet) openTrace(j *job, k *kept) string {
	return w.trace(j, k.Chain) + "." + k.ID().String() + openSuffix
}

// leaveTrace comes after an order is kept, and before it is signed. A home that cannot be written must not stop all payments.
func (w *Wallet) leaveTrace(j *job, k *kept) {
	if w.Signposts == "" {
		return
	}
	path := w.openTrace(j, k)
	if w.Reference != "" {
		path = w.trace(j, k.Chain)
	}
	orders, _ := realPath(w.OrdersDir) // A trace that names none still counts once the signpost leads nowhere.
	dir := filepath.Dir(path)
	if os.MkdirAll(dir, 0o700) == nil && os.WriteFile(path, []byte(orders), 0o600) == nil {
		_ = errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
	}
}

// wipeTrace is for an order that is being deleted. If that had been lost for a while, its payment is no longer refused.
func (w *Wallet) wipeTrace(j *job, k *kept) {
	if w.Signposts != "" && w.Reference == "" {
		_, _ = os.Remove(w.openTrace(j, k)), os.Remove(w.trace(j, k.Chain)) // It may have either, or both.
	}
}

// loseTraces is called once the orders are seen to have gone. It fails if any of them may have left no trace.
func (w *Wallet) loseTraces(id chain.ID) error {
	dir := w.traces(id)
	if err := unix.Access(w.keysSignposts(), unix.W_OK); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		payment, _, open := strings.Cut(entry.Name(), ".")
		if !open {
			continue
		}
		err := os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(dir, payment))
		if err != nil && !errors.Is(err, os.ErrNotExist) { // Another command may have come first.
			return err
		}
	}
	return syncDir(dir)
}

// checkTraces refuses a job that has found no order, though one was made for its payment.
func (w *Wallet) checkTraces(ctx context.Context, j *job) error {
	if w.Signposts == "" || w.PrintOnly || len(j.found) > 0 {
		return nil
	}
	// An equal command keeps its order and leaves its trace in one turn, and may have done so just now.
	return j.party.inTurn(ctx, func(m *minutes) error {
		if len(m.Orders) > 0 {
			return nil
		}
		return w.refuseIfTraced(j, j.status.ChainID())
	})
}

func (w *Wallet) refuseIfTraced(j *job, id chain.ID) error {
	trace := w.traceOfLostOrder(j, id)
	if trace == "" || w.PrintOnly {
		return nil
	}
	return fmt.Errorf("this payment may have been made, for it was among this key's orders, which have gone; put them back, or delete %s to make another", trace)
}

// traceOfLostOrder returns a trace that refuses a job's payment, or nothing. The signpost leads to only one
// directory, and a copy of the key may have had another. So each open trace is asked for its own.
func (w *Wallet) traceOfLostOrder(j *job, id chain.ID) string {
	trace := w.trace(j, id)
	_, err := os.Lstat(trace)
	if err == nil {
		return trace
	}
	if w.Reference != "" {
		return ""
	}
	entries, _ := os.ReadDir(w.traces(id)) // A home that cannot be read must not stop all payments.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), filepath.Base(trace)+".") {
			continue
		}
		open := filepath.Join(w.traces(id), entry.Name())
		orders, _ := os.ReadFile(open) // It may just have been wiped.
		if len(orders) > 0 && unused(string(orders)) {
			return open
		}
	}
	return ""
}
