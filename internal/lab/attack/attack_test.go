package attack

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func all[T ~uint8](words []string) []T {
	values := make([]T, len(words))
	for i := range values {
		values[i] = T(i)
	}
	return values
}

func always(uint64) bool { return true }

// firstFalseLeaf finds it as the game would, from the spans alone.
func firstFalseLeaf(l *lie) (at uint64) {
	for height := l.truth.bits - 1; height >= 0; height-- {
		if l.Span(at, height) == l.truth.Span(at, height) {
			at += 1 << height
		}
	}
	return at
}

func TestEveryKindAtEveryPlaceIsDisproved(t *testing.T) {
	for _, bits := range []int{10, 16, 32} {
		for _, place := range all[Place](placeWords) {
			t.Run(fmt.Sprint(bits, place), func(t *testing.T) {
				c := small(bits)
				c.SplitLevels = 1 + (bits+int(place))%chain.MaxSplitLevels
				w := newWorld(t, c, Group{Claims: 24, Lies: 8, LieAt: []Place{place}, LieKind: all[Kind](kindWords)[:7+bits/16%2]})
				w.truthWon(w.run())
				for _, l := range w.lies {
					if at := firstFalseLeaf(l); at != l.at {
						t.Errorf("a %s lie meant for leaf %d first goes wrong at %d", l.kind, l.at, at)
					}
				}
				if w.falseMax > 1 || w.honestMoves < int(c.PathMoves()) {
					t.Errorf("a lie reached %d, against %d honest moves", w.falseMax, w.honestMoves)
				}
			})
		}
	}
}

func TestPlaces(t *testing.T) {
	const lies, bits = 16, 20
	for place, holds := range map[Place]func(truth *truth, steps []uint64, i int) bool{
		Uniform:   func(t *truth, s []uint64, i int) bool { return s[i] < t.HaltLeaf() },
		First:     func(_ *truth, s []uint64, i int) bool { return s[i] == uint64(i) },
		Last:      func(_ *truth, s []uint64, i int) bool { return s[i] == 1<<bits-lies+uint64(i) },
		Clustered: func(_ *truth, s []uint64, i int) bool { return s[i]-s[0] < clusterSteps },
		Pow2: func(_ *truth, s []uint64, _ int) bool { // most are within a step of a multiple of 32, as few would be by chance
			return len(slices.DeleteFunc(slices.Clone(s), func(at uint64) bool { return (at+1)%32 > 2 })) > lies/2
		},
		AfterHalt: func(t *truth, s []uint64, i int) bool { return s[i] > t.HaltLeaf() },
		Withdrawal: func(t *truth, s []uint64, i int) bool {
			return s[i] >= t.StepOfMessage(0) && s[i] < t.StepOfMessage(len(t.withdrawals))
		},
		Spread: func(_ *truth, s []uint64, i int) bool { return s[i]>>(bits-4) == uint64(i) },
	} {
		w := newWorld(t, small(bits), Group{Lies: lies, LieAt: []Place{place}})
		w.withdrawals = 40
		outcomes := w.run()
		var steps []uint64
		for _, l := range w.lies {
			steps = append(steps, l.at)
		}
		slices.Sort(steps)
		for i := range steps {
			if outcomes[0].Lies != lies || !holds(w.truths[1], steps, i) {
				t.Fatalf("%s gave %d lies: %v", place, outcomes[0].Lies, steps)
			}
		}
	}
}

