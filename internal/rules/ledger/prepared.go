package ledger

import (
	"iter"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Prepared is a move with the work that need be done only once, however often the move is checked.
// With millions of accounts, a check spends most of its time on hashing the move and on waiting for memory. See journal/pipeline.md.
type Prepared struct {
	chain.Entry
	id chain.MoveID
	// These are guesses at the numbers of its accounts. Each use compares the key and the asset, so a wrong one costs only time.
	sender, recipient chain.Account
}

// Prepare works out a move's id. It needs no ledger, so any goroutine may do it.
func Prepare(id chain.ID, e chain.Entry) Prepared { return Prepared{Entry: e, id: e.ID(id)} }

// prepareToCheck leaves out the id of a move of the game, which may be long, and whose check needs none.
func (l *Ledger) prepareToCheck(e chain.Entry) Prepared {
	if e.Move.Kind().Game() {
		return Prepared{Entry: e}
	}
	return Prepare(l.id, e)
}

// preparing yields each of a block's entries, prepared and located a few ahead. A move lasts only until the next is yielded.
func (l *Ledger) preparing(entries []chain.Entry) iter.Seq2[int, *Prepared] {
	return func(yield func(int, *Prepared) bool) {
		held, moves := make([]Prepared, min(len(entries), PrefetchMoves)), make([]*Prepared, 0, PrefetchMoves)
		for first := 0; first < len(entries); first += PrefetchMoves {
			moves = moves[:0]
			for i, e := range entries[first:min(first+PrefetchMoves, len(entries))] {
				held[i] = l.prepareToCheck(e)
				moves = append(moves, &held[i])
			}
			l.Locate(moves)
			for i, m := range moves {
				if !yield(first+i, m) {
					return
				}
			}
		}
	}
}

// ID is the move's id on the chain for which it was prepared.
func (p *Prepared) ID() chain.MoveID { return p.id }

// SenderIn is the sender's account, or zero if it has none.
func (p *Prepared) SenderIn(l *Ledger) Account {
	account, _ := moveView{l, p}.Account(p.Sender)
	return account
}

// moveView is the view for one move's check. It gives the ledger's own answers, sooner.
type moveView struct {
	*Ledger
	move *Prepared
}

func (v moveView) Account(key chain.Key) (Account, bool) {
	guess := v.move.recipient
	if key == v.move.Sender {
		guess = v.move.sender
	}
	if index, ok := v.indexNear(key, guess); ok {
		return v.AccountAt(index), true
	}
	return Account{}, false
}

// ScreenPrepared is Screen for a prepared move.
func (l *Ledger) ScreenPrepared(p *Prepared) chain.Reason { return screen(moveView{l, p}, p.Entry) }

// indexNear finds an account's number, given a guess at it.
func (l *Ledger) indexNear(key chain.Key, guess chain.Account) (chain.Account, bool) {
	if int(guess) < l.accounts.len() && l.accounts.is(guess, key, 0) {
		return guess, true
	}
	return l.accounts.find(key)
}

// PrefetchMoves is how many moves are worth prefetching at once.
const PrefetchMoves = 32

// Locate guesses the numbers of some moves' accounts, and then does what Prefetch does. It changes only the moves.
//
// Within one search each read of memory must wait for the last. So each loop here takes one
// step for all the moves, and the processor waits for their reads together.
func (l *Ledger) Locate(moves []*Prepared) {
	for some := range slices.Chunk(moves, PrefetchMoves) {
		var senders, recipients [PrefetchMoves]*uint32
		for i, m := range some {
			to, _ := chain.Money(m.Move)
			senders[i], recipients[i] = l.accounts.home(m.Sender), l.accounts.home(to)
		}
		for i, m := range some {
			m.sender, m.recipient = chain.Account(*senders[i]-1), chain.Account(*recipients[i]-1)
		}
		l.Prefetch(some)
		for _, m := range some { // Another key may have been first in the slot.
			m.sender, _ = l.indexNear(m.Sender, m.sender)
			if to, _ := chain.Money(m.Move); to != (chain.Key{}) {
				m.recipient, _ = l.indexNear(to, m.recipient)
			}
		}
	}
}

// Prefetch brings into the processor's cache what the checks of some located moves will read. It changes nothing.
func (l *Ledger) Prefetch(moves []*Prepared) {
	for some := range slices.Chunk(moves, PrefetchMoves) {
		l.touch(some)
	}
}

// touch returns a sum that means nothing. If it were inlined, the compiler would see that and drop its reads.
//
//go:noinline
func (l *Ledger) touch(some []*Prepared) (read uint64) {
	var ids [PrefetchMoves]*windowSlot
	for i, m := range some {
		ids[i] = l.applied.home(m.id)
	}
	for i, m := range some {
		if ids[i] != nil {
			read += uint64(ids[i].hash)
		}
		read += l.accounts.touch(m.sender) + l.accounts.touch(m.recipient)
	}
	return read
}

// touch reads all that the ledger has of an account, if there is one with that number. The result means nothing.
func (a *accounts) touch(i chain.Account) uint64 {
	if int(i) >= a.len() {
		return 0
	}
	return uint64(a.key(i)[0]) + a.balances.at(int(i)) + uint64(a.lastFree.at(int(i)))
}
