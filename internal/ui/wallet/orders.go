package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// kept is an order that is on disk, from before it is first signed until its owner
// has been told that it is saved. Running the same command in that time sends this
// order again, and makes no second one.
//
// A refused order is kept too. Whoever saw it could send it again once the
// account is topped up, so a second order could pay twice. So is one that Kestrel
// is said to have rejected, since that may be only a watcher's word.
//
// The file is named after the order's id, and holds its JSON. The command that is
// sending it holds a lock on it, which ends with that process. So two commands that
// run at once make two orders, as they were asked to.
type kept struct {
	client.Order
	path string
	file *os.File // open while it is locked
}

const (
	orderSuffix    = ".json"
	rejectedSuffix = ".rejected" + orderSuffix
	chainFile      = "chain"
)

// release leaves the order to a later command.
func (k *kept) release() { _ = k.file.Close() } // Nothing is left to write.

// forget deletes the order.
func (k *kept) forget() error {
	return errors.Join(os.Remove(k.path), syncDir(filepath.Dir(k.path)))
}

// markRejected notes that the owner has been told that Kestrel rejected the move.
func (k *kept) markRejected() error {
	return errors.Join(os.Rename(k.path, strings.TrimSuffix(k.path, orderSuffix)+rejectedSuffix), syncDir(filepath.Dir(k.path)))
}

func (k *kept) rejected() bool { return strings.HasSuffix(k.path, rejectedSuffix) }

// failure says why an order that can do no more is thought to have moved no money.
func (k *kept) failure() string {
	if k.rejected() {
		return fmt.Sprintf("order %s is said to have been rejected by Kestrel", k.ID())
	}
	return fmt.Sprintf("order %s is said to have expired unsaved at block %d", k.ID(), k.Expiry)
}

// asksFor reports whether the order is for a move, whatever its tip and its price.
func (k *kept) asksFor(move chain.Move) bool {
	other := k.Order
	other.Move = move
	return other.ID() == k.ID()
}

// keep returns once the order would survive a power cut.
func keep(dir string, o client.Order) (*kept, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	k := &kept{Order: o, path: filepath.Join(dir, o.ID().String()+orderSuffix)}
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
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	err = errors.Join(err, lock(f), f.Sync())
	if err == nil {
		err = errors.Join(os.Link(f.Name(), path), syncDir(dir), syncDir(filepath.Dir(dir)))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func lock(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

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
		k, err := readKept(filepath.Join(dir, entry.Name()))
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

// take locks an order that listKept found. It reports false if another command
// is sending the order, or has finished with it.
func (k *kept) take() (bool, error) {
	var err error
	k.file, err = os.Open(k.path)
	if err == nil {
		err = lock(k.file)
	}
	if err == nil {
		_, err = os.Stat(k.path)
	}
	if err == nil {
		return true, nil
	}
	k.release()
	if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return false, err
}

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
