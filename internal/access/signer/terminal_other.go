//go:build !linux

package signer

import (
	"os"
	"syscall"
)

// killTree ends only the process itself, since no /proc lists its children.
func killTree(pid int) error { return syscall.Kill(pid, syscall.SIGKILL) }

func saveTerminal(*os.File) (restore func()) { return func() {} }
