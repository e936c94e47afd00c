//go:build !linux

package seatwire

import (
	"errors"
	"net"
	"syscall"
)

// Other systems run without the rules in tcp_linux.go.

func tuneCall(_, _ string, _ syscall.RawConn) error          { return nil }
func tuneTokenRequest(_, _ string, _ syscall.RawConn) error  { return nil }
func tuneCallWithToken(_, _ string, _ syscall.RawConn) error { return nil }
func initiationArrived(net.Conn) bool                        { return false }
func initiationOverdue(net.Conn) bool                        { return false }

// CheckBBR returns an error, since only Linux is asked for BBR.
func CheckBBR() error { return errors.New("only Linux can be asked for BBR") }

// CheckAdmissionTokens returns an error, since only Linux is asked to put data in a SYN.
func CheckAdmissionTokens() error {
	return errors.New("only Linux can be asked to show an admission token")
}
