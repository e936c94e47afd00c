package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// These tests run a continuous chain on five replicas, with blocks of 2 s and real histories. A user withdraws in every block.
// Seat 0 is honest, has one bond, and plays from the host "seat". The others play from "liars".

const streamSeats, streamUser = 4, 4

type stream struct {
	*duel
	seats    []*seat.Client
	endorses func(seat int) bool
	votes    func(seat int) chain.Vote           // It is nil unless the chain has votes.
	onBlock  func(*chain.Block)                  // It may be nil.
	onClose  func(chain.Close, strategy.History) // It is called before the seats hear of the epoch, if it is set.
	trusting bool                                // The guest is amended, so the stream's own histories are not the truth.

	height, confirmed uint64
	messages          []chain.Hash
	savedAt           map[uint64]uint64 // Each epoch's first withdrawal was saved in this block.
	waits             []uint64          // Each paid epoch's first withdrawal waited for so many blocks.

	mu     sync.Mutex
	epochs []seat.Executed
	truths []strategy.History
	ends   []*machine.State
}

// newDefaultStream has the edition of a new chain, with the shortest window that its votes allow.
func newDefaultStream(t *testing.T, changes ...func(*chain.Constants)) *stream {
	s := newStream(t, slices.Insert(changes, 0, func(c *chain.Constants) {
		c.Rules, c.Window, c.DormantTicks = chain.DefaultRules, 26, 26
		*c = c.WithVotes()
	})...)
	if s.genesis.Constants.Voting() {
		s.votes = func(int) chain.Vote { return s.trueVote() }
	}
	return s
}

// newStream has edition 4, whose seats sign agreements, unless a change names another.
func newStream(t *testing.T, changes ...func(*chain.Constants)) *stream {
	c := chain.ReferenceContinuousOf(chain.ProgressRules)
	c.Bond, c.MoveFee, c.CensorshipBudget, c.AbsenceBudget = 10, 0, 1, 1
	c.Window, c.DormantTicks, c.PipelineTicks = 16, 16, 4
	for _, change := range changes {
		change(&c)
	}
	g := &genesis.Genesis{Name: t.Name(), Constants: c, Guest: guest.ELF()}
	for i := range streamSeats + 1 {
		g.Accounts = append(g.Accounts, genesis.Account{Key: account(i), Ledger: testFunds, Kestrel: testFunds})
	}
	for i := range uint64(streamSeats) {
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond * (1 + 15*min(i, 1))})
	}
	must(t, g.Finalize())
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	must(t, err)
	g.Start, g.Program = start.Root(), program

	d := &duel{cluster: newCluster(t, g, certify(t, g, 5)), start: start}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	d.ctx, d.net = ctx, simulated(d.network)
	for _, m := range d.members {
		m.cfg.ElectionTimeout, m.cfg.RetainEntries = chain.Duration(time.Second), 0
	}
	d.link("seat", soundPath, d.members...)
	d.startAll()
	d.leader, d.followers = d.roles()
	return &stream{duel: d, endorses: func(int) bool { return true }, savedAt: map[uint64]uint64{}}
}

// connect starts the first so many seats, which all back the truth.
func (s *stream) connect(seats int) {
	for i := range seats {
		host := "liars"
		if i == 0 {
			host = "seat"
		}
		s.seats = append(s.seats, s.seatOf(i, host, s.trueMove))
	}
}

func (s *stream) trueMove(name chain.Name) chain.Move {
	s.mu.Lock()
	defer s.mu.Unlock()
	epoch := chain.EpochOf(name.Node.Epoch)
	if epoch == 0 || epoch > uint64(len(s.truths)) {
		return nil
	}
	if name.Kind == chain.KindPayPage {
		page, path := s.ends[epoch-1].Page(0)
		return chain.PayPage{Epoch: epoch, Page: &page, Path: path}
	}
	return moveOf(s.genesis.Constants, name, s.truths[epoch-1])
}

// run follows so many more blocks, and returns them.
func (s *stream) run(count int) (blocks []*chain.Block) {
	ctx, cancel := context.WithCancel(s.ctx)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()
	cl := s.dial(s.leader)
	for b, err := range cl.Follow(ctx, s.height+1) {
		must(s.t, err)
		s.follow(b)
		if blocks = append(blocks, b); len(blocks) == count {
			break
		}
		withdrawal := s.sign(streamUser, chain.Withdraw{To: account(streamUser), Amount: 25})
		sending.Go(func() { _, _ = cl.Deliver(ctx, withdrawal) }) // The blocks show what became of it.
	}
	return blocks
}

