package hearing

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A stock is the moves of one weight that a dispute and its payouts can hold. Those of height -1 are pages.
type stock struct{ height, moves int }

// plan is how liars spend the stocks. While there are splits, each round has so many proofs, and as many splits as stop
// the clock for so long. Then each has the other number of proofs. The pages come last, so many at a time or else all at once.
type plan struct {
	proofs int
	splits time.Duration
	alone  int
	pages  int
}

// greedy is stronger than real liars. They choose what is due when the call is made, and are given a turn for each kind of move.
// They see every question at once, and give moves away one at a time, just as the clock is about to run out. Every question that
// they are ever asked holds the link for its largest answer, and each move comes from four peers too. No debt is ever forgiven.
//
// They do the same at every follower, so one stands for the majority.
type greedy struct {
	plan
	constants    chain.Constants
	commit, away time.Duration // The majority's round trip to the leader takes the second.
	perMB        time.Duration // A commit takes so much longer for each million bytes in its lane.
	callSize     int

	leader, follower *Hearer
	seats            []*Seat
	listed           []worklist.Seat
	stocks           []stock
	now              time.Duration
	mail             []delivery // It is in the order of its times.
	batches          [][]chain.Move
	gifts            []gift
	given            int
	unread           int // The follower's link is yet to carry so many bytes.
	held             time.Duration
}

type delivery struct {
	at time.Duration
	do func()
}

func (g *greedy) post(after time.Duration, do func()) {
	i := slices.IndexFunc(g.mail, func(d delivery) bool { return d.at > g.now+after })
	if i < 0 {
		i = len(g.mail)
	}
	g.mail = slices.Insert(g.mail, i, delivery{g.now + after, do})
}

// fromLeader is the leader's Peers.
type fromLeader struct{ *greedy }

func (fromLeader) Report(Report)    {}
func (fromLeader) Move(Move, uint8) {}
func (fromLeader) Keep([]Move)      {}

func (g fromLeader) Call(c *Call) {
	batches := g.nextBatches()
	c.List = g.list(batches)
	const making = 10 * ms
	g.post(g.away/2+making+onLink(g.callSize), func() {
		g.batches, g.unread = batches, g.unread+3*g.callSize+4*madeUpClaims
		g.follower.TakeCall(holder(0), c, 0)
	})
}

// fromFollower is the follower's Peers.
type fromFollower struct{ *greedy }

func (fromFollower) Call(*Call)  {}
func (fromFollower) Keep([]Move) {}

func (g fromFollower) Move(m Move, _ uint8) {
	g.unread += 4 * worklist.Weight(reference, chain.NameOf(m.Move))
	g.leader.TakeMove(m, 2)
}

func (g fromFollower) Report(r Report) {
	g.post(g.away/2, func() {
		for id := 1; id <= 3; id++ {
			g.leader.TakeReport(holder(id), r, 0)
		}
	})
}

func (g *greedy) nextBatches() (batches [][]chain.Move) {
	take := func(s *stock, n int) {
		var batch []chain.Move
		for ; n > 0 && s.moves > 0; n, s.moves = n-1, s.moves-1 {
			var move chain.Move = chain.PayPage{Epoch: epoch - 1, Number: uint32(len(g.gifts)), Page: new(chain.Page)}
			if s.height >= 0 {
				move = moveAt(sealOf(len(g.gifts)), s.height, largestProof)
			}
			batch, g.gifts = append(batch, move), append(g.gifts, gift{move: move})
		}
		if batch != nil {
			batches = append(batches, batch)
		}
	}
	proofs, pages := &g.stocks[0], &g.stocks[len(g.stocks)-1]
	for i := 1; i < len(g.stocks)-1; i++ {
		if s := &g.stocks[i]; s.moves > 0 {
			take(proofs, g.proofs)
			take(s, int(g.splits/g.leader.Timing.debt(chain.Size(moveAt(0, s.height, 0)))))
			return batches
		}
	}
	if take(proofs, g.alone); batches == nil {
		take(pages, cmp.Or(g.pages, math.MaxInt))
	}
	return batches
}

