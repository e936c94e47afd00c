package seatport

import (
	"bytes"
	"net/netip"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// tracked reports whether this machine's firewall keeps a connection in its table of flows. Only
// for such a connection can the kernel say where it was first sent, and to ask takes no privilege.
// A connection over loopback does not count, since it says nothing of those that cross the link.
func (s *socket) tracked() bool {
	caller, _ := s.ends()
	if !caller.IsValid() || caller.IsLoopback() {
		return false
	}
	level := unix.IPPROTO_IPV6
	if caller.Is4() {
		level = unix.IPPROTO_IP
	}
	// The option has one number for both families. This call is used only because its buffer holds either's address.
	_, err := unix.GetsockoptIPv6MTUInfo(s.fd, level, unix.SO_ORIGINAL_DST)
	return err == nil
}

// ends returns the addresses of a connection's two ends. The caller's is zero if the connection has gone.
func (s *socket) ends() (caller, own netip.Addr) {
	far, _ := unix.Getpeername(s.fd)
	near, _ := unix.Getsockname(s.fd)
	return addressOf(far), addressOf(near)
}

func addressOf(end unix.Sockaddr) netip.Addr {
	switch end := end.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(end.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(end.Addr).Unmap()
	}
	return netip.Addr{}
}

// flows reads how many flows the firewall tracks, and how many it can. Both are 0 if it tracks none.
func flows() (count, most int) {
	read := func(name string) int {
		text, _ := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_" + name)
		n, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
		return n
	}
	return read("count"), read("max")
}

// takesUpOldFlows reports whether the firewall begins to track a connection whose start it has not seen. It does by default.
func takesUpOldFlows() bool {
	text, _ := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_tcp_loose") // Without the file it tracks nothing.
	return string(text) != "0\n"
}
