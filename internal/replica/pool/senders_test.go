package pool

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The lane keeps running totals, which are set against totals worked out afresh from the moves that wait.
func TestTheTotalsAreThoseOfTheMovesThatWait(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		g := &genesis.Genesis{Constants: chain.Reference()}
		g.Constants.BlockMoves, g.Constants.LaneMoves, g.Constants.EpochBlocks, g.Constants.Bond = 2, 1, 6, 5
		for i := range byte(6) {
			g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{2, i}, Ledger: 1000})
		}
		l, err := ledger.New(g, nil)
		if err != nil {
			t.Fatal(err)
		}
		p, to := New[int](), g.Accounts[0].Key
		moves := []chain.Move{chain.Withdraw{To: to, Amount: 1}, chain.Pay{To: to, Amount: 3}, chain.Stake{Amount: 5}}
		for range 20 {
			for range 5 {
				e := chain.Entry{Sender: g.Accounts[rng.IntN(6)].Key, Expiry: l.Height() + 9, Tip: rng.Uint64N(3) / 2, Move: moves[rng.IntN(3)]}
				for range 1 + rng.IntN(2) {
					_ = p.Add(l, e, 0) // a refusal must leave the totals right too
				}
				p.users.check(t, l)
			}
			b, _ := p.Build(l, 0, func(*ledger.Draft) {})
			if err := l.Apply(b); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (u *userLane[T]) check(t *testing.T, l *ledger.Ledger) {
	senders, copies := map[chain.Key]sender{}, 0
	for _, m := range u.byID {
		s, free := senders[m.entry.Sender], m.queue == &u.free
		senders[m.entry.Sender] = sender{moves: s.moves + 1, cost: s.cost + m.cost, hasFree: s.hasFree || free, forSeat: s.forSeat | m.forSeat}
		copies += len(m.tickets) - 1
		if account, _ := l.Account(m.entry.Sender); free && (m.cost != 0 || m.units != 1 || !account.Withdrew && m.turn != account.LastFree) {
			t.Fatalf("a free withdrawal waits as %+v", m)
		}
	}
	if copies != u.copies || len(senders) != len(u.senders) {
		t.Fatalf("it counts %d copies and %d senders, not %d and %d", u.copies, len(u.senders), copies, len(senders))
	}
	for key, want := range senders {
		if want.lastTurn = u.senders[key].lastTurn; *u.senders[key] != want {
			t.Fatalf("a sender is counted as %+v, not %+v", *u.senders[key], want)
		}
	}
}
