package seat

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
)

// PortOffset is how far above its public port a replica listens for seats, unless it is told otherwise.
const PortOffset = 300

// NoPort stands in a list of ports for a replica that the seat is not to dial.
const NoPort = "none"

// placesOf ties each address to the place that it has in a list.
func placesOf(ports []string) map[string]uint8 {
	places := make(map[string]uint8, len(ports))
	for i, address := range ports {
		places[address] = uint8(i + 1)
	}
	return places
}

// DefaultPorts works out the replicas' ports for seats from the addresses of their public ones, and keeps their order.
func DefaultPorts(replicas []string) ([]string, error) {
	var ports []string
	for _, address := range replicas {
		u, err := url.Parse(client.URL(address))
		if err != nil {
			return nil, fmt.Errorf("reading a replica's address: %w", err)
		}
		port, err := strconv.Atoi(u.Port())
		if err != nil {
			return nil, fmt.Errorf("%s names no port, so its seats' port cannot be worked out", address)
		}
		ports = append(ports, net.JoinHostPort(u.Hostname(), strconv.Itoa(port+PortOffset)))
	}
	return ports, nil
}

// Paths counts the replicas with which the client has a sound connection, and all that it calls.
func (c *Client) Paths() (sound, all int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for port := range c.config.Ports {
		if c.dials.anySound(time.Now(), func(l *link) bool { return l.port == port && l.head.Serving }) {
			sound++
		}
	}
	return sound, len(c.config.Ports)
}
