package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// These tests play one dispute on five replicas that all hear the seats, with blocks of 2 s, and with real histories, proofs and pages.
// The honest seat plays from the host "seat", and the liars from "liars". Each test harms some paths, and then holds the blocks
// to the promise: the truth is paid, and none of its moves waits for more than two ticks.

const duelLiars, duelLiesEach = 24, 4

// A sound path has 20 Mbit/s and a round trip of 100 ms. Distant replicas have a round trip of 160 ms.
var (
	soundPath = simnet.Link{Delay: 50 * time.Millisecond, Rate: 2_500_000}
	distant   = simnet.Link{Delay: 80 * time.Millisecond}
	severed   = simnet.Link{Cut: true}
)

type duel struct {
	previews func(ctx context.Context, seat int, o seatwire.Offer) (chain.Vote, []chain.PayPage) // Without it the seats pass every offer.
	*cluster
	net       *simnet.Network
	leader    *member
	followers []*member
	start     *machine.State
	liarsLag  time.Duration // Each of the liars' answers takes this long.
}

func newDuel(t *testing.T) *duel {
	c := chain.Reference()
	c.EpochBlocks, c.Bond, c.MoveFee, c.CensorshipBudget, c.AbsenceBudget, c.Window = 1, 10, 0, 1, 1, 24
	g := &genesis.Genesis{Name: t.Name(), Constants: c, Guest: guest.ELF()}
	for i := range 1 + duelLiars {
		g.Accounts = append(g.Accounts, genesis.Account{Key: account(i), Ledger: testFunds, Kestrel: testFunds})
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond * uint64(min(1+i*duelLiesEach, duelLiesEach))})
	}
	must(t, g.Finalize())
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	must(t, err)
	g.Start, g.Program = start.Root(), program

	d := &duel{cluster: newCluster(t, g, certify(t, g, 5)), start: start}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	d.ctx, d.net = ctx, simulated(d.network)
	for _, m := range d.members {
		m.cfg.ElectionTimeout, m.cfg.RetainEntries = chain.Duration(time.Second), 0
		d.net.SetLinks("seat", m.name, soundPath)
	}
	d.startAll()
	d.leader, d.followers = d.roles()
	return d
}

// link sets the links between a host and some replicas.
func (d *duel) link(host string, link simnet.Link, members ...*member) {
	for _, m := range members {
		if m.name != host {
			d.net.SetLinks(host, m.name, link)
		}
	}
}

func (d *duel) allBut(spared ...*member) []*member {
	return slices.DeleteFunc(slices.Clone(d.members), func(m *member) bool { return slices.Contains(spared, m) })
}

func (d *duel) spreadOut() {
	for _, m := range d.members {
		d.link(m.name, distant, d.members...)
	}
}

// repeat calls on, and after some time off, until the test ends.
func (d *duel) repeat(on func(), onFor time.Duration, off func(), offFor time.Duration) {
	var repeating sync.WaitGroup
	d.t.Cleanup(repeating.Wait)
	repeating.Go(func() {
		for wait.For(d.ctx, offFor) {
			on()
			wait.For(d.ctx, onFor)
			off()
		}
	})
}

// seatOf connects a seat that makes the moves of some histories.
func (d *duel) seatOf(i int, host string, answer func(chain.Name) chain.Move) *seat.Client {
	config := seat.Config{Secret: secret(i), Chain: d.genesis.ID(), Authority: d.genesis.Authority, Env: d.network.machine(host)}
	for _, m := range d.members {
		config.Ports = append(config.Ports, m.seatAddr)
	}
	config.Oracle = func(_ context.Context, q seatwire.Question) seatwire.Answer {
		if move := answer(q.Move); move != nil {
			return chain.AppendMove(nil, move)
		}
		return nil
	}
	if d.previews != nil {
		config.Preview = func(ctx context.Context, o seatwire.Offer) (chain.Vote, []chain.PayPage) {
			return d.previews(ctx, i, o)
		}
	}
	client := seat.New(config)
	var running sync.WaitGroup
	running.Go(func() { client.Run(d.ctx) })
	d.t.Cleanup(running.Wait)
	return client
}

// outcome is what the blocks of a dispute show.
type outcome struct {
	longestWait int // An honest move has waited for so many ticks.
	noTicks     int // So many blocks were no ticks.
	proofs      int
}

