package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A key's orders may be deleted along with its file, or be replaced by an older copy, and nothing in a directory can say what it lacks.
// So each order has a trace beside the signpost, from before it is signed until a command deletes the order. A trace is a
// file that is named after the payment and the order's id. It holds the path of the order's directory, and perhaps the order (see bequeath).
//
// There is one rule: a command makes no new order while its payment has a trace whose order it does not have. How the order went makes no
// difference. So one that was deleted by hand, or finished by a user with another home, refuses its payment until the trace is deleted too.

const (
	openSuffix   = ".open"
	tracesSuffix = ".traces"
)

func (w *Wallet) traces(id chain.ID) string { return tracesIn(w.keysSignposts(), id) }

func tracesIn(signposts string, id chain.ID) string {
	return filepath.Join(signposts, id.String()+tracesSuffix)
}

// payment begins the name of a trace or a claim. It is the same for equal commands, with --anew or without, and whatever
// directory they name. A directory says where an order is kept, and never which payment is meant.
func (w *Wallet) payment(j *job) string {
	if w.Reference != "" {
		return "reference-" + filepath.Base(w.shelf())
	}
	return "move-" + client.Order{Sender: w.Key(), Move: j.asked}.ID().String()
}

// trace is the path of an order's trace. It is empty if the user has no home.
func (w *Wallet) trace(j *job, k *kept) string {
	if w.Signposts == "" {
		return ""
	}
	return filepath.Join(w.traces(k.Chain), w.payment(j)+"."+k.ID().String()+openSuffix)
}

// lockTraces waits for a limited time. A command that cannot have the lock goes on without, since
// a home that cannot be written, or a command that is suspended, must not stop all payments.
func (w *Wallet) lockTraces(id chain.ID) (unlock func()) {
	if !w.sharesOrders() {
		return func() {}
	}
	_ = os.MkdirAll(w.traces(id), 0o700) // If this fails, so does the next step.
	dir, err := lockDir(context.Background(), w.traces(id), w.Timeout)
	if err != nil {
		return func() {}
	}
	return func() { _ = dir.Close() } // Nothing was written.
}

// leaveTrace comes after an order is kept, and before it is signed.
func (w *Wallet) leaveTrace(j *job, k *kept) {
	trace := w.trace(j, k)
	old := readTrace(trace)
	if shelf, err := realPath(w.shelf()); old.order != "" && (err != nil || shelf == old.shelf) {
		return // It holds a bequest, which must not be lost.
	}
	writeTrace(trace, w.shelf())
}

// writeTrace reports no error, since a home that cannot be written must not stop all payments.
func writeTrace(path, shelf string) {
	if path == "" {
		return
	}
	shelf, _ = realPath(shelf) // A trace that names no directory refuses all the same.
	dir := filepath.Dir(path)
	// On a full disk, an empty trace is better than none.
	if os.MkdirAll(dir, 0o700) == nil && (writeWhole(path, shelf) == nil || os.WriteFile(path, []byte(shelf), 0o600) == nil) {
		_ = errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
	}
}

// writeWhole lets no other command see a trace without its text, which would say that the order has gone.
func writeWhole(path, text string) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "draft-")
	if err != nil {
		return err
	}
	_, err = draft.WriteString(text)
	if err = errors.Join(err, draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		_ = os.Remove(draft.Name()) // Nothing reads one that is left.
	}
	return err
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

func (w *Wallet) wipeTracesInAllHomes(j *job, k *kept) {
	for _, home := range j.homes {
		wipeTracesIn(tracesIn(home, k.Chain), k)
	}
	w.wipeTraces(k)
}

// traceText is what a trace holds. A zero byte comes between the fields.
type traceText struct {
	shelf string
	order string // It is empty unless the order has been bequeathed.
	stamp string // It comes with the order, and is that of the directory which then held it.
}

func readTrace(path string) (t traceText) {
	text, _ := os.ReadFile(path) // A trace that names no directory refuses all the same.
	shelf, rest, _ := strings.Cut(string(text), "\x00")
	t.shelf = shelf
	t.order, t.stamp, _ = strings.Cut(rest, "\x00")
	return t
}

// stampOf tells a directory of orders from a later one in the same place, by when its chain was pinned. It is empty if none is.
func stampOf(dir string) string {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(dir, chainFile), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d", stat.Ino, stat.Ctim.Nano())
}

// orphan returns the order that was bequeathed, if its whole directory has gone, though
// another may have taken its place. If only the order has gone, someone may have finished it.
func (t traceText) orphan() (order client.Order, found bool) {
	if json.Unmarshal([]byte(t.order), &order) != nil || findKept(t.shelf, order.ID().String()) != nil {
		return client.Order{}, false
	}
	return order, unused(t.shelf) || t.stamp != "" && t.stamp != stampOf(t.shelf)
}

