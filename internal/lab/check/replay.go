package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// replayed is what the model found.
type replayed struct {
	Continuity
	games        map[uint64]*game // by id
	counted      heights          // the ticks at whose start some closed epoch was unpaid
	firstDormant uint64           // the first block after which a seat was dormant, or 0
}

// replay runs the model over the blocks.
// It stops at the first outcome that it cannot reach, since everything after
// that would differ for the same reason.
func (c *checker) replay(m *model) replayed {
	reads := map[uint64][]record.Read{}
	for _, client := range c.Clients {
		for _, r := range client.Reads {
			if r.Account != nil {
				reads[r.Height] = append(reads[r.Height], r)
			}
		}
	}
	r := replayed{games: m.byID, counted: heights{}}
	c.checkBalances(m, reads[0])
	seated := map[chain.Key]uint64{} // the last block at whose start each had a seat
	spending := budgets{seats: map[chain.Key]*budget{}}
	quiet := silences{}
	for b := range c.wholeBlocks() {
		seats := slices.Collect(maps.Keys(m.seats))
		for _, key := range seats {
			seated[key] = b.Height
		}
		c.checkPlayers(b, m, seated)
		if b.Recorded != m.recorded {
			r.Records++
		}
		if !m.record(b.Recorded) {
			c.report(WrongOutcome, b.Height, "it records the state after epoch %d, but %d is recorded, and %d is confirmed and perhaps unpaid", b.Recorded, m.recorded, m.confirmed)
		}
		playing := m.oldest()
		if b.Tick && c.full(b) {
			c.report(WrongOutcome, b.Height, "it is a tick, though its game lane is full")
		}
		m.time = b.Time
		want := m.step(b.Entries, b.Tick, func(e chain.Entry, broken *breach) {
			c.report(broken.rule, b.Height, "%s %s from %s was applied, but %s", e.Move.Kind(), e.ID(c.id), e.Sender, broken.why)
		})
		c.checkSettled(b, m)
		m.adoptOrder(playing, &b.Outcome, &want)
		if want.Digest() != b.Outcome.Digest() {
			c.reportOutcome(b.Height, &b.Outcome, &want)
			break
		}
		m.headers = append(m.headers, b.Hash())
		c.checkBalances(m, reads[b.Height])
		c.checkKept(&spending, b, m)
		c.checkBroken(quiet, b, m)
		r.counted[b.Height] = b.Tick && m.counts
		if r.observe(b, m, seats); r.DormantSeatsMax > 0 {
			r.firstDormant = cmp.Or(r.firstDormant, b.Height)
		}
	}
	return r
}

// gameOf is the id of the game in which a move is made, or 0 if it is in none.
func gameOf(move chain.Move) uint64 {
	switch move := move.(type) {
	case chain.Claim:
		return move.Epoch
	case chain.Split:
		return move.Node.Epoch
	case chain.Prove:
		return move.Node.Epoch
	}
	return 0
}

// checkPlayers holds the ports to their job, since the rules take a split or a proof from anyone.
// A seat may be given up while its answer is on the way, so it is enough to have held one during the game.
func (c *checker) checkPlayers(b *chain.Block, m *model, seated map[chain.Key]uint64) {
	for _, e := range b.Entries {
		if kind, g := e.Move.Kind(), m.byID[gameOf(e.Move)]; g != nil && kind != chain.KindClaim && seated[e.Sender] <= g.made {
			c.report(UnbondedMove, b.Height, "%s %s from %s was applied, but its sender has had no seat in this game", kind, e.ID(c.id), e.Sender)
		}
	}
}

func (c *checker) checkBalances(m *model, reads []record.Read) {
	for _, r := range reads {
		var want uint64
		if account, ok := m.accountOf(chain.Holder{Key: r.Account.Key, Asset: r.Account.Asset}); ok {
			want = m.balances[account]
		}
		if r.Account.Balance != want {
			c.report(WrongRead, r.Height, "replica %s said that %s holds %d; the blocks give it %d", r.Replica, r.Account.Key, r.Account.Balance, want)
		}
	}
}