// play returns once the withdrawal is paid.
func (d *duel) play() outcome {
	t, c := d.t, d.genesis.Constants
	ctx, cancel := context.WithCancel(d.ctx)
	d.ctx = ctx
	defer cancel()
	cl := d.dial(d.leader)
	saved, err := cl.Deliver(ctx, d.sign(1, chain.Withdraw{To: account(1), Amount: 25}))
	must(t, err)
	blocks := d.blocks(cl, saved.Height)
	closing := blocks[len(blocks)-1].Outcome
	truth := judgetest.Run(t, d.start, d.genesis.Program, c.TraceBits, []chain.Hash{closing.Messages[0].Chunk()})
	honest := seatwire.BackClaim(closing.Standing, c.TraceBits, truth.Span(0, c.TraceBits))
	d.seatOf(0, "seat", func(name chain.Name) chain.Move {
		if name.Kind == chain.KindPayPage {
			page, path := truth.End().Page(0)
			return chain.PayPage{Epoch: 1, Page: &page, Path: path}
		}
		return moveOf(c, name, truth)
	}).Back(honest)
	// The liars begin once the truth is in, so that the honest seat has connected.
	mirror, waited := game.New(1, d.genesis.Start, c.TraceBits, c.Window), map[chain.Node]int{}
	startLiars := sync.OnceFunc(func() { d.startLiars(truth, honest) })
	var o outcome
	for b, err := range cl.Follow(ctx, saved.Height+1) {
		must(t, err)
		if len(b.Outcome.Payouts) > 0 {
			break
		}
		if won := b.Outcome.Confirmed; won != nil && won.Span != honest.Nodes[0].Span {
			t.Fatal("a lie has won")
		}
		if !b.Tick {
			o.noTicks++
		}
		for _, due := range mirror.Due(honest.Nodes[0]) {
			if b.Tick {
				waited[due.Node]++
				o.longestWait = max(o.longestWait, waited[due.Node])
			}
		}
		must(t, mirror.Follow(b))
		if o.proofs += len(b.Outcome.Game.Proofs); len(mirror.Claims()) > 0 {
			startLiars()
		}
	}
	t.Logf("%d claims: %+v", len(mirror.Claims()), o)
	if o.longestWait > int(c.TicksPerMove) || o.proofs != duelLiars*duelLiesEach {
		t.Errorf("a move waited for %d ticks, and %d of the lies were refuted", o.longestWait, o.proofs)
	}
	return o
}

// moveOf answers for whichever history has the node.
func moveOf(c chain.Constants, name chain.Name, histories ...strategy.History) chain.Move {
	for _, h := range histories {
		switch n := name.Node; {
		case name.Kind == chain.KindClaim && h.Span(0, c.TraceBits) == n.Span:
			return strategy.Claim(c, n.Epoch, h)
		case (name.Kind == chain.KindSplit || name.Kind == chain.KindProve) && h.Span(n.Start, n.Height) == n.Span:
			return strategy.Answer(c, n, h)
		}
	}
	return nil
}

// startLiars has each lie differ from the truth in a seal of its own. The liars make only the moves that no true node has.
func (d *duel) startLiars(truth strategy.History, backing seatwire.Backing) {
	c, root := d.genesis.Constants, backing.Nodes[0]
	for i := range duelLiars {
		var lies []strategy.History
		backing.Nodes = nil
		for j := range duelLiesEach {
			lie := overlay.Leaf(truth, c.TraceBits, uint64(1+i*duelLiesEach+j)<<25-1, chain.Span{1})
			root.Span = lie.Span(0, c.TraceBits)
			lies, backing.Nodes = append(lies, lie), append(backing.Nodes, root)
		}
		d.seatOf(1+i, "liars", func(name chain.Name) chain.Move {
			if name.Kind == chain.KindProve || moveOf(c, name, truth) != nil {
				return nil
			}
			wait.For(d.ctx, d.liarsLag)
			return moveOf(c, name, lies...)
		}).Back(backing)
	}
}

// playUndisturbed also requires that the leader stays, and that no more blocks are lost than while the honest seat's claim comes.
func (d *duel) playUndisturbed() {
	const lost = 1
	if o := d.play(); o.noTicks > lost {
		d.t.Errorf("%d blocks were no ticks", o.noTicks)
	}
	d.ctx = d.t.Context()
	if leader, _ := d.roles(); leader != d.leader {
		d.t.Errorf("%s has taken over from %s", leader.name, d.leader.name)
	}
}

func TestWhenEveryReplicaHearsNoSlowPartyCostsATickOrTheLead(t *testing.T) {
	needs.Time(t)
	for name, harm := range map[string]func(*duel){
		"commits take half a second (bug 43)": func(d *duel) {
			for _, m := range d.followers {
				d.repeat(m.hung.Lock, 480*time.Millisecond, m.hung.Unlock, time.Millisecond)
			}
		},
		"liars answer slowly from behind distant followers (bug 212)": func(d *duel) {
			d.spreadOut()
			d.link("liars", severed, d.leader)
			d.liarsLag = 300 * time.Millisecond
		},
		"liars all answer at once from behind three distant followers (bug 321)": func(d *duel) {
			d.link(d.leader.name, simnet.Link{Delay: 100 * time.Millisecond, Rate: 1 << 20}, d.followers[:3]...)
			d.link("liars", severed, d.leader, d.followers[3])
		},
		"liars play at a follower whose link to the leader is held up (bug 158)": func(d *duel) {
			d.link(d.leader.name, simnet.Link{Delay: 3 * time.Second}, d.followers[0])
			d.link("liars", severed, d.allBut(d.followers[0])...)
		},
		"bursts lose the seats' packets at the leader and a follower (bug 75)": func(d *duel) {
			set := func(seat, liars simnet.Link) func() {
				return func() {
					d.link("seat", seat, d.leader, d.followers[0])
					d.link("liars", liars, d.leader, d.followers[0])
				}
			}
			d.repeat(set(severed, severed), 200*time.Millisecond, set(soundPath, simnet.LAN()), 1800*time.Millisecond)
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			d := newDuel(t)
			harm(d)
			d.playUndisturbed()
		})
	}
}

