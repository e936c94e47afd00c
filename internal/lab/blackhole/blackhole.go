// Package blackhole has the kernel drop every packet that a process sends or is sent, as if its machine had gone silent.
// Unlike a proxy, it leaves TCP to its own timeouts, lets no connection open or close, and loses UDP too.
//
// All the processes share loopback, so the firewall knows a host's packets by the ports on which it listens, and by the
// group that owns its sockets. It works only in a network namespace that [Isolate] has made.
package blackhole

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
)

// firstGroup starts a range of group ids that systems leave unused.
const firstGroup = 60_600

// Host is one process, through all its restarts.
type Host struct {
	// Group is the id of the group as which the process must run.
	Group uint32
	ports string
}

// NewHost prepares to drop the packets of the process that listens at the given addresses, by TCP or UDP. Each host needs a number of its own.
//
// The firewall remembers who opened each connection. Its table would overflow with thousands of callers a second, so it does not
// follow TCP connections to the crowded addresses. No host may call one of those.
func NewHost(number int, crowded, others []string) (*Host, error) {
	if !isolated() {
		return nil, errors.New("packets are dropped only in a network namespace that this process has made")
	}
	untracked, crowdedErr := portSet(crowded)
	ports, err := portSet(append(others[:len(others):len(others)], crowded...))
	if err := errors.Join(crowdedErr, err); err != nil {
		return nil, err
	}
	h := &Host{Group: uint32(firstGroup + number), ports: ports}
	return h, nft(fmt.Sprintf(`table inet host%[1]d {
		chain untrack { type filter hook output priority raw; tcp dport %[2]s notrack; tcp sport %[2]s notrack; }
		chain own { type filter hook output priority filter; ct state new meta skgid %[1]d ct mark set %[1]d; }
		chain lose { type filter hook input priority filter; }
	}`, h.Group, untracked))
}

// Drop loses the host's packets from now on. They are lost on arrival, so no sender is told.
func (h *Host) Drop() error {
	return nft(fmt.Sprintf(`table inet host%[1]d {
		chain lose { meta l4proto { tcp, udp } th dport %[2]s drop; meta l4proto { tcp, udp } th sport %[2]s drop; ct mark %[1]d drop; }
	}`, h.Group, h.ports))
}

// Restore lets them pass again.
func (h *Host) Restore() error { return nft(fmt.Sprintf("flush chain inet host%d lose", h.Group)) }

func portSet(addrs []string) (string, error) {
	var ports []string
	for _, text := range addrs {
		addr, err := netip.ParseAddrPort(text)
		if err != nil {
			return "", err
		}
		ports = append(ports, strconv.Itoa(int(addr.Port())))
	}
	return "{ " + strings.Join(ports, ", ") + " }", nil
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("setting the firewall with nft, of the package nftables: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
