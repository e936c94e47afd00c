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
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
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
				packed, ok = held.Get(id)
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
		signer := heads{links: mesh}
		for wait.For(c.t.Context(), time.Second) {
			signer.sign(v)
		}
	})
	c.t.Cleanup(running.Wait)
	return listener.Addr().String()
}

func TestAHeadGivesWayToAHigherOneOrOnceItsSignerFallsSilent(t *testing.T) {
	start, seats := time.Now(), []seatwire.Seat{{Owner: account(1)}}
	var statements [4][2]links.Message
	var newest map[place.Certificate]signedHead
	for i, step := range []struct {
		second, signer, term, height int
		newSeats, listed             bool
		wantHeight, wantSeats        int
		wantLive                     bool
	}{
		{0, 1, 2, 5, false, false, 0, 0, false}, // Its seats are not known.
		{0, 1, 2, 5, false, true, 5, 1, true},
		{1, 2, 1, 9, false, true, 5, 1, true}, // The term comes before the height.
		{2, 1, 2, 6, true, false, 5, 1, true}, // Its new seats have not come.
		{2, 1, 2, 6, false, true, 6, 2, true},
		{5, 3, 1, 2, false, true, 6, 2, true},
		{7, 3, 1, 3, false, true, 3, 2, true}, // The higher ones have fallen silent.
		{20, 0, 0, 0, false, false, 6, 2, false},
	} {
		now, signer := start.Add(time.Duration(step.second)*time.Second), place.Certificate{Place: uint8(step.signer)}
		if step.newSeats {
			seats = append(seats, seatwire.Seat{Owner: account(2)})
		}
		list, hash := seatwire.EncodeSeats(seats)
		head := seatwire.Summary{Term: uint64(step.term), Height: uint64(step.height), Seats: hash}.Encode()
		if step.listed {
			statements[step.signer][0] = links.Message{Kind: links.Seats, Statement: place.Statement{Signer: signer, Topic: place.OfSeats, Body: list}}
		}
		statements[step.signer][1] = links.Message{Kind: links.Head, At: now, Statement: place.Statement{Signer: signer, Topic: place.OfHead, Body: head}}
		newest = readHeads(append(append(statements[1][:], statements[2][:]...), statements[3][:]...), newest)
		got := highestHead(newest, now.Add(-headLife(2*time.Second)))
		if int(got.Height) != step.wantHeight || len(got.seats) != step.wantSeats || got.live != step.wantLive {
			t.Errorf("after step %d it follows block %d with %d seats, and live is %t", i, got.Height, len(got.seats), got.live)
		}
	}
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
