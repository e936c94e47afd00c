package upkeep

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Vouch signs that the last outage which a status shows has lost no block, and returns once the ledger has ended its wait.
func Vouch(ctx context.Context, ledger *client.Client, authority crypto.Signer, seen *api.StatusResponse) error {
	var incarnation chain.Hash
	if err := incarnation.UnmarshalText([]byte(seen.Witnessing.GetIncarnation())); err != nil {
		return fmt.Errorf("reading the ledger's status: %w", err)
	}
	signature, err := signer.Sign(authority, chain.Incarnation(incarnation).ToSign(seen.ChainID()))
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	for {
		refusals := tellEach(ctx, ledger, &api.VouchRequest{Signature: signature[:]})
		wait.For(ctx, askPause)
		switch now, err := ledger.Status(ctx); {
		case err != nil:
			return fmt.Errorf("the wait may still end, unless there is another outage: %w", errors.Join(err, refusals))
		case now.Witnessing.GetFirm():
			return errors.New("the ledger has learnt meanwhile that it was restored, so it serves the whole wait")
		case now.Witnessing.GetWaitTicks() == 0:
			return nil
		case now.Witnessing.Incarnation != seen.Witnessing.Incarnation:
			return errors.New("there has been another outage, or a change of the witnesses, since that was signed; run this again")
		}
	}
}

// tellEach tells every replica that can be reached, since any of them may lead.
func tellEach(ctx context.Context, ledger *client.Client, request *api.VouchRequest) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	var telling sync.WaitGroup
	refusals := make([]error, ledger.Len())
	for i, gate := range ledger.Gates() {
		telling.Go(func() { _, refusals[i] = gate.Vouch(ctx, request) })
	}
	telling.Wait()
	return errors.Join(refusals...)
}
