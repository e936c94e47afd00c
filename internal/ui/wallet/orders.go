package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// kept is an order that is on disk, from before it is first signed until its owner
// has been told that it is saved. Running the same command in that time sends this
// order again, and makes no second one.
//
// A refused order is kept too. Whoever saw it could send it again once the
// account is topped up, so a second order could pay twice. So is one that Kestrel
// is said to have rejected, since that may be only a watcher's word.
//
// The file is named after the order's id, and holds its JSON. Each command that has taken
// it up shares a lock on it, which ends with that process.
type kept struct {
	client.Order
	path string
	file *os.File // open while it is locked
}

// A file's name is the id, then any of these marks, and then orderSuffix.
const (
	wholeMark    = ".whole"    // It was made for the whole stake, whatever that was, or for one bond.
	rejectedMark = ".rejected" // Its owner has been told that Kestrel rejected it.
	endingMark   = ".ending-"  // See forget. The boot's id follows.

	orderSuffix = ".json"
	chainFile   = "chain"
)

// release leaves the order to a later command.
func (k *kept) release() { _ = k.file.Close() } // Nothing is left to write.

func (k *kept) marked(mark string) bool { return strings.Contains(filepath.Base(k.path), mark) }

func (k *kept) rejected() bool { return k.marked(rejectedMark) }

// rename returns once the new name would survive a power cut.
func (k *kept) rename(path string) error {
	if err := os.Rename(k.path, path); err != nil {
		return err
	}
	k.path = path
	return syncDir(filepath.Dir(path))
}

func (k *kept) mark(mark string) error {
	if k.marked(mark) {
		return nil
	}
	return k.rename(strings.TrimSuffix(k.path, orderSuffix) + mark + orderSuffix)
}

func (k *kept) unmark(mark string) error {
	if !k.marked(mark) {
		return nil
	}
	dir, name := filepath.Split(k.path)
	return k.rename(dir + strings.Replace(name, mark, "", 1))
}

// choosingByte lies beyond every place that keeperLock can name.
const choosingByte = 1 << 62

// lockDir returns once no other command is choosing among the orders in dir. Closing the file lets the next one choose.
//
// It does not use flock, since the caller's own script may hold that on the directory. The other kind of lock can only be
// shared on a directory. So a command takes its share, and lets go again for a while if it then sees another's.
func lockDir(ctx context.Context, dir string, patience time.Duration) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	share := func(kind int16) error {
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: choosingByte, Len: 1})
	}
	for {
		other := unix.Flock_t{Type: unix.F_WRLCK, Start: choosingByte, Len: 1}
		// An error means that the file system cannot lock a directory, and that must not stop all payments.
		noLocks := share(unix.F_RDLCK) != nil || unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &other) != nil
		if noLocks || other.Type == unix.F_UNLCK {
			return f, nil
		}
		if err := share(unix.F_UNLCK); err != nil {
			return nil, errors.Join(fmt.Errorf("unlocking %s: %w", dir, err), f.Close())
		}
		if !wait.For(ctx, time.Millisecond+rand.N(4*time.Millisecond)) {
			return nil, errors.Join(fmt.Errorf("waiting for another command to let go of %s: %w", dir, ctx.Err()), f.Close())
		}
	}
}

// bootID differs each time that the machine starts. It is empty if the system does not say.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

// forget deletes the order, unless the command turns out to have been stopped.
//
// A command that is killed once its order is gone pays again when it is run again, so nothing slow may
// come after the deletion. But a power cut must not bring the order back, or it would pass for the next payment.
// So the slow sync comes first, and is of a name under which the order counts only until the machine stops.
func (k *kept) forget(stopped func() error) error {
	path := k.path
	if err := k.mark(endingMark + bootID()); err != nil {
		return err
	}
	if err := stopped(); err != nil {
		return errors.Join(err, k.rename(path))
	}
	return os.Remove(k.path)
}

