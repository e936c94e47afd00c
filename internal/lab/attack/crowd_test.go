package attack

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// siege is sybils against the real pool, at the reference constants.
type siege struct {
	*testing.T
	crowd  *crowd
	ledger *ledger.Ledger
	pool   *instant.Pool[shot]
}

func newSiege(t *testing.T, sybils int) *siege {
	g := &genesis.Genesis{Constants: chain.Reference()}
	for i := range sybils {
		g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{2, byte(i), byte(i >> 8), byte(i >> 16)}, Ledger: 1e6})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	return &siege{t, newCrowd(Plan{Tip: 1}, g.Constants, g.Accounts), l, instant.New[shot]()}
}

func (s *siege) play(blocks int) {
	for range blocks {
		b, _ := s.pool.Build(s.ledger, 0)
		if err := s.ledger.Apply(b); err != nil {
			s.Fatal(err)
		}
		s.crowd.follow(b)
		for _, shot := range s.crowd.next() {
			shot.envelope.Sender = s.crowd.accounts[shot.from].Key
			if reason := s.pool.Add(s.ledger, shot.envelope.Entries()[0], shot); reason != chain.OK {
				s.crowd.refused(refusal{shot, reason})
			}
		}
	}
}

func TestSybilsFillEveryQueueOfThePoolAndKeepItFull(t *testing.T) {
	const full = 1<<16 + 1<<16 + 1<<18
	s := newSiege(t, 500_000)
	s.play(120)
	for range 10 {
		if s.play(1); s.pool.Len() != full || !s.crowd.parked {
			t.Fatalf("after block %d the pool holds %d moves, want %d: %+v", s.ledger.Height(), s.pool.Len(), full, s.crowd.traffic)
		}
	}
}

func TestEachSybilHasOneFreeOverdraftThoughThePoolIsLost(t *testing.T) {
	const sybils = 10_000
	s := newSiege(t, sybils)
	s.play(6)
	s.pool.Drain()
	s.play(30)
	if got := s.crowd.traffic[free]; got.Applied != sybils || got.Sent <= sybils {
		t.Errorf("%+v", got)
	}
}
