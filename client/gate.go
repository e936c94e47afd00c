package client

import (
	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
)

// Gates returns a client of each replica's boot gate, on c's connections. They try each call once.
func (c *Client) Gates() (gates []api.GateClient) {
	const maxAnswer = 64 << 10
	for _, r := range c.replicas {
		gates = append(gates, api.NewGateClient(naming{c.http, c.chain}, c.url(r.addr),
			connect.WithReadMaxBytes(maxAnswer), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return gates
}
