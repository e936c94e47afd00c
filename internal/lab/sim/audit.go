package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// Rule is something that must hold in every game that stays within the budgets.
type Rule string

// The rules.
const (
	TruthWins    Rule = "truth_wins"    // only the true claim is confirmed, and only its record is paid
	FalseTotal   Rule = "false_total"   // no false total passes the stall bound
	NeverRefuted Rule = "never_refuted" // the true claim is not refuted
	Elimination  Rule = "elimination"   // short of the window, it is confirmed just when it is left alone after entry
	TickBound    Rule = "tick_bound"    // it is confirmed within the window and the stall bound, in ticks
	WaitBound    Rule = "wait_bound"    // and paid within the window and the worst delay, in blocks
	MoveBound    Rule = "move_bound"    // N claims cause no more moves than the bound for N
	FairTick     Rule = "fair_tick"     // a tick leaves no honest move in the pool
	Refusal      Rule = "refusal"       // illegal moves are refused, and honest ones only if they are not needed
	Money        Rule = "money"         // it is conserved, and exactly the losers' bonds are burnt
	PaidOnce     Rule = "paid_once"     // a withdrawal is paid by one buyer or by the escrow, which pays only with its page
	OneBond      Rule = "one_bond"      // the honest side locks one bond, and loses none
	Agreement    Rule = "agreement"     // the leader, a replica and a mirror see the same game
)

// Violation is the first time that a game broke a rule.
type Violation struct {
	Game     uint64 `json:"game"`
	Rule     Rule   `json:"rule"`
	Block    uint64 `json:"block"`
	Evidence string `json:"evidence"`
}

// Tally counts what happened.
type Tally struct {
	Blocks      uint64 `json:"blocks"`
	FullBlocks  uint64 `json:"full_blocks"`
	FalseClaims uint64 `json:"false_claims"`
	Moves       uint64 `json:"moves"` // claims, splits and proofs
	HonestMoves uint64 `json:"honest_moves"`
	Refused     uint64 `json:"refused"`
	Eliminated  uint64 `json:"eliminated"` // epochs decided before the winner's total reached the window
	Spared      uint64 `json:"spared"`     // the ticks that those winners still lacked

	Sales          uint64 `json:"sales"`
	SoldOverdrafts uint64 `json:"sold_overdrafts"` // to foolish buyers
}

func (t *Tally) add(u Tally) {
	t.Blocks += u.Blocks
	t.FullBlocks += u.FullBlocks
	t.FalseClaims += u.FalseClaims
	t.Moves += u.Moves
	t.HonestMoves += u.HonestMoves
	t.Refused += u.Refused
	t.Eliminated += u.Eliminated
	t.Spared += u.Spared
	t.Sales += u.Sales
	t.SoldOverdrafts += u.SoldOverdrafts
}

// Result is what came of one game. The figures beside the tally are the worst of any epoch.
type Result struct {
	Violations []Violation `json:"violations"`
	Tally
	FalseTotal uint64 `json:"false_total"`
	Ticks      uint64 `json:"ticks"` // from the close to the confirmation
	Wait       uint64 `json:"wait"`  // blocks from the close to the payout
}

func (w *world) broke(rule Rule, format string, args ...any) {
	if slices.ContainsFunc(w.result.Violations, func(v Violation) bool { return v.Rule == rule }) {
		return
	}
	v := Violation{Game: w.Game, Rule: rule, Evidence: fmt.Sprintf(format, args...)}
	if w.ledger != nil {
		v.Block = w.ledger.Height()
	}
	w.result.Violations = append(w.result.Violations, v)
}

func (w *world) auditAnswer(from *outbox, s chain.Name, reason chain.Reason) {
	honest := from == w.defender.outbox
	switch {
	case reason == chain.OK && from.illegal:
		w.broke(Refusal, "an illegal %s was applied", describeMove(s))
	case reason == chain.OK && honest && s.Kind != chain.KindPayPage:
		w.result.HonestMoves++
	case reason == chain.OK:
	case honest && !w.needless(s, reason):
		w.broke(Refusal, "an honest %s was refused as %s", describeMove(s), reason.String())
	default:
		w.result.Refused++
	}
}

// needless reports whether a refusal only says that an honest move was not needed.
func (w *world) needless(s chain.Name, reason chain.Reason) bool {
	return reason == chain.Duplicate || reason == chain.Late && s.Node.Epoch <= w.ledger.ConfirmedEpoch()
}

// audit checks the world after a block.
func (w *world) audit(b *chain.Block) {
	w.result.Blocks++
	if !b.Tick {
		w.result.FullBlocks++
	} else if w.defender.pooled > 0 {
		w.broke(FairTick, "%d honest moves are still in the pool", w.defender.pooled)
	}
	if r := w.disputed; r != nil {
		w.auditGame(r, b)
	}
	w.auditPayouts(b.Outcome.Payouts)
	w.auditExits(b)
	w.auditMoney()
}

