package validator

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/cputime"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// A vote needs only an epoch's end, which takes a fraction of the time of its history. A preview is such an end, worked out
// from an offer (offer.go) or ahead of the history. It is only a memo: these inputs lead to this end, whatever the ledger does.
// So the loop votes by one only when a head names the very same inputs, and holds its end only once the ledger has confirmed that too.

// preview never changes once it is kept.
type preview struct {
	inputs
	messages []chain.Hash
	end      *machine.State
	money
}

func (p *preview) vote(id chain.ID) chain.Vote {
	said := chain.VotedEpoch{Inputs: chain.InputsDigest(p.terms.Name(id), p.inbox.Root), End: p.end.Root()}
	return chain.Vote{First: p.inbox.Epoch, Start: p.start, Epochs: []chain.VotedEpoch{said}}
}

// keptPreviews is one for the epoch that is offered, one for the epoch before, and one for an offer that was lost.
const keptPreviews = 3

// keepPreview sums up the money in an end, and has the loop look at it.
func (v *Validator) keepPreview(t terms.Epoch, from inputs, messages []chain.Hash, end *machine.State) *preview {
	var outbox audit.Outbox
	for _, m := range messages {
		outbox.Count(chain.ParseMessage(m))
	}
	p := &preview{from, messages, end, v.moneyIn(t, end, &outbox)}
	v.log.Debug("has an epoch's end", "epoch", from.inbox.Epoch, cputime.Attr)
	v.keeping.Lock()
	defer v.keeping.Unlock()
	kept, _ := v.previews.Get()
	v.previews.Set(append([]*preview{p}, kept[:min(len(kept), keptPreviews-1)]...))
	return p
}

// findPreview returns nil if none is kept for which a function holds.
func (v *Validator) findPreview(such func(*preview) bool) *preview {
	kept, _ := v.previews.Get()
	if i := slices.IndexFunc(kept, such); i >= 0 {
		return kept[i]
	}
	return nil
}

// previewVote returns a vote on the oldest pending epoch, or zero unless that has a preview which the escrow covers.
func (f *follower) previewVote() chain.Vote {
	a := f.agenda
	said, _ := a.inputs(a.Confirmed + 1)
	p := f.findPreview(func(p *preview) bool { return p.inputs == said })
	if len(a.Pending) == 0 || p == nil || f.suspects[said.inbox.Epoch] {
		return chain.Vote{}
	}
	with := holdings{states: map[uint64]*state{said.inbox.Epoch: {money: p.money}, a.Confirmed: f.states[a.Confirmed]}}
	if owed, known := with.owed(a, said.inbox.Epoch); !known || owed > a.Escrow || f.uncovered > 0 {
		return chain.Vote{}
	}
	return p.vote(f.options.Seat.Chain)
}

// dropSettledHistories stops the history of an epoch that votes have settled, once the next is closed and waits for its end. The preview has that end.
// No game can ask about the settled epoch, and the next one's vote and claim are due. A history that has a winner to be compared with goes on.
func (f *follower) dropSettledHistories() {
	a := f.agenda
	for epoch, r := range f.runs {
		if !r.proves || epoch > a.Confirmed || epoch+1 == a.open.Epoch || a.namesWinner(epoch) || f.suspects[epoch] {
			continue
		}
		said, _ := a.inputs(epoch)
		end, _ := a.end(epoch)
		if p := f.findPreview(func(p *preview) bool { return p.inputs == said && p.end.Root() == end }); p != nil && r.from == said.start {
			f.log.Debug("dropped the history of a settled epoch", "epoch", epoch)
			f.endRun(epoch)
			f.keepEnd(result{inputs: said, end: p.end, money: p.money}, r.basis, seatwire.Winner{})
		}
	}
}

// previewedPage proves a page of an epoch whose history is still being made, or returns nil. The seat has voted by then, so the leader asks at once, and only once in a round.
func (v *Validator) previewedPage(a agenda, name chain.Name) chain.Move {
	epoch := name.Node.Epoch
	said, _ := a.inputs(epoch)
	root, confirmed := a.end(epoch)
	p := v.findPreview(func(p *preview) bool {
		return a.pending(epoch) && p.inputs == said || confirmed && p.inbox.Epoch == epoch && p.end.Root() == root
	})
	if p == nil {
		return nil
	}
	return pageOf(p.end, name)
}

// previewTime bounds the work on one preview. The history, and with it the claim, is delayed by no more.
func previewTime(c chain.Constants) time.Duration { return time.Duration(c.BlockTime) / 2 }

// previewFirst passes a job's messages on to its history, and meanwhile executes them without one. Once the epoch is closed it holds
// the rest back until it has the end, so that the history does not compete for the cores. It gives up if that takes too long.
func (v *Validator) previewFirst(ctx context.Context, t terms.Epoch, r *epochJob, start *machine.State, messages <-chan []chain.Hash, pass func([]chain.Hash)) error {
	live, err := machine.NewLive(start.Installed(t.Install), t.Program, t.Constants.TraceBits)
	if err != nil {
		return err
	}
	var all []chain.Hash
	passed, left := 0, previewTime(t.Constants)
	defer func() { pass(all[passed:]) }()
	catchUp := func() bool {
		brief, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		began, err := time.Now(), live.CatchUp(brief)
		left -= time.Since(began)
		return err == nil
	}
	for {
		some, more, err := next(ctx, messages)
		if err != nil {
			return err
		}
		all = append(all, some...)
		told, _ := r.told.Get()
		from := inputs{start.Root(), told.inbox, t.Enactment}
		if told.unhurried || len(all) > 2*int(t.Constants.BlockMoves) || v.findPreview(func(p *preview) bool { return p.inputs == from }) != nil {
			return nil
		}
		if live.Append(some...); !more {
			live.CloseInbox()
		}
		if !told.closed {
			pass(all[passed:])
			passed = len(all)
		}
		if !catchUp() {
			return ctx.Err()
		}
		if !more {
			v.keepPreview(t, inputs{from.start, inboxOf(r.epoch, all), from.terms}, all, live.End())
			return nil
		}
	}
}
