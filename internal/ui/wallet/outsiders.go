package wallet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A party's minutes say when its order may be deleted, but they know only of its members. Two kinds of command may need the order too.
// One is still asking where the key's orders are. The other is a guest: it has taken up an order that another party was using, as the
// plain retry of a command with --anew does. Each makes itself known before it makes any call, and the order stays for it.

const guestSuffix = ".guest"

// arrive announces a command that must make a call before it can join its party. It shares a lock on the key's signposts, until it has joined.
func (w *Wallet) arrive(j *job) {
	if w.Anew || w.PrintOnly || w.Reference != "" {
		return // It wants no running command's order, or one that is never deleted.
	}
	dir, err := os.Open(w.keysSignposts())
	if err != nil {
		return // A home that cannot be read must not stop all payments, and nor must one that has no locks.
	}
	_ = unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, w.keeperLock(j, unix.F_RDLCK))
	j.arrival = dir
}

func (j *job) endArrival() {
	if j.arrival != nil {
		_ = j.arrival.Close() // Nothing was written.
		j.arrival = nil
	}
}

// arriving reports whether an equal command has yet to find the key's orders.
func (w *Wallet) arriving(j *job) bool {
	if w.Signposts == "" || w.OrdersNamed {
		return false
	}
	dir, err := os.Open(w.keysSignposts())
	if err != nil {
		return false
	}
	defer dir.Close()
	held := w.keeperLock(j, unix.F_WRLCK)
	return unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, held) == nil && held.Type != unix.F_UNLCK
}

// guestFile says that a job's party has taken up another's order, and has yet to tell its caller. It outlasts a guest that is killed.
func (j *job) guestFile(k *kept) string {
	return filepath.Join(filepath.Dir(k.path), k.ID().String()+"."+filepath.Base(j.party.path)+guestSuffix)
}

// signIn follows the choice of an order. Whoever takes one that was left is the heir of all its guests.
func (j *job) signIn(k *kept) error {
	if !k.inUse() {
		k.dismissGuests()
		return nil
	}
	if err := os.WriteFile(j.guestFile(k), nil, 0o600); err != nil {
		return fmt.Errorf("telling the order's command that this one has joined it: %w", err)
	}
	return nil
}

func (k *kept) guests() (files []string) {
	dir := filepath.Dir(k.path)
	entries, _ := os.ReadDir(dir) // If it has gone, so has the order.
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), guestSuffix) && strings.HasPrefix(entry.Name(), k.ID().String()) {
			files = append(files, filepath.Join(dir, entry.Name()))
		}
	}
	return files
}

func (k *kept) dismissGuests() {
	for _, file := range k.guests() {
		_ = os.Remove(file) // One that stays only keeps the order.
	}
}

// handOver is for a party whose caller has been told an order's fate. It reports whether another party holds the order, and will finish it.
// They look and let go one at a time, or two that ended together would each leave it to the other.
func (w *Wallet) handOver(ctx context.Context, j *job, k *kept) (bool, error) {
	if len(k.guests()) > 0 {
		_ = os.Remove(j.guestFile(k)) // This party may be no guest.
	}
	if !k.inUse() {
		return false, nil
	}
	dir, err := lockDir(ctx, w.shelf(), w.Timeout)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	if !k.inUse() {
		return false, nil
	}
	return true, unix.FcntlFlock(k.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
}

// wantedOutside stops the deletion of an order that a command outside the party may need.
func (w *Wallet) wantedOutside(j *job, k *kept) error {
	if w.arriving(j) || len(k.guests()) > 0 {
		return errStillWanted
	}
	return nil
}
