package replica

import (
	"context"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// keepTermsCopied holds the terms of the epochs since the oldest state that the leader's head names, any image
// that one of those installs, and the terms that are announced. See wants.go.
func (r *Replica) keepTermsCopied(ctx context.Context) {
	var copied namedTerms
	for ctx.Err() == nil {
		head, heard := r.heads.followed()
		s := head.Settlement
		named := namedTerms{s.OpenTerms, s.NextTerms, head.OldestBase()}
		if head.live && named != copied && r.copyTerms(ctx, named) == nil {
			copied = named
		}
		select {
		case <-heard:
		case <-ctx.Done():
		}
	}
}

// mostPreimages bounds what a thief's head can have a replica hold. New terms wait for a record, so only three can follow a kept state.
const mostPreimages = 4 * (1 + chain.MaxPieces)

type namedTerms struct {
	open chain.Enactment
	next chain.Hash
	base uint64
}

// copyTerms fails if no peer supplies some part soon. It keeps those that it has got, for the next attempt.
func (r *Replica) copyTerms(ctx context.Context, named namedTerms) error {
	got := map[chain.Hash][]byte{}
	defer r.copies.SetPreimages(got)
	finder := terms.NewCache(new(chain.Terms), func(ctx context.Context, id parts.ID) (_ []byte, err error) {
		data, held := r.ReadPart(id)
		if !held {
			ctx, cancel := context.WithTimeout(ctx, peerPatience)
			defer cancel()
			if data, err = r.kept.parts.Part(ctx, id); err != nil {
				return nil, err
			}
		}
		got[id.Hash] = data
		return data, nil
	})
	for e := named.open; ; {
		t, err := finder.Of(ctx, e, max(e.Since, named.base))
		if err != nil {
			return err
		}
		if e.Since <= named.base || len(got) > mostPreimages {
			break
		}
		e = t.Follows
	}
	_, err := finder.Named(ctx, named.next)
	return err
}

// describeTerms tells of the open epoch's terms, and of any that are coming.
func describeTerms(l *ledger.Ledger, status *api.StatusResponse) {
	t, amended := l.Terms(), l.Amended()
	status.Constants, status.DisputeBound = api.NewConstants(t.Constants), t.Constants.Bounds().DisputeBound
	status.Program, status.Amendments = api.NewProgram(t.Program), api.NewAmendments(amended)
	if next := l.PendingTerms(); next != nil {
		status.Amendments.Notice, status.Amendments.Changes = phrase.Notice(amended, t.Constants.BlockTime), phrase.Changes(t, next)
	}
}

func describeTermsOf(l *ledger.Ledger, e *api.Epoch) {
	t := l.TermsOf(e.Number)
	e.Constants, e.Program = api.NewConstants(t.Constants), api.NewProgram(t.Program)
	e.Installs = len(t.Image) > 0 && l.EnactmentOf(e.Number).Since == e.Number
}

// awaitingRecords is the outlook of a withdrawal in the first epoch of new terms, on a chain that records only some states.
// That epoch waits for those before it to be paid, and then for up to two records. Each of them can wait for a window.
func (f payoutForecast) awaitingRecords(e ledger.Epoch, saved uint64) outlook {
	c, next := f.constants, f.head.Height+1
	due, records := max(e.DueAt(c), saved), 2*(max(c.Window, f.earlier.Window)+usualPayoutBlocks)
	closes, confirming := max(due, next+f.draining), uint64(1)
	if !f.agreement.likely {
		confirming += c.Window
	}
	o := outlook{
		stage: api.Stage_STAGE_SAVED, why: fmt.Sprintf("Epoch %d is the first of an amendment's terms, so it closes only once the state after epoch %d is recorded.", e.Number, f.last.Number),
		expected: closes + confirming + 1, latest: max(due, f.last.ClosedAt+promise(*f.earlier)+records) + promise(c),
	}
	if f.last.PaidAt == 0 {
		earlier := f.outlook(f.last, f.last.ClosedAt, 0)
		if o.expected = max(o.expected, earlier.expected+confirming+1); earlier.expected == 0 {
			o.expected = 0
		}
		if o.behind = earlier.delayed(); o.behind {
			o.why += " " + earlier.why
		}
	} else if next > f.last.PaidAt+records {
		o.expected, o.why = 0, o.why+" No validator has given the ledger that state."
	}
	return o
}
