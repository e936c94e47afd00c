package golden

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func forEachRelease(t *testing.T, test func(*testing.T, Stored)) { forEach(t, Releases, test) }

func forEach(t *testing.T, releases []Release, test func(*testing.T, Stored)) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			test(t, release.Unpack(t))
		})
	}
}

// replay fails unless today's rules give each stored block its stored hash and bytes, and each stored snapshot too.
func replay(t *testing.T, s Stored) (l *ledger.Ledger, kinds map[chain.Kind]bool, sales, returns int) {
	g, err := genesisdir.Read(s.Path("cluster/genesis"))
	must(t, err)
	if chain.Hash(g.ID()) != s.Chain {
		t.Fatalf("the chain's id was %s, and is now %s", s.Chain, g.ID())
	}
	l, err = ledger.New(g, judge.Check)
	must(t, err)
	snapshots := map[uint64][]byte{}
	for _, data := range []string{"backup", "cluster/replica1/data", "cluster/replica2/data", "cluster/replica3/data", "cluster/replica4/data"} {
		found, err := archive.FilesIn(vfs.Default, s.Path(data, "archive"), g.ID()).Snapshots()
		if err != nil || len(found) == 0 {
			t.Fatalf("%s has %d snapshots: %v", data, len(found), err)
		}
		for _, snapshot := range found {
			snapshots[snapshot.Height] = snapshot.Encoded
		}
	}

	files, kinds := archive.FilesIn(vfs.Default, s.Path("cluster/replica1/data/archive"), g.ID()), map[chain.Kind]bool{}
	for height := uint64(1); height <= s.Height; height++ {
		stored, raw, err := files.Block(height)
		must(t, err)
		made, err := l.Execute(stored.Header, stored.Entries)
		must(t, err)
		if !bytes.Equal(made.Encode(), raw.Encoded) {
			t.Fatalf("block %d has other bytes than were stored", height)
		}
		for _, e := range made.Entries {
			kinds[e.Move.Kind()] = true
		}
		sales, returns = sales+len(made.Outcome.Sales), returns+len(made.Outcome.Returns)
		if snapshot, ok := snapshots[height]; ok {
			if !bytes.Equal(l.Snapshot(), snapshot) {
				t.Fatalf("the snapshot after block %d has other bytes than were stored", height)
			}
			must(t, l.Restore(snapshot)) // The rest of the replay shows that it was read whole.
		}
	}
	return l, kinds, sales, returns
}

func TestGoldenBlocksAndSnapshotsAreReproduced(t *testing.T) {
	forEachRelease(t, func(t *testing.T, s Stored) {
		l, kinds, sales, returns := replay(t, s)
		if len(kinds) != int(chain.KindPayPage) || sales == 0 || returns == 0 || l.Game() == nil {
			t.Errorf("the chain has kinds %v, %d sales and %d returns, and ends in a game: %t", kinds, sales, returns, l.Game() != nil)
		}
	})
}

func TestGoldenContinuousBlocksAndSnapshotsAreReproduced(t *testing.T) {
	forEach(t, []Release{Swap, BuiltIn, SwapOfEdition4, BuiltInOfEdition4}, func(t *testing.T, s Stored) {
		l, kinds, sales, _ := replay(t, s)
		if held := s.Release == BuiltInOfEdition4; kinds[chain.KindHold] != held {
			t.Errorf("the chain has a hold: %t", !held)
		}
		if !kinds[chain.KindAmend] || sales == 0 || l.Game() == nil {
			t.Errorf("the chain has kinds %v and %d sales, and ends in a game: %t", kinds, sales, l.Game() != nil)
		}
	})
}
