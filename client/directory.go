package client

import (
	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
)

// Directory returns a client of the first replica's list of addresses and genesis. It tries each call once, and checks nothing.
func (c *Client) Directory() api.DirectoryClient {
	const maxAnswer = 2 << 20
	return api.NewDirectoryClient(unanswered{c.http}, c.url(c.replicas[0].addr), connect.WithReadMaxBytes(maxAnswer), connect.WithAcceptCompression("gzip", nil, nil))
}
