package leader

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/leech"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// These tests play one dispute at the reference constants, unless they say otherwise, with one replica's real hearing, ledger and judge.
// Only the clock and the gigabit link are simulated. The honest seat answers at once, but for one outage of 210 ticks.

func TestLiarsCannotMakeMoreSlowBlocksThanTheBoundAllows(t *testing.T) {
	needs.Time(t)
	most := min(chain.Reference().Bounds().SlowBlocks, 45) // The drills allow 45, whatever the chain states.
	if _, slow := outlast(t, chain.Reference(), 300*time.Millisecond, false); slow > most {
		t.Errorf("%d blocks were neither full nor ticks, and the bound allows %d", slow, most)
	}
}

// The promise holds as long as a majority can store a block in half a second.
func TestLiarsCannotOutlastThePromiseWhileBlocksAreStoredInHalfASecond(t *testing.T) {
	needs.Time(t)
	c := chain.Reference()
	promised := c.Window + c.Bounds().DisputeBound
	if wait, _ := outlast(t, c, 480*time.Millisecond, true); wait > promised {
		t.Fatalf("without copies the wait is %d blocks, so this test shows nothing", wait)
	}
	if wait, _ := outlast(t, c, 480*time.Millisecond, false); wait > promised {
		t.Errorf("the withdrawal was paid %d blocks after the close, and %d are promised", wait, promised)
	}
}

// The bound depends on seats x claim_quota, but the copies of each move depend on the seats.
func TestLiarsCannotOutlastThePromiseOfAChainWithMoreSeats(t *testing.T) {
	needs.Time(t)
	c := chain.Reference()
	c.Seats, c.ClaimQuota = 640, 5
	if err := c.Validate(); err != nil {
		t.Skip(err)
	}
	if wait, _ := outlast(t, c, 100*time.Millisecond, false); wait > c.Window+c.Bounds().DisputeBound {
		t.Errorf("the withdrawal was paid %d blocks after the close, and %d are promised", wait, c.Window+c.Bounds().DisputeBound)
	}
}

// alone stands for the peers and the store of a replica that has neither.
type alone struct{ hearing.Parts }

func (alone) Call(*hearing.Call)       {}
func (alone) Report(hearing.Report)    {}
func (alone) Move(hearing.Move, uint8) {}
func (alone) Keep([]hearing.Move)      {}
func (alone) Lacking() []parts.ID      { return nil }

type simulatedLine struct {
	*hearing.Line
	seat  *hearing.Seat
	inbox []seatwire.Message
}

