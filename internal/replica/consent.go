package replica

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// maxConsent holds the consent for the largest ledger, in JSON.
const maxConsent = 64 << 10

// Inspect implements api.GateHandler.
func (r *Replica) Inspect(context.Context, *api.InspectRequest) (*api.InspectResponse, error) {
	status := r.member.Status()
	var roster wire.Writer
	status.Roster.Write(&roster)
	var needed archive.Range
	r.applied.Look(func(l *ledger.Ledger) { needed = applied.NeededBlocks(l) })
	kept := archive.Range{First: min(r.applied.Archive.KeptFrom(), needed.First), Last: needed.Last}
	var lacking []*api.BlockRange
	for _, blocks := range r.applied.Archive.Lacking(kept) {
		lacking = append(lacking, &api.BlockRange{First: blocks.First, Last: blocks.Last})
	}
	return &api.InspectResponse{
		Chain: r.chain.String(), Authority: r.authority.String(), Replica: uint32(r.member.ID()), Replicas: uint32(r.replicas),
		Boot: status.Boot, Lost: status.Lost, Term: status.Last.Term, Index: status.Last.Index,
		Height: r.applied.Height(), Waiting: status.Waiting, Roster: roster, LacksState: r.supply.LacksRecorded(),
		FirstNeeded: needed.First, FirstKept: kept.First, LacksBlocks: lacking,
	}, nil
}

// Consent implements api.GateHandler.
func (r *Replica) Consent(_ context.Context, request *api.ConsentRequest) (*api.ConsentResponse, error) {
	consent, err := place.DecodeConsent(request.Consent)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("reading the consent: %w", err))
	}
	if consent.Chain != r.chain || !consent.SignedBy(r.authority) {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the authority has not signed that consent for this chain"))
	}
	if err := r.member.Consent(consent); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &api.ConsentResponse{}, nil
}
