package strategy

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// Agenda lists the moves that a player owes in one game, and how far each has
// come: waiting for a core, being worked out, or ready to send. It is drawn up
// afresh from the game after every block, so a move that was lost on its way is
// simply still on it.
//
// Working out an answer may mean executing a stretch of the history, so the
// caller does that, on as many cores as it likes: it takes a node with Start,
// calls Answer, and hands the move to Finish. The agenda itself belongs to one
// goroutine. Its zero value is empty. The game bounds it to two nodes for each claim.
type Agenda struct {
	claim   *chain.Claim // nil unless the claim is still to be made
	due     []chain.Node // the most urgent first
	answers map[chain.Node]chain.Move
	working map[chain.Node]bool
	next    int // every node before due[next] has been started
}

// Plan draws up the agenda for the player whose history has the given claim.
// Answers that are still due are kept.
func (a *Agenda) Plan(g *game.Game, claim *chain.Claim) {
	old := a.answers
	a.Clear()
	if Unclaimed(g, claim.Span) {
		a.claim = claim
	}
	for _, due := range Due(g, claim.Span) {
		a.due = append(a.due, due.Node)
		a.answers[due.Node] = old[due.Node]
	}
}

// Clear empties the agenda, because there is no game or no history to play it with.
func (a *Agenda) Clear() {
	a.claim, a.due, a.next = nil, nil, 0
	a.answers = map[chain.Node]chain.Move{}
}

// Start returns the most urgent node that nobody has begun to answer.
func (a *Agenda) Start() (chain.Node, bool) {
	for ; a.next < len(a.due); a.next++ {
		if n := a.due[a.next]; a.answers[n] == nil && !a.working[n] {
			if a.working == nil {
				a.working = map[chain.Node]bool{}
			}
			a.working[n] = true
			return n, true
		}
	}
	return chain.Node{}, false
}

// Finish takes the answer for a node that Start returned, and reports whether
// that node is still due.
func (a *Agenda) Finish(n chain.Node, answer chain.Move) bool {
	delete(a.working, n)
	_, due := a.answers[n]
	if due {
		a.answers[n] = answer
	}
	return due
}

// Ready lists the moves that are owed and worked out, the most urgent first.
func (a *Agenda) Ready() []chain.Move {
	var moves []chain.Move
	if a.claim != nil {
		moves = append(moves, *a.claim)
	}
	for _, n := range a.due {
		if answer := a.answers[n]; answer != nil {
			moves = append(moves, answer)
		}
	}
	return moves
}

// Working counts the nodes that have been started and not finished, even if
// they are no longer due.
func (a *Agenda) Working() int { return len(a.working) }

// Unanswered counts the due nodes whose answers are not ready.
func (a *Agenda) Unanswered() int {
	n := 0
	for _, answer := range a.answers {
		if answer == nil {
			n++
		}
	}
	return n
}

// Unclaimed reports whether span has yet to be claimed, and still can be.
func Unclaimed(g *game.Game, span chain.Span) bool {
	_, claimed := g.Info(g.Root(span))
	return !claimed && g.EntryOpen()
}

// Due lists the nodes under the claim of span that wait for a move. The weakest
// path comes first, since the lies against it have gained the most. Of equal
// paths, the one with the most moves still to make comes first.
func Due(g *game.Game, span chain.Span) []game.Due {
	due := g.Due(g.Root(span))
	slices.SortFunc(due, func(a, b game.Due) int {
		return cmp.Or(
			cmp.Compare(a.Path, b.Path),
			cmp.Compare(b.Node.Height, a.Node.Height),
			cmp.Compare(a.Node.Start, b.Node.Start),
		)
	})
	return due
}
