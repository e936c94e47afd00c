package wallet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// party is the equal commands that are alive at once. Nothing tells a retry from a second
// payment, and a first try often outlives the ssh or the shell that was stopped. So they share one order.
//
// A command joins before it makes any call, and stays until it ends. The order is deleted
// only by the last to leave, so none is too slow, or too quick, to find the others' order.
//
// They meet in a file that is named after what they ask for. It matters only while one
// of them lives, so it is never synced. Locks on its first three bytes end with their process.
type party struct {
	path     string
	file     *os.File
	number   int // This command was the number'th to join.
	patience time.Duration
	homes    []string // They are those of the minutes, as this command left.
}

const (
	partySuffix = ".party"

	turnByte     = 0 // A command locks it alone, while it reads or changes the minutes and the orders.
	presenceByte = 1 // Each member shares a lock on it.
	arrivalByte  = 2 // Each command shares a lock on it while it waits to join.
	maxMinutes   = 1 << 20
)

// minutes is what the members of a party tell each other.
type minutes struct {
	Joined int            // It counts the commands.
	Orders []chain.MoveID // They are those that a member has found or set out to make, oldest first.
	Homes  []string       // They are where the members keep this key's signposts and traces.
	// Told is what the newest member has told its caller of the move.
	// An older member's word counts for nothing, since its caller may have given up on it.
	Told fate
}

// fate is what a command has said became of an order. It is zero if the command has said nothing final.
type fate struct {
	Order    chain.MoveID
	Rejected bool
}

// joinParty returns with the turn, and says whether no other member is alive.
func joinParty(ctx context.Context, dir string, name chain.MoveID, patience time.Duration) (p *party, alone bool, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, false, err
	}
	p = &party{path: filepath.Join(dir, name.String()+partySuffix), patience: patience}
	for ctx.Err() == nil {
		p.file, err = os.OpenFile(p.path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, false, err
		}
		var stat unix.Stat_t
		err = errors.Join(p.lock(arrivalByte, unix.F_RDLCK), p.takeTurn(ctx), unix.Fstat(int(p.file.Fd()), &stat))
		if err == nil && stat.Nlink == 0 {
			_ = p.file.Close() // Its last member has just left, so the next file is another party's.
			continue
		}
		if err == nil {
			alone, err = p.alone()
		}
		if err == nil && alone {
			err = p.file.Truncate(0) // Any minutes are those of commands that were killed.
		}
		if err == nil {
			err = errors.Join(p.lock(presenceByte, unix.F_RDLCK), p.lock(arrivalByte, unix.F_UNLCK))
		}
		if err != nil {
			return nil, false, errors.Join(err, p.file.Close())
		}
		return p, alone, nil
	}
	return nil, false, ctx.Err()
}

func (p *party) lock(at int64, kind int16) error {
	return unix.FcntlFlock(p.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
}

// takeTurn waits for a limited time, since the member that has the turn may be suspended.
func (p *party) takeTurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	for {
		err := p.lock(turnByte, unix.F_WRLCK)
		if !errors.Is(err, unix.EAGAIN) {
			return err
		}
		if !wait.For(ctx, 2*time.Millisecond) {
			return fmt.Errorf("waiting for an equal command to let go of %s: %w", p.path, ctx.Err())
		}
	}
}

func (p *party) endTurn() { _ = p.lock(turnByte, unix.F_UNLCK) } // At worst the turn ends with the process.

// alone reports whether no other member is alive.
func (p *party) alone() (bool, error) { return p.noOtherHolds(presenceByte) }

// awaited reports whether a command may be waiting to join.
func (p *party) awaited() bool {
	none, err := p.noOtherHolds(arrivalByte)
	return !none || err != nil
}

func (p *party) noOtherHolds(at int64) (bool, error) {
	held := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	err := unix.FcntlFlock(p.file.Fd(), unix.F_OFD_GETLK, &held)
	return held.Type == unix.F_UNLCK, err
}

// amend changes the minutes, and writes them back even if change fails. The caller has the turn.
func (p *party) amend(change func(*minutes) error) error {
	old, err := io.ReadAll(io.NewSectionReader(p.file, 0, maxMinutes))
	var m minutes
	if err == nil && len(old) > 0 {
		err = json.Unmarshal(old, &m)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", p.path, err)
	}
	failure := change(&m)
	return errors.Join(failure, p.write(&m))
}

// write replaces the minutes. The caller has the turn.
func (p *party) write(m *minutes) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	old, err := p.file.Stat()
	if err != nil {
		return err
	}
	// One write covers all of the old text, so no kill can leave a mixture.
	_, err = p.file.WriteAt(append(text, bytes.Repeat([]byte(" "), max(int(old.Size())-len(text), 0))...), 0)
	return err
}

// inTurn is amend for a caller that lacks the turn.
func (p *party) inTurn(ctx context.Context, change func(*minutes) error) error {
	if err := p.takeTurn(ctx); err != nil {
		return err
	}
	defer p.endTurn()
	return p.amend(change)
}

// close ends the membership, and the turn.
func (p *party) close() { _ = p.file.Close() } // Nothing in the file needs to last.

// leave comes just before close, and keeps the turn. If this command has told its caller the move's fate, it notes that.
// If it is the last to leave, and the newest member has told its own caller, it calls finish.
func (p *party) leave(ctx context.Context, said fate, finish func(told fate) error) error {
	if err := p.takeTurn(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	var told fate
	err := p.amend(func(m *minutes) error {
		if m.Joined == p.number {
			m.Told = said
		}
		told, p.homes = m.Told, m.Homes
		return nil
	})
	last, aloneErr := p.alone()
	if err := errors.Join(err, aloneErr); err != nil || !last {
		return err
	}
	if told != (fate{}) {
		err = finish(told)
	}
	_ = os.Remove(p.path) // The next command takes no notice of a party that has no members.
	return err
}
