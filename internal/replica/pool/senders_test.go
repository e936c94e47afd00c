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
	for seed := range uint64(140) {
		rng := rand.New(rand.NewPCG(seed, 0))
		g := &genesis.Genesis{Constants: chain.Reference()}
		g.Constants.BlockMoves, g.Constants.LaneMoves, g.Constants.EpochBlocks, g.Constants.Bond = 2, 1, 6, 5
		for i := range byte(6) {
			g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{2, i}, Ledger: 1000})
		}
		if seed >= 40 {
			g.Constants.EpochBlocks, g.Seats = 2+seed%8, []genesis.Seat{{Account: 0, Stake: 5}, {Account: 1, Stake: 5}, {Account: 2, Stake: 5}}
		}
		l, err := ledger.New(g, nil)
		if err != nil {
			t.Fatal(err)
		}
		p, to := New[int](), g.Accounts[0].Key
		moves := []chain.Move{chain.Withdraw{To: to, Amount: 1}, chain.Pay{To: to, Amount: 3}, chain.Stake{Amount: 5}}
		if seed >= 40 {
			moves = append(moves, chain.Rekey{Key: to}, chain.Rekey{Key: to})
			p.users.queues[freeQueue].limit = 1 // The close of an epoch can take the queue past that, but no newcomer may.
		}
		for range 20 {
			for range 5 {
				e := chain.Entry{Sender: g.Accounts[rng.IntN(6)].Key, Expiry: l.Height() + 9, Tip: rng.Uint64N(3) / 2, Move: moves[rng.IntN(len(moves))]}
				most := max(p.users.queues[freeQueue].len(), p.users.queues[freeQueue].limit)
				for range 1 + rng.IntN(2) {
					_ = p.Add(l, e, 0) // a refusal must leave the totals right too
				}
				p.users.check(t, l)
				if p.users.queues[freeQueue].len() > most {
					t.Fatalf("seed %d: a queue that was full has grown", seed)
				}
			}
			p.users.checkRekeysOfANewEpoch(t, l)
			b, _ := p.Build(l, 0, func(*ledger.Draft) {})
			if err := l.Apply(b); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// checkRekeysOfANewEpoch takes a block's first step, and looks before the block serves anyone.
func (u *userLane[T]) checkRekeysOfANewEpoch(t *testing.T, l *ledger.Ledger) {
	if u.period == l.OpenEpoch() {
		return
	}
	u.promoteFree(l)
	u.check(t, l)
	for m := range u.queues[plainQueue].all {
		if estimate, _ := l.Estimate(m.Entry); estimate.Free && u.senders[m.account].forSeat&freeRekey == 0 {
			t.Fatalf("a seat's free rekey is left among the bids: %+v", m)
		}
	}
}

func (u *userLane[T]) check(t *testing.T, l *ledger.Ledger) {
	senders, copies := map[chain.Account]sender{}, 0
	var named []*userMove[T]
	for _, m := range u.byName {
		for ; m != nil; m = m.sibling {
			named = append(named, m)
		}
	}
	for _, m := range named {
		if m.sender != u.senders[m.account] || u.waitingAs(m.name(), m.way) != m {
			t.Fatalf("the indexes have lost %+v", m)
		}
		s, free := senders[m.account], m.queue == freeQueue
		senders[m.account] = sender{moves: s.moves + 1, cost: s.cost + m.cost, hasFree: s.hasFree || free, forSeat: s.forSeat | m.forSeat}
		copies += len(m.tickets) - 1
		if account, _ := l.Account(m.Sender); free && (m.cost != 0 || m.units != 1 || !account.Withdrew && m.turn != account.LastFree) {
			t.Fatalf("a free withdrawal waits as %+v", m)
		}
		if first := m.queue == rekeyQueue; first != (m.forSeat == freeRekey) || first && m.cost != 0 || s.forSeat&m.forSeat != 0 {
			t.Fatalf("a move waits as %+v, beside its sender's %+v", m, s)
		}
		if !free && m.turn > u.senders[m.account].lastTurn {
			t.Fatalf("its sender's next move would go before %+v", m)
		}
	}
	queued := 0
	for _, q := range u.queues {
		queued += q.len()
	}
	if queued != len(named) || queued != u.count {
		t.Fatalf("%d moves wait, and the queues hold %d", len(named), queued)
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
