package seatport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// makePorch leaves a lobby no room for half-made connections, so that it answers SYNs with cookies. It drops all other
// packets, so nothing can fill its queue. Some kernels still make room for one, and that call is lost.
func makePorch(lobby net.Listener) error {
	const flagsOffset, syn, rst, ack, whole = 13, 0x02, 0x04, 0x10, 1 << 16
	return errors.Join(setQueue(lobby, 0), attach(lobby, unix.SO_ATTACH_FILTER, []unix.SockFilter{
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
	_ = control(listener, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			waiting, room = int(info.Unacked), int(info.Sacked) // For a listener, the kernel reuses these fields.
		}
		return err
	})
	return waiting, room
}

func setQueue(listener net.Listener, room int) error {
	err := control(listener, func(fd int) error { return unix.Listen(fd, room) })
	if err != nil {
		return fmt.Errorf("changing the length of a queue of calls: %w", err)
	}
	return nil
}

// openLobby adds a listener to the common one's port. That is made shareable only
// now, so that a second replica with the same address still fails to start.
func openLobby(common net.Listener) (lobby net.Listener, err error) {
	err = control(common, func(first int) error {
		address, badAddress := unix.Getsockname(first)
		family, badFamily := unix.GetsockoptInt(first, unix.SOL_SOCKET, unix.SO_DOMAIN)
		if err := errors.Join(badAddress, badFamily, unix.SetsockoptInt(first, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)); err != nil {
			return err
		}
		fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(fd), "lobby")
		defer file.Close()
		if only, err := unix.GetsockoptInt(first, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY); err == nil {
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, only) // It was just read from a socket like this one.
		}
		_ = tuneListener(file) // The same was said of the common listener.
		err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), unix.Bind(fd, address))
		if err == nil {
			err = unix.Listen(fd, lobbyQueue)
		}
		if err == nil {
			lobby, err = net.FileListener(file)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("opening a listener for a seat: %w", err)
	}
	return lobby, nil
}

// steer has the kernel send a call to the lobby of the badge in its first packet, and all others to the common listener.
// The program reads the packet's payload. If that is too short, it stops with 0, which is the common listener too.
// If the porch is in use, it gets the packets that have no payload.
func steer(common net.Listener, badges []seatwire.Badge, usePorch bool) error {
	const porch, firstLobby = 1, 2
	const store, recall, ifEqual = unix.BPF_ST, unix.BPF_LD | unix.BPF_MEM, unix.BPF_JMP | unix.BPF_JEQ
	bare := unix.SockFilter{Code: unix.BPF_RET, K: 0}
	if usePorch {
		bare.K = porch
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: ifEqual, K: 0, Jf: 1}, bare,
		{Code: unix.BPF_LD | unix.BPF_ABS, K: seatwire.BadgeOffset}, {Code: store, K: 0},
		{Code: unix.BPF_LD | unix.BPF_ABS, K: seatwire.BadgeOffset + 4}, {Code: store, K: 1},
	}
	// A seat's two badges have the same first word, which is tested once. Otherwise the program for 200 seats would be too long for an older kernel.
	for i := 0; i < len(badges); {
		first, sharing := [4]byte(badges[i][:]), 1
		if i+1 < len(badges) && [4]byte(badges[i+1][:]) == first {
			sharing = 2
		}
		program = append(program, []unix.SockFilter{
			{Code: recall, K: 0}, {Code: ifEqual, K: binary.BigEndian.Uint32(first[:]), Jf: uint8(1 + 2*sharing)}, {Code: recall, K: 1},
		}...)
		for range sharing {
			program = append(program, []unix.SockFilter{
				{Code: ifEqual, K: binary.BigEndian.Uint32(badges[i][4:]), Jf: 1}, {Code: unix.BPF_RET, K: uint32(firstLobby + i)},
			}...)
			i++
		}
	}
	return attach(common, unix.SO_ATTACH_REUSEPORT_CBPF, append(program, unix.SockFilter{Code: unix.BPF_RET, K: 0}))
}

// dropShortHails keeps datagrams that cost the link little from taking a place in a socket's queue.
func dropShortHails(socket *net.UDPConn) error {
	const udpHeader = 8
	return attach(socket, unix.SO_ATTACH_FILTER, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: udpHeader + seatwire.HailSize, Jf: 1},
		{Code: unix.BPF_RET, K: udpHeader + seatwire.HailSize}, {Code: unix.BPF_RET, K: 0},
	})
}

// noteAddressees has the kernel say to which of this machine's addresses each datagram was sent.
// A seat, and any firewall before it, takes a reply only from that one.
func noteAddressees(socket *net.UDPConn) error {
	return control(socket, func(fd int) error {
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

// attach gives the kernel a program in classic BPF, which takes no privilege.
func attach(socket any, option int, program []unix.SockFilter) error {
	err := control(socket, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, option, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		return fmt.Errorf("giving the kernel a program that sorts packets: %w", err)
	}
	return nil
}
