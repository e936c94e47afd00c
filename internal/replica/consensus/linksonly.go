package consensus

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// learnRoster gives a member that is [Config.LinksOnly] the roster that it cannot read from a disk. It returns once it
// has shaken hands with a majority of the places, not counting its own, or has stopped. One of those knows of each replaced key.
//
// It calls each peer directly, and also through each one that it has met. So one sound peer is enough, if that leads to the others.
func (m *Member) learnRoster() {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, enough := context.WithCancel(m.life)
	defer enough()
	met, routes := map[ID]bool{}, make(chan []ID)
	askVia := func(carriers []ID) {
		for id := range m.streams {
			if !met[id] {
				asking.Go(func() { m.shakeHandsVia(ctx, carriers, id, routes) })
			}
		}
	}
	for askVia(nil); len(m.streams) > 0; {
		select {
		case route := <-routes:
			id := route[len(route)-1]
			if met[id] {
				continue
			}
			if met[id] = true; len(met) > min(int(m.Credentials().Replicas/2), len(m.streams)-1) {
				return
			}
			askVia(route)
		case <-ctx.Done():
			return
		}
	}
}

// shakeHandsVia tries until it has, and then sends the route, which ends in that peer.
// It asks for the log's protocol, and sends nothing by it, since a peer that has not read its disk either refuses that one.
func (m *Member) shakeHandsVia(ctx context.Context, carriers []ID, id ID, routes chan<- []ID) {
	for ; ctx.Err() == nil; wait.For(ctx, m.patience/8) {
		if conn, err := m.transport.DialVia(ctx, carriers, id, protocolStream); err == nil {
			_ = peerport.Socket(conn).Close() // The handshake has carried the roster.
			select {
			case routes <- append(slices.Clone(carriers), id):
			case <-ctx.Done():
			}
			return
		}
	}
}
