package wallet

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A party's minutes say when its order may be deleted, but they know only of its members. Other commands may need the order too.
// One is still asking where the key's orders are. Another has a copy of the key with a directory of its own. The third is a guest:
// it has taken up an order that another party was using, as the plain retry of a command with --anew does.
// Each makes itself known before it makes any call, and the order stays for it.

const guestSuffix = ".guest"

// sharesOrders reports whether the command makes one move with any equal one of this user that it overlaps, wherever their orders are.
// The others ask for a second payment, or keep no order, or have one that is never deleted.
func (w *Wallet) sharesOrders() bool {
	return w.Signposts != "" && !w.Anew && !w.PrintOnly && w.Reference == ""
}

// noticeLock is a place in the directory of the key's signposts. The chain is zero for a command that has yet to learn it.
func (w *Wallet) noticeLock(j *job, id chain.ID, kind int16) *unix.Flock_t {
	name := client.Order{Chain: id, Sender: w.Key(), Move: j.asked}.ID()
	return &unix.Flock_t{Type: kind, Start: int64(binary.BigEndian.Uint64(name[:]) >> 2), Len: 1}
}

// postNotice shares a lock that all equal commands can see, until this one ends. It is called again once the chain is certain.
func (w *Wallet) postNotice(j *job, id chain.ID) {
	if !w.sharesOrders() {
		return
	}
	_ = os.MkdirAll(w.keysSignposts(), 0o700) // If this fails, so does the next step.
	dir, err := os.Open(w.keysSignposts())
	if err != nil {
		return // A home that cannot be read must not stop all payments, and nor must one that has no locks.
	}
	_ = unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, w.noticeLock(j, id, unix.F_RDLCK))
	j.endNotice()
	j.notice = dir
}

func (j *job) endNotice() {
	if j.notice == nil {
		return
	}
	// Closing would not do, since a keeper that is just starting may still have the file open.
	_ = unix.FcntlFlock(j.notice.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	_ = j.notice.Close() // Nothing was written.
	j.notice = nil
}

// overlaps reports whether this command has posted a notice, and so has an equal one that may be for the chain.
func (w *Wallet) overlaps(j *job, id chain.ID) bool {
	return j.notice != nil && w.noticed(j, j.notice, id)
}

// awaitedByAPlainCommand is for a command that posts no notice of its own, as one with --anew.
func (w *Wallet) awaitedByAPlainCommand(j *job, id chain.ID) bool {
	dir, err := os.Open(w.keysSignposts())
	if err != nil {
		return false
	}
	defer dir.Close()
	return w.noticed(j, dir, id)
}

func (w *Wallet) noticed(j *job, signposts *os.File, id chain.ID) bool {
	// A command takes the second of these before it lets go of the first, so none is missed in this order.
	return slices.ContainsFunc([]chain.ID{{}, id}, func(id chain.ID) bool {
		held := w.noticeLock(j, id, unix.F_WRLCK)
		return unix.FcntlFlock(signposts.Fd(), unix.F_OFD_GETLK, held) == nil && held.Type != unix.F_UNLCK
	})
}

// reserveElsewhere is for a command that has no order to join in its own directory. It looks
// wherever its payment's traces lead, and also behind the signposts if it is going to follow one.
func (w *Wallet) reserveElsewhere(j *job) {
	if !w.sharesOrders() || len(w.joinable(j, w.OrdersDir)) > 0 {
		return
	}
	follows := !w.OrdersNamed && unused(w.OrdersDir)
	entries, _ := os.ReadDir(w.keysSignposts()) // If none can be read, placeSignpost says so.
	for _, entry := range entries {
		path := filepath.Join(w.keysSignposts(), entry.Name())
		if entry.Type() == os.ModeSymlink && follows {
			w.reserve(j, path)
		} else if filepath.Ext(path) == tracesSuffix {
			for _, trace := range w.tracesOfPayment(j, path) {
				w.reserve(j, readTrace(trace).shelf)
			}
		}
	}
}

func (w *Wallet) joinable(j *job, dir string) []*kept {
	orders, _ := listKept(dir) // If these are the command's orders, joining reports the error.
	return slices.DeleteFunc(orders, func(k *kept) bool {
		return k.Sender != w.Key() || !j.mayBeFor(k, w.ChainID) || !j.knownToBeFor(k) || k.rejected()
	})
}

// reserve holds the one order on a chain that the command would join, if it were in that directory, and makes the command its guest.
// A command with --anew heeds no notice, or it would leave its order to one that began before it. So only this keeps such an order.
func (w *Wallet) reserve(j *job, dir string) {
	orders := slices.DeleteFunc(w.joinable(j, dir), func(k *kept) bool {
		return slices.ContainsFunc(j.reserved, func(other *kept) bool { return other.Chain == k.Chain })
	})
	// An order that was left comes first, and so does whatever an equal command has chosen. Those stay without help.
	if len(orders) == 0 || w.overlaps(j, orders[0].Chain) || slices.ContainsFunc(orders, func(k *kept) bool { return !k.held() }) {
		return
	}
	k := orders[0]
	if opened, _ := k.open(); !opened {
		return
	}
	_ = unix.FcntlFlock(k.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: reservedByte, Len: 1})
	j.reserved = append(j.reserved, k)
	guest, err := os.OpenFile(j.guestFile(k), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return // As a rule an equal command has made it.
	}
	_ = guest.Close() // Nothing was written.
	j.signedIn = append(j.signedIn, k)
	if finished, _ := deleted(k.file); finished {
		k.dismissGuests()
	}
}

// signOutOfOtherChains is for a command that reserved orders before it knew its chain.
func (j *job) signOutOfOtherChains(id chain.ID) {
	for _, k := range j.signedIn {
		if k.Chain != id {
			_ = os.Remove(j.guestFile(k)) // One that stays only keeps the order.
		}
	}
	j.signedIn = nil
}

// isReserved reports whether some command has reserved an order.
func (k *kept) isReserved() bool {
	if opened, _ := k.open(); !opened {
		return false
	}
	defer k.release()
	held := unix.Flock_t{Type: unix.F_WRLCK, Start: reservedByte, Len: 1}
	return unix.FcntlFlock(k.file.Fd(), unix.F_OFD_GETLK, &held) == nil && held.Type != unix.F_UNLCK
}

func (j *job) endReservations() {
	for _, k := range j.reserved {
		k.release()
	}
	j.reserved = nil
}

// guestFile says that a job's party has taken up another's order, and has yet to tell its caller. It outlasts a guest that is killed.
func (j *job) guestFile(k *kept) string {
	party := client.Order{Sender: k.Sender, Move: j.asked}.ID()
	return filepath.Join(filepath.Dir(k.path), k.ID().String()+"."+party.String()+partySuffix+guestSuffix)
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
	if !w.makesASecond() && !w.owedToAnEqual(j, k.Chain) {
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

// owedToAnEqual reports whether a plain command must leave its order to another, which is alive, or is newer and has failed.
func (w *Wallet) owedToAnEqual(j *job, id chain.ID) bool {
	// A command makes its claim while it has its notice up, so none is missed in this order.
	return w.overlaps(j, id) || !w.Anew && w.claimed(j, id)
}

// wantedOutside stops the deletion of an order that a command outside the party may need.
func (w *Wallet) wantedOutside(j *job, k *kept) error {
	if w.owedToAnEqual(j, k.Chain) || len(k.guests()) > 0 {
		return errStillWanted
	}
	return nil
}
