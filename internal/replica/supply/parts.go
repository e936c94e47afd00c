package supply

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ReadPart returns a part, packed, or false if this replica lacks it. It serves the
// manifest, the kept states, and the epoch headers and inboxes from the oldest of those on.
// All are in memory, and none takes a lock that a block needs for longer than a few hashes.
func (s *Service) ReadPart(id parts.ID) (packed []byte, ok bool) {
	switch {
	case id.Kind == parts.OfInbox:
		if packed, ok := s.copies.Get(id, s.rolls()); ok {
			return packed, true
		}
		return s.Applied.Inboxes.Get(id, s.rolls())
	case id.Kind == parts.OfEpochHeader:
		return s.readEpochHeaders(id)
	case id == parts.ManifestOf(s.Chain):
		return s.Manifest, true
	case id.Kind == parts.OfManifest:
		if data, ok := s.copies.Preimage(id.Hash); ok {
			return data, true
		}
		return s.Applied.Preimage(id.Hash)
	}
	if packed, ok := s.first.get(id); ok {
		return packed, true
	}
	return s.store.Get(id)
}

// rolls reports whether the closed epochs are those of a Rolling chain, by its own ledger or by the leader's head.
// Until then a node of an earlier release may be defending them, which cannot read inboxes that are packed by weight.
func (s *Service) rolls() bool { return s.ownRolls.Load() || s.headRolls.Load() }

// Handler is the API of parts, on the public port and on the peers'.
func (s *Service) Handler() (path string, handler http.Handler) {
	const maxPartRequest = 1 << 10
	return api.NewPartsHandler(s, daemon.RPCOptions(maxPartRequest))
}

// Part implements api.PartsHandler.
func (s *Service) Part(_ context.Context, request *api.PartRequest) (*api.PartResponse, error) {
	id, err := request.ID()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	packed, ok := s.ReadPart(id)
	if !ok {
		packed, ok = s.old.Get(id)
	}
	if !ok {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this replica lacks %s; ask another", id))
	}
	return &api.PartResponse{Packed: packed}, nil
}

// KeptStates implements api.PartsHandler.
func (s *Service) KeptStates(context.Context, *api.KeptStatesRequest) (*api.KeptStatesResponse, error) {
	return &api.KeptStatesResponse{
		States: s.describe(), OldStates: s.describeOld(), FirstEpoch: s.Applied.FirstWholeEpoch(), OlderElsewhere: s.OlderElsewhere(),
	}, nil
}

// keepInboxes reads from the archive the messages that were not added as their
// blocks were applied, because the replica has restarted or taken a peer's snapshot.
func (s *Service) keepInboxes(ctx context.Context) error {
	for ; ctx.Err() == nil; wait.For(ctx, s.BlockTime/4) {
		s.Applied.FillInboxes(ctx)
	}
	return nil
}
