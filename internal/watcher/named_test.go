package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

var firstMove, laterMove, lostMove, prunedMove = chain.MoveID{1}.String(), chain.MoveID{2}.String(), chain.MoveID{3}.String(), chain.MoveID{4}.String()

// namingWorld is a servedWorld that finds those moves.
type namingWorld struct{ servedWorld }

func (n namingWorld) Move(_ context.Context, r *api.MoveRequest) (*api.MoveResponse, error) {
	answer := &api.MoveResponse{Height: n.world.ledger.Height()}
	if number, saved := map[string]uint32{firstMove: 0, laterMove: 1}[r.Id]; saved {
		answer.Move = &api.Move{Message: &api.MessageID{Epoch: 1, Number: number}}
	} else if r.Id == prunedMove {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	return answer, nil
}

func (n namingWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, n, keptParts{world: n.world})
}

func TestAWatcherGivesNoVerdictOrResultForAMoveThatIsNotInItsPlace(t *testing.T) { // bug 5013
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.block(alice, selling(60))
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: namingWorld{servedWorld{world: w}}}))
		w.must(err)
		defer time.Sleep(time.Minute) // The probes end by themselves.
		p := &process{genesis: w.genesis, chain: w.genesis.ID(), ledger: ledger, log: slog.New(slog.DiscardHandler), fresh: freshness{wanted: make(chan struct{}, 1)}}
		started(&session{process: p, book: market.NewBook(0), executor: w.executor(w.blocks[0], w.start)}).publish()
		time.AfterFunc(time.Millisecond, func() { p.fresh.keepAsking(t.Context(), ledger, p.callPatience()) })

		watcher := newWatcher(p)
		for _, c := range []struct {
			name, move string
			number     uint32
			refusal    connect.Code
		}{
			{"the move that is there", firstMove, 0, 0},
			{"a bare place", "", 0, 0},
			{"a move that is lost", lostMove, 0, connect.CodeAborted},
			{"one that is lost, and whose place is still empty", lostMove, 5, connect.CodeAborted},
			{"one that is saved elsewhere", laterMove, 0, connect.CodeAborted},
			{"one that is pruned or lost", prunedMove, 0, connect.CodeOutOfRange},
			{"no id", "x", 0, connect.CodeInvalidArgument},
		} {
			m := &api.MessageID{Chain: p.chain.String(), Epoch: 1, Number: c.number, Move: c.move}
			verdict, err := watcher.Verdict(t.Context(), m)
			_, resultErr := watcher.Result(t.Context(), m)
			if c.refusal == 0 && (!verdict.GetAccepted() || resultErr != nil) || c.refusal != 0 && (connect.CodeOf(err) != c.refusal || connect.CodeOf(resultErr) != c.refusal) {
				t.Errorf("for %s it answers %v, %v, and for the result %v", c.name, verdict, err, resultErr)
			}
		}
	})
}
