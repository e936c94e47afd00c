package wallet

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/client/once"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// A directory of orders holds these files, none of which is ever changed:
//
//	chain                      the chain that the key keeps to
//	REFERENCE.ID.json          the order of a command with no --reference, until it is reported; named after its first reference
//	                           (if it is in place of a failed payment, replaces-REFERENCE comes before the id)
//	references/HASH/ID.json    an order with a --reference, for good
//	ID.rejected                says that a watcher has called a move rejected
//	outcomes-CHAIN/            the record of the rows that payouts have sent or found (payoutrecord.go)
//	payouts-CHAIN/             the part of that record which only earlier releases wrote (payoutolder.go)
//	payouts.lock               held by the payout that adds to the record
//	fees.lock                  held by the command whose turn it is to pay a fee from Kestrel
//
// The ledger keeps a payment from being made twice. The files only lead a retry to its payment, and outlast the ledger's memory.
const (
	chainFile      = "chain"
	feesLock       = "fees.lock"
	payoutsLock    = "payouts.lock"
	referencesDir  = "references"
	orderSuffix    = ".json"
	rejectedSuffix = ".rejected"
	replacesMark   = "replaces-"
)

// orderName matches what every release has named an order. Other programs leave files of their own, as a Mac does "._NAME".
var orderName = regexp.MustCompile(`^[^.].*\.json$`)

// kept is an order's file.
type kept struct {
	client.Order
	age  // It is zero until the file has been dated.
	path string
	lock *flock.Flock // nil unless this command owns the file; the lock ends with its process

	// ownSalt is what the command that owns the file signs with, if it has no --reference. One that has taken the file over
	// draws the lower half afresh. So a payment's salt shows which file it came from, and also which command made it.
	ownSalt uint64
}

const lowerHalf = math.MaxUint32

// maker says whether a saved move was made by a command that has owned this file, which may be nil.
func (k *kept) maker(m *api.Move) once.Maker {
	switch {
	case k == nil || m.Reference != k.Reference.String() || m.Salt&^lowerHalf != k.Salt&^lowerHalf:
		return once.Another
	case m.Salt == k.ownSalt:
		return once.ThisRun
	}
	return once.EarlierRun
}

// replaces gives the reference of the failed payment in whose place an unnamed order was made.
func (k *kept) replaces() (failed chain.ReferenceHash, ok bool) {
	_, text, _ := strings.Cut(filepath.Base(k.path), replacesMark)
	text, _, _ = strings.Cut(text, ".")
	err := failed.UnmarshalText([]byte(text))
	return failed, err == nil
}

// release leaves the order to a later command.
func (k *kept) release() {
	if k != nil && k.lock != nil {
		_ = k.lock.Close() // Nothing is left to write.
	}
}

// finish returns once no command can take the order over, even after a power cut.
func (k *kept) finish() error {
	err := errors.Join(os.Remove(k.path), syncDir(filepath.Dir(k.path)))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// takeOver locks the first order whose command is dead, and returns nil if there is none.
func takeOver(orders []*kept) (*kept, error) {
	for _, k := range orders {
		lock := flock.New(k.path, flock.SetFlag(os.O_RDWR))
		locked, err := lock.TryLock()
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("locking the order of an earlier run: %w", err)
		}
		if !locked {
			continue
		}
		k.lock, k.ownSalt = lock, k.Salt^(1+rand.Uint64N(lowerHalf))
		if exists(k.path) { // Its command may have reported it since it was read.
			return k, nil
		}
		k.release()
	}
	return nil, nil //nolint:nilnil // There is no order to take.
}

// place gives the directory for the command's orders, and how their names begin.
func (w *Wallet) place(j *job) (dir, prefix string) {
	if w.named() {
		return filepath.Join(w.OrdersDir, referencesDir, w.referenceDirName(client.Spellings(w.Reference)[0])), ""
	}
	return w.OrdersDir, w.firstReference(j).String() + "."
}

func (w *Wallet) referenceDirName(name string) string {
	key := w.Key()
	return fmt.Sprintf("%x", sha256.Sum256(append(key[:], name...)))
}

