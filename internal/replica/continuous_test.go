package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestAReplicaDoesNotStartOnAContinuousChain(t *testing.T) {
	_, err := newReplica(1, slog.New(slog.DiscardHandler)).newLedger(&genesis.Genesis{Constants: chain.ReferenceContinuous()})
	if !errors.Is(err, ErrContinuous) {
		t.Fatalf("it says %v", err)
	}
}
