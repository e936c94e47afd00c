package signer

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// killTree ends a process and its descendants. Each is stopped before its children are listed, so that it starts no more.
func killTree(pid int) error {
	_ = syscall.Kill(pid, syscall.SIGSTOP) // If this fails, so does the last signal.
	processes, _ := os.ReadDir("/proc")    // Without that, only the process itself can be found.
	for _, process := range processes {
		if child, err := strconv.Atoi(process.Name()); err == nil && parentOf(child) == pid {
			_ = killTree(child) // It may have ended by itself.
		}
	}
	return syscall.Kill(pid, syscall.SIGKILL)
}

// parentOf is 0 for a process that has gone.
func parentOf(pid int) (parent int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	var state string
	_, _ = fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &parent) // They follow the program's name.
	return parent
}

// saveTerminal returns a function that puts the terminal's settings back, and drops what has been typed, which may be part of a PIN.
// A command in the background leaves the terminal to whoever has it.
func saveTerminal(terminal *os.File) (restore func()) {
	fd := int(terminal.Fd())
	inForeground := func() bool {
		group, err := unix.IoctlGetUint32(fd, unix.TIOCGPGRP)
		return err == nil && int(group) == syscall.Getpgrp()
	}
	settings, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	saved := err == nil && inForeground()
	return func() {
		if saved && inForeground() {
			_ = unix.IoctlSetTermios(fd, unix.TCSETSF, settings) // It fails only if the terminal has gone.
		}
	}
}
