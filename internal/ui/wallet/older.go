package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Earlier releases stored orders that have no reference, so only their files can lead a retry to them. Those are never deleted.
// One is named ID.json, perhaps with marks before the suffix. Each also has a note in its user's home, which says where it is.
const (
	wholeMark      = ".whole"   // It was made for the whole stake, whatever that was.
	endingMark     = ".ending-" // Its command had reported it, and was deleting it.
	finishedSuffix = ".finished"
)

// finished reports whether an order has been reported or replaced.
func (k *kept) finished() bool {
	return !exists(k.path) || exists(k.path+finishedSuffix) || strings.Contains(filepath.Base(k.path), endingMark)
}

func (k *kept) markFinished() error {
	return errors.Join(os.WriteFile(k.path+finishedSuffix, nil, 0o600), syncDir(filepath.Dir(k.path)))
}

// importOlder settles the job's orders that have no reference and expire after a height, so that the decision to pay
// meets none. It lists the payment that one of them made, and all that have followed it. If one may yet be saved, it
// becomes the job's unsettled order. One that is proved to have expired counts for nothing.
func (w *Wallet) importOlder(ctx context.Context, j *job, after uint64) ([]*api.Move, error) {
	for _, k := range j.older {
		reported := !w.named() && k.finished()
		if k.Expiry <= after || reported && w.Anew {
			continue
		}
		m, err := w.lookUp(ctx, k.Order)
		pruned := errors.Is(err, client.ErrPruned)
		switch {
		case m != nil:
			return w.importSaved(ctx, j, k, m)
		case err != nil && !pruned:
			return nil, err
		case reported:
			continue
		case pruned && w.named():
			return nil, w.errForgotten(k.Order)
		case pruned:
			if err := w.despiteLost(j, w.errForgotten(k.Order)); err != nil || !w.Anew {
				return nil, err
			}
		case j.status.Height < k.Expiry:
			j.unsettled = k
			return nil, nil
		default:
			if _, err := ask(ctx, w, func(ctx context.Context) (any, error) { return nil, w.Ledger.ConfirmExpired(ctx, k.Order) }); err != nil {
				return nil, err
			}
			w.note("An earlier release ordered this move as %s, which has expired unsaved at block %d.", k.ID(), k.Expiry)
		}
		if !w.named() {
			if err := k.markFinished(); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// importSaved is for an order that has made a payment. If no command has reported that, not even --anew makes another.
func (w *Wallet) importSaved(ctx context.Context, j *job, k *kept, m *api.Move) ([]*api.Move, error) {
	m.Intent, j.order = k.Intent().String(), k.Order
	if !w.named() && !k.finished() {
		why, err := w.failure(ctx, j, m)
		if err == nil {
			err = k.markFinished()
		}
		if err != nil {
			return nil, err
		} else if why == "" && w.Anew {
			return nil, errRepeat(m)
		}
	}
	later, err := w.payments(ctx, j, w.referenceAfter(j, m.Id))
	return append([]*api.Move{m}, later...), err
}

// resumeOlder has the job send its unsettled order, if it has one. Any other order would be a second payment.
func (w *Wallet) resumeOlder(j *job) error {
	if j.unsettled == nil {
		return nil
	} else if !j.isFor(j.unsettled) {
		return w.errReferenceTaken(j.unsettled.ID().String())
	}
	w.note("An earlier release ordered this move, and it is not in a block. The same order is sent again, so it cannot be made twice.")
	j.order = j.unsettled.Order
	return nil
}

// errOlderExpired stops a command that waited for too long to send its unsettled order. The next run asks for proof.
func errOlderExpired(o client.Order) error {
	return fmt.Errorf("order %s has just expired; run the command again", o.ID())
}

// addOlderOrders adds those that an earlier release made for this command in other directories. If one has gone, the error is a *RepeatError.
func (w *Wallet) addOlderOrders(j *job, orders []*kept) (_ []*kept, lost error) {
	if w.OlderState == "" || w.After != (chain.MoveID{}) {
		return orders, nil
	}
	notes := filepath.Join(w.OlderState, w.Key().String(), j.status.ChainID().String()+".traces")
	if j.olderNotes == nil {
		entries, _ := os.ReadDir(notes) // Those releases paid without a home that they could read, too.
		j.olderNotes = append([]os.DirEntry{}, entries...)
	}
	prefixes := w.notePrefixes(j)
	for _, entry := range j.olderNotes {
		if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(entry.Name(), prefix) }) {
			continue
		}
		parts := strings.Split(entry.Name(), ".") // They are the payment, the order's id and "open".
		if len(parts) != 3 {
			continue
		}
		isIt := func(k *kept) bool { return k.ID().String() == parts[1] }
		if slices.ContainsFunc(orders, isIt) {
			continue
		}
		text, _ := os.ReadFile(filepath.Join(notes, entry.Name())) // Whatever cannot be read counts as lost.
		dir, _, _ := strings.Cut(string(text), "\x00")
		elsewhere, _ := readOrdersIn(dir)
		if at := slices.IndexFunc(elsewhere, isIt); at >= 0 {
			orders = append(orders, elsewhere[at])
		} else {
			lost = w.errUnknown(parts[1], "its file has gone; kestrel status with that id may say more")
		}
	}
	return orders, lost
}

// notePrefixes lists how the names of the notes of this command's payment begin.
func (w *Wallet) notePrefixes(j *job) (prefixes []string) {
	if !w.named() {
		return []string{"move-" + client.Order{Sender: w.Key(), Move: j.typed}.ID().String()}
	}
	for _, spelling := range client.Spellings(w.Reference) {
		prefixes = append(prefixes, "reference-"+w.referenceDirName(spelling))
	}
	return prefixes
}
