package wallet

import (
	"context"
	"crypto/sha256"
	"encoding/json"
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
// file that is named after the payment and the order's id. It holds the path of the order's directory, and perhaps the order (see bequeath).
//
// There is one rule: a command makes no new order while its payment has a trace whose order it does not have. How the order went makes no
// difference. So one that was deleted by hand, or finished by a user with another home, refuses its payment until the trace is deleted too.

const openSuffix = ".open"

func (w *Wallet) traces(id chain.ID) string { return tracesIn(w.keysSignposts(), id) }

func tracesIn(signposts string, id chain.ID) string {
	return filepath.Join(signposts, id.String()+".traces")
}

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
	if w.Signposts != "" {
		wipeTracesIn(w.traces(k.Chain), k)
	}
}

func wipeTracesIn(dir string, k *kept) {
	entries, _ := os.ReadDir(dir) // A home that cannot be read must not stop all payments.
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), "."+k.ID().String()+openSuffix) && os.Remove(filepath.Join(dir, entry.Name())) == nil {
			_ = syncDir(dir)
		}
	}
}

// readTrace returns the directory that a trace names, and the order that was bequeathed in it, if any.
func readTrace(path string) (shelf, order string) {
	text, _ := os.ReadFile(path) // A trace that names no directory refuses all the same.
	shelf, order, _ = strings.Cut(string(text), "\x00")
	return shelf, order
}

// bequeath is for a command that has succeeded. If its order is still there, that is for the sake of an equal command. But its caller
// may now delete the directory, so it adds the order to the trace. If that fails, the trace only refuses.
func (w *Wallet) bequeath(j *job) {
	if !w.sharesOrders() {
		return
	}
	trace, err := os.OpenFile(w.trace(j, j.order), os.O_WRONLY, 0)
	if err != nil {
		return // As a rule it has just been wiped.
	}
	defer trace.Close()
	shelf, _ := readTrace(trace.Name())
	if text, err := json.Marshal(j.order.Order); err == nil {
		_, _ = trace.WriteAt(append([]byte{0}, text...), int64(len(shelf)))
	}
}

// bequest finds an order that was bequeathed, if its whole directory has gone. If only the order has, someone may have finished it.
func (w *Wallet) bequest(j *job, id chain.ID) (order client.Order, found bool) {
	for _, name := range w.listTraces(id) {
		if !strings.HasPrefix(name, w.payment(j)+".") {
			continue
		}
		shelf, text := readTrace(filepath.Join(w.traces(id), name))
		own, _ := realPath(w.shelf())
		gone := unused(shelf) || j.firstUse && shelf == own
		if gone && json.Unmarshal([]byte(text), &order) == nil {
			return order, true
		}
	}
	return client.Order{}, false
}

// inherit puts a bequest among the orders of a job that has found none, and takes it up.
func (w *Wallet) inherit(ctx context.Context, j *job) error {
	if j.party == nil || len(j.found) > 0 {
		return nil
	}
	order, found := w.bequest(j, j.status.ChainID())
	if !found {
		return nil
	}
	return j.party.inTurn(ctx, func(m *minutes) error {
		if len(m.Orders) > j.seen { // Another member has come first.
			return nil
		}
		k, err := keep(w.shelf(), order, j.marks())
		if err != nil {
			return fmt.Errorf("keeping the order that an equal command left: %w", err)
		}
		w.leaveTrace(j, k)
		m.Orders = append(m.Orders, k.ID())
		j.seen, j.found = len(m.Orders), append(j.found, k)
		return nil
	})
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
		shelf, _ := readTrace(trace)
		elsewhere := findKept(shelf, order)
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
