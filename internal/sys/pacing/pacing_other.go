//go:build !linux

package pacing

import "net"

// Tune does nothing, since only Linux has the options.
func Tune(net.Conn, int, int) {}

// Limit does nothing either.
func Limit(net.Conn, int) {}

// UseBBR does nothing either.
func UseBBR(net.Conn) {}
