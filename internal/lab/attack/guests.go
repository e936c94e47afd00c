package attack

import (
	"context"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// The lies on either side of a change of guest are no overlays. Each is a real execution of the epoch by the wrong guest.

// NeedsSwitch reports whether the group lies only where an amendment changes the guest.
func (g Group) NeedsSwitch() bool {
	return slices.ContainsFunc(g.LieKind, Kind.atSwitch)
}

func (k Kind) atSwitch() bool { return k == OldGuest || k == NewGuest || k == OldScratch }

// wrongGuests executes the epoch that is closing with the guest or the memory before it, if it installs a guest, and with the next epoch's guest, if that does.
func (x *executor) wrongGuests(ctx context.Context, o *chain.Outcome, own terms.Epoch) (map[Kind]*history.History, error) {
	wrong := map[Kind]terms.Epoch{}
	if len(own.Install) > 0 {
		before, err := x.terms.Named(ctx, own.Follows.Terms)
		if err != nil {
			return nil, err
		}
		wrong[OldGuest] = terms.Epoch{Terms: before}
	}
	if own.Install.Clears() {
		wrong[OldScratch] = terms.Epoch{Terms: own.Terms, Install: own.Install[:len(own.Image)]}
	}
	next, err := x.terms.Of(ctx, o.Amended.InForce, o.Epoch+1)
	if err != nil {
		return nil, err
	}
	if len(next.Install) > 0 {
		wrong[NewGuest] = next
	}
	histories := map[Kind]*history.History{}
	for kind, t := range wrong {
		h, err := x.begin(t, own.Constants)
		if err != nil {
			return nil, err
		}
		h.Append(x.chunks)
		if err := conclude(ctx, h); err != nil {
			return nil, err
		}
		histories[kind] = h
	}
	return histories, nil
}

// parting is the first leaf at which a history differs from the truth, or the last leaf if none does.
func (t *truth) parting(h *history.History) (at uint64) {
	for height := t.bits - 1; height >= 0; height-- {
		if h.Span(at, height) == t.Span(at, height) {
			at += 1 << height
		}
	}
	return at
}
