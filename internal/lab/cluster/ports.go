package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports hands out free addresses on loopback, and keeps them for their daemons
// even while those are down. They lie below the range from which systems pick
// the near end of a connection, and each is marked as taken, for any other
// cluster on this machine, by holding the UDP port of the same number.
type Ports struct{ marks []net.PacketConn }

// Take returns n addresses.
func (p *Ports) Take(n int) ([]string, error) {
	const lowest, count = 10_000, 6_384 // some systems pick from 16,384 up
	var addrs []string
	for tries := 0; len(addrs) < n; tries++ {
		if tries == count {
			return nil, errors.New("there are not enough free ports on loopback")
		}
		addr := fmt.Sprintf("127.0.0.1:%d", lowest+rand.N(count))
		mark, err := net.ListenPacket("udp", addr)
		if err != nil {
			continue
		}
		p.marks = append(p.marks, mark)
		if listener, err := net.Listen("tcp", addr); err == nil {
			listener.Close()
			addrs = append(addrs, addr)
		}
	}
	return addrs, nil
}

// Release gives all the addresses back.
func (p *Ports) Release() {
	for _, mark := range p.marks {
		mark.Close()
	}
}