// list puts each batch under a claim of its own. The true claim has proofs that are never made, and those keep the debt from being forgiven.
func (g *greedy) list(batches [][]chain.Move) *worklist.List {
	dispute, pages := worklist.Game{Epoch: epoch, Inputs: inputs}, worklist.Payout{Epoch: epoch - 1}
	add := func(span chain.Span, moves []chain.Move) {
		last := int32(game.NoWork)
		for _, m := range moves {
			if name := chain.NameOf(m); name.Kind == chain.KindPayPage {
				pages.Pages = append(pages.Pages, name.Page)
			} else {
				dispute.Due = append(dispute.Due, game.WorkNode{Node: name.Node, Before: last})
				last = int32(len(dispute.Due) - 1)
			}
		}
		dispute.Claims = append(dispute.Claims, game.WorkClaim{Span: span, Last: last})
	}
	var neverMade, queued []chain.Move
	for i := range 500 {
		neverMade = append(neverMade, moveAt(sealOf(1<<24+i), 0, largestProof))
	}
	for _, m := range g.leader.lead.queue {
		queued = append(queued, m.Move.Move)
	}
	add(truth, neverMade)
	add(chain.Span{'q'}, queued)
	for i, batch := range batches {
		add(chain.Span{'b', byte(i)}, batch)
	}
	return &worklist.List{Games: []worklist.Game{dispute}, Payouts: []worklist.Payout{pages}, Seats: g.listed}
}

// deal gives every liar a new turn, under a claim.
func (g *greedy) deal(claim chain.Span) {
	for _, s := range g.seats {
		*s = Seat{Owner: s.Owner, Playing: s.Owner}
		l, _ := s.Connect(0)
		_ = l.Back(backing(claim)) // A new line may.
	}
	g.follower.BeginTurns(g.seats)
	g.copies()
}

// copies answers whatever is settled, and takes the questions that this earns.
func (g *greedy) copies() {
	for _, s := range g.seats {
		for l, more := s.lines[0], true; more; {
			for len(l.asked) > 0 && g.move(&l.asked[0]).made {
				_ = g.follower.Answer(l, []byte{1}) // A copy is not looked at.
			}
			questions := g.follower.Ask(l).Questions
			for _, q := range questions {
				g.unread += seatwire.FramedSize(worklist.Weight(reference, q.Move))
			}
			more = len(questions) > 0
		}
	}
}

// give makes the move with the highest score, and reports whether there was any. A seat that owes k moves
// adds 1/k to each of them, and 1 more to the first, which blocks it. That was the best of eight scores.
func (g *greedy) give() bool {
	var givers []*Line
	for _, s := range g.seats {
		l, owed := s.lines[0], 0
		for i := range l.asked {
			if !g.move(&l.asked[i]).made {
				owed++
			}
		}
		if owed == 0 {
			continue
		}
		for i := range l.asked {
			g.move(&l.asked[i]).raise(g.given, 1/float64(owed))
		}
		g.move(&l.asked[0]).raise(g.given, 1)
		givers = append(givers, l)
	}
	if len(givers) == 0 {
		return false
	}
	best := slices.MaxFunc(givers, func(a, b *Line) int { return cmp.Compare(g.move(&a.asked[0]).score, g.move(&b.asked[0]).score) })
	m := g.move(&best.asked[0])
	m.made, g.given = true, g.given+1
	if err := g.follower.Answer(best, chain.AppendMove(nil, m.move)); err != nil {
		panic(err)
	}
	return true
}

// gift is a move that the liars hold.
type gift struct {
	move     chain.Move
	made     bool
	score    float64
	scoredAt int // The score is of the choice that was made when so many moves had been given.
}

func (m *gift) raise(given int, by float64) {
	if m.scoredAt != given {
		m.score, m.scoredAt = 0, given
	}
	m.score += by
}

// move finds a move by its place, or a page by its number. One that is never made has no gift.
func (g *greedy) move(q *asked) *gift {
	if i := int(q.Move.Node.Start/trace.FrameLeaves) + int(q.Move.Page); i < len(g.gifts) {
		return &g.gifts[i]
	}
	return new(gift)
}

func (g *greedy) spend() {
	for i := range g.batches {
		for g.deal(chain.Span{'b', byte(i)}); g.give(); {
			g.copies()
		}
	}
	g.batches = nil
}

