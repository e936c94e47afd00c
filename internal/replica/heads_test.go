package replica

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/heads"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// poseAsLeader returns the address of a peer that only signs one view, again and again, and gives the parts of some inboxes.
func (c *cluster) poseAsLeader(as place.Credentials, v seatport.View, inboxes ...*partstore.Inboxes) string {
	host, quiet := c.network.machine("leader"), slog.New(slog.DiscardHandler)
	listener, err := host.Listen("127.0.0.1:0")
	must(c.t, err)
	var member *consensus.Member
	mesh := links.New(links.Config{
		Chain: c.genesis.ID(), Credentials: as, Rate: links.MaxRate, Log: quiet,
		Roster: func() place.Roster { return member.Roster() }, Learn: func(place.Certificate) {},
		ReadPart: func(id parts.ID) (packed []byte, ok bool) {
			for _, held := range inboxes {
				packed, ok = held.Get(id, false)
			}
			return packed, ok
		},
	})
	member, err = consensus.Open(consensus.Config{
		Credentials: as, Peers: map[consensus.ID]string{1: "nowhere"}, Listener: listener, Link: mesh.Serve, Env: host,
		Dir: "/log", FS: vfs.NewMem(), Logger: quiet,
	}, replicatest.Open(c.t, vfs.NewMem(), c.genesis))
	must(c.t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = member.Run(c.t.Context()) })
	running.Go(func() {
		signer := heads.Tracker{Links: mesh}
		for wait.For(c.t.Context(), time.Second) {
			signer.Sign(v)
		}
	})
	c.t.Cleanup(running.Wait)
	return listener.Addr().String()
}

// A disk from before an accepted loss has other messages under the same numbers, and may have more of them or fewer.
// Here the one peer that runs stands for the chain that went on.
func TestAReplicaWithOtherMessagesGivesThoseThatTheHeadNames(t *testing.T) {
	for name, count := range map[string]int{"fewer": 1, "as many": 2, "more": 3 * parts.PartMessages} {
		simulateCase(t, name, func(t *testing.T) {
			c := startCluster(t, 5, testConstants())
			c.deposit()
			c.deposit()
			c.awaitBlocks(40)
			for _, m := range c.members {
				m.stop()
			}
			var held partstore.Inboxes
			var tree parts.Inbox
			for i := range count {
				message := chain.Message{Amount: uint64(i)}
				held.Extend(1, uint32(i), []chain.Message{message})
				tree.Append(message.Chunk())
			}
			named := chain.Inbox{Epoch: 1, Messages: tree.Len(), Root: tree.RootAt(tree.Len())}
			credentials, err := keydir.Load(c.members[1].cfg.Credentials)
			must(t, err)
			old := c.members[0]
			old.cfg.Peers[1] = c.poseAsLeader(credentials, seatport.View{Height: 1, Standing: chain.Standing{Open: named}}, &held)
			c.start(old)
			ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
			defer cancel()
			must(t, partclient.Over(c.dial(old).Parts()).Inbox(ctx, named, 0, func([]chain.Hash) error { return nil }))
		})
	}
}
