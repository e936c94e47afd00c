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
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// advised has the sizes of disk that the runbook asks for.
var advised = map[float64]chain.Constants{4750e9: chain.ReferenceContinuousOf(chain.KnownRules), 880e9: chain.Reference()}

// formatted is a disk with the defaults of ext4, on which the archive holds some bytes.
func formatted(size, held float64) *measure {
	return &measure{DiskUsage: vfs.DiskUsage{TotalBytes: uint64(0.984 * size), AvailBytes: uint64(max(0.933*size-held, 0))}, held: held, at: time.Now()}
}

func guardOf(c chain.Constants) *Guard {
	g := &Guard{Replicas: 1, Log: slog.New(slog.DiscardHandler), states: map[int]state{}, tight: map[int]state{}}
	g.SetNeeds(Needs{
		Rations:  archive.RationsOf(c),
		ForGames: archive.SettlingBytes(c), ForExodus: archive.ExodusBytes(),
		Needed: applied.DefaultRetention.NeededBytes(c), ForRations: applied.DefaultRetention.RationBytes(c),
	})
	return g
}

func (g *Guard) see(m *measure) {
	g.own.Store(m)
	g.note(0, g.ownState(), g.ownTightness())
}

// Bug 2067. For three retentions an attacker fills every block as far as he is let, beside a tenth of the longest games.
func TestTheAdvisedDiskHoldsFullBlocksForTheDefaultRetention(t *testing.T) {
	for size, c := range advised {
		for _, accounts := range []int{0, 500_000, abi.MaxAccounts} {
			synctest.Test(t, func(t *testing.T) { stuffBlocks(t, c, size, accounts, 0.1, t.Errorf) })
		}
	}
}

func TestTheAdvisedDiskHoldsFullBlocksBesideAllTheLongestGames(t *testing.T) {
	bug := known.Bug(t, 2067)
	for size, c := range advised {
		synctest.Test(t, func(t *testing.T) { stuffBlocks(t, c, size, abi.MaxAccounts, 1, bug.Errorf) })
	}
}

func TestTwiceTheAdvisedDiskHoldsFullBlocksBesideAllTheLongestGames(t *testing.T) { // bug 2067
	for size, c := range advised {
		synctest.Test(t, func(t *testing.T) { stuffBlocks(t, c, 2*size, abi.MaxAccounts, 1, t.Errorf) })
	}
}

func TestADiskWithRoomIsNotRationed(t *testing.T) { // bug 2483
	reference, devnet := chain.ReferenceContinuousOf(chain.KnownRules), chain.ReferenceContinuous()
	devnet.BlockTime /= 8
	const steadyMonth = 2586 * 30 * 86400 * 380 // the rules' steady rate, of ordinary withdrawals
	for _, row := range []struct {
		c          chain.Constants
		size, held float64
		rationed   bool
	}{
		{reference, 4600e9, 0, false}, {reference, 4600e9, steadyMonth, false}, {reference, 4600e9, 3040e9, true},
		{chain.Reference(), 600e9, 200e9, false},
		{devnet, 20e9, 0, false}, {devnet, 100e9, 40e9, false}, {devnet, 100e9, 50e9, true}, {devnet, 1e9, 0, true},
	} {
		g := guardOf(row.c)
		if g.see(formatted(row.size, row.held)); (g.Ration(1, 1, 1800) != rates.Unrationed) != row.rationed {
			t.Errorf("with %.0f of %.0f GB used, rationing is not %t", row.held/1e9, row.size/1e9, row.rationed)
		}
	}
	g, shared := guardOf(devnet), formatted(1000e9, 800e9)
	shared.held = 0
	if g.see(shared); g.Rationing() {
		t.Error("an empty archive is rationed for the other files on its disk")
	}
}

func TestADiskIsJudgedByWhatTheArchiveCanUseOfIt(t *testing.T) { // bug 2484
	for size, c := range advised {
		g := guardOf(c)
		for _, held := range []float64{0, size / 2} {
			if g.warnIfTooSmall(formatted(size, held)) || !g.warnIfTooSmall(formatted(1.04*g.needs().Needed, held)) {
				t.Errorf("with %.0f GB held, a disk of %.0f GB is too small, or one of barely %.0f is not", held/1e9, size/1e9, g.needs().Needed/1e9)
			}
		}
	}
}

