//go:build !linux

package seatwire

import (
	"errors"
	"net"
	"syscall"
)

// Other systems run without the rules in tcp_linux.go.

func tuneCall(_, _ string, _ syscall.RawConn) error       { return nil }
func tuneHail(_, _ string, _ syscall.RawConn) error       { return nil }
func tuneBadgedCall(_, _ string, _ syscall.RawConn) error { return nil }
func knockArrived(net.Conn) bool                          { return false }
func knockOverdue(net.Conn) bool                          { return false }

// CheckBBR returns an error, since only Linux is asked for BBR.
func CheckBBR() error { return errors.New("only Linux can be asked for BBR") }

// CheckBadges returns an error, since only Linux is asked to put data in a SYN.
func CheckBadges() error { return errors.New("only Linux can be asked to show a badge") }
