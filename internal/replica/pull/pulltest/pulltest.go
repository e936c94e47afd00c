// Package pulltest is a game lane with no game behind it, for tests of the leader's pulling.
package pulltest

import "github.com/kestrel-bridge/kestrel/chain"

// Lane takes one good move of each name. Moves are told apart by a number, and
// from Dependent on, each is due only once the one before it is in the lane.
type Lane struct {
	Slots  int
	Sender map[chain.Name]chain.Key // of each move that it took
	Tries  int                      // bodies that it checked
	Looks  int                      // names that it checked
}

// Dependent is the first number of a move that needs another.
const Dependent = 1 << 20

// NewLane returns an empty lane.
func NewLane(slots int) *Lane { return &Lane{Slots: slots, Sender: map[chain.Name]chain.Key{}} }

// Good is a valid move of about the size of a wide split.
func Good(number uint64) chain.Move {
	return chain.Prove{Node: chain.Node{Start: number}, Witness: witness}
}

var witness = make([]byte, 4000)

// Bad has the name of Good, and is refused.
func Bad(number uint64) chain.Move { return chain.Prove{Node: chain.Node{Start: number}} }

// Name names Good and Bad.
func Name(number uint64) chain.Name { return chain.NameOf(Bad(number)) }

// Names names n moves, from the first on.
func Names(first uint64, n int) (names []chain.Name) {
	for i := range uint64(n) {
		names = append(names, Name(first+i))
	}
	return names
}

// Holds reports whether the lane took a move.
func (l *Lane) Holds(number uint64) bool {
	_, ok := l.Sender[Name(number)]
	return ok
}

// Due implements pull.Lane.
func (l *Lane) Due(_ chain.Key, name chain.Name) chain.Reason {
	l.Looks++
	switch number := name.Node.Start; {
	case l.Holds(number):
		return chain.Duplicate
	case number >= Dependent && !l.Holds(number-1):
		return chain.UnknownNode
	case l.Room() == 0:
		return chain.Busy
	}
	return chain.OK
}

// Try implements pull.Lane. It is called only for a move that is due.
func (l *Lane) Try(e chain.Entry) chain.Reason {
	if l.Tries++; len(e.Move.(chain.Prove).Witness) == 0 {
		return chain.BadProof
	}
	l.Sender[chain.NameOf(e.Move)] = e.Sender
	return chain.OK
}

// Len implements pull.Lane.
func (l *Lane) Len() int { return len(l.Sender) }

// Room implements pull.Lane.
func (l *Lane) Room() int { return l.Slots - l.Len() }
