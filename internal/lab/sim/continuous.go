package sim

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Continuous is a stretch of a continuous chain. The honest seat has one bond, and answers the
// work list by the real strategy. The attackers hold every other seat, and spend a budget that slides.
type Continuous struct {
	Seed, Game uint64
	Constants  chain.Constants
	Blocks     uint64 // A user withdraws during so many.

	Budget  uint64 // The honest seat loses at most so many of any Span ticks in which something is unpaid.
	Span    uint64
	Pattern Pattern // of those losses
	Timing  Timing  // of the attackers' claims
	Rarity  int     // An attacker claims in one of so many blocks, or never if it is 0.
	Drip    int     // They make one in so many of their due moves.
	Holdout int     // In so many blocks out of four they sign nothing true.
	NoTicks int     // In so many out of four the leader withholds the tick, and the honest seat is not heard.

	CutWhilePaid bool // The honest seat is never heard while all is paid. Otherwise it is, in one such block of eight.
}

// ContinuousResult is what came of a stretch.
type ContinuousResult struct {
	// These let another model replay the stretch.
	Genesis *genesis.Genesis
	Chain   []*chain.Block

	Violations []Violation

	Claims          uint64 // by the attackers, true ones too
	Agreed, Batches uint64 // the epochs that were confirmed early, and the blocks that confirmed more than one
	MostPending     uint64
	LongestTicks    uint64 // from the block that saved a withdrawal to the one that paid it
	LongestBlocks   uint64
}

// DrawContinuous returns a seed's game'th stretch. Half are pipelined, and the rest have only the earlier steps.
func DrawContinuous(seed, game uint64, flaws Flaws) Continuous {
	rng := rand.New(rand.NewPCG(seed, game))
	c := drawConstants(rng)
	c.TraceBits, c.EpochBlocks, c.MoveFee, c.TicksPerMove, c.MoveLifetime = 12+rng.IntN(3), 4, 0, 1, 2
	c.SplitLevels, c.LaneMoves = 4+rng.IntN(4), pick[uint64](rng, 2, 3, 8, 64)
	c.BlockMoves, c.Window = c.LaneMoves+2, c.Bounds().StallTicks+1+rng.Uint64N(3)
	c.BlockSteps, c.CarrySteps = 2*abi.BasicAllowance, 2*abi.BasicAllowance
	c.DormantTicks, c.CloseBlocks = c.Window, 1+rng.Uint64N(2)
	switch rng.IntN(4) {
	case 0:
	case 1:
		c.RecordEpochs = 1 + rng.Uint64N(8)
	default:
		c.TraceBits, c.RecordEpochs, c.PipelineTicks = c.TraceBits+6, 64, 3+rng.Uint64N(3)
		c.Window = c.Bounds().StallTicks + 1 + rng.Uint64N(3)
		c.DormantTicks = c.Window
	}
	b := c.Bounds()
	s := Continuous{
		Seed: seed, Game: game, Constants: c, Blocks: 5 * c.Window,
		Budget: c.CensorshipBudget + c.AbsenceBudget, Span: max(b.BudgetTicks, c.Window+b.StallTicks+b.SendTicks),
		Pattern: pick(rng, Burst, Scattered, Targeted, Targeted), Timing: pick(rng, AtOnce, OnFault, LastMoment),
		Rarity: pick(rng, 0, 1, 1, 3, 10), Drip: pick(rng, 1, 1, 4), Holdout: pick(rng, 0, 3, 4, 4), NoTicks: pick(rng, 0, 0, 1),
	}
	if flaws.Overspend {
		s.Budget += 1 + rng.Uint64N(2*c.Window)
	}
	return s
}

// stretch is a Continuous that is being played.
type stretch struct {
	Continuous
	ContinuousResult
	rng     *rand.Rand
	ledger  *ledger.Ledger
	secrets map[chain.Account]ed25519.PrivateKey
	supply  uint64

	epochs  []*executed // from 1, as they open
	stories map[chain.Span]*story
	ticks   uint64   // in which something was unpaid
	lost    []uint64 // those in which the honest seat was not heard
}

type executed struct {
	worklist.Executed // Its inbox is zero until the close.
	truth             *story
	savedAt, ticks    uint64 // at its first withdrawal
}

