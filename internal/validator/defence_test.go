package validator_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

func answered(b *chain.Block, n chain.Node) bool {
	return slices.ContainsFunc(b.Entries, func(e chain.Entry) bool {
		split, isSplit := e.Move.(chain.Split)
		prove, isProve := e.Move.(chain.Prove)
		return isSplit && split.Node == n || isProve && prove.Node == n
	})
}

func TestLosesNoBlock(t *testing.T) {
	w := newWorld(t)
	p := w.start(w.options())
	for range 3 {
		w.closeEpoch(p)
		b := w.block(p)
		if len(b.Entries) != 1 || b.Entries[0].Move.(chain.Claim).Span != w.truth.Span(0, bits) {
			t.Fatalf("the block after the close holds %v, not the true claim", b.Entries)
		}
		w.lieEverywhere()
		rounds := 0
		for ; ; rounds++ {
			if len(w.due()) == 0 {
				w.block(p) // the liars move
			}
			due := w.due()
			if len(due) == 0 {
				break
			}
			b := w.block(p)
			if i := slices.IndexFunc(due, func(n chain.Node) bool { return !answered(b, n) }); i >= 0 {
				t.Fatalf("block %d does not answer %+v", b.Height, due[i])
			}
		}
		if s := p.Status(); uint64(rounds) < w.genesis.Constants.PathMoves()-1 || s.FalseClaims != 5 {
			t.Fatalf("after %d rounds it reports %d false claims, want 5", rounds, s.FalseClaims)
		}
		w.win(p)
	}
	if s := p.Status(); s.MovesMissed > 0 || s.Alarm != "" {
		t.Fatalf("status: %v", s)
	}
}

func TestExecutesTheNextEpochWhileItDefends(t *testing.T) {
	w := newWorld(t)
	p := w.start(w.options())
	w.closeEpoch(p)
	w.lieEverywhere()
	w.traffic()
	w.win(p)
	w.block(p) // which records the state, and closes the next epoch
	b := w.block(p)
	claimed := slices.ContainsFunc(b.Entries, func(e chain.Entry) bool {
		c, ok := e.Move.(chain.Claim)
		return ok && c.Epoch == 2 && c.Span == w.truth.Span(0, bits)
	})
	if !claimed {
		t.Fatal("it did not claim in the block after the close")
	}
	w.win(p)
}

func TestDefendsATrueClaimThatALiarAbandons(t *testing.T) {
	w := newWorld(t)
	w.closeEpoch()
	w.offer(firstLiar, strategy.Claim(w.genesis.Constants, 1, w.truth))
	w.lieEverywhere()
	w.block()
	p := w.start(w.options())
	w.block(p)
	w.Look(func(l *ledger.Ledger) {
		if seat, _ := l.Seat(w.key(0)); seat.Free != w.genesis.Constants.Bond {
			t.Errorf("it locked a bond: %+v", seat)
		}
	})
	w.win(p)
}

func TestOffersEachMoveUntilABlockHasRoomForIt(t *testing.T) {
	w := newWorld(t, func(c *chain.Constants) { c.LaneMoves, c.SplitLevels = 3, 2 })
	p := w.start(w.options())
	w.closeEpoch(p)
	w.block(p)
	w.lie(5, 20_000, 40_000, 70_000, 100_000, 130_000)
	full := 0
	for p.Status().ConfirmedEpoch == 0 {
		w.must(p.Settle(w.ctx))
		if p.Status().ConfirmedEpoch == 0 && w.OnOffer() != len(w.due()) {
			t.Fatalf("after block %d it offers %d moves, but %d are due", w.Height(), w.OnOffer(), len(w.due()))
		}
		if !w.block(p).Outcome.Tick {
			full++
		}
	}
	if full < 20 {
		t.Fatalf("only %d blocks were full", full)
	}
}

// blackHole is a way to the ledger that loses moves until it is mended.
type blackHole struct {
	validator.Seat
	mended atomic.Bool
}

