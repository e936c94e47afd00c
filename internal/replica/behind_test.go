package replica

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// cut parts each of some pairs of replicas.
func (c *cluster) cut(pairs ...[2]*member) {
	c.network.SetRule(func(from, to string) bool {
		return !slices.ContainsFunc(pairs, func(p [2]*member) bool {
			return p[0].name == from && p[1].name == to || p[1].name == from && p[0].name == to
		})
	})
}

// keepFromLeaders cuts two replicas from whoever a witness says leads, until the test ends.
// A cut from one leader would leave them current once the lead had moved. If the first of them leads, it is cut from all.
func (c *cluster) keepFromLeaders(first, second, witness *member) {
	cl := c.dial(witness)
	var watching sync.WaitGroup
	c.t.Cleanup(watching.Wait)
	watching.Go(func() {
		for last := first; wait.For(c.ctx, 20*time.Millisecond); {
			status, err := cl.Replica(c.ctx)
			if err != nil || status.Leader == 0 {
				continue
			}
			leader := c.members[status.Leader-1]
			switch leader {
			case first:
				c.isolate(first)
			case last:
			default:
				c.cut([2]*member{first, leader}, [2]*member{second, leader})
			}
			last = leader
		}
	})
}

// waysToFallBehind leave the first follower out of date, and yet able to hear a seat.
var waysToFallBehind = map[string]func(c *cluster, leader *member, f []*member){
	"it is cut from the leader": func(c *cluster, _ *member, f []*member) {
		c.keepFromLeaders(f[0], f[1], f[2])
		c.awaitServing(f[0], false)
	},
	"its disk hangs": func(c *cluster, _ *member, f []*member) { c.keepBehind(f[0]) },
	"it reaches only a follower whose disk hangs": func(c *cluster, leader *member, f []*member) {
		c.keepBehind(f[1])
		c.cut([2]*member{f[0], leader}, [2]*member{f[0], f[2]}, [2]*member{f[0], f[3]})
		c.awaitServing(f[0], false)
	},
}

// The seat has nothing, and is told of one follower. That one holds an older state, and none of the newest messages. See bug 380.
func TestASeatGetsEveryPartThroughAFollowerThatIsBehind(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range waysToFallBehind {
		simulateCase(t, name, func(t *testing.T) {
			c := startQuickEpochs(t, 1<<10)
			leader, followers := c.roles()
			older, newer := partstoretest.Noise(1, 6), partstoretest.Noise(2, 6)
			cl := c.dial(leader)
			closeEpoch := func() {
				_, err := cl.Deliver(c.ctx, c.sign(1, chain.Deposit{To: account(1), Amount: 1}))
				must(t, err)
			}
			record := func(epoch uint64, end *machine.State) {
				closeEpoch()
				p := c.newPlayer(seated, leader)
				defer p.stop()
				_, data := partstoretest.Parts(end)
				for id, part := range data {
					p.answers.Store(seatwire.Question{Part: id}, seatwire.Answer(part))
				}
				p.claim(epoch, end.Root())
				p.await("the record", func(n seat.News) bool { return n.Newest.Standing.RecordedEpoch() == epoch })
			}
			record(1, older)
			c.await("the older state to spread", func() bool { return c.serves(followers[0], older) })
			fallBehind(c, leader, followers)

			p := c.newPlayer(seated, followers[0])
			downloads := partclient.New(p.Sources()...)
			// A disk that hangs holds this state, and its reads must not keep anything from coming.
			_, err := downloads.State(c.ctx, older.Root(), nil, map[parts.ID][]byte{})
			must(t, err)
			p.stop()
			record(2, newer)
			closeEpoch()

			p = c.newPlayer(seated, followers[0])
			downloads = partclient.New(p.Sources()...)
			news := p.await("the third epoch's close", func(n seat.News) bool { return n.Newest.Standing.Closed.Epoch == 3 })
			must(t, downloads.Parts(c.ctx, []parts.ID{parts.ManifestOf(c.genesis.ID())}, func(parts.ID, []byte) error { return nil }))
			must(t, downloads.Inbox(c.ctx, news.Newest.Standing.Closed, 0, func([]chain.Hash) error { return nil }))
			_, err = downloads.State(c.ctx, newer.Root(), nil, map[parts.ID][]byte{})
			must(t, err)
		})
	}
}

