// Package process runs a child process that cannot outlive its parent, and
// does to it from outside what a failing machine would do: it kills it,
// freezes it, holds it to a few cores or slows or hangs its disk.
//
// On Linux a child inherits three things from the thread that starts it: the
// cores it may use, a filter on its system calls, and a signal for when that
// thread dies. So each child is started by a thread of its own, which is set
// up for it and lives exactly as long as it does. Other systems run, kill and
// freeze children, and refuse the rest.
package process

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// Options describe a child.
type Options struct {
	Argv []string
	Env  []string // nil means the parent's
	Log  string   // the file to which its output is appended
	// Cores are the only cores on which it runs. Empty means the parent's.
	Cores []int
	// Disk, if set, decides how long its calls to its files take.
	Disk *Disk
	// Group, unless it is 0, is the id of the group as which it runs. That needs root.
	Group uint32
}

// Usage is what a child has consumed.
type Usage struct {
	CPU     time.Duration
	PeakRSS uint64 // bytes
	Written uint64 // bytes, to any disk
}

// Process is a child that has been started.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error

	peak, written atomic.Uint64 // as last seen, since they are lost with the process
}

// Start starts a child.
func Start(o Options) (*Process, error) {
	log, err := os.OpenFile(o.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{cmd: exec.Command(o.Argv[0], o.Argv[1:]...), done: make(chan struct{})}
	p.cmd.Env, p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = o.Env, log, log, attributes()
	if o.Group != 0 {
		p.cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Getuid()), Gid: o.Group, NoSetGroups: true}
	}
	started := make(chan error)
	go onOwnThread(func() {
		err := prepareThread(o)
		if err == nil {
			err = p.cmd.Start()
		}
		started <- err
		if err == nil {
			p.err = p.cmd.Wait()
			close(p.done)
		}
	})
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// onOwnThread runs f on a thread that ends when f does. That rules out the main
// thread, which is kept busy meanwhile so that the next try gets another.
func onOwnThread(f func()) {
	runtime.LockOSThread()
	if !onMainThread() {
		f()
		return
	}
	defer runtime.UnlockOSThread()
	moved := make(chan struct{})
	go onOwnThread(func() {
		close(moved)
		f()
	})
	<-moved
}

// Err says how the child ended. It waits until it has.
func (p *Process) Err() error {
	<-p.done
	return p.err
}

// Kill ends the child at once, and waits until it is gone.
func (p *Process) Kill() {
	p.Usage() // the peak is lost with the process
	p.signal(syscall.SIGKILL)
	<-p.done
}

// Stop asks the child to end, and kills it if it has not within grace.
func (p *Process) Stop(grace time.Duration) error {
	p.Usage()
	p.signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.done:
		return p.err
	case <-time.After(grace):
		p.Kill()
		return errors.New("it ignored SIGTERM for " + grace.String())
	}
}

// Confine holds the child to the given cores.
func (p *Process) Confine(cores []int) error { return confine(p.cmd.Process.Pid, cores) }

// Confine holds this process to the given cores.
func Confine(cores []int) error { return confine(os.Getpid(), cores) }

// PID is the child's number.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Pause freezes the child.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume lets a frozen child run on.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(s os.Signal) {
	_ = p.cmd.Process.Signal(s) // fails only if the child has ended
}

// Usage is what the child has consumed so far.
func (p *Process) Usage() Usage {
	u, ok := liveUsage(p.cmd.Process.Pid)
	select {
	case <-p.done:
		// The kernel's own peak for an ended child starts from the parent's.
		state := p.cmd.ProcessState
		return Usage{state.UserTime() + state.SystemTime(), p.peak.Load(), p.written.Load()}
	default:
	}
	if ok && u.PeakRSS > p.peak.Load() {
		p.peak.Store(u.PeakRSS)
	}
	if u.Written > p.written.Load() {
		p.written.Store(u.Written)
	}
	return Usage{u.CPU, p.peak.Load(), p.written.Load()}
}