// bequeath is for a command that has succeeded. If its order is still there, that is for the sake of an equal command. But its caller
// may now delete the directory, so it adds the order to the trace. If that fails, the trace only refuses.
func (w *Wallet) bequeath(j *job, k *kept) {
	if !w.heedsClaims() {
		return
	}
	trace, err := os.OpenFile(w.trace(j, k), os.O_WRONLY, 0)
	if err != nil {
		return // As a rule it has just been wiped.
	}
	defer trace.Close()
	old := readTrace(trace.Name())
	if text, err := json.Marshal(k.Order); err == nil && old.order == "" {
		_, _ = trace.WriteAt(fmt.Appendf(nil, "\x00%s\x00%s", text, j.stamp), int64(len(old.shelf)))
	}
}

// tracesOfPayment gives the paths of the traces in a directory that are for the job's payment.
func (w *Wallet) tracesOfPayment(j *job, dir string) (paths []string) {
	if w.Signposts == "" {
		return nil
	}
	entries, _ := os.ReadDir(dir) // A home that cannot be read must not stop all payments.
	prefix := w.payment(j)        // It has a fixed length. An earlier release added to it, if a directory was named.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// anothers reports whether a command with --anew must pass an orphan by, as it would an order that is in use.
func (w *Wallet) anothers(j *job, t traceText) bool {
	order, found := t.orphan()
	return found && w.makesASecond() && w.awaitedByAPlainCommand(j, order.Chain)
}

// bequest finds an orphan that the job may take up.
func (w *Wallet) bequest(j *job, id chain.ID) (order client.Order, found bool) {
	for _, trace := range w.tracesOfPayment(j, w.traces(id)) {
		t := readTrace(trace)
		if order, found := t.orphan(); found && !w.anothers(j, t) {
			return order, true
		}
	}
	return client.Order{}, false
}

// inherit puts a bequest among the orders of a job that has found none, and takes it up.
// One that names its directory has asked for the orders in that, so checkTraces refuses it instead.
func (w *Wallet) inherit(ctx context.Context, j *job) error {
	id := j.status.ChainID()
	if j.party == nil || len(j.found) > 0 || w.OrdersNamed {
		return nil
	}
	if _, found := w.bequest(j, id); !found {
		return nil
	}
	return j.party.inTurn(ctx, func(m *minutes) error {
		if len(m.Orders) > j.seen { // Another member has come first.
			return nil
		}
		// Heirs choose one at a time, and the trace then leads to the first one's directory. So no two have one order.
		traces, err := lockDir(ctx, w.traces(id), w.Timeout)
		if err != nil {
			return fmt.Errorf("taking the order that an equal command left: %w", err)
		}
		defer traces.Close()
		order, found := w.bequest(j, id)
		if !found {
			return nil
		}
		k, err := keep(w.shelf(), order, j.marks())
		if err != nil {
			return fmt.Errorf("keeping the order that an equal command left: %w", err)
		}
		writeTrace(w.trace(j, k), w.shelf())
		w.bequeath(j, k) // This command's directory may be deleted too.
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
	for _, trace := range w.tracesOfPayment(j, w.traces(id)) {
		_, order, _ := strings.Cut(strings.TrimSuffix(filepath.Base(trace), openSuffix), ".")
		// An earlier release left traces that name no order. Any order that the job has found may be theirs.
		if order == "" && len(j.found) > 0 || findKept(w.shelf(), order) != nil {
			continue
		}
		text := readTrace(trace)
		elsewhere := findKept(text.shelf, order)
		if elsewhere != nil && w.makesASecond() && elsewhere.held() || w.anothers(j, text) {
			continue
		}
		if _, err := os.Lstat(trace); errors.Is(err, os.ErrNotExist) {
			continue // Its command has just finished, and wiped it before deleting the order.
		}
		if _, bequeathed := text.orphan(); bequeathed && w.OrdersNamed {
			return w.giveWay(j, fmt.Errorf("this payment may have been made, but its order's directory has gone; "+
				"run the command again without --orders-dir, or delete %s to make another", trace))
		}
		if elsewhere == nil {
			return w.giveWay(j, errLost(order, trace))
		}
		return w.giveWay(j, w.errElsewhere(elsewhere, trace))
	}
	return nil
}

func (w *Wallet) errElsewhere(k *kept, trace string) error {
	return fmt.Errorf("this payment may have been made, for a command with another directory or a copy of this key has ordered it, as %s; "+
		"finish that with --orders-dir %s, or delete %s to make another", k.path, w.ordersDirOf(filepath.Dir(k.path)), trace)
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
