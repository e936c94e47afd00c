package replica

import (
	"context"
	"errors"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/witnessing"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

func (r *Replica) openWitnessing(cfg Config, credentials place.Credentials) {
	r.witnesses = &witnessing.Service{
		Chain: r.chain, Credentials: credentials, ListFile: filepath.Join(cfg.Credentials, witness.ListFile),
		BlockTime: r.blockTime, Env: cfg.Env, Applied: r.applied, Member: r.member, Log: r.log,
	}
	r.witnesses.Mount(r.forPeers)
}

// Vouch implements api.GateHandler.
func (r *Replica) Vouch(_ context.Context, request *api.VouchRequest) (*api.VouchResponse, error) {
	var signature chain.Signature
	if len(request.Signature) != len(signature) {
		return nil, connect.NewError(connect.CodePermissionDenied, witnessing.ErrNotTheAuthority)
	}
	switch err := r.witnesses.Vouch(chain.Signature(request.Signature)); {
	case errors.Is(err, witnessing.ErrNoOpenWait):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case err != nil:
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	return &api.VouchResponse{}, nil
}
