package sparring

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
)

// Ask has every replica ask each of its connections for all that is due, and puts the
// answers in the pool. It waits for them until ctx ends, and then resets the
// connections that still owe any. It fails if an answer is wrong. It counts the questions that were answered,
// and not the answers, since a validator is asked on each of its connections.
func (l *Ledger) Ask(ctx context.Context) (answered int, _ error) {
	var heard sync.Map
	var turns errgroup.Group
	l.mu.Lock()
	for _, n := range l.lines {
		questions := l.due(n)
		turns.Go(func() error {
			answers := l.put(ctx, n, questions)
			for i, answer := range answers {
				if len(answer) == 0 {
					continue
				}
				heard.Store(questions[i], true)
				if err := l.take(n.seat, questions[i], answer); err != nil {
					return fmt.Errorf("the answer to %+v: %w", questions[i], err)
				}
			}
			return nil
		})
	}
	l.mu.Unlock()
	err := turns.Wait()
	for range heard.Range {
		answered++
	}
	return answered, err
}

// Put asks the leader's oldest connection any questions at all, and returns the answers unchecked.
func (l *Ledger) Put(ctx context.Context, questions ...seatwire.Question) []seatwire.Answer {
	l.mu.Lock()
	lines := l.leaderLines()
	l.mu.Unlock()
	if len(lines) == 0 {
		return nil
	}
	return l.put(ctx, lines[0], questions)
}

func (l *Ledger) leaderLines() []*line {
	return slices.DeleteFunc(slices.Clone(l.lines), func(n *line) bool { return n.step.Replica != Leader })
}

// put returns the answers that came in time.
func (l *Ledger) put(ctx context.Context, n *line, questions []seatwire.Question) (answers []seatwire.Answer) {
	for asked := 0; len(answers) < len(questions); {
		ask, asks := seatwire.Ask{Begins: asked == 0, Questions: questions[asked:min(asked+seatwire.MaxAsked/2, len(questions))]}, n.asks
		if len(ask.Questions) == 0 || asked-len(answers) > seatwire.MaxAsked/2 {
			asks = nil
		}
		select {
		case asks <- ask:
			asked += len(ask.Questions)
		case answer := <-n.answers:
			answers = append(answers, answer)
		case <-n.closed:
			return answers
		case <-ctx.Done():
			l.drop(n)
			return answers
		}
	}
	return answers
}

// backedSpan is what a connection backs in the oldest game, which it does back.
func (l *Ledger) backedSpan(n *line) chain.Span {
	return n.backing.Epochs[l.rules.ConfirmedEpoch()+1-n.backing.Epochs[0].Epoch].Span
}

// due lists the game's moves, or else the pages, or else the parts.
func (l *Ledger) due(n *line) (questions []seatwire.Question) {
	ask := func(name chain.Name) {
		if !l.pooled[name] {
			questions = append(questions, seatwire.Question{Move: name})
		}
	}
	switch s := l.rules.Standing(); {
	case l.rules.Played().Continuous():
		for _, name := range l.dueInEveryGame(n) {
			ask(name)
		}
		fallthrough
	case s.Stage == chain.Resting, s.Stage == chain.Recording:
		for _, id := range l.lacking(l.wanted()) {
			questions = append(questions, seatwire.Question{Part: id})
		}
	case n.backing.Backs(seatwire.SettlementOf(s)):
		g, span := l.rules.Game(), l.backedSpan(n)
		if strategy.Unclaimed(g, span) && l.canClaim(n.seat, span) == chain.OK {
			ask(chain.NameOf(chain.Claim{Epoch: g.Epoch(), Span: span}))
		}
		for _, due := range g.Due(g.Root(span)) {
			if due.Node.Height == 0 {
				ask(chain.NameOf(chain.Prove{Node: due.Node}))
			} else {
				ask(chain.NameOf(chain.Split{Node: due.Node}))
			}
		}
	case s.Stage == chain.Paying:
		for _, page := range l.rules.UnpaidPages(s.Closed.Epoch) {
			ask(chain.NameOf(chain.PayPage{Epoch: s.Closed.Epoch, Number: page}))
		}
	}
	return questions
}

func (l *Ledger) canClaim(owner chain.Key, span chain.Span) chain.Reason {
	list := worklist.NewIndex(worklist.Of(l.rules))
	seat, seated := list.SeatOf(owner)
	if !seated {
		return chain.Unbonded
	}
	return list.CanClaim(seat, l.rules.Game().Epoch(), span)
}

func (l *Ledger) take(seat chain.Key, q seatwire.Question, answer []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q.ForPart() {
		l.parts[q.Part] = answer
		return q.Part.Check(answer, batchhash.Root)
	}
	r := wire.NewReader(answer)
	move := chain.ReadMove(r)
	if r.Done() != nil || chain.NameOf(move) != q.Move {
		return chain.Malformed
	}
	if l.pooled[q.Move] {
		return nil
	}
	reason := l.offer(seat, move, q.Move)
	if wrong(reason) {
		return reason
	}
	l.pooled[q.Move] = reason == chain.OK
	return nil
}