// readOrders lists the orders that equal commands have made, newest first. Those that have no reference
// are left in the job, for importOlder. With a *RepeatError the list is whole, but an order has been lost.
func (w *Wallet) readOrders(j *job) ([]*kept, error) {
	dir, prefix := w.place(j)
	orders, err := readOrdersIn(dir)
	for _, spelling := range client.Spellings(w.Reference)[1:] {
		more, failure := readOrdersIn(filepath.Join(filepath.Dir(dir), w.referenceDirName(spelling)))
		orders, err = append(orders, more...), errors.Join(err, failure)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the orders that were made earlier: %w", err)
	}
	orders = slices.DeleteFunc(orders, func(k *kept) bool {
		switch {
		case k.Chain != j.status.ChainID() || k.Sender != w.Key():
			return true
		case k.Reference.IsZero() && !w.named():
			return w.After != chain.MoveID{} || !j.isFor(k)
		}
		return !strings.HasPrefix(filepath.Base(k.path), prefix)
	})
	orders, err = w.addOlderOrders(j, orders)
	slices.SortStableFunc(orders, func(a, b *kept) int { return cmp.Compare(b.Expiry, a.Expiry) })
	j.tries, j.older = nil, nil
	for _, k := range orders {
		if k.Reference.IsZero() {
			j.older = append(j.older, k)
		} else {
			j.tries = append(j.tries, k)
		}
	}
	return j.tries, err
}

func readOrdersIn(dir string) (orders []*kept, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !orderName.MatchString(entry.Name()) {
			continue
		}
		k, err := readOrder(filepath.Join(dir, entry.Name()))
		if errors.Is(err, os.ErrNotExist) {
			continue // Its command has just finished.
		} else if err != nil {
			return nil, err
		}
		orders = append(orders, k)
	}
	return orders, nil
}

func readOrder(path string) (*kept, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k := &kept{path: path}
	err = json.Unmarshal(text, &k.Order)
	if errors.Is(err, wire.ErrVersion) {
		return nil, fmt.Errorf("%s: %w; finish this order with the release that made it", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: it is damaged (%w); look up the id that ends its name with kestrel status, and then delete it", path, err)
	}
	return k, nil
}

// keep returns once the order would survive a power cut. The command then owns its file.
func (w *Wallet) keep(j *job, o client.Order) (*kept, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	dir, prefix := w.place(j)
	if j.failed != "" {
		prefix += replacesMark + filepath.Base(j.failed) + "."
	}
	k := &kept{Order: o, ownSalt: o.Salt, path: filepath.Join(dir, prefix+o.ID().String()+orderSuffix)}
	if k.lock, err = create(k.path, append(text, '\n')); err != nil {
		return nil, errUnusable(fmt.Errorf("keeping the order: %w", err))
	}
	return k, nil
}

// keepFound stores a named payment that another machine may have made, so that this one knows of it once the ledger has forgotten.
func (w *Wallet) keepFound(j *job, m *api.Move, move chain.Move) error {
	if m.Reference == "" {
		return nil // An earlier release made it, and its file is how it was found.
	}
	o := client.Order{Chain: j.status.ChainID(), Sender: w.Key(), Expiry: m.Expiry, Salt: m.Salt, Move: move, Cursor: j.status.Cursor, MoveFee: j.status.Constants.GetMoveFee()}
	if err := o.Reference.UnmarshalText([]byte(m.Reference)); err != nil {
		return err
	}
	j.order = o
	if dir, _ := w.place(j); exists(filepath.Join(dir, o.ID().String()+orderSuffix)) {
		return nil
	}
	k, err := w.keep(j, o)
	k.release()
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	return err
}

func errUnusable(cause error) error {
	return fmt.Errorf("%w; mend that, or name another directory with --orders-dir, though a payment that the ledger has forgotten would then be made again", cause)
}

// markRejected remembers the watchers' verdict for a run that cannot reach them.
func (w *Wallet) markRejected(id string, rejected bool) {
	path := filepath.Join(w.OrdersDir, filepath.Base(id)+rejectedSuffix)
	if !rejected {
		_ = os.Remove(path) // A mark that stays only has such a run fail.
	} else if err := cmp.Or(makeDir(w.OrdersDir), os.WriteFile(path, nil, 0o600), syncDir(w.OrdersDir)); err != nil {
		w.note("Warning: the rejection could not be noted, so a run that names no watcher will say only that the move is saved: %v", err)
	}
}

func (w *Wallet) wasRejected(j *job, id string) bool {
	dir, _ := w.place(j)
	return exists(filepath.Join(w.OrdersDir, id+rejectedSuffix)) || exists(filepath.Join(dir, id+rejectedSuffix+orderSuffix))
}

// create writes a new file, and returns its lock. The file gets its name only when it is whole and locked, and never replaces another.
func create(path string, text []byte) (*flock.Flock, error) {
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return nil, err
	}
	draft, err := os.CreateTemp(dir, "*.tmp")
	if err != nil {
		return nil, err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(text)
	lock := flock.New(draft.Name(), flock.SetFlag(os.O_RDWR))
	if err = errors.Join(err, draft.Sync(), draft.Close(), lock.Lock()); err == nil {
		err = errors.Join(os.Link(draft.Name(), path), syncDir(dir))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// makeDir makes a directory that only its owner can read, and that survives a power cut.
func makeDir(dir string) error {
	if exists(dir) {
		return nil
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(path string) error { return storage.SyncDir(vfs.Default, path) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
