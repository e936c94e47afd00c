package echo

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
	"github.com/kestrel-bridge/kestrel/internal/sys/nowait"
)

// Supported says whether this system can sort datagrams among the sockets of one port.
const Supported = true

// Share opens a socket on a UDP port that others of this process may have too.
func Share(at netip.AddrPort) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return lobby.ControlRaw(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", at.String())
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

// openSorted opens a socket for each token, and has the kernel give it the datagrams that begin with that. The kernel knows
// a socket by its place in the order of their opening, so all other datagrams go to the next one. None of this takes a privilege.
func openSorted(at netip.AddrPort, tokens []token) (sockets []*net.UDPConn, err error) {
	const load, ifEqual = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	others := unix.SockFilter{Code: unix.BPF_RET, K: uint32(len(tokens))}
	// A load beyond the end would stop the program with 0, and so let strangers into the first queue.
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGE, K: headerSize, Jt: 1}, others}
	for i, t := range tokens {
		program = append(program, []unix.SockFilter{
			{Code: load, K: 0}, {Code: ifEqual, K: binary.BigEndian.Uint32(t[:]), Jf: 3},
			{Code: load, K: 4}, {Code: ifEqual, K: binary.BigEndian.Uint32(t[4:]), Jf: 1},
			{Code: unix.BPF_RET, K: uint32(i)},
		}...)
	}
	program = append(program, others)
	for range tokens {
		socket, err := Share(at)
		if err == nil {
			sockets = append(sockets, socket)
			err = tune(socket, program)
		}
		if err != nil {
			for _, opened := range sockets {
				_ = opened.Close() // The first error says more.
			}
			return nil, fmt.Errorf("opening the port for probes: %w", err)
		}
	}
	return sockets, nil
}

func tune(socket *net.UDPConn, program []unix.SockFilter) error {
	const buffer = 1 << 20 // Even what a kernel allows by default holds the probes of lostAfter.
	return errors.Join(socket.SetReadBuffer(buffer), lobby.Control(socket, func(fd int) error {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) // A socket of IPv4 refuses it.
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
			// The kernel then disregards what it has been told of a path, and a router on a narrower one may split the packet.
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
			unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	}))
}

// sendNow sends a datagram, or reports that the socket has no room for it. After any
// other failure it is lost, like any datagram. The kernel takes an address of IPv4 at a socket of either family.
func sendNow(socket *net.UDPConn, datagram []byte, to netip.AddrPort, exit Exit) (full bool) {
	var way []byte
	switch {
	case exit == Exit{}:
	case to.Addr().Is6(): // If it were given a source too, the kernel would take the interface only as a hint.
		way = unix.PktInfo6(&unix.Inet6Pktinfo{Ifindex: uint32(exit.Interface)})
	case exit.From.Is4():
		way = unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(exit.Interface), Spec_dst: exit.From.As4()})
	default:
		way = unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(exit.Interface)})
	}
	err := lobby.Control(socket, func(fd int) error { return nowait.Send(fd, datagram, way, to) })
	return errors.Is(err, unix.EAGAIN)
}

// waitedSince is how long a datagram lay in the kernel, by the time that the kernel noted for it.
func waitedSince(note []byte, now time.Time) time.Duration {
	if len(note) < unix.CmsgLen(16) {
		return 0
	}
	timestamp := note[unix.CmsgLen(0):]
	return max(now.Sub(time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:])))), 0)
}

// cameBy is the index of the interface by which a datagram came in, or 0 if the kernel did not note it.
func cameBy(note []byte) int {
	messages, _ := unix.ParseSocketControlMessage(note) // There are then none.
	for _, m := range messages {
		switch {
		case m.Header.Level == unix.IPPROTO_IP && m.Header.Type == unix.IP_PKTINFO && len(m.Data) == unix.SizeofInet4Pktinfo:
			return int(binary.NativeEndian.Uint32(m.Data))
		case m.Header.Level == unix.IPPROTO_IPV6 && m.Header.Type == unix.IPV6_PKTINFO && len(m.Data) == unix.SizeofInet6Pktinfo:
			return int(binary.NativeEndian.Uint32(m.Data[net.IPv6len:]))
		}
	}
	return 0
}

// guardBeacon has the kernel drop what is too small for a probe, so that a stranger cannot fill the beacon's queue with few bytes.
// It also keeps his forged errors from having the echoes split. A kernel that refuses either still echoes.
func guardBeacon(socket *net.UDPConn) {
	const udpHeader, whole = 8, 1 << 16
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(udpHeader + sizeFor(netip.IPv6Unspecified())), Jt: 1},
		{Code: unix.BPF_RET, K: 0}, {Code: unix.BPF_RET, K: whole},
	}
	_ = lobby.Control(socket, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT),
			unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	})
}

// sendBack never waits. It reports whether the socket had no room for the echo.
func sendBack(socket *net.UDPConn, datagram []byte, to netip.AddrPort) (full bool) {
	return sendNow(socket, datagram, netip.AddrPortFrom(to.Addr().Unmap(), to.Port()), Exit{})
}
