package wallet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/caller"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A command may be killed between deleting its order and exiting. And the program timeout reports a failure if its time runs out
// while a command that has succeeded is exiting. By then the command can do nothing more. So it leaves a process behind, the keeper,
// which sees how timeout ends, or else the command, and puts the order back if that was a failure. An equal command waits for it.
//
// The keeper does not do the deleting. A container that stops with its command kills the keeper,
// and an order that was left there would pass for the next payment each time.

// KeeperCommand is the hidden command of this program that calls Keep.
const KeeperCommand = "keep-order"

const (
	// keeperPatience is within the usual timeout of the command that waits for the keeper.
	keeperPatience = 20 * time.Second
	keeperPause    = time.Millisecond
)

// A keeper inherits these files.
const (
	timerFile = 3 + iota // It is the command itself, unless that runs under timeout.
	commandFile
	orderFile
	directoryFile // It only holds the lock that keeperLock describes.
)

// keeperLock is a lock on the directory of orders, at a place that equal commands share, with --anew or without.
func (w *Wallet) keeperLock(j *job, kind int16) *unix.Flock_t {
	name := client.Order{Sender: w.Key(), Move: j.asked}.ID()
	return &unix.Flock_t{Type: kind, Start: int64(binary.BigEndian.Uint64(name[:]) >> 2), Len: 1}
}

// leaveKeeper starts a keeper for an order that is about to be deleted, if the system can tell it how a process ended.
func (w *Wallet) leaveKeeper(j *job) error {
	self, err := caller.Open(os.Getpid())
	if err != nil {
		return nil //nolint:nilerr // The system has no pidfds.
	}
	defer self.Close()
	if !self.EndMayBeTold() {
		return nil
	}
	timer, timed := w.Callers.Timer()
	if !timed {
		timer = self
	}
	dir, err := os.Open(w.OrdersDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, w.keeperLock(j, unix.F_RDLCK)); err != nil {
		return fmt.Errorf("locking %s: %w", w.OrdersDir, err)
	}
	order, err := os.Open(j.order.path) // This one has no lock, so the keeper does not pass for a command.
	if err != nil {
		return err
	}
	defer order.Close()
	// A file that the caller left open, such as a script's lock, must not outlive the command. If this fails, it does so only briefly.
	_ = unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	// The signal of timeout goes to its whole group, once. It kills a keeper that has yet to
	// leave the group, and Start does not say so. But a process that has died has no program.
	for range 2 {
		keeper := exec.Command("/proc/self/exe", KeeperCommand, "--", j.order.path, w.trace(j, j.order))
		keeper.Env, keeper.ExtraFiles = []string{}, []*os.File{timer.File, self.File, order, dir}
		keeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		err = keeper.Start()
		if err == nil {
			_, err = os.Readlink(fmt.Sprintf("/proc/%d/exe", keeper.Process.Pid))
		}
		if err == nil {
			break
		}
	}
	return err
}

// awaitKeeper returns once no equal command's keeper may yet put an order back.
func (w *Wallet) awaitKeeper(ctx context.Context, j *job) error {
	dir, err := os.Open(w.OrdersDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for {
		held := w.keeperLock(j, unix.F_WRLCK)
		noLocks := unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, held) != nil // No keeper can have been started then.
		if noLocks || held.Type == unix.F_UNLCK {
			return nil
		}
		if !wait.For(ctx, keeperPause) {
			return fmt.Errorf("waiting to learn how an equal command ended: %w", ctx.Err())
		}
	}
}

// Keep is the whole life of a keeper, whose order was at path. It puts the order's trace back too.
func Keep(ctx context.Context, path, trace string) error {
	timer, command := caller.Process{File: os.NewFile(timerFile, "timeout")}, caller.Process{File: os.NewFile(commandFile, "command")}
	// A keeper that heeded a signal would have to guess, and it ends soon in any case.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keeperPatience)
	defer cancel()
	state, final := timer.FinalState()
	for (command.State() == caller.Running || !final) && wait.For(ctx, keeperPause) {
		if !final {
			state, final = timer.FinalState()
		}
	}
	if !final {
		state = timer.State() // The keeper itself may have been held up.
	}
	// If the system does not say how timeout ended, the order stays deleted, or every second payment would be lost.
	if state == caller.Succeeded || state == caller.Ended {
		return nil
	}
	defer writeTrace(trace, filepath.Dir(path)) // It comes last, and is needed most if the order's directory has gone.
	// Its count of links would not do, since a draft or a backup may be another name for the same file.
	for _, name := range []string{path, withoutEnding(path)} {
		if _, err := os.Lstat(name); !errors.Is(err, os.ErrNotExist) {
			return err // The command was stopped before it deleted the order.
		}
	}
	text, err := io.ReadAll(os.NewFile(orderFile, path))
	if err != nil {
		return fmt.Errorf("reading the deleted order: %w", err)
	}
	f, err := create(withoutEnding(path), text)
	if err != nil {
		return fmt.Errorf("putting the order back: %w", err)
	}
	return f.Close()
}
