package consensus

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// learnRoster gives a member that is [Config.LinksOnly] the roster that it cannot read from a disk. It returns once it
// has shaken hands with a majority of the places, not counting its own, or has stopped. One of those knows of each replaced key.
//
// It asks for the log's protocol, and sends nothing by it, since a peer that has not read its disk either refuses that one.
func (m *Member) learnRoster() {
	ctx, enough := context.WithCancel(m.life)
	defer enough()
	var met atomic.Uint32
	var asking sync.WaitGroup
	for id := range m.streams {
		asking.Go(func() {
			for ; ctx.Err() == nil; wait.For(ctx, m.patience/8) {
				if conn, err := m.transport.Dial(ctx, id, protocolStream); err == nil {
					_ = peerport.Socket(conn).Close() // The handshake has carried the roster.
					if met.Add(1) > uint32(m.Credentials().Replicas/2) {
						enough()
					}
					return
				}
			}
		})
	}
	asking.Wait()
}
