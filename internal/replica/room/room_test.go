package room

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
)

type diskOfSize struct {
	vfs.FS
	bytes uint64
}

func (d diskOfSize) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.bytes, TotalBytes: d.bytes}, nil
}

func TestAReplicaSaysOnceThatItsEmptyDiskIsTooSmall(t *testing.T) {
	for size, want := range map[uint64]int{600e9: 1, 7000e9: 0} {
		synctest.Test(t, func(t *testing.T) {
			var said bytes.Buffer
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			g := Guard{Disk: diskOfSize{vfs.NewMem(), size}, Replicas: 1, Log: slog.New(slog.NewTextHandler(&said, nil))}
			g.SetNeeds(Needs{Needed: applied.DefaultRetention.MostBytes(chain.Reference())})
			if err := g.Run(ctx, peerport.Peers{}); err != nil || g.Refusing() {
				t.Errorf("it ended with %v, and refusing is %t", err, g.Refusing())
			}
			if got := strings.Count(said.String(), "could fill this disk"); got != want {
				t.Errorf("with %d bytes it warned %d times", size, got)
			}
		})
	}
}

func TestUsersAreRefusedOnlyIfTheMajorityNeedsAShortDisk(t *testing.T) {
	for states, want := range map[[5]state]state{
		{full, short, roomy, roomy, roomy}:      roomy,
		{short, silent, roomy, roomy, roomy}:    roomy,
		{roomy, silent, silent, silent, silent}: roomy,
		{roomy, roomy, short, full, full}:       short,
		{roomy, roomy, full, silent, silent}:    full,
	} {
		if got := ofMajority(maps.Collect(slices.All(states[:])), 5); got != want {
			t.Errorf("%v count as %v", states, got)
		}
	}
}

func TestGamesKeepRoomForTheLogAndForACompaction(t *testing.T) { // bug 1422
	for _, m := range []measure{
		{DiskUsage: vfs.DiskUsage{TotalBytes: 1e9, AvailBytes: 200e6}},
		{DiskUsage: vfs.DiskUsage{TotalBytes: 4e12, AvailBytes: 60e9}, compaction: 60e9},
	} {
		synctest.Test(t, func(t *testing.T) {
			var g Guard
			m.at = time.Now()
			if g.own.Store(&m); g.ownState() != full {
				t.Errorf("users may go on filling %+v", m)
			}
		})
	}
}

// Bug 1502.
func TestFilesInMemoryHaveRoomForACompactionToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Guard
		g.own.Store(&measure{inMemory: true, at: time.Now(), compaction: 1})
		if got := g.ownState(); got != roomy {
			t.Errorf("its state is %d", got)
		}
	})
}

type failingDisk struct{ vfs.FS }

func (failingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, context.DeadlineExceeded
}

func TestADiskThatCannotBeMeasuredHasNoRoom(t *testing.T) { // bug 1841
	for _, disk := range []vfs.FS{failingDisk{vfs.NewMem()}, diskOfSize{FS: vfs.NewMem()}} {
		synctest.Test(t, func(t *testing.T) {
			var said bytes.Buffer
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			g := Guard{Disk: disk, Replicas: 1, Log: slog.New(slog.NewTextHandler(&said, nil))}
			if err := g.Run(ctx, peerport.Peers{}); err != nil || !g.RefusingWithdrawals() || strings.Count(said.String(), "cannot be measured") != 1 {
				t.Errorf("with a %T it ended with %v, refusing is %t, and it said %s", disk, err, g.RefusingWithdrawals(), &said)
			}
		})
	}
}

// fullMount has one directory on a full disk of its own. It has no directory of blocks yet.
type fullMount struct {
	vfs.FS
	dir string
}

func (d fullMount) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	switch {
	case path == d.dir:
		return vfs.DiskUsage{TotalBytes: 1e12}, nil
	case strings.HasSuffix(path, "blocks"):
		return vfs.DiskUsage{}, fs.ErrNotExist
	}
	return vfs.DiskUsage{TotalBytes: 1e12, AvailBytes: 1e12}, nil
}

func TestAStoreOnADiskOfItsOwnHasAReserveToo(t *testing.T) { // bug 2347
	for _, dir := range []string{"/other", "/data", "/data/archive", "/data/archive/blocks", "/data/archive/index", "/data/log", "/data/states"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			g := Guard{Disk: fullMount{vfs.NewMem(), dir}, Dir: "/data", Replicas: 1, Log: slog.New(slog.DiscardHandler)}
			if err := g.Run(ctx, peerport.Peers{}); err != nil || g.Refusing() != (dir != "/other") {
				t.Errorf("with %s full it ended with %v, and refusing is %t", dir, err, g.Refusing())
			}
		})
	}
}