func (w *world) auditGame(r *round, b *chain.Block) {
	stall := w.bounds.StallTicks
	if _, lie := r.totals(); lie > w.result.FalseTotal {
		w.result.FalseTotal = lie
		if lie > stall {
			w.broke(FalseTotal, "a false claim has %d ticks, and the bound is %d", lie, stall)
		}
	}
	if info, _ := r.game.Info(r.game.Root(r.truth.Span(0, r.truth.bits))); info.Refuted {
		w.broke(NeverRefuted, "the true claim of epoch %d is refuted", r.Epoch)
	}
	winner, decided := r.game.Winner()
	confirmed := b.Outcome.Confirmed
	if decided {
		w.auditVerdict(r, winner)
	}
	if !decided && r.eliminated() {
		w.broke(Elimination, "entry has closed and every lie is refuted, but epoch %d is not confirmed", r.Epoch)
	}
	if decided != (confirmed != nil) || decided && r.game.Claims()[winner].Span != confirmed.Span {
		w.over = true
		if !w.FullBlocksTick {
			w.broke(Agreement, "the ledger and the mirror do not confirm the same claim")
		}
	}
}

// eliminated reports whether entry has closed with one claim left standing.
func (r *round) eliminated() bool {
	ticks, window := r.game.Ticks(), r.game.Window()
	return ticks >= window && ticks < 2*window &&
		len(slices.DeleteFunc(r.game.Claims(), func(c game.Claim) bool { return c.Refuted })) == 1
}

func (w *world) auditVerdict(r *round, winner int) {
	c, claims := w.Constants, r.game.Claims()
	if claims[winner].Span != r.truth.Span(0, c.TraceBits) {
		w.broke(TruthWins, "a false claim won epoch %d, with a total of %d", r.Epoch, claims[winner].Total)
		w.over = true
	}
	if claims[winner].Total < c.Window {
		w.result.Eliminated++
		w.result.Spared += c.Window - claims[winner].Total
		if !r.eliminated() {
			w.broke(Elimination, "epoch %d is confirmed with a total of %d, though entry is open or a rival stands", r.Epoch, claims[winner].Total)
		}
	}
	w.result.Moves += r.moves
	w.result.FalseClaims += uint64(len(claims) - 1)
	w.result.Ticks = max(w.result.Ticks, r.ticks)
	if bound := c.Window + w.bounds.StallTicks; r.ticks > bound {
		w.broke(TickBound, "epoch %d took %d ticks, and the bound is %d", r.Epoch, r.ticks, bound)
	}
	if bound := moveBound(c, len(claims)); r.moves > min(bound, w.bounds.SmallMoves+w.bounds.Proofs) {
		w.broke(MoveBound, "%d claims caused %d moves, and the bound is %d", len(claims), r.moves, bound)
	}
}

// moveBound counts n claims, and what follows from each of the n - 1 places where
// n histories part: a split on both sides at every height that has one, and a proof.
func moveBound(c chain.Constants, n int) uint64 {
	splits := (c.TraceBits - 1) / c.SplitLevels
	return uint64(n + (2*splits+1)*(n-1))
}

func (w *world) auditPayouts(payouts []chain.Payout) {
	c, height := w.Constants, w.ledger.Height()
	for _, r := range w.rounds {
		// No block is slow here, since there is no link for answers to hold.
		wait, bound := height-r.closedAt, c.Window+w.bounds.WorstDelay-w.bounds.SlowBlocks
		w.result.Wait = max(w.result.Wait, wait)
		if wait > bound {
			w.broke(WaitBound, "epoch %d is unpaid after %d blocks", r.Epoch, bound)
			w.over = true
		}
	}
	for _, p := range payouts {
		i := slices.IndexFunc(w.rounds, func(r *round) bool { return r.Epoch == p.Epoch && r.confirmed })
		if i < 0 || p.Record != w.Market.trueRecord(p.Epoch) {
			w.broke(TruthWins, "the ledger paid %+v", p)
			continue
		}
		w.rounds = slices.Delete(w.rounds, i, i+1)
	}
}

func (w *world) auditMoney() {
	bond := w.Constants.Bond
	if money := w.money(); money != w.supply {
		w.broke(Money, "there was %d, and now there is %d", w.supply, money)
	}
	if burnt := w.ledger.Totals().Burnt; burnt != w.result.FalseClaims*bond && !w.over && !w.FullBlocksTick {
		w.broke(Money, "%d claims have lost, and %d is burnt", w.result.FalseClaims, burnt)
	}
	if seat, _ := w.ledger.Seat(keyOf(honestAccount)); seat.Claims > 1 || seat.Free+seat.Claims*bond != honestBonds*bond {
		w.broke(OneBond, "the honest seat has %d claims and %d free", seat.Claims, seat.Free)
	}
}

func (w *world) money() uint64 { return moneyOf(w.ledger) }
