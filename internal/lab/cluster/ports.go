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
// cluster on this machine, by holding a UDP port in the next range.
// The UDP port of its own number must stay free, since a replica answers token requests on that.
type Ports struct{ marks []net.PacketConn }

// Take returns n addresses.
func (p *Ports) Take(n int) ([]string, error) {
	const lowest, count = 10_000, 3_192 // The marks end at 16,383, since some systems pick from there up.
	var addrs []string
	for tries := 0; len(addrs) < n; tries++ {
		if tries == count {
			return nil, errors.New("there are not enough free ports on loopback")
		}
		port := lowest + rand.N(count)
		mark, err := net.ListenPacket("udp", loopback(port+count))
		if err != nil {
			continue
		}
		p.marks = append(p.marks, mark)
		if listener, err := net.Listen("tcp", loopback(port)); err == nil {
			listener.Close()
			addrs = append(addrs, loopback(port))
		}
	}
	return addrs, nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Release gives all the addresses back.
func (p *Ports) Release() {
	for _, mark := range p.marks {
		mark.Close()
	}
}
