package replica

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
// manifest, the kept states, and the annals and inboxes from the oldest of those on.
// All are in memory, and none takes a lock that a block needs for longer than a few hashes.
func (r *Replica) ReadPart(id parts.ID) (packed []byte, ok bool) {
	switch {
	case id.Kind == parts.OfInbox:
		if packed, ok := r.copies.Get(id); ok {
			return packed, true
		}
		return r.applied.Inboxes.Get(id)
	case id.Kind == parts.OfAnnal:
		return r.readAnnals(id)
	case id == parts.ManifestOf(r.chain):
		return r.manifest, true
	case id.Kind == parts.OfManifest:
		if data, ok := r.copies.Preimage(id.Hash); ok {
			return data, true
		}
		return r.applied.Preimage(id.Hash)
	}
	if packed, ok := r.first.get(id); ok {
		return packed, true
	}
	return r.kept.store.Get(id)
}

// partsService is the API of parts, on the public port and on the peers'.
type partsService struct{ replica *Replica }

func (r *Replica) partsHandler() (path string, handler http.Handler) {
	const maxPartRequest = 1 << 10
	return api.NewPartsHandler(partsService{r}, daemon.RPCOptions(maxPartRequest))
}

// Part implements api.PartsHandler.
func (s partsService) Part(_ context.Context, request *api.PartRequest) (*api.PartResponse, error) {
	id, err := request.ID()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	packed, ok := s.replica.ReadPart(id)
	if !ok {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this replica lacks %s; ask another", id))
	}
	return &api.PartResponse{Packed: packed}, nil
}

// KeptStates implements api.PartsHandler.
func (s partsService) KeptStates(context.Context, *api.KeptStatesRequest) (*api.KeptStatesResponse, error) {
	return &api.KeptStatesResponse{States: s.replica.kept.describe()}, nil
}

// keepInboxes reads from the archive the messages that were not added as their
// blocks were applied, because the replica has restarted or taken a peer's snapshot.
func (r *Replica) keepInboxes(ctx context.Context) error {
	for ; ctx.Err() == nil; wait.For(ctx, r.blockTime/4) {
		r.applied.FillInboxes(ctx)
	}
	return nil
}
