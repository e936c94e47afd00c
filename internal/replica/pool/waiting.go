package pool

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// userMove is one bid for a user's move, while it waits.
type userMove[T any] struct {
	ledger.Prepared
	rank
	queue   queueID
	way     way
	forSeat seatMoves
	cost    uint64       // So much of its sender's balance is held for it.
	held    uint64       // So much of its purse's is, if it spends another asset on the ledger.
	needs   ledger.Needs // as it was admitted; they can only have fallen since
	slots   int
	steps   uint64 // It is 0 unless its queue is fuelled.

	tickets []T  // of the callers who wait for its answer
	ticket  [1]T // tickets starts here, since most moves have only one

	account, purse chain.Account
	sender         *sender      // It is nil unless the move is in the lane.
	sibling        *userMove[T] // the next with its name
	previous, next *userMove[T] // among those with its expiry
}

func newUserMove[T any](p *ledger.Prepared, ticket T) *userMove[T] {
	m := &userMove[T]{Prepared: *p, rank: rank{tip: p.Tip, units: chain.Units(p.Move)}, way: wayOf(p), slots: int(chain.Slots(p.Move))}
	m.tickets = append(m.ticket[:0], ticket)
	return m
}

// moveName is shared by the bids of which at most one can be saved.
type moveName struct {
	owner     [32]byte // the move's id, or its sender if it has a reference
	reference chain.ReferenceHash
}

func (m *userMove[T]) name() moveName {
	if m.Reference.IsZero() {
		return moveName{owner: m.ID()}
	}
	return moveName{m.Sender, m.Reference}
}

// A way is a manner of asking for a place. Bids that ask in different ways wait side by
// side, so a free withdrawal keeps its turn while its sender tries a tip, and a
// sender whose tip is outbid can still go free.
type way uint8

const (
	tipped   way = iota // also any move but a withdrawal, with a tip of nothing
	untipped            // a withdrawal that may be its sender's free one
	quoted              // a withdrawal that must be sold
)

func wayOf(e *ledger.Prepared) way {
	switch {
	case chain.Quoted(e.Move):
		return quoted
	case e.Move.Kind() == chain.KindWithdraw && e.Tip == 0:
		return untipped
	}
	return tipped
}

// sender sums up the moves that one account has waiting.
type sender struct {
	moves    int
	cost     uint64
	lastTurn uint64
	hasFree  bool
	forSeat  seatMoves
}

// seatMoves is a set of the two sorts of move that change their sender's seat. One such move can make the
// sender's others fail for nothing, so only one of each sort may wait. A free rekey is a sort
// of its own so that its owner's own bid, if that is stuck, cannot keep it out.
type seatMoves uint8

const (
	seatBid seatMoves = 1 << iota
	freeRekey
)

func seatMoveOf(move chain.Move, free bool) seatMoves {
	switch kind := move.Kind(); {
	case kind == chain.KindRekey && free:
		return freeRekey
	case kind == chain.KindRekey, kind == chain.KindStake, kind == chain.KindUnstake:
		return seatBid
	}
	return 0
}

// waitingAs is the bid that waits under a name in one way, or nil.
func (u *userLane[T]) waitingAs(name moveName, w way) *userMove[T] {
	m := u.byName[name]
	for m != nil && m.way != w {
		m = m.sibling
	}
	return m
}

// insert puts a move that has been placed into its queue and into every index.
func (u *userLane[T]) insert(m *userMove[T]) {
	s := u.senders[m.account]
	if s == nil {
		s = new(sender)
		u.senders[m.account] = s
	}
	s.moves, s.cost, s.forSeat = s.moves+1, s.cost+m.cost, s.forSeat|m.forSeat
	if m.held > 0 {
		u.held[m.purse] += m.held
	}
	if m.queue == freeQueue {
		s.hasFree = true
	} else {
		s.lastTurn = max(s.lastTurn, m.turn)
	}
	name := m.name()
	m.sender, m.sibling = s, u.byName[name]
	u.byName[name] = m
	u.queues[m.queue].insert(m)
	u.byExpiry.add(m)
	u.count++
}

// remove undoes insert. It returns another bid with the move's name, if there is any.
func (u *userLane[T]) remove(m *userMove[T]) (sibling *userMove[T]) {
	s := m.sender
	s.moves, s.cost, s.forSeat = s.moves-1, s.cost-m.cost, s.forSeat&^m.forSeat
	s.hasFree = s.hasFree && m.queue != freeQueue
	if m.held > 0 {
		if u.held[m.purse] -= m.held; u.held[m.purse] == 0 {
			delete(u.held, m.purse)
		}
	}
	if s.moves == 0 {
		delete(u.senders, m.account)
	}
	name := m.name()
	if sibling = u.byName[name].without(m); sibling == nil {
		delete(u.byName, name)
	} else {
		u.byName[name] = sibling
	}
	m.sender, m.sibling = nil, nil
	u.queues[m.queue].remove(m)
	u.byExpiry.remove(m)
	u.count--
	return sibling
}

// without takes a move out of the list of siblings that starts with m, and returns the list.
func (m *userMove[T]) without(gone *userMove[T]) *userMove[T] {
	if m == gone {
		return m.sibling
	}
	m.sibling = m.sibling.without(gone)
	return m
}
