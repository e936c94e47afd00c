//go:build !linux

package flood

import "syscall"

func pickPortLate(_, _ string, _ syscall.RawConn) error { return nil }
func sendInSYN(_, _ string, _ syscall.RawConn) error    { return nil }