// PlayContinuous plays a stretch until all is paid, or a rule is broken.
func PlayContinuous(c Continuous) ContinuousResult {
	s := &stretch{Continuous: c, rng: rand.New(rand.NewPCG(c.Seed, ^c.Game)), secrets: map[chain.Account]ed25519.PrivateKey{}, stories: map[chain.Span]*story{}}
	g := &genesis.Genesis{Constants: c.Constants, Accounts: []genesis.Account{{Key: keyOf(userAccount), Kestrel: escrow}}}
	for a := honestAccount; uint64(a) <= c.Constants.Seats; a++ {
		s.secrets[a] = ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(a)}, ed25519.SeedSize))
		seat := genesis.Seat{Account: a, Stake: c.Constants.Bond, Playing: chain.KeyOf(s.secrets[a])}
		if a != honestAccount {
			seat.Stake *= pick[uint64](s.rng, 1, 3, 100)
		}
		g.Accounts, g.Seats = append(g.Accounts, genesis.Account{Key: keyOf(a)}), append(g.Seats, seat)
	}
	var err error
	if s.ledger, err = ledger.New(g, s.judge); err != nil {
		return ContinuousResult{Violations: []Violation{{c.Game, Agreement, 0, err.Error()}}}
	}
	s.Genesis, s.supply = g, moneyOf(s.ledger)
	s.open(g.Start)
	for len(s.Violations) == 0 && (s.ledger.Height() < c.Blocks || s.epochs[s.ledger.PaidEpoch()].savedAt > 0) {
		s.step()
		s.require(s.ledger.Height() < 100*c.Blocks, WaitBound, "epoch %d is never paid, and is %s", s.ledger.PaidEpoch()+1, s.ledger.Stage())
	}
	return s.ContinuousResult
}

func (s *stretch) require(holds bool, rule Rule, format string, args ...any) {
	if !holds {
		s.Violations = append(s.Violations, Violation{s.Game, rule, s.ledger.Height(), fmt.Sprintf(format, args...)})
	}
}

// open decides the true history of the next epoch.
func (s *stretch) open(start chain.StateRoot) {
	number := uint64(len(s.epochs)) + 1
	truth := blankStory(s.Constants.TraceBits, []byte{1}).paying(number, chain.Record{Status: abi.Accepted, To: userAccount, Amount: withdrawal})
	s.epochs = append(s.epochs, &executed{Executed: worklist.Executed{Epoch: number, Start: start, Span: s.tell(truth)}, truth: truth})
}

func (s *stretch) tell(h *story) chain.Span {
	s.stories[h.Span(0, h.bits)] = h
	return h.Span(0, h.bits)
}

// judge takes anything in a game that starts from a false state.
func (s *stretch) judge(inputs trace.EpochInputs, at uint64, base chain.Base, leaf chain.Span, witness []byte) error {
	for _, e := range s.epochs[s.ledger.ConfirmedEpoch():] {
		if e.Inbox == inputs.Inbox && e.Start == inputs.Start {
			return e.truth.judge(e.Start, at, base, leaf, witness)
		}
	}
	return nil
}

// step makes one block. The attackers move first, so they may fill its lane.
func (s *stretch) step() {
	l := s.ledger
	unpaid, moves := l.PaidEpoch()+1 < l.OpenEpoch(), s.honestMoves()
	noTick := s.rng.IntN(4) < s.NoTicks
	heard := !noTick && !s.strikes(unpaid, len(moves) > 0)
	attacks := s.attacks(heard)

	d := l.Draft(0)
	if noTick {
		d.WithholdTick()
	}
	if heard {
		d.Record(l.TargetEpoch())
	} else {
		moves = nil
		_ = d.Lead(chain.Roll{Height: l.Height() + 1, Absent: []chain.Account{honestAccount}})
	}
	for _, e := range attacks {
		if d.Try(e) == chain.OK && e.Move.Kind() == chain.KindClaim {
			s.Claims++
		}
	}
	for _, m := range moves {
		reason := d.Try(s.entry(honestAccount, m))
		s.require(reason == chain.OK || reason == chain.Duplicate || d.LaneFull(), Refusal, "an honest %s is answered %s", m.Kind(), reason.String())
	}
	if l.Height() < s.Blocks && s.rng.IntN(4) > 0 {
		_ = d.Try(s.entry(userAccount, chain.Withdraw{To: keyOf(userAccount), Amount: withdrawal})) // A wait counts from the block that saves it.
	}
	s.agree(d, heard)
	b := d.BuildAndUndo()
	err := l.Apply(b)
	s.require(err == nil, Agreement, "%v", err)
	if b.Tick && unpaid {
		if s.ticks++; !heard {
			s.lost = append(s.lost, s.ticks)
		}
	}
	s.Chain = append(s.Chain, b)
	s.audit(b)
}

