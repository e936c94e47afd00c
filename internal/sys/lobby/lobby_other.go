//go:build !linux

package lobby

import (
	"errors"
	"net"
)

var errNoLobbies = errors.New("only Linux has lobbies")

// Open fails.
func Open(net.Listener, int, func(int)) (net.Listener, error) { return nil, errNoLobbies }

// Steer fails.
func Steer(net.Listener, uint32, []Route, int) error { return errNoLobbies }

// Dialer makes ordinary calls.
func Dialer(bool) *net.Dialer { return new(net.Dialer) }
