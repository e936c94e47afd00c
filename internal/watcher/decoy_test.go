package watcher

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// There is no honest validator, and the window and the budgets are the reference's. The decoy is false in its first step, but ends
// in the true state. The lie is true but for its end, so it can refute the decoy. It enters just in time for that.
func TestNoQuoteIsAliveWhenALieWins(t *testing.T) {
	for name, attack := range map[string]struct {
		withDecoy bool
		early     func(path uint64) uint64 // The lie enters so many ticks before entry closes.
	}{
		"control":                        {},
		"beside a decoy":                 {true, func(path uint64) uint64 { return 2 * path }},
		"beside a decoy, with no slack":  {true, func(path uint64) uint64 { return path }},
		"beside a decoy, as entry shuts": {true, func(uint64) uint64 { return 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			withDecoy := attack.withDecoy
			w := newJudgedWorld(t)
			c := w.genesis.Constants
			truth, err := history.New(w.start, w.genesis.Program, history.Options{Bits: c.TraceBits, Streamed: c.Streamed(), Cores: 1})
			w.must(err)
			defer truth.Close()
			truth.Append([]chain.Hash{w.block(alice, selling(60)).Outcome.Messages[0].Chunk()})
			truth.CloseInbox()
			w.must(truth.Wait(t.Context()))
			closedAt := w.block(alice).Height

			effect, _ := trace.ParseEffect(truth.Span(0, 0))
			effect.PC ^= 4
			decoy := overlay.Leaf(truth, c.TraceBits, 0, effect.Leaf())
			lie := overlay.Leaf(truth, c.TraceBits, 1<<c.TraceBits-1, chain.StateRoot{1}.Seal())

			var lastExpiry uint64
			for range 2 * c.Window {
				var moves []chain.Move
				g := w.ledger.Game()
				if withDecoy {
					moves = splitsOf(strategy.Moves(c, g, decoy))
				}
				if !withDecoy || g.Ticks()+attack.early(c.PathMoves()) >= c.Window {
					moves = append(moves, strategy.Moves(c, g, lie)...)
				}
				b := w.block(seated, moves...)
				if won := b.Outcome.Confirmed; won != nil {
					if won.End == truth.End().Root() {
						t.Fatal("the lie did not win")
					}
					if lastExpiry == 0 {
						t.Fatal("it never quoted")
					}
					if lastExpiry >= b.Height {
						t.Errorf("the lie won in block %d, and a quote lasts until block %d", b.Height, lastExpiry)
					}
					return
				}
				lastExpiry = max(lastExpiry, w.expiryOfAQuote(w.claims(closedAt, truth.End().Root())))
			}
			t.Fatal("no claim was confirmed")
		})
	}
}

// The safety above must not cost a sale in a game that nobody disputes.
func TestAProviderQuotesInEveryBlockOfAQuietGame(t *testing.T) {
	w := newJudgedWorld(t)
	c := w.genesis.Constants
	truth, err := history.New(w.start, w.genesis.Program, history.Options{Bits: c.TraceBits, Streamed: c.Streamed(), Cores: 1})
	w.must(err)
	defer truth.Close()
	truth.Append([]chain.Hash{w.block(alice, selling(60)).Outcome.Messages[0].Chunk()})
	truth.CloseInbox()
	w.must(truth.Wait(t.Context()))
	closedAt := w.block(alice).Height
	for w.block(seated, strategy.Moves(c, w.ledger.Game(), truth)...).Outcome.Confirmed == nil {
		if expiry := w.expiryOfAQuote(w.claims(closedAt, truth.End().Root())); expiry < w.ledger.Height()+2 {
			t.Fatalf("after block %d a quote lasts until block %d", w.ledger.Height(), expiry)
		}
	}
}

// expiryOfAQuote asks a provider that has seen the last block for a quote. It is 0 if that gives none.
func (w *world) expiryOfAQuote(known claims) uint64 {
	c, height := w.genesis.Constants, w.ledger.Height()
	p := &process{genesis: w.genesis, secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), policy: market.Policy{Life: market.QuoteLife(c)}}
	p.view.Set(view{
		heard: time.Now(), doubt: known.doubt(height, c.Bounds().StallTicks), claims: games{known},
		kestrel: kestrel{height: height, balances: balancesIn(w.start, false)}, Funds: market.Funds{Balance: 1000},
	})
	impatient, cancel := context.WithCancel(w.Context())
	cancel()
	answer, _ := p.Quote(impatient, &api.QuoteRequest{Chain: p.chain.String(), Amount: 50})
	if answer.GetQuote() == nil {
		return 0
	}
	q, err := answer.Quote.Chain()
	w.must(err)
	return q.Expiry
}

// newJudgedWorld has the reference's window and budgets, and a ledger that takes proofs.
func newJudgedWorld(t *testing.T) *world {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = 16, 2
	w := &world{T: t, genesis: &genesis.Genesis{
		Constants: c, Guest: guest.ELF(), Seats: []genesis.Seat{{Account: 2, Stake: 3 * c.Bond}},
		Accounts: []genesis.Account{{Key: alice, Ledger: 1000, Kestrel: 100}, {Key: bob, Ledger: 100}, {Key: seated}},
	}}
	var err error
	w.start, w.genesis.Program, err = machine.Genesis(w.genesis.Guest, w.genesis.Balances(), w.genesis.AssetTable()...)
	w.must(err)
	w.genesis.Start = w.start.Root()
	w.must(w.genesis.Finalize())
	w.ledger, err = ledger.New(w.genesis, judge.Check)
	w.must(err)
	return w
}

// splitsOf leaves out the proofs, which a false leaf has none of.
func splitsOf(moves []chain.Move) (kept []chain.Move) {
	for _, m := range moves {
		if m.Kind() != chain.KindProve {
			kept = append(kept, m)
		}
	}
	return kept
}

// claims is what a session knows of the game, if a replica has answered it after the last block.
func (w *world) claims(closedAt uint64, end chain.StateRoot) claims {
	g := w.ledger.Game()
	_, claimed := w.ledger.GameByID(g.Epoch())
	var all []*api.Claim
	for i, c := range g.Claims() {
		all = append(all, &api.Claim{End: claimed[i].End.String(), Total: c.Total, Refuted: c.Refuted})
	}
	return claims{epoch: g.Epoch(), closedAt: closedAt, asOf: w.ledger.Height(), tally: api.NewTally(all, end.String()), ticks: g.Ticks()}
}
