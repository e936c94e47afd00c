package sparring

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// seat is a validator.Seat. As at a replica, a move is taken only when a block
// is built, and only if it is still on offer then. The ledger's lock guards it.
type seat struct {
	ledger *Ledger
	key    chain.Key
	owed   []chain.Move
	pooled map[chain.Name]bool // taken for a block that had no room for them
}

func (s *seat) Owe(_ uint64, moves []chain.Move) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	s.owed = moves
}

func (*seat) Err() error { return nil }

// Seat gives a key its way to the ledger.
func (l *Ledger) Seat(key chain.Key) validator.Seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &seat{ledger: l, key: key, pooled: map[chain.Name]bool{}}
	l.seats = append(l.seats, s)
	return s
}

// pull puts the moves that are on offer in the pool. The caller holds the lock.
func (l *Ledger) pull() {
	expiry := l.rules.Height() + l.rules.Constants().MoveLifetime
	for _, s := range l.seats {
		for _, move := range s.owed {
			if t := (ticket{s, chain.NameOf(move)}); !s.pooled[t.name] {
				s.pooled[t.name] = l.pool.Add(l.rules, chain.Entry{Sender: s.key, Expiry: expiry, Move: move}, t) == chain.OK
			}
		}
	}
}

// OnOffer counts the moves that validators offer now.
func (l *Ledger) OnOffer() (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.seats {
		count += len(s.owed)
	}
	return count
}

// ticket says whose move has left the pool. The zero ticket is a liar's or a user's.
type ticket struct {
	seat *seat
	name chain.Name
}

func (t ticket) answer() {
	if t.seat != nil {
		delete(t.seat.pooled, t.name)
	}
}
