package query

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// lookupsPerTurn take about a millisecond.
const lookupsPerTurn = 8

// Lookup implements api.LedgerHandler.
func (q *Service) Lookup(ctx context.Context, request *api.LookupRequest) (*api.LookupResponse, error) {
	if err := CheckBatch("references or keys", max(len(request.References), len(request.Keys))); err != nil {
		return nil, err
	}
	if max(len(request.References), len(request.Keys)) >= lookupsPerTurn { // One payment's references cost no more than any query.
		daemon.Dear(ctx)
	}
	sender, err := parseSender(request.Sender)
	if err != nil && len(request.References) > 0 {
		return nil, err
	}
	var now forecast.View
	var asset ledger.Asset
	if err := q.readAsset(ctx, request.Asset, func(l *ledger.Ledger, a ledger.Asset) { now, asset = q.forecast(l), a }); err != nil {
		return nil, err
	}
	answer := &api.LookupResponse{Height: now.Head.Height, Replaced: map[string]string{}, Asset: api.NewDenomination(asset.Denomination)}
	for i := range max(len(request.References), len(request.Keys)) {
		var err error
		if i%lookupsPerTurn == lookupsPerTurn-1 {
			err = daemon.Aside(ctx, ctx.Err)
		}
		if err == nil && i < len(request.References) {
			err = q.lookUpMove(now, sender, request.References[i], answer)
		}
		if err == nil && i < len(request.Keys) {
			err = q.lookUpKey(request.Keys[i], asset.Number, answer)
		}
		if err != nil {
			return nil, err
		}
	}
	return answer, nil
}

func (q *Service) lookUpMove(now forecast.View, sender chain.Key, asked string, answer *api.LookupResponse) error {
	reference, err := parseReference(asked)
	if err != nil {
		return err
	}
	m, found, err := q.References.Find(sender, reference, now.Head.Height)
	if by, ok := q.Replaced.Find(sender, reference); ok {
		answer.Replaced[asked] = by.String()
	}
	if !found || m.Height > now.Head.Height {
		return err
	}
	described, err := q.describeMove(now, m)
	answer.Moves = append(answer.Moves, described)
	return err
}

// lookUpKey may see a later block than the answer's. No account is ever closed, so a key that has none had none then.
func (q *Service) lookUpKey(address string, asset chain.AssetNumber, answer *api.LookupResponse) error {
	key, err := ParseKey(address)
	q.Applied.Look(func(l *ledger.Ledger) {
		if _, ok := l.Account(key); !ok {
			answer.UnknownKeys = append(answer.UnknownKeys, address)
		}
		if _, ok := l.Purse(key, asset); !ok && asset != 0 {
			answer.KeysWithoutPurse = append(answer.KeysWithoutPurse, address)
		}
	})
	return err
}
