package load

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Streamed answers come sooner, so they would loosen the limits of every scenario that was written for whole batches.
func TestOnlyTheMixsGatewaysStreamTheirAnswers(t *testing.T) {
	for want, phase := range map[string]Phase{api.LedgerSubmitBatchProcedure: {PerS: 1}, api.LedgerSubmitEachProcedure: {PerS: 1, MovesPerS: 1}} {
		ctx, called := context.WithCancelCause(t.Context())
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, api.LedgerSubmitProcedure) {
				called(procedure(r.URL.Path))
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		c, err := client.Dial([]string{replica.URL})
		if err != nil {
			t.Fatal(err)
		}
		batch := []chain.Envelope{{Moves: []chain.Move{chain.Withdraw{Amount: 1}}}}
		err = newGateway(c, Config{Phases: []Phase{phase}}).send(ctx, batch, func(int, chain.Receipt) { t.Error("a move is answered") })
		if got := context.Cause(ctx); err == nil || got != procedure(want) { //nolint:errorlint // It is not wrapped.
			t.Errorf("under %+v it calls %v, and ends with %v", phase, got, err)
		}
		c.Close()
		replica.Close()
	}
}

type procedure string

func (p procedure) Error() string { return string(p) }