// outlast returns the blocks from the close to the payout, and how many of them were no ticks.
// A block takes commit from its cut until it is applied.
func outlast(t *testing.T, c chain.Constants, commit time.Duration, control bool) (wait, slow uint64) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const linkRate = 125e6
	liars := int(c.Seats) - 1
	c.EpochBlocks = 1
	g := &genesis.Genesis{Constants: c, Guest: guest.ELF()}
	for i := range 1 + liars {
		g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{2, byte(i), byte(i >> 8)}, Kestrel: 100})
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond * min(1+c.ClaimQuota*uint64(i), c.ClaimQuota)})
	}
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	check(err)
	g.Start, g.Program = start.Root(), program
	l, err := ledger.New(g, judge.Check)
	check(err)

	users, honestKey := pool.New[int](), g.Accounts[0].Key
	if reason := users.Add(l, chain.Entry{Sender: honestKey, Expiry: 1, Move: chain.Withdraw{To: honestKey, Amount: 25}}, 0); reason != chain.OK {
		t.Fatalf("the withdrawal is refused: %v", reason)
	}
	first, _ := users.Build(l, 0, func(*ledger.Draft) {})
	check(l.Apply(first))
	truth := judgetest.Run(t, start, program, c.TraceBits, []chain.Hash{first.Outcome.Messages[0].Chunk()})
	standing := l.Standing()

	lead := New(Config{Applied: &applied.Chain{Ledger: l}, Log: slog.Default()}, 1)
	hearer := hearing.New(hearing.Config{
		Constants: c, Timing: hearing.TimingOf(c), Own: place.Certificate{Place: 1, Replicas: 1}, LinkRate: linkRate, Random: rand.New(rand.NewPCG(1, 2)),
		Valid: worklist.Checker{Constants: c, Judge: judge.Check}.Valid, Peers: alone{}, Parts: alone{},
	})
	hearer.Lead(1, l.Height(), worklist.Of(l))
	var seats []*hearing.Seat
	var lines []*simulatedLine // The first is the honest seat's.
	for i, a := range g.Accounts {
		s := &hearing.Seat{Owner: a.Key, Playing: a.Key}
		seats = append(seats, s)
		for range min(1+i, leech.Lines) {
			line, _ := s.Connect(0)
			lines = append(lines, &simulatedLine{Line: line, seat: s})
		}
	}
	honest := lines[0]
	check(honest.Back(seatwire.BackClaim(standing, c.TraceBits, truth.Span(0, c.TraceBits))))
	crowd := leech.New(c, standing, truth, liars, 3120)
	crowd.Unpadded = control
	crowd.Send = func(seat, line int, m seatwire.Message) {
		to := lines[1+leech.Lines*seat+line]
		to.inbox = append(to.inbox, m)
	}
	answer := func(name chain.Name) seatwire.Answer {
		switch name.Kind {
		case chain.KindClaim:
			return chain.AppendMove(nil, strategy.Claim(c, 1, truth))
		case chain.KindPayPage:
			page, path := truth.End().Page(0)
			return chain.AppendMove(nil, chain.PayPage{Epoch: 1, Page: &page, Path: path})
		}
		return chain.AppendMove(nil, strategy.Answer(c, name.Node, truth))
	}

	const sweep = 20 * time.Millisecond
	var away, moves, bytes, resets, bestLie uint64
	var applies time.Duration
	var block *chain.Block
	origin := time.Unix(0, 0)
	due := origin.Add(2 * time.Second)
	now := time.Duration(0)
	for ; ; now += sweep {
		if block != nil && now >= applies {
			check(l.Apply(block))
			if l.Stage() == chain.Recording {
				break
			}
			if l.Game() != nil {
				if crowd.LateLieIsIn() && block.Tick {
					away++
				}
				check(crowd.Follow(block, now))
				for _, claim := range l.Game().Claims()[min(1, len(l.Game().Claims())):] {
					bestLie = max(bestLie, claim.Total)
				}
			}
			hearer.Applied(lead.lastBlock())
			block = nil
		}
		if now%seatwire.TimingOf(2*time.Second).Head == 0 {
			for _, line := range lines {
				hearer.Head(line.Line, new(seatwire.Head))
			}
		}
		if l.Game() != nil {
			crowd.Step(now, int(0.95*linkRate*sweep.Seconds()))
		}
		read := 0
		for i, line := range lines {
			var err error
			for ; len(line.inbox) > 0 && err == nil; line.inbox = line.inbox[1:] {
				if backing, ok := line.inbox[0].(seatwire.Backing); ok {
					err = line.Back(backing)
				} else {
					read += seatwire.FramedSize(len(line.inbox[0].(seatwire.Answer)))
					err = hearer.Answer(line.Line, line.inbox[0].(seatwire.Answer))
				}
			}
			if err != nil || hearer.Behind(line.Line) {
				if line == honest {
					t.Fatalf("the honest seat is reset: %v", err)
				}
				line.Disconnect()
				line.Line, _ = line.seat.Connect(0)
				line.inbox, resets = nil, resets+1
				crowd.Lost((i-1)/leech.Lines, (i-1)%leech.Lines)
			}
		}
		hearer.BeginTurns(seats)
		for i, line := range lines {
			ask := hearer.Ask(line.Line)
			if line != honest && len(ask.Questions) > 0 {
				crowd.Asked((i-1)/leech.Lines, (i-1)%leech.Lines, ask)
				continue
			}
			for _, q := range ask.Questions {
				if crowd.LateLieIsIn() && away < c.CensorshipBudget+c.AbsenceBudget {
					line.inbox = append(line.inbox, seatwire.Answer(nil))
				} else {
					line.inbox = append(line.inbox, answer(q.Move))
				}
			}
		}
		hearer.Swept(hearing.Sweep{Gap: sweep, Received: read, Pace: 1}, seats)
		bytes += uint64(read)
		if !origin.Add(now).Before(due) {
			block, _ = users.Build(l, 0, func(d *ledger.Draft) {
				if lead.place(d, hearer.Cut()) {
					t.Fatal("a block refuses a move that is due")
				}
			})
			if !block.Tick {
				slow++
			}
			moves += uint64(len(block.Entries))
			due, applies = nextDue(due, origin.Add(now), 2*time.Second), now+commit
		}
	}
	e, _ := l.Epoch(1)
	if e.Span != truth.Span(0, c.TraceBits) || away < c.CensorshipBudget+c.AbsenceBudget {
		t.Fatalf("a lie won, or the outage lasted only %d ticks", away)
	}
	wait = e.PaidAt - e.ClosedAt
	t.Logf("commits of %v: paid after %d blocks and %.0f s; %d were no ticks; %d claims, %d moves, %.1f GB of answers, %d resets; best lie %d",
		commit, wait, now.Seconds(), slow, e.Claims, moves, float64(bytes)/1e9, resets, bestLie)
	return wait, slow
}
