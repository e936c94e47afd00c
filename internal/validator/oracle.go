package validator

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// answer is the seat's oracle. It reads only memory, and passes whatever it cannot answer truly at once.
func (v *Validator) answer(ctx context.Context, q seatwire.Question) seatwire.Answer {
	news, _ := v.seat.News()
	held, _ := v.held.Get()
	if q.ForPart() {
		// A part is as large as 24 splits, and the link is the game's while no record waits for it.
		if news.Newest.Standing.Stage == chain.Disputing {
			return nil
		}
		part := partOf(held.states, q.Part)
		if part != nil {
			v.partsSent.Add(1)
		}
		return part
	}

	var move chain.Move
	if q.Move.Kind == chain.KindPayPage {
		a := agendaOf(news.Newest)
		if move = held.page(a, q.Move); move == nil {
			move = v.previewedPage(a, q.Move)
		}
	} else if t := held.truths[chain.EpochOf(q.Move.Node.Epoch)]; t != nil {
		move = v.play(ctx, t, q.Move)
	}
	if move == nil {
		return nil
	}
	v.movesSent.Add(1)
	return chain.AppendMove(nil, move)
}

// page proves a page of a confirmed state, or returns nil. Where votes settle epochs, the leader also asks for those of a pending one.
func (h holdings) page(a agenda, name chain.Name) chain.Move {
	end, ok := h.confirmed(a, name.Node.Epoch)
	if a.Voting && a.pending(name.Node.Epoch) {
		ok = end != nil
	}
	if !ok {
		return nil
	}
	return pageOf(end.State, name)
}

// pageOf returns nil if no outbox has such a page.
func pageOf(end *machine.State, name chain.Name) chain.Move {
	if name.Page >= chain.OutboxPages {
		return nil
	}
	page, path := end.Page(name.Page)
	return chain.PayPage{Epoch: name.Node.Epoch, Number: name.Page, Page: &page, Path: path}
}

// play works out a move of the game, or returns nil. A question about another history is no
// fault, since a second validator may share the seat.
func (v *Validator) play(ctx context.Context, t *truth, name chain.Name) (move chain.Move) {
	claim := t.claim
	if claim.Epoch = name.Node.Epoch; name == chain.NameOf(claim) {
		return claim
	}
	// Each move that is being worked out needs megabytes, and more of them than there are
	// cores would only delay the first, which earns the credit for the next questions.
	_ = wait.Holding(ctx, v.cores, func() error { // It fails only if the connection has ended.
		v.answered.Store(int64(time.Since(v.started)))
		if !t.holds(name.Node) {
			return nil
		}
		answer, doubt := t.answer(name.Node)
		if doubt != nil {
			select {
			case v.doubts <- doubt:
			default:
			}
		} else if chain.NameOf(answer) == name {
			move = answer
		}
		return nil
	})
	return move
}

// yield holds up the execution of an epoch while a turn of questions is being answered.
// Go's scheduler has no priorities, and a turn's questions come a round trip apart. So it
// waits until there have been none for twice the longest round trip that a validator may have, or the work is urgent.
func (v *Validator) yield(ctx context.Context, blockTime time.Duration, urgent func() bool) {
	for ctx.Err() == nil && !urgent() {
		last := time.Duration(v.answered.Load())
		left := last + blockTime/10 - time.Since(v.started)
		if last == 0 || left <= 0 {
			return
		}
		wait.For(ctx, left)
	}
}