func (s *stream) follow(b *chain.Block) {
	out := &b.Outcome
	if s.height = b.Height; s.onBlock != nil {
		s.onBlock(b)
	}
	if len(s.messages) == 0 {
		s.savedAt[out.Epoch] = b.Height
	}
	for _, m := range out.Messages {
		s.messages = append(s.messages, m.Chunk())
	}
	if out.Closed != nil {
		s.execute(*out.Closed)
	}
	for _, won := range out.Confirmations() {
		s.confirmed = won.Epoch
		if lie := won.End != s.ends[won.Epoch-1].Root() || !won.Settled() && won.Span != s.epochs[won.Epoch-1].Span; lie && !s.trusting {
			s.t.Fatalf("a lie has won epoch %d", won.Epoch)
		}
	}
	for _, p := range out.Payouts {
		if p.Number == 0 && p.Paid() {
			s.waits = append(s.waits, b.Height-s.savedAt[p.Epoch])
		}
	}
	for i, client := range s.seats {
		epochs := slices.Clone(s.epochs)
		for j := range epochs {
			epochs[j].Endorse = s.endorses(i)
		}
		var vote chain.Vote
		if s.votes != nil {
			vote = s.votes(i)
		}
		client.BackAndVote(epochs, vote)
	}
}

func (s *stream) execute(closed chain.Close) {
	bits := s.genesis.Constants.TraceBits
	start := s.start.Root()
	truth := judgetest.Run(s.t, s.start, s.genesis.Program, bits, s.messages)
	if s.genesis.Constants.Streamed() {
		truth = truth.Streamed(s.t)
	}
	s.start, s.messages = truth.End(), nil
	if s.onClose != nil {
		closed.Start = start
		s.onClose(closed, truth)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epochs = append(s.epochs, seat.Executed{Epoch: closed.Epoch, Start: start, Inbox: closed.Inbox, Span: truth.Span(0, bits)})
	s.truths, s.ends = append(s.truths, truth), append(s.ends, s.start)
}

func (s *stream) requirePaid(epochs int, within uint64) {
	s.t.Helper()
	if s.t.Log("the waits are", s.waits); len(s.waits) < epochs || slices.Max(s.waits) > within {
		s.t.Errorf("want %d epochs paid, each within %d blocks", epochs, within)
	}
}

// heightsOf lists the blocks that have a move of some type for which a function holds.
func heightsOf[M chain.Move](blocks []*chain.Block, such func(M) bool) (heights []uint64) {
	for _, b := range blocks {
		for _, e := range b.Entries {
			if m, ok := e.Move.(M); ok && such(m) {
				heights = append(heights, b.Height)
			}
		}
	}
	return heights
}

func agreements(blocks []*chain.Block) []uint64 {
	return heightsOf(blocks, func(chain.Agreement) bool { return true })
}

func absences(blocks []*chain.Block, a chain.Account) []uint64 {
	return heightsOf(blocks, func(r chain.Roll) bool { return slices.Contains(r.Absent, a) })
}

// quickest is a block each for the close, for the claim with its agreement, and for the pages.
const quickest = 3

func TestWhenEverySeatAgreesNoBlockIsWasted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.spreadOut()
		s.link("seat", severed, s.allBut(s.followers[0])...)
		s.connect(streamSeats)
		time.Sleep(3 * time.Second)
		s.run(20)
		s.requirePaid(6, quickest)
	})
}

// The honest seat reaches one replica, whose reports are always too late for the majority that closes a round.
func TestOnlyASeatThatNoReplicaHearsGoesDormant(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		reached, dormant := s.followers[0], int(s.genesis.Constants.DormantTicks)
		s.link("seat", severed, s.allBut(reached)...)
		s.link(reached.name, simnet.Link{Delay: 600 * time.Millisecond}, s.members...)
		s.connect(streamSeats - 1)
		s.endorses = func(seat int) bool { return seat != 0 }
		s.run(5)
		blocks := s.run(dormant + 6)
		if honest, dead := absences(blocks, 0), absences(blocks, streamSeats-1); len(honest) > 0 || len(dead) != len(blocks) || len(agreements(blocks)) > 0 {
			t.Fatalf("the honest seat is absent in %v and the dead one in %v, and the agreements are in %v", honest, dead, agreements(blocks))
		}
		s.endorses = func(int) bool { return true }
		if len(agreements(s.run(8))) == 0 {
			t.Error("the dormant seat is waited for")
		}
	})
}

