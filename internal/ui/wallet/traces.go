package wallet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A key's orders may be deleted along with its file, or be replaced by an older copy, and nothing in a directory can say what it lacks.
// So each order has a trace beside the signpost, from before it is signed until a command deletes the order. A trace is a
// file that is named after the payment and the order's id. It holds the path of the order's directory.
//
// There is one rule: a command makes no new order while its payment has a trace whose order it does not have. How the order went makes no
// difference. So one that was deleted by hand, or finished by a user with another home, refuses its payment until the trace is deleted too.

const openSuffix = ".open"

func (w *Wallet) traces(id chain.ID) string { return w.signpost(id) + ".traces" }

// payment begins the name of a trace. It is the same for equal commands, with --anew or without.
// Directories that the owner has named are kept apart, so each has payments of its own.
func (w *Wallet) payment(j *job) string {
	name := "move-" + client.Order{Sender: w.Key(), Move: j.asked}.ID().String()
	if w.Reference != "" {
		name = "reference-" + filepath.Base(w.shelf())
	}
	if !w.OrdersNamed {
		return name
	}
	dir, _ := filepath.Abs(w.OrdersDir) // If this fails, so does keeping an order.
	return fmt.Sprintf("%s-%.8x", name, sha256.Sum256([]byte(dir)))
}

// trace is the path of an order's trace. It is empty if the user has no home.
func (w *Wallet) trace(j *job, k *kept) string {
	if w.Signposts == "" {
		return ""
	}
	return filepath.Join(w.traces(k.Chain), w.payment(j)+"."+k.ID().String()+openSuffix)
}

// leaveTrace comes after an order is kept, and before it is signed.
func (w *Wallet) leaveTrace(j *job, k *kept) { writeTrace(w.trace(j, k), w.shelf()) }

// writeTrace reports no error, since a home that cannot be written must not stop all payments.
func writeTrace(path, shelf string) {
	if path == "" {
		return
	}
	shelf, _ = realPath(shelf) // A trace that names no directory refuses all the same.
	dir := filepath.Dir(path)
	if os.MkdirAll(dir, 0o700) == nil && os.WriteFile(path, []byte(shelf), 0o600) == nil {
		_ = errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
	}
}

// listTraces gives the names of a key's traces on a chain. A home that cannot be read must not stop all payments.
func (w *Wallet) listTraces(id chain.ID) []string {
	if w.Signposts == "" {
		return nil
	}
	dir, err := os.Open(w.traces(id))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	return names
}

// wipeTraces comes just before an order is deleted. Commands that word a payment differently may each have left one.
// A trace that is not wiped, or that a power cut brought back, would refuse the next payment.
func (w *Wallet) wipeTraces(k *kept) {
	dir, suffix := w.traces(k.Chain), "."+k.ID().String()+openSuffix
	for _, name := range w.listTraces(k.Chain) {
		if strings.HasSuffix(name, suffix) && os.Remove(filepath.Join(dir, name)) == nil {
			_ = syncDir(dir)
		}
	}
}

// checkTraces refuses a job that is about to make a new order, if an earlier one for its payment is missing.
func (w *Wallet) checkTraces(j *job, id chain.ID) error {
	if w.PrintOnly {
		return nil
	}
	own := w.payment(j)
	for _, name := range w.listTraces(id) {
		payment, order, _ := strings.Cut(strings.TrimSuffix(name, openSuffix), ".")
		if payment != own {
			continue
		}
		// An earlier release left traces that name no order. Any order that the job has found may be theirs.
		if order == "" && len(j.found) > 0 || findKept(w.shelf(), order) != nil {
			continue
		}
		trace := filepath.Join(w.traces(id), name)
		shelf, _ := os.ReadFile(trace)
		elsewhere := findKept(string(shelf), order)
		if elsewhere != nil && w.makesASecond() && elsewhere.held() {
			continue
		}
		if _, err := os.Lstat(trace); errors.Is(err, os.ErrNotExist) {
			continue // Its command has just finished, and wiped it before deleting the order.
		}
		if elsewhere == nil {
			return errLost(order, trace)
		}
		return fmt.Errorf("this payment may have been made, for a copy of this key has ordered it, as %s; finish that with --orders-dir, or delete %s to make another", elsewhere.path, trace)
	}
	return nil
}

func errLost(order, trace string) error {
	lookUp := ""
	if order != "" {
		lookUp = "\nTo see what became of it, run kestrel status " + order
	}
	return fmt.Errorf("this payment may have been made, for it was among this key's orders, which have gone; put them back, or delete %s to make another%s", trace, lookUp)
}

// findKept returns the order that has an id, or nil if a directory is not seen to hold it. It
// goes by the names alone and gives only the path, since the order's command may rename it at any time.
func findKept(dir, id string) *kept {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), id+".") && filepath.Ext(entry.Name()) == orderSuffix {
			return &kept{path: filepath.Join(dir, entry.Name())}
		}
	}
	return nil
}

// held reports whether a running command has an order that findKept found.
func (k *kept) held() bool {
	if opened, _ := k.open(); !opened {
		return false
	}
	defer k.release()
	return k.inUse()
}

// filesOf names what the owner must delete to have an order forgotten.
func (w *Wallet) filesOf(j *job, k *kept) string {
	trace := w.trace(j, k)
	if _, err := os.Lstat(trace); err != nil {
		return k.path
	}
	return k.path + " and " + trace
}
