package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

const (
	// mostGatherings bounds the work that one replica's callers can give to the others, whose peers' ports time nobody.
	mostGatherings = 16
	maxAttestation = 256 << 10
	gatherPatience = 3 * time.Second
)

// gatherings holds a token for each call of Attest that is asking the peers.
var gatherings = make(chan struct{}, mostGatherings)

// Attest implements api.LedgerHandler.
func (r *Replica) Attest(ctx context.Context, request *api.AttestRequest) (*api.AttestResponse, error) {
	answer, err := r.attest(ctx, request)
	if err != nil || answer.Receipt == nil || !request.Majority {
		return answer, err
	}
	return answer, daemon.Aside(ctx, func() error { return r.gather(ctx, &api.AttestRequest{About: request.About}, answer.Receipt) })
}

// gather asks every peer once, and adds their signatures to this replica's until they are a majority.
func (r *Replica) gather(ctx context.Context, request *api.AttestRequest, signed *api.SignedReceipt) error {
	// It queues, since a client takes a refusal for a failure of the replica, and begins all its calls anew at the next.
	select {
	case gatherings <- struct{}{}:
		defer func() { <-gatherings }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	type reply struct {
		*api.SignedReceipt
		err error
	}
	peers := r.member.Peers()
	replies := make(chan reply, len(peers.IDs))
	for _, id := range peers.IDs {
		go func() {
			answer, err := api.NewLedgerClient(peers.Client, id.URL(), connect.WithReadMaxBytes(maxAttestation)).Attest(ctx, request)
			replies <- reply{answer.GetReceipt(), err}
		}()
	}
	for failures, pruned := 0, 0; len(signed.Signatures) <= r.replicas/2; {
		theirs := <-replies
		for _, c := range theirs.GetRoster() {
			if !slices.ContainsFunc(signed.Roster, func(known *api.Certificate) bool { return proto.Equal(known, c) }) {
				signed.Roster = append(signed.Roster, c)
			}
		}
		if maps.Equal(theirs.GetStatement(), signed.Statement) {
			signed.Signatures = append(signed.Signatures, theirs.Signatures...)
			continue
		}
		if failures++; connect.CodeOf(theirs.err) == connect.CodeOutOfRange {
			pruned++
		}
		switch {
		case r.replicas-pruned <= r.replicas/2:
			return connect.NewError(connect.CodeOutOfRange, errors.New("too many replicas have pruned those blocks for a majority to sign"))
		case failures+len(signed.Signatures) == r.replicas: // The fact may have moved on between two answers.
			return connect.NewError(connect.CodeUnavailable, errors.New("no majority of the replicas has signed; ask again"))
		}
	}
	return nil
}