// wait returns the blocks from the close to the last payout. The honest side's outage takes all of its budget.
func (g *greedy) wait() (blocks uint64) {
	c, b := g.constants, g.constants.Bounds()
	n := int(b.MaxClaims)
	// The last but one stands for the claims, though those add no debt.
	g.stocks = []stock{{0, int(b.Proofs)}, {6, 3 * 2 * (n - 1)}, {25, 2 * (n - 1)}, {25, n + int(b.MovedClaims)}, {-1, int(chain.Pages(uint32(c.EpochMessages())))}}
	random := rand.New(rand.NewPCG(1, 2))
	hearer := func(id int, peers Peers) *Hearer {
		config := configOf(holder(id), random, peers)
		config.Constants, config.Timing = c, TimingOf(c)
		return New(config)
	}
	g.leader, g.follower = hearer(0, fromLeader{g}), hearer(1, fromFollower{g})
	for i := range int(c.Seats) - 1 {
		g.seats, g.listed = append(g.seats, &Seat{Owner: liar(i)}), append(g.listed, worklist.Seat{Owner: liar(i), Playing: liar(i)})
	}
	blocks = c.Window + b.StallTicks + b.CatchUpTicks + b.SendTicks
	g.leader.Lead(1, 0, nil)
	step, block := g.follower.Timing.Sweep, time.Duration(c.BlockTime)
	for height, round, idle := uint64(0), 0, 0; idle < 3; g.now += step {
		for len(g.mail) > 0 && g.mail[0].at <= g.now {
			do := g.mail[0].do
			g.mail = g.mail[1:]
			do()
		}
		if f := g.follower; f.round.number != round {
			if round = f.round.number; g.batches == nil {
				idle++
				g.deal(truth)
			}
		} else if f.clock.reading+step >= f.Timing.Round {
			g.spend()
		}
		read := min(g.unread, int(step/ms)*linkPerMs)
		g.unread, g.held = g.unread-read, g.held+time.Duration(read)*8
		g.follower.TakeReport(holder(0), Report{Leads: true}, 0)
		g.follower.Swept(Sweep{Gap: step, Received: read, Pace: 1}, nil)
		g.leader.Swept(Sweep{Gap: step, Pace: 1}, nil)
		if g.now >= time.Duration(height+1)*block {
			height++
			lane, commit := g.leader.Cut(), g.commit
			for _, e := range lane.Entries {
				commit += g.perMB * time.Duration(worklist.Weight(c, chain.NameOf(e.Move))) / 1e6
			}
			applied := Block{Height: height, Tick: lane.Tick}
			g.post(commit, func() { g.leader.Applied(applied) })
			if !applied.Tick {
				blocks++
			}
		}
	}
	return blocks
}

// This is the best of the plans that were tried.
var bestPlan = plan{proofs: 36, splits: 540 * ms, alone: 70}

// The promise allows commits of half a second (bug 43), and followers 160 ms away (bug 212).
func TestGreedyLiarsCannotOutlastThePromise(t *testing.T) {
	needs.Time(t)
	promised := reference.Window + reference.Bounds().DisputeBound
	for _, g := range []*greedy{
		{plan: bestPlan, commit: 500 * ms, away: 160 * ms, callSize: leanCall},
		{plan: bestPlan, commit: 333 * ms, away: 160 * ms, callSize: leanCall},
		{plan: bestPlan, commit: 500 * ms, callSize: leanCall},
		{plan: plan{32, 720 * ms, 74, 0}, commit: 500 * ms, away: 160 * ms, callSize: leanCall},
		{plan: plan{0, 9 * time.Second, 76, 0}, commit: 500 * ms, away: 160 * ms, callSize: leanCall},
	} {
		t.Run(fmt.Sprintf("%v with commits of %v and trips of %v", g.plan, g.commit, g.away), func(t *testing.T) {
			t.Parallel()
			g.constants = reference
			wait := g.wait()
			if t.Logf("%s: %d blocks, with the link held for %.0f s", t.Name(), wait, g.held.Seconds()); wait > promised {
				t.Errorf("only %d are promised", promised)
			}
			if g.given != len(g.gifts) {
				t.Errorf("the liars made only %d of their %d moves, so the simulation shows too little", g.given, len(g.gifts))
			}
		})
	}
}

// Each chain has the best of the plans that were tried on it. The bound is the sum that is derived, before any rounding.
func TestGreedyLiarsStayWithinTheDerivedBound(t *testing.T) {
	needs.Time(t)
	quick, crowded := reference, reference
	quick.BlockTime /= 4
	crowded.Seats, crowded.ClaimQuota = 640, 1
	for name, g := range map[string]*greedy{
		"the reference":              {constants: reference, plan: bestPlan},
		"a continuous chain's moves": {constants: chain.ReferenceContinuous(), plan: bestPlan},
		"quick blocks":               {constants: quick, plan: plan{3, 60 * ms, 8, 300}},
		"many seats":                 {constants: crowded, plan: plan{10, 300 * ms, 28, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			block := time.Duration(g.constants.BlockTime)
			g.commit, g.away, g.callSize = block/4, block*8/100, leanCall
			if wait, bound := g.wait(), g.constants.Window+g.constants.Bounds().WorstDelay; wait > bound || g.given != len(g.gifts) {
				t.Errorf("the wait is %d blocks and the bound %d, and the liars made %d of their %d moves", wait, bound, g.given, len(g.gifts))
			}
		})
	}
}
