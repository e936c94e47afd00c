package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// archivedWorld also serves the epochs that its ledger has recorded, and so forgotten.
type archivedWorld struct {
	servedWorld
	epochs map[uint64]*api.EpochResponse
}

func (a archivedWorld) Epoch(ctx context.Context, r *api.EpochRequest) (*api.EpochResponse, error) {
	if said, ok := a.epochs[r.Number]; ok {
		return &api.EpochResponse{Height: a.world.ledger.Height(), Epoch: said.Epoch}, nil
	}
	return a.servedWorld.Epoch(ctx, r)
}

// Follow sends only so many blocks as an epoch has, since the whole stream is held in memory.
func (a archivedWorld) Follow(ctx context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	w := *a.world
	w.blocks = w.blocks[:min(int(r.From)+20, len(w.blocks))]
	return servedWorld{world: &w}.Follow(ctx, r, stream)
}

func (a archivedWorld) Application(context.Context, *api.ApplicationRequest) (*api.ApplicationResponse, error) {
	return &api.ApplicationResponse{Height: a.world.ledger.Height(), Application: &api.Application{Id: a.world.ledger.ApplicationAt(1).ID.String(), Number: 1}}, nil
}

func (a archivedWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, a, keptParts{world: a.world})
}

// In a few epochs of a long history, Alice calls an application that pays Bob. The wallet and the explorer show only one page.
func TestOnePageOfAFeedSpansAllTheEpochsThatLeftItsAccountAlone(t *testing.T) { // bug 3120
	const epochs = 300
	paying := []uint64{16, 33}
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newWorldOf(t, guest.Kernel(), withKernel)
		archive := archivedWorld{servedWorld{world: w}, map[uint64]*api.EpochResponse{}}
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: archive}))
		w.must(err)
		newProvider := func(dir string) *process {
			p := &process{genesis: w.genesis, ledger: ledger, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs}}
			p.verdicts.dir = filepath.Join(dir, verdictsDir)
			return p
		}
		running := newProvider(dirs[0])
		s := started(&session{process: running, book: market.NewBook(0), executor: w.executor(w.block(alice), w.start)})
		catchUp := func() {
			for _, b := range w.blocks[s.executor.height:] {
				w.must(s.take(t.Context(), b))
			}
		}
		var calls []*api.Event // Alice's, as the ledger lists them
		for number := uint64(1); number <= epochs; number++ {
			var move chain.Move = chain.Transfer{To: alice, Amount: 1}
			if number == 1 {
				move = chain.Deploy{Image: string(forwarder()), Room: chain.Room{MaxFee: 100}}
			} else if slices.Contains(paying, number) {
				move = chain.Call{App: w.ledger.ApplicationAt(1).ID, Allowance: 10_000, Limit: 30}
			}
			if b := w.block(alice, move); move.Kind() == chain.KindCall {
				calls = append(calls, &api.Event{
					Cursor: api.Position{Height: b.Height}.Cursor(), At: &api.Moment{Height: b.Height}, Kind: api.EventKind_EVENT_KIND_OTHER,
					Move: &api.Move{Message: &api.MessageID{Epoch: number, Number: 1}},
				})
			}
			for s.executor.open.number == number {
				w.block(alice)
				catchUp()
			}
			w.block(seated, overlay.BlankClaim(w.genesis.Constants, number, s.executor.closed().end.Root()))
			w.confirm()
			archive.epochs[number], _ = archive.Epoch(t.Context(), &api.EpochRequest{Number: number})
			w.record = number
			w.block(alice)
		}
		catchUp()

		// This one has lost its disk, and executes the old epochs again.
		wiped, cursor := newProvider(dirs[1]), &audit.Cursor{End: w.start}
		for cursor.Epoch < epochs {
			w.must(past{wiped, ledger}.advance(t.Context(), cursor, view{}))
		}

		// Neither the check of histories nor a restart, which both begin within spans, may take the lists away (bug 5043).
		running.unwritten.Flush(time.Hour)
		again := &audit.Cursor{End: w.start}
		for again.Epoch < epochs {
			running.carried.take(again.End)
			w.must(past{running, ledger}.advance(t.Context(), again, running.current()))
		}

		// This one has yet to execute the epochs that paid Bob (bug 5040).
		behind := watcher{process: newProvider(dirs[2]), feeds: ledger}
		behind.keepEpoch(s.executor.closed())
		for request, pages := (&api.FeedRequest{NewestFirst: true}), 0; ; pages++ {
			page := &api.FeedResponse{Height: w.ledger.Height(), Floor: 1, Cursor: "0"}
			if err := behind.addChanges(t.Context(), running.current(), request, 1, page); err != nil && pages > 0 {
				break
			} else if err != nil || !page.More || pages > 0 {
				t.Fatalf("page %d of a watcher that lacks Bob's payments is %v, with the error %v", pages, page, err)
			}
			request.Cursor = page.Cursor
		}

		for name, p := range map[string]*process{"running": running, "wiped": wiped} {
			p.unwritten.Flush(time.Hour)
			for _, newestFirst := range []bool{false, true} {
				for account, want := range [][]uint64{{0, 30, 0, 30}, {20, 0, 20, 0}, nil} {
					height := w.ledger.Height()
					page := &api.FeedResponse{Height: height, Floor: 1, Cursor: api.Position{Height: height, Index: api.EndOfBlock}.Cursor()}
					if newestFirst {
						page.Cursor = "0"
					}
					for _, e := range calls {
						if e.Sent = 0; account == 0 {
							page.Events = append(page.Events, e)
						}
					}
					request := &api.FeedRequest{NewestFirst: newestFirst}
					w.must(watcher{process: p, feeds: ledger}.addChanges(t.Context(), running.current(), request, chain.Account(account), page))
					var got []uint64
					for _, e := range page.Events {
						got = append(got, e.Received, e.Sent)
					}
					if page.More || !slices.Equal(got, want) {
						t.Errorf("%s, newest first %t: account %d received and sent %v, and more is %t", name, newestFirst, account, got, page.More)
					}
				}
			}
		}

		// After a restore, epoch 48 may have its old inbox and end, though Bob is now paid in epoch 33.
		lost, said := epochVerdicts{bundled: true, traced: true}, archive.epochs[48].Epoch
		w.must(errors.Join(lost.end.UnmarshalText([]byte(said.End)), lost.inbox.UnmarshalText([]byte(said.Inbox))))
		for blockTime, believed := range map[int64]bool{0: true, 999: false} {
			lost.changes = []change{{account: listEntry(len(spanLengths)-1, wholeList), height: said.Closed, time: blockTime}}
			wiped.held.epochs[48] = lost
			if got := (watcher{process: wiped, feeds: ledger}).isQuiet(t.Context(), running.current(), 1, len(spanLengths)-1, 48); got != believed {
				t.Errorf("an empty list whose block has the time %d is believed: %t", blockTime, got)
			}
		}
	})
}