func TestUnopposedLiesPayWhatTheySay(t *testing.T) {
	const withdrawals = 3*abi.PageRecords + 5
	for kind, forged := range map[Kind]func(r chain.Record, amount uint64, thief chain.Account) bool{
		Steal: func(r chain.Record, _ uint64, thief chain.Account) bool { return r.To == thief && r.Amount > 1e6 },
		Redirect: func(r chain.Record, amount uint64, thief chain.Account) bool {
			return r.To == thief && r.Amount == amount
		},
		Omit: func(r chain.Record, _ uint64, _ chain.Account) bool { return r.Status != abi.Accepted },
		WrongInput: func(r chain.Record, amount uint64, thief chain.Account) bool {
			return r.To != thief && r.Amount != amount
		},
	} {
		t.Run(kind.String(), func(t *testing.T) {
			w := newWorld(t, small(18), Group{Claims: 5, LieKind: []Kind{kind}, Start: AfterHonest, Tactics: []Tactic{SelfPlay}})
			w.withdrawals, w.away = withdrawals, always
			var amounts []uint64
			var payouts []chain.Payout
			w.onBlock = func(b *chain.Block) {
				for _, m := range b.Outcome.Messages {
					amounts = append(amounts, m.Amount)
				}
				payouts = append(payouts, b.Outcome.Payouts...)
			}
			o := w.run()[0]
			wrong := slices.DeleteFunc(slices.Clone(payouts), func(p chain.Payout) bool {
				return !forged(p.Record, amounts[p.Number], w.attacker.executor.thief)
			})
			if !o.Won || len(payouts) != withdrawals || len(wrong) != 1 {
				t.Fatalf("%d payouts, of which %v are forged: %+v", len(payouts), wrong, o)
			}
			if (o.Stolen > 0) != (kind == Steal || kind == Redirect) {
				t.Errorf("stole %d", o.Stolen)
			}
		})
	}
}

func TestAnAbandonedTrueClaimLosesIfNobodyDefendsIt(t *testing.T) {
	w := newWorld(t, small(12), Group{Claims: 6, Tactics: []Tactic{ClaimAbandon}})
	w.away = always
	if o := w.run()[0]; !o.Won || o.Refused[chain.Locked] != 1 {
		t.Errorf("%+v", o)
	}
}

// claimTicks runs one group, and returns the tick before each of its claims.
func claimTicks(w *world) (ticks []uint64) {
	var before uint64
	w.onBlock = func(b *chain.Block) {
		for _, e := range b.Entries {
			if e.Move.Kind() == chain.KindClaim && e.Sender != honestKey {
				ticks = append(ticks, before)
			}
		}
		if g := w.ledger.Game(); g != nil {
			before = g.Ticks()
		}
	}
	w.truthWon(w.run())
	return ticks
}

func TestStarts(t *testing.T) {
	c := small(12)
	for start, want := range map[Start]uint64{BeforeHonest: 0, AfterHonest: 0, MidWindow: c.Window / 2, LastBlock: c.Window - 2, AllAtLast: c.Window - 2} {
		w := newWorld(t, c, Group{Claims: 2, Start: start})
		if ticks := claimTicks(w); !slices.Equal(ticks, []uint64{want, want}) {
			t.Errorf("%s claimed after %v ticks, want %d", start, ticks, want)
		}
	}
	w := newWorld(t, c, Group{Claims: 4, Timing: Trickle})
	if ticks := claimTicks(w); !slices.Equal(ticks, []uint64{0, c.Window / 4, c.Window / 2, c.Window * 3 / 4}) {
		t.Errorf("trickle claimed after %v ticks", ticks)
	}
}

// Lies that move at the last moment cost a block for each honest move after the claim.
func TestTheLastMomentDelaysTheTrueClaim(t *testing.T) {
	everyWidth(t, small(32), func(t *testing.T, c chain.Constants) {
		for _, g := range []Group{
			{Claims: 1, Start: AfterHonest, Timing: LastMoment},
			{Claims: 3, LieAt: []Place{Spread}, Start: LastBlock},
		} {
			w := newWorld(t, c, g)
			w.truthWon(w.run())
			if delay := w.wait() - c.Window; delay != c.PathMoves()-1 {
				t.Errorf("%s and %s: the wait was %d blocks more than the window, want %d", g.Start, g.Timing, delay, c.PathMoves()-1)
			}
		}
	})
}

// A seat is asked only under what it backs, and a backing holds few nodes.
func TestOneSeatCopiesMoreMovesInABlockThanItCanName(t *testing.T) {
	for _, ownLies := range []int{0, 1} { // With a lie of its own it cannot just back the truth.
		w := newWorld(t, small(20), Group{Lies: 64, LieAt: []Place{Spread}}, Group{Members: 1, Claims: ownLies, Tactics: []Tactic{Copy}})
		w.away = always
		most, copier := 0, len(w.attacker.ours)-1
		w.onBlock = func(b *chain.Block) {
			copies := slices.DeleteFunc(slices.Clone(b.Entries), func(e chain.Entry) bool { return w.attacker.ours[e.Sender] != copier })
			most = max(most, len(copies))
		}
		w.truthWon(w.run())
		if most < 64 {
			t.Errorf("with %d lies it made at most %d moves in a block", ownLies, most)
		}
	}
}