func TestWhenEveryReplicaHearsOneSoundPathIsEnough(t *testing.T) {
	needs.Time(t)
	trickle := simnet.Link{Delay: 150 * time.Millisecond, Rate: 20_000}
	for name, harm := range map[string]func(d *duel, reached *member){
		"four paths are cut":                      func(*duel, *member) {},
		"four paths are held to a pace (bug 240)": func(d *duel, reached *member) { d.link("seat", trickle, d.allBut(reached)...) },
		"fair queues starve it at the leader and a follower (bug 283)": func(d *duel, _ *member) {
			d.link("seat", soundPath, d.members...)
			d.link("seat", simnet.Link{Delay: 50 * time.Millisecond, Rate: 25_000}, d.leader, d.followers[1])
		},
		"its replica is cut from the leader, and slowed to all peers but one (bug 547)": func(d *duel, reached *member) {
			d.link(reached.name, severed, d.leader)
			d.link(reached.name, trickle, d.followers[1:3]...)
		},
		"its replica's disk hangs": func(d *duel, reached *member) {
			reached.hung.Lock()
			d.t.Cleanup(reached.hung.Unlock)
		},
		"its replica has an empty disk, and one peer, so its gate stays shut": func(d *duel, reached *member) {
			reached.stop()
			reached.disk = vfs.NewCrashableMem()
			d.link(reached.name, severed, d.allBut(d.followers[1])...)
			d.cluster.start(reached)
			d.t.Cleanup(func() {
				if status, err := d.dial(reached).Replica(context.Background()); err != nil || status.Serving {
					d.t.Errorf("the replica says %v, %v", status, err)
				}
			})
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			d := newDuel(t)
			d.spreadOut()
			d.link("seat", severed, d.allBut(d.followers[0])...)
			harm(d, d.followers[0])
			d.play()
		})
	}
}

func TestWhenEveryReplicaHearsTwoMayBeDead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newDuel(t)
		d.followers[0].stop()
		d.followers[1].stop()
		d.link("seat", severed, d.leader)
		d.playUndisturbed()
	})
}

// Whoever holds the leader's link loses the seat's packets, and harms only the replicas' links. Raft and forwarding are left alone.
func TestNoHarmToItsLinksLetsALeaderTickWithoutTheSeat(t *testing.T) {
	either := func(harm func([]byte) ([]byte, bool)) meddling {
		return func(_ int64, _ bool, piece []byte) ([]byte, bool) { return harm(piece) }
	}
	passes := func(_ int64, _ bool, piece []byte) ([]byte, bool) { return piece, true }
	for name, test := range map[string]struct{ dialledByLeader, dialledToLeader meddling }{
		"they are refused":            {either(cutOff), either(cutOff)},
		"they are swallowed":          {either(swallow), either(swallow)},
		"they are spoilt":             {either(spoil), either(spoil)},
		"its calls are swallowed":     {from(0, true, swallow), from(0, false, swallow)},
		"the reports are swallowed":   {from(0, false, swallow), from(0, true, swallow)},
		"only its own dials are held": {either(swallow), passes},
	} {
		t.Run(name, func(t *testing.T) {
			c, setMeddling := startMeddled(t)
			leader, followers := c.roles()
			c.network.SetRule(func(from, to string) bool { return from != "seat" || to != leader.name })
			setMeddling(test.dialledToLeader, leader, followers...)
			for _, m := range followers {
				setMeddling(test.dialledByLeader, m, leader)
			}
			c.ticksUntilClaimed(followers[0])
		})
	}
}

// No leader can close a round, so none does better than the last, and users must still be served.
func TestBlocksGoOnThoughNoReplicasAreLinked(t *testing.T) {
	c, setMeddling := startMeddled(t)
	for _, m := range c.members {
		setMeddling(func(int64, bool, []byte) ([]byte, bool) { return nil, false }, m, c.members...)
	}
	cl := c.dial()
	var first uint64 // No round can have closed since this block.
	for range 3 {
		leader, _ := c.roles()
		c.await("the next leader", func() bool {
			saved, err := cl.Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
			must(t, err)
			now, _ := c.roles()
			if now != leader && first == 0 {
				first = saved.Height
			}
			return now != leader
		})
	}
	if slices.ContainsFunc(c.blocks(cl, c.status().Height)[first:], func(b *chain.Block) bool { return b.Tick }) {
		t.Error("a block was a tick")
	}
}
