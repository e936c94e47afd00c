package attest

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

// A balance's proof costs every replica tens of milliseconds. So a replica gathers one at a time, and then rests
// for this many times as long as its own proof took, for each replica. All replicas' callers together then get a quarter of a core of each.
const restsPerProof = 4

// gatherings holds a token for each call of Attest that may ask the peers. Balances have their own, so that they hold up no other receipt.
type gatherings struct{ moves, balances chan struct{} }

func newGatherings() gatherings {
	return gatherings{make(chan struct{}, mostGatherings), make(chan struct{}, 1)}
}

// inTurn queues, since a client takes a refusal for a failure of the replica, and begins all its calls anew at the next.
// The token is given back only after a rest, which the caller does not wait for.
func inTurn(ctx context.Context, tokens chan struct{}, rest time.Duration, work func() error) error {
	select {
	case tokens <- struct{}{}:
		defer time.AfterFunc(rest, func() { <-tokens })
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Attest implements api.LedgerHandler.
func (a *Service) Attest(ctx context.Context, request *api.AttestRequest) (*api.AttestResponse, error) {
	answer, proving, err := a.attest(ctx, request)
	if err != nil || answer.Receipt == nil || !request.Majority {
		return answer, err
	}
	tokens := a.gatherings.moves
	if answer.Receipt.Proof != nil {
		tokens = a.gatherings.balances
	}
	gather := func() error {
		return a.gather(ctx, &api.AttestRequest{About: request.About, Asset: request.Asset}, answer.Receipt)
	}
	return answer, daemon.Aside(ctx, func() error { return inTurn(ctx, tokens, restsPerProof*time.Duration(a.Replicas)*proving, gather) })
}

// gather asks every peer once, and adds their signatures to this replica's until they are a majority.
func (a *Service) gather(ctx context.Context, request *api.AttestRequest, signed *api.SignedReceipt) error {
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	type reply struct {
		*api.SignedReceipt
		err error
	}
	peers := a.Member.Peers()
	replies := make(chan reply, len(peers.IDs))
	for _, id := range peers.IDs {
		go func() {
			answer, err := api.NewLedgerClient(peers.Client, id.URL(), connect.WithReadMaxBytes(maxAttestation)).Attest(ctx, request)
			replies <- reply{answer.GetReceipt(), err}
		}()
	}
	for awaited, pruned := len(peers.IDs), 0; len(signed.Signatures) <= a.Replicas/2; awaited-- {
		switch {
		case a.Replicas-pruned <= a.Replicas/2:
			return connect.NewError(connect.CodeOutOfRange, errors.New("too many replicas have pruned those blocks for a majority to sign"))
		case awaited == 0: // The fact may have moved on between two answers.
			return noMajority()
		}
		var theirs reply
		select {
		case theirs = <-replies:
		case <-ctx.Done():
			return noMajority()
		}
		for _, c := range theirs.GetRoster() {
			if !slices.ContainsFunc(signed.Roster, func(known *api.Certificate) bool { return proto.Equal(known, c) }) {
				signed.Roster = append(signed.Roster, c)
			}
		}
		if maps.Equal(theirs.GetStatement(), signed.Statement) {
			signed.Signatures = append(signed.Signatures, theirs.Signatures...)
		} else if connect.CodeOf(theirs.err) == connect.CodeOutOfRange {
			pruned++
		}
	}
	return nil
}

func noMajority() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("no majority of the replicas has signed; ask again"))
}