func TestEveryStartAndTimingIsPlayedToTheProof(t *testing.T) {
	everyWidth(t, small(16), func(t *testing.T, c chain.Constants) {
		for _, start := range all[Start](startWords) {
			for _, timing := range all[Timing](timingWords) {
				w := newWorld(t, c, Group{Claims: 1, Start: start, Timing: timing})
				outcomes, path := w.run(), int(c.PathMoves())
				if w.truthWon(outcomes); outcomes[0].Moves != path-1 || w.honestMoves != path {
					t.Errorf("%s and %s: %d moves, and %d honest ones", start, timing, outcomes[0].Moves, w.honestMoves)
				}
			}
		}
	})
}

func TestOnFaultHoldsUntilTheFault(t *testing.T) {
	const fault, absence = 10, 8
	w := newWorld(t, small(12), Group{Claims: 1, Timing: OnFault})
	w.away = func(tick uint64) bool { return tick >= fault && tick < fault+absence }
	var firstMove uint64
	w.onBlock = func(b *chain.Block) {
		g := w.ledger.Game()
		if g != nil && g.Ticks() == fault {
			w.attacker.Fault()
		}
		for _, e := range b.Entries {
			if e.Move.Kind() == chain.KindSplit && e.Sender != honestKey && firstMove == 0 {
				firstMove = g.Ticks()
			}
		}
	}
	w.truthWon(w.run())
	if firstMove != fault+1 {
		t.Errorf("the first move came at tick %d", firstMove)
	}
}

func TestOneOfManyLiesGainsFromAnAbsence(t *testing.T) {
	const absence = 8
	everyWidth(t, small(32), func(t *testing.T, c chain.Constants) {
		w := newWorld(t, c, Group{Claims: 8, LieAt: []Place{First}})
		w.away = func(tick uint64) bool { return tick >= 1 && tick < 1+absence }
		if w.truthWon(w.run()); w.falseMax < absence-2 {
			t.Errorf("the best lie reached only %d", w.falseMax)
		}
	})
}

func TestTactics(t *testing.T) { everyWidth(t, small(32), testTactics) }

func testTactics(t *testing.T, c chain.Constants) {
	path := int(c.PathMoves())
	plain := newWorld(t, c, Group{Epoch: 2, Members: 2, Claims: 8, Lies: 4})
	plainMoves := plain.run()[0].Moves
	refused := func(reasons ...chain.Reason) func(*world, Outcome) bool {
		return func(_ *world, o Outcome) bool {
			return !slices.ContainsFunc(reasons, func(r chain.Reason) bool { return o.Refused[r] == 0 })
		}
	}
	for tactic, shows := range map[Tactic]func(*world, Outcome) bool{
		Copy:        func(w *world, o Outcome) bool { return o.Moves > plainMoves+path && w.honestMoves < plain.honestMoves },
		CopyAbandon: func(w *world, o Outcome) bool { return o.Moves > plainMoves && w.honestMoves > path/2 },
		ClaimAbandon: func(w *world, o Outcome) bool {
			return w.confirmed[1].Claimant != honestKey && o.Refused[chain.Locked] == 1
		},
		SelfPlay:     func(_ *world, o Outcome) bool { return o.Moves > plainMoves },
		BorrowTime:   func(w *world, _ Outcome) bool { return w.falseMax <= 1 && w.lastLie > plain.lastLie },
		WalkAway:     func(_ *world, o Outcome) bool { return o.Moves < plainMoves && o.Moves > o.Claims },
		BuildOnFalse: refused(chain.Early),
		Illegal: func(w *world, o Outcome) bool {
			return o.WrongAnswers > 0 && refused(chain.Unbonded, chain.Late, chain.Expired, chain.Malformed, chain.Duplicate, chain.BadProof)(w, o)
		},
		DoubleBond:   refused(chain.Unbonded, chain.Locked),
		ForgedPayout: refused(chain.Early, chain.BadProof, chain.Malformed, chain.Duplicate),
	} {
		w := newWorld(t, c, Group{Epoch: 2, Members: 2, Claims: 8, Lies: 4, Tactics: []Tactic{tactic}})
		outcomes := w.run()
		if w.truthWon(outcomes); !shows(w, outcomes[0]) {
			t.Errorf("%s does not show against %d honest moves: %+v", tactic, w.honestMoves, outcomes[0])
		}
	}
}

