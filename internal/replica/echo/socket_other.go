//go:build !linux

package echo

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// Supported says whether this system can sort datagrams among the sockets of one port.
const Supported = false

// Share opens a socket on a UDP port.
func Share(at netip.AddrPort) (*net.UDPConn, error) {
	return net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
}

func openSorted(netip.AddrPort, []token) ([]*net.UDPConn, error) { return nil, errors.ErrUnsupported }
func sendNow(*net.UDPConn, []byte, netip.AddrPort, Exit) bool    { return false }
func waitedSince([]byte, time.Time) time.Duration                { return 0 }
func cameBy([]byte) int                                          { return 0 }
func guardBeacon(*net.UDPConn)                                   {}

func sendBack(socket *net.UDPConn, datagram []byte, to netip.AddrPort) (full bool) {
	_, _ = socket.WriteToUDPAddrPort(datagram, to) // It then counts as lost.
	return false
}
