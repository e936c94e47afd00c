package lobby

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Open adds a lobby to the common listener's port, in which so many calls may wait. From then on neither
// accepts a call until it has sent something. The kernel renumbers the lobbies if one is closed, so close all at once.
//
// The port is made shareable only now, so that a second process with the same address still fails to start.
// If tune is set, it is given the new socket before any call can reach that.
func Open(common net.Listener, queue int, tune func(fd int)) (lobby net.Listener, err error) {
	err = Control(common, func(first int) error {
		address, badAddress := unix.Getsockname(first)
		family, badFamily := unix.GetsockoptInt(first, unix.SOL_SOCKET, unix.SO_DOMAIN)
		err := errors.Join(badAddress, badFamily, share(first))
		if err != nil {
			return err
		}
		fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(fd), "lobby")
		defer file.Close()
		only, err := unix.GetsockoptInt(first, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY)
		if err == nil {
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, only) // It was just read from a socket like this one.
		}
		if tune != nil {
			tune(fd)
		}
		err = errors.Join(share(fd), unix.Bind(fd, address))
		if err == nil {
			err = unix.Listen(fd, queue)
		}
		if err == nil {
			lobby, err = net.FileListener(file)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("opening a lobby: %w", err)
	}
	return lobby, nil
}

func share(fd int) error {
	const silentSeconds = 5
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, silentSeconds),
	)
}

// Steer replaces the routes of a port that has a lobby. The kernel looks for an admission token at an offset in the first packet's payload.
// A packet with no payload goes to the lobby numbered bare. Any other that shows no admission token goes to 0, which is the common listener.
func Steer(common net.Listener, offset uint32, routes []Route, bare int) error {
	const store, recall, ifEqual = unix.BPF_ST, unix.BPF_LD | unix.BPF_MEM, unix.BPF_JMP | unix.BPF_JEQ
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: ifEqual, K: 0, Jf: 1}, {Code: unix.BPF_RET, K: uint32(bare)},
		{Code: unix.BPF_LD | unix.BPF_ABS, K: offset}, {Code: store, K: 0},
		{Code: unix.BPF_LD | unix.BPF_ABS, K: offset + 4}, {Code: store, K: 1},
	}
	// If two admission tokens in a row have the same first word, that is tested once. Otherwise the program for 200 seats would be too long for an older kernel.
	for len(routes) > 0 {
		first, sharing := [4]byte(routes[0].AdmissionToken[:]), 1
		if len(routes) > 1 && [4]byte(routes[1].AdmissionToken[:]) == first {
			sharing = 2
		}
		program = append(program, []unix.SockFilter{
			{Code: recall, K: 0}, {Code: ifEqual, K: binary.BigEndian.Uint32(first[:]), Jf: uint8(1 + 2*sharing)}, {Code: recall, K: 1},
		}...)
		for _, r := range routes[:sharing] {
			program = append(program, []unix.SockFilter{
				{Code: ifEqual, K: binary.BigEndian.Uint32(r.AdmissionToken[4:]), Jf: 1}, {Code: unix.BPF_RET, K: uint32(r.Lobby)},
			}...)
		}
		routes = routes[sharing:]
	}
	return Attach(common, unix.SO_ATTACH_REUSEPORT_CBPF, append(program, unix.SockFilter{Code: unix.BPF_RET, K: 0}))
}

// Attach gives the kernel a program in classic BPF, which takes no privilege.
func Attach(socket any, option int, program []unix.SockFilter) error {
	err := Control(socket, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, option, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		return fmt.Errorf("giving the kernel a program that sorts packets: %w", err)
	}
	return nil
}

// Dialer makes calls whose first write travels with the last packet of TCP's handshake. Silent callers
// can force a listener into SYN cookies, and it would then accept a call before its first bytes have come.
//
// With an admission token, the first write also travels in the SYN, where the listener's kernel looks. Such a dial succeeds
// at once, whether or not anyone listens. If the SYN is lost, the next goes without the admission token.
func Dialer(withAdmissionToken bool) *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { // Each option only helps, so none may fail the call.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
			if withAdmissionToken {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1)
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1)
			}
		})
	}}
}
