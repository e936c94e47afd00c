// Package caller watches the processes that started this one. A command that
// has made a payment must know whether they will hear of it, or will try again.
package caller

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// State is whether a process has ended, and how.
type State int

// A process passes through Ended on its way to one of the last two.
const (
	Running State = iota
	// Ended leaves open how. Once the process's parent has waited for it, Linux says that only from version 6.15.
	// Until then it says so only to those who may inspect the process, such as others of the same user.
	Ended
	Succeeded
	Failed
)

// Process is a pidfd, which names one process even after its number has gone to another.
type Process struct{ *os.File }

// Open fails if the process has gone, or if the system has no pidfds.
func Open(pid int) (Process, error) {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return Process{}, fmt.Errorf("watching process %d: %w", pid, err)
	}
	return Process{os.NewFile(uintptr(fd), "pidfd")}, nil
}

// State does not wait.
func (p Process) State() State {
	if !p.shows(unix.POLLIN) {
		return Running
	}
	// The parent may wait for the process at any moment, so the source that works after that is asked last.
	state := p.unreapedState()
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(int(p.Fd()), &info)
	if err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		if info.Exit_code == 0 {
			return Succeeded
		}
		return Failed
	}
	return state
}

// unreapedState says how a process ended whose parent has yet to wait for it. Some parents, such
// as cron, wait only once their child's output is closed, and this process may hold that open.
func (p Process) unreapedState() State {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.number()))
	// Signal 0 does nothing. It fails once the process has been waited for, when its number may be another's.
	if err != nil || unix.PidfdSendSignal(int(p.Fd()), 0, nil, 0) != nil {
		return Ended
	}
	return endIn(stat)
}

// number asks the kernel, since a pidfd may have been inherited. It is not positive if the process has gone.
func (p Process) number() (pid int) {
	info, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", p.Fd()))
	_, rest, _ := strings.Cut(string(info), "\nPid:")
	_, _ = fmt.Sscan(rest, &pid)
	return pid
}

// endIn reads how a process ended from the text of its /proc/PID/stat.
func endIn(stat []byte) State {
	// These are the fields' numbers in the manual page proc_pid_stat(5). The name, which may have spaces, comes before the state.
	const state, wchan, exitCode = 3, 35, 52
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	switch {
	case len(fields) <= exitCode-state || fields[0] != "Z":
		return Ended
	case fields[exitCode-state] != "0":
		return Failed
	case fields[wchan-state] == "0":
		// One who may not inspect the process is shown zeros in both fields, and that must not pass for success.
		return Ended
	}
	return Succeeded
}

// EndMayBeTold is false on a system that will never say how a process ended, once its parent has waited for it.
func (p Process) EndMayBeTold() bool {
	return unix.IoctlPidfdInfo(int(p.Fd()), new(unix.PidfdInfo)) == nil
}

// FinalState is State, and whether that is all that will ever be known of how the process ended.
func (p Process) FinalState() (state State, final bool) {
	// This is asked first, since for a moment while its parent is waiting for it, neither source says how a process ended.
	reaped := p.shows(unix.POLLHUP)
	state = p.State()
	return state, reaped || state == Succeeded || state == Failed
}

func (p Process) shows(event int16) bool {
	polled := []unix.PollFd{{Fd: int32(p.Fd()), Events: unix.POLLIN}}
	for {
		_, err := unix.Poll(polled, 0)
		if !errors.Is(err, unix.EINTR) {
			return polled[0].Revents&event != 0
		}
	}
}

// These are read as the program starts. A process is given another parent if its own ends, and main stops ignoring signals.
var (
	startedBy = os.Getppid()
	// A shell has a command ignore SIGINT if it runs it with &, and nohup has it ignore SIGHUP.
	inBackground = signal.Ignored(os.Interrupt) || signal.Ignored(syscall.SIGHUP)
)

// mostElders bounds the walk from parent to parent.
const mostElders = 32

// Callers are this process's parent, and those of its elders that are in its process group, and so of the same job.
// The program timeout makes a group of its own within a job, so its parent is a caller too, as are the elders in that one's group.
type Callers struct {
	orphaned bool      // The parent had gone before it could be watched.
	watched  []Process // The parent is first. It is empty if the parent cannot be watched.
	timed    bool      // The parent is the program timeout.
}

// Watch should be called early, since an elder that has already gone leaves no trace.
func Watch() Callers {
	var c Callers
	job := unix.Getpgrp()
	for pid := startedBy; pid > 0 && len(c.watched) < mostElders; {
		process, err := Open(pid)
		if err != nil {
			break
		}
		name, parent := describe(pid)
		c.watched = append(c.watched, process)
		c.timed = c.timed || pid == startedBy && name == "timeout"
		group, err := unix.Getpgid(parent)
		if err != nil || group != job && name != "timeout" {
			break
		}
		pid, job = parent, group
	}
	if adopted() || os.Getppid() != startedBy {
		return Callers{orphaned: true}
	}
	return c
}

// describe gives zeros for a process that it cannot read about.
func describe(pid int) (name string, parent int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // It begins: pid (name) state parent
	opening, closing := bytes.IndexByte(stat, '('), bytes.LastIndexByte(stat, ')')
	if opening < 0 || closing < opening {
		return "", 0
	}
	var state string
	_, _ = fmt.Sscan(string(stat[closing+1:]), &state, &parent)
	return string(stat[opening+1 : closing]), parent
}

// adopted reports whether the true parent ended before startedBy was read. The parent is then
// of another session, which is otherwise so only for a process that leads its own.
func adopted() bool {
	own, ownErr := unix.Getsid(0)
	parents, parentsErr := unix.Getsid(startedBy)
	return ownErr == nil && parentsErr == nil && own != parents && own != os.Getpid()
}

// GaveUp reports whether a caller has ended, and may have been stopped. One that started
// the command in the background and went its way is not waiting for an answer, and will not try again.
func (c Callers) GaveUp() bool {
	switch {
	case c.orphaned:
		return !inBackground
	case len(c.watched) == 0:
		return os.Getppid() != startedBy
	}
	return slices.ContainsFunc(c.watched, func(p Process) bool {
		state := p.State()
		return state == Ended || state == Failed
	})
}

// Timer returns the parent if that is the program timeout, and the system may say how it ends.
func (c Callers) Timer() (Process, bool) {
	if !c.timed || !c.watched[0].EndMayBeTold() {
		return Process{}, false
	}
	return c.watched[0], true
}