// reportOutcome says how two outcomes differ. A field that compareOutcomes does not know must not end the replay in silence.
func (c *checker) reportOutcome(height uint64, got, want *chain.Outcome) {
	var trial checker
	trial.compareOutcomes(height, got, want)
	if len(trial.violations()) == 0 {
		c.report(WrongOutcome, height, "the outcome is %+v, but the rules give %+v; later blocks were not replayed", *got, *want)
	}
	c.compareOutcomes(height, got, want)
}

func (c *checker) compareOutcomes(height uint64, got, want *chain.Outcome) {
	compare := func(rule Rule, what string, got, want any) {
		if g, w := fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want); g != w {
			c.report(rule, height, "%s is %s, but the rules give %s; later blocks were not replayed", what, g, w)
		}
	}
	compare(WrongOutcome, "the open epoch", got.Epoch, want.Epoch)
	compare(WrongOutcome, "the first message", got.FirstMessage, want.FirstMessage)
	compare(WrongOutcome, "the first withdrawal", got.FirstWithdrawal, want.FirstWithdrawal)
	compare(WrongOutcome, "the confirmation", got.Confirmations(), want.Confirmations())
	compare(WrongOutcome, "the progress", got.Progress, want.Progress)
	compareLists(c, height, "later game", outlines(got.LaterGames), outlines(want.LaterGames))
	compare(WrongOutcome, "the close", got.Closed, want.Closed)
	compare(WrongOutcome, "the standing", got.Standing, want.Standing)
	compare(Conservation, "the escrow", got.Escrow, want.Escrow)
	compare(Conservation, "the sum of the debts", got.Debts.Sum, want.Debts.Sum)
	compare(WrongOutcome, "the oldest debt's epoch", got.Debts.Oldest, want.Debts.Oldest)
	compare(Conservation, "the sum of the fees", got.Fees, want.Fees)
	compare(Conservation, "the sum of the burnt bonds", got.Burnt, want.Burnt)
	compareLists(c, height, "line of the books", got.Books, want.Books)
	compareLists(c, height, "conclusion", got.Conclusions, want.Conclusions)
	compareLists(c, height, "message", got.Messages, want.Messages)
	compareLists(c, height, "charge", got.Charges, want.Charges)
	compareLists(c, height, "sale", got.Sales, want.Sales)
	compareLists(c, height, "payout", got.Payouts, want.Payouts)
	compareLists(c, height, "paid debt", got.Debts.Paid, want.Debts.Paid)
	compareLists(c, height, "debt that is written off", got.Debts.WrittenOff, want.Debts.WrittenOff)
	compareLists(c, height, "refund", got.Refunds, want.Refunds)
	compareLists(c, height, "return of a stake", got.Returns, want.Returns)
	compareLists(c, height, "claim", got.Game.Claims, want.Game.Claims)
	compareLists(c, height, "bisection", got.Game.Bisections, want.Game.Bisections)
	compareLists(c, height, "proof", got.Game.Proofs, want.Game.Proofs)
}

// outlines says briefly what a block did to each game.
func outlines(games []chain.LaterGame) (texts []string) {
	for _, g := range games {
		digest := (&chain.Outcome{Game: g.GameChanges}).Digest()
		texts = append(texts, fmt.Sprintf("game %d of epoch %d, with %d claims, %d bisections and %d proofs whose digest is %.8s",
			g.ID/serialUnit, g.ID%serialUnit, len(g.Claims), len(g.Bisections), len(g.Proofs), digest))
	}
	return texts
}

// compareLists reports the first place at which two lists differ.
func compareLists[T comparable](c *checker, height uint64, what string, got, want []T) {
	for i := range max(len(got), len(want)) {
		if g, w := itemAt(got, i), itemAt(want, i); g != w {
			c.report(WrongOutcome, height, "%s %d is %+v, but the rules give %+v; later blocks were not replayed", what, i, g, w)
			return
		}
	}
}

func itemAt[T any](list []T, i int) any {
	if i >= len(list) {
		return "missing"
	}
	return list[i]
}
