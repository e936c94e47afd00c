package validator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/cputime"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// An offer may be a thief's, or be lost with its leader. That does no harm, because the vote names the start, the terms and the
// inbox that the validator itself has executed, and is therefore true. Nothing else waits for an offer, and offers get little work.

// offersPerBlock is how many different offers are executed while one block is the newest. A new leader makes the second.
const offersPerBlock = 2

// offerQueue lets one offer be executed at a time, and its copies from other replicas share the result.
type offerQueue struct {
	sync.Mutex
	height uint64
	tried  []triedOffer // since that block
}

type triedOffer struct {
	seatwire.Offer
	result *preview // It is nil if the work was given up.
}

// previewOffer is the seat's Previewer.
func (v *Validator) previewOffer(ctx context.Context, o seatwire.Offer) (vote chain.Vote, pages []chain.PayPage) {
	v.log.Debug("heard an offer", "epoch", o.Epoch, cputime.Attr)
	p := v.previewOnce(ctx, o)
	if p == nil {
		return vote, nil
	}
	owed := p.balances
	for _, due := range p.dues {
		owed = audit.Add(owed, due)
	}
	if owed > o.Escrow { // The brake decides about the vote, once the epoch is committed.
		return vote, nil
	}
	for _, number := range o.Pages {
		page, path := p.end.Page(number)
		pages = append(pages, chain.PayPage{Epoch: o.Epoch, Number: number, Page: &page, Path: path})
	}
	return p.vote(v.options.Seat.Chain), pages
}

func (v *Validator) previewOnce(ctx context.Context, o seatwire.Offer) *preview {
	news, _ := v.seat.News()
	held, _ := v.held.Get()
	q := &v.offers
	q.Lock()
	defer q.Unlock()
	for _, t := range q.tried {
		if t.Epoch == o.Epoch && t.Terms == o.Terms && t.Start == o.Start && t.Messages == o.Messages && bytes.Equal(t.Packed, o.Packed) {
			return t.result
		}
	}
	if news.Newest.Height != q.height {
		q.height, q.tried = news.Newest.Height, nil
	}
	if len(q.tried) == offersPerBlock || !v.mayPreview(held, agendaOf(news.Newest), o) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, previewTime(*held.constants))
	defer cancel()
	p := v.executeOffer(ctx, held, o)
	q.tried = append(q.tried, triedOffer{o, p})
	return p
}

// mayPreview reports whether all is calm, and an offer is of the open epoch. One whose head has overtaken it is of the epoch before.
func (v *Validator) mayPreview(held holdings, a agenda, o seatwire.Offer) bool {
	if held.constants == nil || held.alarm != nil || held.uncovered > 0 || !a.calm() || a.open.Epoch-o.Epoch > 1 || o.Terms != a.OpenTerms {
		return false
	}
	played := time.Duration(v.answered.Load())
	return played == 0 || time.Since(v.started)-played > time.Duration(held.constants.BlockTime)
}

// calm reports whether votes are settling each epoch before the next closes.
func (a agenda) calm() bool { return a.Voting && len(a.Pending) <= 1 }

// executeOffer returns nil if the validator lacks the start, or cannot read the offer, or runs out of time.
func (v *Validator) executeOffer(ctx context.Context, held holdings, o seatwire.Offer) *preview {
	var start *machine.State
	if s := held.states[o.Epoch-1]; s != nil && s.Root() == o.Start {
		start = s.State
	} else if p := v.findPreview(func(p *preview) bool { return p.end.Root() == o.Start }); p != nil {
		start = p.end
	} else {
		return nil
	}
	data, err := partclient.UnpackColumns(nil, o.Packed, int(o.Messages))
	if err != nil {
		return nil
	}
	t, err := held.of(ctx, o.Terms, o.Epoch)
	if err != nil {
		return nil
	}
	var messages []chain.Hash
	for message := range slices.Chunk(data, abi.MessageSize) {
		messages = append(messages, chain.Hash(message))
	}
	v.log.Debug("has an offer's messages", "epoch", o.Epoch, cputime.Attr)
	all := make(chan []chain.Hash, 1)
	all <- messages
	close(all)
	live, err := replay(ctx, t, origin{state: start}, all)
	if err != nil {
		return nil
	}
	return v.keepPreview(t, inputs{o.Start, inboxOf(o.Epoch, messages), t.Enactment}, messages, live.End())
}

func inboxOf(epoch uint64, messages []chain.Hash) chain.Inbox {
	return chain.Inbox{Epoch: epoch, Messages: uint32(len(messages)), Root: merkle.Root(messages, trace.InboxHeight)}
}
