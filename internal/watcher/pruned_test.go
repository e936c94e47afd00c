package watcher

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// forgetfulWorld also forgets the epochs of the blocks that it has pruned, as a continuous chain's replica does.
type forgetfulWorld struct{ servedWorld }

func (s forgetfulWorld) Epoch(ctx context.Context, r *api.EpochRequest) (*api.EpochResponse, error) {
	if e, _ := s.world.ledger.Epoch(r.Number); e.ConfirmedAt > 0 && e.ConfirmedAt < s.world.floor {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	return s.servedWorld.Epoch(ctx, r)
}

func (s forgetfulWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, s, keptParts{world: s.world, olderElsewhere: true})
}

// Bug 2104.
func TestPrunedEpochsStopNoFeedAndMakeNoWatcherBusy(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newWorld(t)
		state := w.start
		for range 6 {
			w.floor = w.ledger.Height()
			state = w.recordEpoch(state, false)
		}
		p, _ := providerOf(w)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: forgetfulWorld{servedWorld{world: w}}}))
		w.must(err)
		p.ledger, p.verdicts.dir = ledger, dir
		started(&session{process: p, book: market.NewBook(0), executor: w.executor(w.block(alice), state)}).publish()
		v, watching := p.current(), newWatcher(p)
		for cursor, newestFirst := range map[uint64]bool{v.height: false, w.floor - 1: true} {
			page := &api.FeedResponse{Height: v.height, Floor: w.floor, Cursor: fmt.Sprint(cursor)}
			if err := watching.addChanges(t.Context(), v, &api.FeedRequest{NewestFirst: newestFirst}, 1, page); err != nil || page.More {
				t.Errorf("a feed that ends at %d becomes %v: %v", cursor, page, err)
			}
		}
		if _, err := watching.verdict(t.Context(), v, &api.MessageID{Epoch: 1}); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("of a pruned epoch it says %v", err)
		}
	})
}

// The open epoch has the built-in guest, and the one before had another (bug 2107).
func TestAResultOutlastsItsGuest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.firstEpoch()
		e := w.executor(w.block(alice), w.start)
		e.traced, e.pending[0].changes = true, []change{{account: resultAccount(0), Delta: tracer.Delta{Gain: 1}}, {account: resultAccount(0), Delta: tracer.Delta{Gain: 'x'}}}
		p, _ := providerOf(w)
		started(&session{process: p, book: market.NewBook(0), executor: e}).publish()
		go p.fresh.keepAsking(t.Context(), p.ledger, p.callPatience())
		if answer, err := newWatcher(p).Result(t.Context(), &api.MessageID{Chain: p.chain.String(), Epoch: 1}); string(answer.GetResult()) != "x" {
			t.Errorf("it answers %v, %v", answer, err)
		}
	})
}

// Bug 2174.
func TestALostHistorysFileHidesNoBundledVerdict(t *testing.T) {
	w, files := &world{T: t}, verdictFiles{dir: t.TempDir()}
	lost, kept := files.endingIn(chain.StateRoot{1}), files.endingIn(chain.StateRoot{2})
	w.must(lost.write(3, []byte{abi.Accepted}))
	statuses := make([]byte, sectionStatuses+1)
	statuses[0], statuses[sectionStatuses] = abi.Overdraft, abi.Overdraft
	w.must(kept.addToBundle(files.env.Disk(), 3, statuses))
	for _, message := range []uint32{0, sectionStatuses} {
		if status, err := kept.read(3, message); status != abi.Overdraft {
			t.Errorf("message %d has the status %d: %v", message, status, err)
		}
	}
}
