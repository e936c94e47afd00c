package wallet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

const judgedRows = 1000

// judging is a watcher of an account whose n'th withdrawal has the id n, and is message n.
type judging struct {
	api.UnimplementedWatcherHandler
	rejects uint32
	noFeed  bool
	newer   int // Its feed has so many withdrawals after the rows.
	calls   atomic.Int64
}

func (j *judging) verdict(n uint32) *api.VerdictResponse {
	if n == j.rejects {
		return api.NewVerdict(abi.Overdraft, 1, false)
	}
	return api.NewVerdict(abi.Accepted, 1, false)
}

func (j *judging) Verdict(_ context.Context, m *api.MessageID) (*api.VerdictResponse, error) {
	j.calls.Add(1)
	return j.verdict(m.Number), nil
}

func (j *judging) Feed(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	if j.calls.Add(1); j.noFeed || !r.NewestFirst {
		return nil, errors.New("no feed")
	}
	n, err := strconv.Atoi(r.Cursor)
	if err != nil {
		n = judgedRows + j.newer
	}
	page := new(api.FeedResponse)
	for ; n > 0 && len(page.Events) < 100; n-- {
		page.Events = append(page.Events, &api.Event{
			Kind: api.EventKind_EVENT_KIND_WITHDRAWAL, At: &api.Moment{Height: uint64(n)}, Move: &api.Move{Id: fmt.Sprint(n)}, Verdict: j.verdict(uint32(n)),
		})
	}
	page.Cursor, page.More = fmt.Sprint(n), n > 0
	return page, nil
}

func TestALongPayoutIsJudgedByThePageAndNoWatchersObjectionIsMissed(t *testing.T) {
	needs.RealClock(t)
	for name, c := range map[string]struct {
		second    *judging
		mostCalls int64
	}{
		"both have feeds":    {&judging{rejects: 700}, 13},
		"one has none":       {&judging{rejects: 700, noFeed: true}, judgedRows + 2},
		"a feed that is far": {&judging{rejects: 700, newer: 1 << 30}, judgedRows + judgedRows/verdictsAtOnce + 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := Wallet{Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Timeout: time.Minute}
			for _, j := range []*judging{{rejects: 30}, c.second} {
				_, handler := api.NewWatcherHandler(j)
				server := httptest.NewServer(handler)
				defer server.Close()
				w.Watchers = append(w.Watchers, client.DialWatcher(server.URL))
			}
			var rows []*RowResult
			for n := 1; n <= judgedRows; n++ {
				rows = append(rows, &RowResult{Row: n, ID: fmt.Sprint(n), Height: uint64(n), Result: rowSaved, message: &api.MessageID{Epoch: 1, Number: uint32(n)}})
			}
			err := w.judgeRows(t.Context(), rows)
			var doubted []int
			for _, r := range rows {
				if r.Why != "" {
					doubted = append(doubted, r.Row)
				}
			}
			if calls := c.second.calls.Load(); err != nil || !slices.Equal(doubted, []int{30, 700}) || calls > c.mostCalls {
				t.Errorf("after %d calls it doubts the rows %v, and returns %v", calls, doubted, err)
			}
		})
	}
}