func TestAnyCombination(t *testing.T) {
	games := 40
	if needs.Long() {
		games = 2000
	}
	for seed := range uint64(games) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			c := small(10 + r.IntN(23))
			c.ClaimQuota, c.LaneMoves = 1+r.Uint64N(8), 16+r.Uint64N(100)
			c.SplitLevels = 1 + r.IntN(chain.MaxSplitLevels)
			var groups []Group
			for range 1 + r.IntN(3) {
				groups = append(groups, Group{
					Epoch: 1 + r.Uint64N(2), Members: r.IntN(4), Claims: r.IntN(12), Lies: r.IntN(12),
					LieAt: some[Place](r, placeWords), LieKind: some[Kind](r, kindWords), Tactics: some[Tactic](r, tacticWords[:VoteOnly]),
					Start: Start(r.IntN(len(startWords))), Timing: Timing(r.IntN(len(timingWords))),
				})
			}
			w := newWorld(t, c, groups...)
			from := 1 + r.Uint64N(c.Window)
			w.away = func(tick uint64) bool { return tick >= from && tick < from+c.AbsenceBudget }
			w.truthWon(w.run())
			if w.falseMax > c.Bounds().StallTicks || t.Failed() {
				t.Errorf("a lie reached %d under %+v", w.falseMax, groups)
			}
		})
	}
}

func some[T ~uint8](r *rand.Rand, words []string) []T {
	values := all[T](words)
	r.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:r.IntN(len(values))]
}

func TestMoreThanTheRulesAllowIsCutAndNoted(t *testing.T) {
	c := small(10)
	p := Plan{Dishonest: 100, Groups: []Group{{Members: 150, Claims: 5000, Lies: 4000, Tactics: []Tactic{ClaimAbandon}}}}
	r := p.rosters(c)[0]
	if r.Members != 100 || r.Claims != 1599 || r.Lies != 1024 || !strings.Contains(strings.Join(r.notes, "\n"), "claims cut from 5000 to 1599") {
		t.Errorf("%d members, %d claims, %d lies, with notes %q", r.Members, r.Claims, r.Lies, r.notes)
	}
}

func TestALieAtEveryLeaf(t *testing.T) {
	w := newWorld(t, small(10), Group{Lies: 1 << 10, LieKind: []Kind{Garbage, Steal, WrongLength}})
	outcomes := w.run()
	if w.truthWon(outcomes); outcomes[0].Lies != 1<<10 {
		t.Errorf("%+v", outcomes[0])
	}
}

func TestAlteredLeavesAreWellFormed(t *testing.T) {
	if _, ok := trace.ParseEffect(altered(0, trace.Effect{PC: 4}.Leaf(), 9)); !ok {
		t.Error("a forged step is no effect")
	}
}

// With -v this prints the figures of journal/elimination.md.
func TestAtTheReferenceConstants(t *testing.T) {
	needs.Time(t)
	c := chain.Reference()
	c.EpochBlocks = 2
	for name, g := range map[string]Group{
		"one lie":     {Claims: 1},
		"last moment": {Claims: 1, Timing: LastMoment},
		"flood":       {Claims: 2400},
		"walk away":   {Claims: 2400, Tactics: []Tactic{WalkAway}},
		"siege":       {Claims: 3184, Start: LastBlock, Tactics: []Tactic{SelfPlay}},
	} {
		for _, absence := range []uint64{0, 100} {
			t.Run(fmt.Sprint(name, " absence ", absence), func(t *testing.T) {
				t.Parallel()
				g := g
				g.LieAt, g.Start = []Place{Spread}, cmp.Or(g.Start, AfterHonest)
				w := newWorld(t, c, g)
				w.away = func(uint64) bool { return w.honestMoves >= 3 && w.missed < absence }
				w.truthWon(w.run())
				t.Logf("confirmed after %d blocks; best lie %d; %d honest moves", w.wait(), w.falseMax, w.honestMoves)
			})
		}
	}
}
