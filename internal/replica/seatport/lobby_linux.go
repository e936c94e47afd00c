package seatport

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// forceCookies leaves a lobby no room for half-made connections, so that it answers SYNs with cookies. It drops all other
// packets, so nothing can fill its queue. Some kernels still make room for one, and that call is lost.
func forceCookies(listener net.Listener) error {
	const flagsOffset, syn, rst, ack, whole = 13, 0x02, 0x04, 0x10, 1 << 16
	return errors.Join(setQueue(listener, 0), lobby.Attach(listener, unix.SO_ATTACH_FILTER, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset}, {Code: unix.BPF_ALU | unix.BPF_AND, K: syn | rst | ack},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: syn, Jf: 1}, {Code: unix.BPF_RET, K: whole}, {Code: unix.BPF_RET, K: 0},
	}))
}

// checkCookies returns an error unless the kernel is known to send SYN cookies.
func checkCookies() error {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_syncookies")
	if err != nil || string(setting) == "0\n" {
		return errors.Join(errors.New("the kernel may send no SYN cookies; set net.ipv4.tcp_syncookies to 1"), err)
	}
	return nil
}

// queueOf returns how many connections wait at a listener, and how many may. Both are 0 if it has been closed.
func queueOf(listener net.Listener) (waiting, room int) {
	_ = lobby.Control(listener, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			waiting, room = int(info.Unacked), int(info.Sacked) // For a listener, the kernel reuses these fields.
		}
		return err
	})
	return waiting, room
}

func setQueue(listener net.Listener, room int) error {
	err := lobby.Control(listener, func(fd int) error { return unix.Listen(fd, room) })
	if err != nil {
		return fmt.Errorf("changing the length of a queue of calls: %w", err)
	}
	return nil
}

// dropShortTokenRequests keeps datagrams that cost the link little from taking a place in a socket's queue.
func dropShortTokenRequests(socket *net.UDPConn) error {
	const udpHeader = 8
	return lobby.Attach(socket, unix.SO_ATTACH_FILTER, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: udpHeader + seatwire.TokenRequestSize, Jf: 1},
		{Code: unix.BPF_RET, K: udpHeader + seatwire.TokenRequestSize}, {Code: unix.BPF_RET, K: 0},
	})
}

// noteAddressees has the kernel say to which of this machine's addresses each datagram was sent.
// A seat, and any firewall before it, takes a reply only from that one.
func noteAddressees(socket *net.UDPConn) error {
	return lobby.Control(socket, func(fd int) error {
		if unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) == nil {
			return nil
		}
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	})
}

// fromAddressee turns such a note into one that sends the reply from that address, by whichever interface the routes choose.
func fromAddressee(note []byte) []byte {
	switch len(note) {
	case unix.CmsgSpace(unix.SizeofInet4Pktinfo):
		clear(note[unix.CmsgLen(0):][:4])
	case unix.CmsgSpace(unix.SizeofInet6Pktinfo):
		clear(note[unix.CmsgLen(net.IPv6len):][:4])
	}
	return note
}