// discard deletes an order that another has replaced.
func (k *kept) discard() error {
	if err := os.Remove(k.path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return syncDir(filepath.Dir(k.path))
}

// failure says why an order that can do no more is thought to have moved no money.
func (k *kept) failure() string {
	if k.rejected() {
		return fmt.Sprintf("order %s is said to have been rejected by Kestrel", k.ID())
	}
	return fmt.Sprintf("order %s is said to have expired unsaved at block %d", k.ID(), k.Expiry)
}

// pending says what is true of an order until it expires. A copy may be held up
// anywhere on its way, and no refusal of another copy undoes it.
func (k *kept) pending() string {
	return fmt.Sprintf("Order %s may yet be made, up to block %d", k.ID(), k.Expiry)
}

// asksFor reports whether the order is for a move, whatever its tip and its price.
func (k *kept) asksFor(move chain.Move) bool {
	other := k.Order
	other.Move = move
	return other.ID() == k.ID()
}

// keep returns once the order would survive a power cut.
func keep(dir string, o client.Order, marks string) (*kept, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	k := &kept{Order: o, path: filepath.Join(dir, o.ID().String()+marks+orderSuffix)}
	k.file, err = create(k.path, append(text, '\n'))
	return k, err
}

// create writes a new file, and returns it locked. The file gets its name only when
// it is whole and locked, and never replaces another.
func create(path string, text []byte) (*os.File, error) {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.CreateTemp(dir, "*.tmp")
	if err != nil {
		return nil, err
	}
	_, err = f.Write(text)
	err = errors.Join(err, lock(f), f.Sync())
	if err == nil {
		err = os.Link(f.Name(), path)
	}
	_ = os.Remove(f.Name()) // This comes before the slow syncs, so that a kill seldom leaves a second name behind.
	if err == nil || errors.Is(err, os.ErrExist) {
		err = errors.Join(err, syncDir(dir), syncDir(filepath.Dir(dir)))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// A lock on either of these bytes of an order's file means that it is in use.
const (
	takenByte    = 0
	reservedByte = 1
)

func lock(f *os.File) error {
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: takenByte, Len: 1})
}

func syncDir(path string) error { return storage.SyncDir(vfs.Default, path) }

// listKept reads the orders that are kept in dir, without locking any.
func listKept(dir string) ([]*kept, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var orders []*kept
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != orderSuffix {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		if _, boot, ending := strings.Cut(entry.Name(), endingMark); ending && boot != bootID()+orderSuffix {
			_ = os.Remove(path) // A power cut undid its deletion. If this fails, it is passed over again.
			continue
		}
		k, err := readKept(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // Its command has just finished.
		} else if err != nil {
			return nil, err
		}
		orders = append(orders, k)
	}
	return orders, nil
}

func readKept(path string) (*kept, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k := &kept{path: path}
	err = json.Unmarshal(text, &k.Order)
	if errors.Is(err, wire.ErrVersion) {
		return nil, fmt.Errorf("%s: %w; finish this order with the release that made it", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: it is damaged (%w); look up the id in its name with kestrel status, and then delete it", path, err)
	}
	return k, nil
}

// open opens an order that listKept found, and takes no lock. It reports false if the order has since been finished.
func (k *kept) open() (bool, error) {
	var err error
	k.file, err = os.Open(k.path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// inUse reports whether another command has taken the order up. Looking changes no lock, so no other command can be misled by it.
func (k *kept) inUse() bool {
	held := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(k.file.Fd(), unix.F_OFD_GETLK, &held) == nil && held.Type != unix.F_UNLCK
}

// deleted reports whether an open file has lost its name.
func deleted(f *os.File) (bool, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &stat)
	return err == nil && stat.Nlink == 0, err
}

// revive undoes what forget had begun when its command was killed.
func (k *kept) revive() error {
	if !k.marked(endingMark) {
		return nil
	}
	return k.rename(withoutEnding(k.path))
}

// withoutEnding is the path that an order had before forget marked it.
func withoutEnding(path string) string {
	return strings.TrimSuffix(path, endingMark+bootID()+orderSuffix) + orderSuffix
}

// PinnedChain is the chain on which the key whose orders are in dir was first used, or zero if
// that is not known. A command that makes a move reads it again, and reports any error.
func PinnedChain(dir string) (id chain.ID) {
	text, err := os.ReadFile(filepath.Join(dir, chainFile))
	if err != nil || id.UnmarshalText(text) != nil {
		return chain.ID{}
	}
	return id
}

// errNotPinned means that no chain is pinned, and that none can be.
var errNotPinned = errors.New("it cannot be written")

// pin returns the chain that the orders in dir are for. That is the first one that
// was ever offered, so no later answer can hide an order by naming another chain.
func pin(dir string, offered chain.ID) (pinned chain.ID, err error) {
	path := filepath.Join(dir, chainFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		var f *os.File
		f, err = create(path, []byte(offered.String()))
		if err == nil {
			return offered, f.Close()
		} else if errors.Is(err, os.ErrExist) {
			text, err = os.ReadFile(path) // Another command came first.
		} else {
			err = fmt.Errorf("%w: %w", errNotPinned, err)
		}
	}
	if err == nil {
		err = pinned.UnmarshalText(text)
	}
	if err != nil {
		return pinned, fmt.Errorf("keeping the chain's id in %s: %w", path, err)
	}
	return pinned, nil
}
