package provider

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A guest decides what the escrow pays for a withdrawal that has been bought. So a provider buys only under guests that its operator has approved.

// announcement is the amendment that the last block names as pending, if any.
type announcement struct {
	chain.Amended
	guest, of chain.Hash // The terms with the second hash have that guest.
}

// follow takes terms to be pending until a block has gone by them. Only then is the executor sure to have opened their epoch.
func (a *announcement) follow(out *chain.Outcome) {
	if a.Amended = out.Amended; a.InForce.Since > out.Epoch {
		a.Pending = a.InForce.Terms
	}
}

// unapproved says why a sale might be executed by a guest that has not been approved, if it might.
func (p *provider) unapproved(open *chain.Terms, a announcement) error {
	guests := []chain.Hash{open.Guest}
	if a.Pending != (chain.Hash{}) && a.NoticeLeft <= chain.QuoteBlocks {
		if a.of != a.Pending {
			return fmt.Errorf("the terms %s are about to take effect, and it has not been able to read them", a.Pending)
		}
		guests = append(guests, a.guest)
	}
	for _, guest := range guests {
		if guest != p.genesis.GuestDigest && !slices.Contains(p.approved, guest.String()) {
			return fmt.Errorf("an amendment installs the guest %s, which is not in its approved_guests", guest)
		}
	}
	return nil
}

func (s *session) lookAtAnnouncement(ctx context.Context) {
	a := &s.announcement
	t, err := s.rulebook().Named(ctx, a.Pending)
	if err == nil {
		a.guest, a.of = t.Guest, a.Pending
	}
	if tooOld := errors.Is(err, wire.ErrVersion); !s.tooOld.Swap(tooOld) && tooOld {
		s.log.Error("ALARM: upgrade this node, which cannot execute an epoch of the announced terms", "error", err)
	}
}