// The liar claims first in every epoch, with a false history that has the true end. So the true games' ids are not their epochs.
func TestBesideAHoldoutOneBondWinsEveryPendingEpochInItsOwnWindow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newDefaultStream(t)
		c := s.genesis.Constants
		s.connect(1)
		var lies []strategy.History
		var backing seatwire.Backing
		liar := s.seatOf(1, "liars", func(name chain.Name) chain.Move {
			s.mu.Lock()
			defer s.mu.Unlock()
			if name.Kind == chain.KindProve {
				return nil
			}
			return moveOf(c, name, lies...)
		})
		s.onClose = func(closed chain.Close, truth strategy.History) {
			s.mu.Lock()
			defer s.mu.Unlock()
			lie := overlay.Leaf(truth, c.TraceBits, 1<<25-1, chain.Span{1})
			id := chain.GameID(closed.Epoch, uint32(min(closed.Epoch-1, 1)))
			root := chain.Node{Epoch: id, Height: c.TraceBits, Base: closed.Start.Base(), Span: lie.Span(0, c.TraceBits)}
			lies, backing.Nodes = append(lies, lie), append(slices.Clip(backing.Nodes), root)
			liar.Back(backing)
		}
		time.Sleep(3 * time.Second)
		blocks := s.run(int(c.Window) + 24)
		s.requirePaid(4, c.PipelineTicks+c.Window+c.Bounds().StallTicks)
		refuted := heightsOf(blocks, func(p chain.Prove) bool { return p.Node.Epoch != chain.EpochOf(p.Node.Epoch) })
		if len(refuted) < 3 || blocks[len(blocks)-1].Outcome.Burnt < 4*c.Bond {
			t.Errorf("later games had proofs in %v, and %d is burnt", refuted, blocks[len(blocks)-1].Outcome.Burnt)
		}
	})
}

func TestPendingEpochsAreConfirmedOneABlockOnceTheHoldoutAgrees(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.connect(streamSeats)
		s.endorses = func(seat int) bool { return seat != 1 }
		if early := agreements(s.run(17)); len(early) > 0 {
			t.Fatalf("blocks %v do without the holdout", early)
		}
		s.endorses = func(int) bool { return true }
		if agreed := agreements(s.run(6)); len(agreed) < 4 || agreed[3] != agreed[0]+3 {
			t.Errorf("the agreements are in %v", agreed)
		}
	})
}

func TestAfterARestoreNothingIsConfirmedEarlyForAWindow(t *testing.T) {
	for name, restart := range map[string]func(*stream){
		"a loss is accepted": func(s *stream) {
			for _, m := range s.members {
				must(s.t, m.disk.RemoveAll("/data/"+datadir.Log))
			}
			s.startAllWithoutLogs()
		},
		"nobody says so": func(s *stream) { s.startAll() }, // bug 2013
		"the operator says so": func(s *stream) {
			for _, m := range s.members {
				m.cfg.Restored = true
			}
			s.startAll()
		},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := newStream(t)
			s.connect(streamSeats)
			if len(agreements(s.run(6))) == 0 {
				t.Fatal("a new chain is wary")
			}
			for _, m := range s.members {
				m.stop()
			}
			restart(s)
			s.leader, s.followers = s.roles()
			window := s.genesis.Constants.Window
			blocks := s.run(int(window) + 8)
			said, agreed := heightsOf(blocks, func(r chain.Roll) bool { return r.Restored }), agreements(blocks)
			if len(said) != 1 || len(agreed) == 0 || agreed[0] <= said[0]+window {
				t.Errorf("blocks %v say that the ledger was restored, and the agreements are in %v", said, agreed)
			}
		})
	}
}

// Bug 1042. The replica that leads after a restore need not be one of those whose disks were put back.
func TestARestoreIsSaidOnceWhoeverLeads(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.connect(streamSeats)
		s.run(3)
		for _, m := range s.followers {
			m.stop()
			m.cfg.Restored = true
			s.cluster.start(m)
			s.awaitServing(m, true)
		}
		said := func(blocks int) int {
			return len(heightsOf(s.run(blocks), func(r chain.Roll) bool { return r.Restored }))
		}
		first := said(12)
		s.leader.stop()
		s.leader = s.followers[0]
		if again := said(12); first != 1 || again != 0 {
			t.Errorf("the restore was said %d times, and %d more after an election", first, again)
		}
	})
}
