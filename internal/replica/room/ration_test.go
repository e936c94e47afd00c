package room

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// Bug 2067. For three retentions an attacker fills every block as far as he is let, beside the longest games.
func TestTheAdvisedDiskHoldsFullBlocksForTheDefaultRetention(t *testing.T) {
	for size, c := range map[float64]chain.Constants{4000e9: chain.ReferenceContinuous(), 600e9: chain.Reference()} {
		for _, accounts := range []int{0, 500_000, abi.MaxAccounts} {
			synctest.Test(t, func(t *testing.T) { stuffBlocks(t, c, size, accounts) })
		}
	}
}

func stuffBlocks(t *testing.T, c chain.Constants, size float64, accounts int) {
	span, r := applied.DefaultRetention.Span(c), archive.RationsOf(c)
	g := Guard{
		Replicas: 1, Log: slog.New(slog.DiscardHandler), states: map[int]state{}, tight: map[int]state{}, Rations: r,
		ForGames: archive.SettlingBytes(c), ForExodus: archive.ExodusBytes(), Needed: applied.DefaultRetention.NeededBytes(c),
	}
	games := (archive.RationedBytes(c, span)-archive.RationedBytes(c, 0))/float64(span) - (r.Free+r.Paid)*r.Bytes
	kept, used, most := make([]float64, span), 0.0, 0.0
	lastFree, oldest := map[uint64]int{0: accounts}, uint64(0) // So many accounts last withdrew in each period.
	for height := uint64(1); height < 3*span; height++ {
		if height%16 == 1 {
			g.own.Store(&measure{DiskUsage: vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(size - used)}, at: time.Now()})
			if g.note(0, g.ownState(), g.ownTightness()); g.Refusing() {
				t.Fatalf("with %d hostile accounts, users are refused at block %d, when %.0f of %.0f GB are used", accounts, height, used/1e9, size/1e9)
			}
		}
		period := 1 + height/c.EpochBlocks
		given := g.Ration(height, period, c.EpochBlocks)
		left, slots := given, int(c.BlockMoves)
		for ; oldest < period; oldest++ {
			n := min(lastFree[oldest], slots)
			if oldest > given.RestedSince {
				n = min(n, max(left.Free, 0))
			}
			lastFree[period], lastFree[oldest], left.Free, slots = lastFree[period]+n, lastFree[oldest]-n, left.Free-n, slots-n
			if lastFree[oldest] > 0 {
				break
			}
		}
		left.Paid -= min(slots, max(left.Paid, 0))
		g.Spend(height, given, left)
		bytes := games + float64(given.Free-left.Free+given.Paid-left.Paid)*r.Bytes
		used, kept[height%span] = used+bytes-kept[height%span], bytes
		most = max(most, used)
	}
	t.Logf("%+v, %d hostile accounts: at most %.0f GB were used, and %.0f are asked for", r, accounts, most/1e9, g.Needed/1e9)
}

func TestWhatARestoreHasUndoneIsNotCountedAsSpent(t *testing.T) {
	own, peers, undone := buckets{7, 20, 9}, buckets{8, 15, 30}, buckets{900, 950, 950}
	if got := own.merged(peers, 8); got != (buckets{8, 20, 30}) {
		t.Errorf("two that are current give %v", got)
	}
	if own.merged(undone, 8) != own || undone.merged(peers, 8) != peers {
		t.Error("a block that lies ahead has spent")
	}
}

type served struct{ *http.ServeMux }

func (s served) RoundTrip(request *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	s.ServeHTTP(answer, request)
	return answer.Result(), nil
}

func TestAnExodusFitsTheBucketsAndANewLeaderDoesNotRefillThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const height = 100
		run := func(peers peerport.Peers) *Guard {
			g := &Guard{
				Disk: diskOfSize{bytes: 1e12}, Replicas: 3, Needed: 2e12, Rations: archive.RationsOf(chain.ReferenceContinuous()),
				Height: func() uint64 { return height }, Log: slog.New(slog.DiscardHandler),
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := g.Run(ctx, peers); err != nil {
				t.Fatal(err)
			}
			return g
		}
		leader, mux := run(peerport.Peers{}), http.NewServeMux()
		given := leader.Ration(height, 1, 1800)
		if given == rates.Unrationed || min(given.Free, given.Paid) < 3_145_728 {
			t.Errorf("full buckets give %+v", given)
		}
		leader.Spend(height, given, rates.Ration{})
		leader.Mount(mux)
		heir := run(peerport.Peers{IDs: []peerport.ID{1}, Client: &http.Client{Transport: served{mux}}})
		if got := heir.Ration(height+1, 1, 1800); got != (rates.Ration{Free: 256, Paid: 128}) {
			t.Errorf("the next leader gives %+v", got)
		}
	})
}