func (h *blackHole) Owe(after uint64, moves []chain.Move) {
	if h.mended.Load() {
		h.Seat.Owe(after, moves)
	}
}

func TestOffersAgainAMoveThatATickMissed(t *testing.T) {
	w := newWorld(t, func(c *chain.Constants) { c.BlockTime = chain.Duration(time.Millisecond) })
	o, hole := w.options(), &blackHole{Seat: w.Seat(w.key(0))}
	o.Seat = hole
	p := w.start(o)
	w.closeEpoch()
	w.must(p.Settle(w.ctx))
	time.Sleep(time.Duration(w.genesis.Constants.BlockTime)) // so that it was offered in good time
	hole.mended.Store(true)
	if b := w.block(); len(b.Entries) != 0 {
		t.Fatalf("the first block holds %v", b.Entries)
	}
	if b := w.block(p); len(b.Entries) != 1 || b.Entries[0].Move.Kind() != chain.KindClaim || p.Status().MovesMissed != 1 {
		t.Fatalf("the second block holds %v, not the claim; status %v", b.Entries, p.Status())
	}
}

func TestTwoValidatorsMakeEachMoveOnce(t *testing.T) {
	w := newWorld(t)
	o := w.options()
	o.Secret = w.secrets[1]
	first, second := w.start(w.options()), w.start(o)
	w.closeEpoch()
	w.lieEverywhere()
	for confirmed := false; !confirmed; {
		w.await(first, first.Idle)
		w.await(second, second.Idle)
		if c := w.block().Outcome.Confirmed; c != nil {
			if confirmed = true; c.Span != w.truth.Span(0, bits) {
				t.Fatal("a false claim won")
			}
		}
	}
	w.Look(func(l *ledger.Ledger) {
		if !l.Seated(w.key(0)) || !l.Seated(w.key(1)) {
			t.Error("an honest validator lost its bond")
		}
	})
}

func TestSaysSoWhenALieWins(t *testing.T) {
	for name, at := range map[string]uint64{"false end": 1<<bits - 1, "false history": 1000} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p, watcher := w.watcher(w.Ledger)
			w.closeEpoch(p)
			w.lie(at)
			w.block(p)
			w.block(p)
			w.must(p.Settle(w.ctx))
			if s := p.Status(); s.Agrees || s.FalseClaims != 1 || s.TicksLeft != w.genesis.Constants.Window-1 || s.MovesSent > 0 {
				t.Fatalf("with a lie one tick ahead: %v", s)
			}
			w.decide(p)
			w.await(p, func(s *api.WatcherStatus) bool { return s.ConfirmedEpoch == 1 })
			_, err := watcher.Balance(w.ctx, w.genesis.ID(), firstUser)
			s, stateIsTrue := p.Status(), at != 1<<bits-1
			if !strings.Contains(s.Alarm, w.key(firstLiar).String()) || s.Ready != stateIsTrue || (err == nil) != stateIsTrue {
				t.Fatalf("status: %v; balance: %v", s, err)
			}
		})
	}
}

func TestMakesNoClaimOnAFalseStateItFindsConfirmed(t *testing.T) {
	w := newWorld(t)
	w.closeEpoch()
	w.lie(1<<bits - 1)
	w.decide()
	p := w.start(w.options())
	w.await(p, func(s *api.WatcherStatus) bool { return s.Alarm != "" })
	w.block()
	w.await(p, func(s *api.WatcherStatus) bool { return s.Height == w.Height() })
	if s := p.Status(); s.Ready || s.Agrees || s.MovesSent > 0 {
		t.Fatalf("status: %v", s)
	}
}

func TestStopsOnAnotherChain(t *testing.T) {
	w := newWorld(t)
	o, other := w.options(), *w.genesis
	other.Name = "another"
	o.Genesis = &other
	err := w.start(o).Await(w.ctx, func(*api.WatcherStatus) bool { return false })
	if err == nil || !strings.Contains(err.Error(), w.genesis.ID().String()) {
		t.Fatalf("got %v, want an error that names the ledger's chain", err)
	}
}