// One seat is taken, and another gets a new playing key, after the follower's last block. See bug 381.
func TestAFollowerThatIsBehindHearsSeatsThatItsLedgerDoesNotKnow(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range waysToFallBehind {
		simulateCase(t, name, func(t *testing.T) {
			const newcomer, next = 5, 99
			c := startGame(t, 5)
			leader, followers := c.roles()
			fallBehind(c, leader, followers)
			for sender, move := range map[int]chain.Move{newcomer: chain.Stake{Amount: c.genesis.Constants.Bond}, seated: chain.Rekey{Key: account(next)}} {
				_, err := c.dial(leader).Deliver(c.ctx, c.sign(sender, move))
				must(t, err)
			}
			for i, p := range []*player{c.newPlayer(newcomer, followers[0]), c.newPlayerFor(seated, next, followers[0])} {
				p.claim(1, chain.StateRoot{byte(1 + i)})
				p.awaitClaimed()
			}
		})
	}
}

// The two followers that are cut off leave too few running for any gate to open. The seat is told of the first. See bug 430.
func TestAFollowerBehindItsGateHearsSeats(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]func(own, old *vfs.MemFS) *vfs.MemFS{
		"its own disk":  func(own, _ *vfs.MemFS) *vfs.MemFS { return own },
		"an old disk":   func(_, old *vfs.MemFS) *vfs.MemFS { return old },
		"an empty disk": func(_, _ *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		simulateCase(t, name, func(t *testing.T) {
			const next = 99
			c := startGame(t, 5)
			leader, f := c.roles()
			old := f[0].disk.CrashClone(vfs.CrashCloneCfg{})
			_, err := c.dial(leader).Deliver(c.ctx, c.sign(seated, chain.Rekey{Key: account(next)}))
			must(t, err)
			c.keepFromLeaders(f[0], f[1], f[2])
			c.awaitServing(f[0], false)
			f[0].stop()
			f[1].stop()
			f[0].disk = disk(f[0].disk, old)
			c.start(f[0])
			c.start(f[1])
			p := c.newPlayerFor(seated, next, f[0])
			p.claim(1, chain.StateRoot{1})
			p.awaitClaimed()
		})
	}
}

// A disk from before an accepted loss is higher than the chain, and its gate stays shut until the chain has passed it.
// Here the one peer that runs stands for that chain, on which the seat has a new playing key. See bug 431.
func TestAFollowerBehindItsGateAdmitsByALowerListOfSeats(t *testing.T) {
	simulate(t, testAFollowerBehindItsGateAdmitsByALowerListOfSeats)
}

func testAFollowerBehindItsGateAdmitsByALowerListOfSeats(t *testing.T) {
	const next = 99
	c := startGame(t, 5)
	gated := c.members[0]
	c.await("a second block", func() bool {
		status, _ := once(gated).Replica(c.ctx, &api.ReplicaRequest{})
		return status.GetHeight() >= 2
	})
	for _, m := range c.members {
		m.stop()
	}
	credentials, err := keydir.Load(c.members[1].cfg.Credentials)
	must(t, err)
	gated.cfg.Peers[1] = c.poseAsLeader(credentials, seatport.View{Height: 1, Seats: []seatwire.Seat{{Owner: account(seated), Playing: account(next)}}})
	c.start(gated)
	c.newPlayerFor(seated, next, gated).await("a head", func(n seat.News) bool { return len(n.Roster) > 0 })
}