func (s *stretch) entry(sender chain.Account, m chain.Move) chain.Entry {
	return chain.Entry{Sender: keyOf(sender), Expiry: s.ledger.Height() + 1, Move: m}
}

// honestMoves are the answers to all that the work list asks of a seat that backs every closed epoch.
func (s *stretch) honestMoves() (moves []chain.Move) {
	x := worklist.NewIndex(worklist.Of(s.ledger))
	var backing []worklist.Executed
	for _, e := range s.epochs[s.ledger.PaidEpoch() : len(s.epochs)-1] {
		backing = append(backing, e.Executed)
	}
	truth := func(game uint64) *story { return s.epochs[chain.EpochOf(game)-1].truth }
	roots := x.Follow(backing)
	if len(roots) > 0 {
		last := roots[len(roots)-1]
		seat, _ := x.SeatOf(keyOf(honestAccount))
		reason := x.CanClaim(seat, last.Epoch, last.Span)
		if s.require(reason != chain.Unbonded && reason != chain.OverQuota, OneBond, "its claim would be %s", reason.String()); reason == chain.OK {
			moves = append(moves, strategy.Claim(s.Constants, last.Epoch, truth(last.Epoch)))
		}
	}
	for _, slot := range x.Under(roots) {
		n := x.Name(slot).Node
		moves = append(moves, strategy.Answer(s.Constants, n, truth(n.Epoch)))
	}
	for _, p := range x.Payouts {
		moves = append(moves, chain.PayPage{Epoch: p.Epoch, Page: truth(p.Epoch).page})
	}
	return moves
}

// strikes reports whether the honest seat goes unheard in the next block. That is free while nothing is unpaid.
func (s *stretch) strikes(unpaid, hurts bool) bool {
	s.lost = slices.DeleteFunc(s.lost, func(tick uint64) bool { return tick+s.Span <= s.ticks+1 })
	switch {
	case !unpaid:
		return s.CutWhilePaid || s.Budget > 0 && s.rng.IntN(8) > 0
	case uint64(len(s.lost)) >= s.Budget:
		return false
	case s.Pattern == Scattered:
		return s.rng.IntN(3) == 0
	}
	return hurts || s.Pattern == Burst
}

// attacks are claims in any game, true ones too, and the due moves under every false claim.
func (s *stretch) attacks(heard bool) (entries []chain.Entry) {
	c, disputes := s.Constants, s.ledger.Disputes()
	for a := honestAccount + 1; uint64(a) <= c.Seats && len(disputes) > 0 && s.Rarity > 0; a++ {
		d := pick(s.rng, disputes...)
		if s.Timing == LastMoment {
			d = disputes[0]
		}
		if s.rng.IntN(s.Rarity) > 0 || s.Timing == OnFault && heard || s.Timing == LastMoment && d.Game.Ticks()+1 < c.Window {
			continue
		}
		e := s.epochs[chain.EpochOf(d.Game.Epoch())-1]
		sameEnd := e.truth.fork(s.rng.Uint64N(1<<c.TraceBits-1), 1)
		h := pick(s.rng, e.truth, sameEnd, sameEnd.paying(e.Epoch, chain.Record{Status: abi.Accepted, To: a, Amount: withdrawal}))
		s.tell(h)
		entries = append(entries, s.entry(a, strategy.Claim(c, d.Game.Epoch(), h)))
	}
	for _, d := range disputes {
		for _, claim := range d.Game.Claims() {
			if claim.Span == s.epochs[chain.EpochOf(d.Game.Epoch())-1].Span {
				continue
			}
			for _, due := range strategy.Due(d.Game, claim.Span) {
				if s.rng.IntN(s.Drip) == 0 {
					entries = append(entries, s.entry(honestAccount+1, strategy.Answer(c, due.Node, s.stories[claim.Span])))
				}
			}
		}
	}
	return entries
}