func stuffBlocks(t *testing.T, c chain.Constants, size float64, accounts int, ofGames float64, fail func(string, ...any)) {
	span, r, g := applied.DefaultRetention.Span(c), archive.RationsOf(c), guardOf(c)
	games := (archive.RationedBytes(c, span, ofGames)-archive.RationedBytes(c, 0, ofGames))/float64(span) - (r.Free+r.Paid)*r.Bytes
	kept, used, most := make([]float64, span), 0.0, 0.0
	lastFree, oldest := map[uint64]int{0: accounts}, uint64(0) // So many accounts last withdrew in each period.
	for height := uint64(1); height < 3*span; height++ {
		if height%16 == 1 {
			if g.see(formatted(size, used)); g.Refusing() {
				fail("with %d hostile accounts, users are refused at block %d, when %.0f of %.0f GB are used", accounts, height, used/1e9, size/1e9)
				return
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
	t.Logf("%+v, %d hostile accounts: at most %.0f GB were used, %.0f are asked for, and %.0f kept for rations", r, accounts, most/1e9, g.needs().Needed/1e9, g.needs().ForRations/1e9)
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
				Disk: diskOfSize{vfs.NewMem(), 1e12}, Held: func() uint64 { return 3e12 },
				Replicas: 3,
				Height:   func() uint64 { return height }, Log: slog.New(slog.DiscardHandler),
			}
			g.SetNeeds(Needs{ForRations: 2e12, Rations: archive.RationsOf(chain.ReferenceContinuous())})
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

func TestNoRationSlowsFreeWithdrawalsBelowTheirPromise(t *testing.T) { // bug 2482
	for _, c := range []chain.Constants{chain.Reference(), chain.ReferenceContinuous()} {
		if free := archive.RationsOf(c).Free; free < 256 {
			t.Errorf("with %d moves in a block, H hostile accounts delay a free withdrawal by H / %v blocks", c.BlockMoves, free)
		}
	}
}

func TestARestartOfEveryReplicaDoesNotRefillTheBuckets(t *testing.T) { // bug 2893
	const height = 100
	for name, after := range map[string]struct {
		height  uint64
		damaged bool
	}{"a restart": {height: height}, "a crash that lost blocks": {height: height - 50}, "a damaged file": {height, true}} {
		synctest.Test(t, func(t *testing.T) {
			disk := diskOfSize{vfs.NewMem(), 1e12}
			run := func(height uint64, meanwhile func(*Guard)) *Guard {
				g := &Guard{Disk: disk, Held: func() uint64 { return 3e12 }, Replicas: 1, Height: func() uint64 { return height }, Log: slog.New(slog.DiscardHandler)}
				g.SetNeeds(Needs{ForRations: 2e12, Rations: archive.RationsOf(chain.ReferenceContinuous())})
				ctx, cancel := context.WithTimeout(t.Context(), every+time.Second)
				defer cancel()
				time.AfterFunc(time.Second, func() { meanwhile(g) })
				if err := g.Run(ctx, peerport.Peers{}); err != nil {
					t.Fatal(err)
				}
				return g
			}
			var full rates.Ration
			want := run(height, func(g *Guard) {
				full = g.Ration(height, 1, 1800)
				g.Spend(height, full, rates.Ration{})
			}).Ration(height+1, 1, 1800)
			if after.height < height {
				want = rates.Ration{} // They are as empty as when they were stored.
			}
			if after.damaged {
				if want = full; storage.Write(disk, datadir.Ration, []byte("short")) != nil {
					t.Fatal("cannot damage the file")
				}
			}
			if got := run(after.height, func(*Guard) {}).Ration(after.height+1, 1, 1800); got != want {
				t.Errorf("after %s it gives %+v, and not %+v", name, got, want)
			}
		})
	}
}
