package seatport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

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

// steer has the kernel send each address's connections to its lobby, and all others to the common listener.
func steer(common net.Listener, served []netip.Addr) error {
	const (
		ipHeader              = 1<<32 - 0x100000 // Loads from here on read the packet's IP header.
		loadByte, loadWord    = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		set, store, recall    = unix.BPF_LD | unix.BPF_IMM, unix.BPF_ST, unix.BPF_LD | unix.BPF_MEM
		ifEqual, ifBits, skip = unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JSET, unix.BPF_JMP | unix.BPF_JA
		choose                = unix.BPF_RET
	)
	// The program first stores the four words of the sender's address, as IPv6 writes it.
	program := []unix.SockFilter{
		{Code: loadByte, K: ipHeader}, {Code: ifBits, K: 0x20, Jt: 8}, // This bit tells version 6 from 4.
		{Code: set}, {Code: store, K: 0}, {Code: store, K: 1}, {Code: set, K: 0xffff}, {Code: store, K: 2},
		{Code: loadWord, K: ipHeader + 12}, {Code: store, K: 3}, {Code: skip, K: 8},
	}
	for word := range uint32(4) {
		program = append(program, unix.SockFilter{Code: loadWord, K: ipHeader + 8 + 4*word}, unix.SockFilter{Code: store, K: word})
	}
	for i, address := range served {
		if !address.IsValid() {
			continue
		}
		bytes := address.As16()
		for word := 3; word >= 0; word-- {
			value, toNextAddress := binary.BigEndian.Uint32(bytes[4*word:]), uint8(2*word+1)
			program = append(program, unix.SockFilter{Code: recall, K: uint32(word)}, unix.SockFilter{Code: ifEqual, K: value, Jf: toNextAddress})
		}
		program = append(program, unix.SockFilter{Code: choose, K: uint32(1 + i)})
	}
	program = append(program, unix.SockFilter{Code: choose, K: 0})
	err := control(common, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		return fmt.Errorf("sorting connections by their address: %w", err)
	}
	return nil
}