// agree has the attackers sign a lie, and offer it with the honest seat's signature of the truth and without. Then they may sign the truth.
func (s *stretch) agree(d *ledger.Draft, heard bool) {
	l := s.ledger
	if l.Game() == nil {
		return
	}
	truth := s.epochs[l.ConfirmedEpoch()].Span
	offer := func(span chain.Span, withHonest bool) bool {
		m := chain.Agreement{Epoch: l.ConfirmedEpoch() + 1, Span: span}
		for _, seat := range d.Awake() {
			if seat.Account != honestAccount {
				m.Signers = append(m.Signers, chain.Signer{Seat: seat.Account, Signature: l.Endorsement(span).Sign(s.secrets[seat.Account])})
			} else if withHonest {
				m.Signers = append(m.Signers, chain.Signer{Seat: seat.Account, Signature: l.Endorsement(truth).Sign(s.secrets[seat.Account])})
			}
		}
		return d.Lead(m) == chain.OK
	}
	if claims := l.Game().Claims(); len(claims) > 0 {
		if lie := pick(s.rng, claims...).Span; lie != truth && offer(lie, heard) {
			return
		}
	}
	if heard && s.rng.IntN(4) >= s.Holdout && offer(truth, true) {
		s.Agreed++
	}
}

func (s *stretch) audit(b *chain.Block) {
	l, c, out := s.ledger, s.Constants, &b.Outcome
	if open := s.epochs[out.Epoch-1]; open.savedAt == 0 && len(out.Messages) > 0 {
		open.savedAt, open.ticks = b.Height, s.ticks
	}
	if closed := out.Closed; closed != nil {
		e := s.epochs[closed.Epoch-1]
		e.Inbox = closed.Inbox
		s.open(chain.StateRoot(e.truth.Span(1<<c.TraceBits-1, 0)))
	}
	for _, won := range out.Confirmations() {
		s.require(won.Span == s.epochs[won.Epoch-1].Span, TruthWins, "a lie won epoch %d", won.Epoch)
	}
	if len(out.AlsoConfirmed) > 0 {
		s.Batches++
	}
	for _, p := range out.Payouts {
		if e := s.epochs[p.Epoch-1]; p.Number == 0 {
			s.LongestTicks, s.LongestBlocks = max(s.LongestTicks, s.ticks-e.ticks), max(s.LongestBlocks, b.Height-e.savedAt)
		}
	}
	s.MostPending = max(s.MostPending, l.OpenEpoch()-1-l.ConfirmedEpoch())
	seat, _ := l.Seat(keyOf(honestAccount))
	s.require(seat.Free+seat.Claims*c.Bond == c.Bond, OneBond, "the honest seat is %+v", seat)
	paid, _ := l.Account(keyOf(userAccount))
	s.require(moneyOf(l) == s.supply && paid.Balance == withdrawal*l.PaidEpoch(), Money, "there is %d in all, and the user has %d", moneyOf(l), paid.Balance)
	if bounds := c.Bounds(); c.Pipelined() {
		s.require(s.MostPending <= bounds.PendingEpochs, TickBound, "%d epochs are pending", s.MostPending)
		s.require(s.LongestTicks <= s.TickBound(), TickBound, "a withdrawal waited for %d ticks", s.LongestTicks)
		s.require(s.NoTicks > 0 || s.LongestBlocks <= bounds.RequestBound, WaitBound, "a withdrawal waited for %d blocks", s.LongestBlocks)
	}
}

// TickBound is the part of a pipelined chain's RequestBound that is ticks.
func (c Continuous) TickBound() uint64 {
	b := c.Constants.Bounds()
	return c.Constants.PipelineTicks + c.Constants.Window + b.StallTicks + b.CatchUpTicks + b.SendTicks
}

// moneyOf is all the money on a ledger.
func moneyOf(l *ledger.Ledger) uint64 {
	totals := l.Totals()
	sum := totals.Escrow + totals.Fees + totals.Burnt
	for a := range chain.Account(l.Accounts()) {
		sum += l.AccountAt(a).Balance + l.Unbonding(a).Amount
	}
	for _, seat := range l.Seats() {
		sum += seat.Free + seat.Claims*l.Constants().Bond
	}
	return sum
}
