package wallet

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
