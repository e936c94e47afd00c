package references

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

func TestTheRetentionOfAMajority(t *testing.T) {
	const own, long = 5, 100
	for _, c := range []struct {
		replicas    int
		heard       []uint64
		least, most uint64
	}{
		{1, nil, own, own},
		{2, []uint64{9}, own, own},
		{3, nil, 0, long},
		{3, []uint64{9}, own, 9},
		{4, []uint64{9, 9, 1}, own, own},
		{5, []uint64{own, own}, own, own},
		{5, []uint64{9, 8, 7, 1}, 7, 7},
	} {
		p := retentions{}
		for i, blocks := range c.heard {
			p[consensus.ID(i)] = blocks
		}
		if least, most := p.ofMajority(c.replicas, own, 0), p.ofMajority(c.replicas, own, long); least != c.least || most != c.most {
			t.Errorf("%+v: it lies between %d and %d", c, least, most)
		}
	}
}

// A replica that has just started can serve before its peers have said what they keep (bug 1061).
func TestAStartDoesNotShortenTheStatedMemoryOfReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := replicatest.Genesis(t, replicatest.Constants())
		r, kept := &Index{Applied: replicatest.Open(t, vfs.NewMem(), g), Constants: g.Constants, Replicas: 5, Patience: 4 * time.Second}, applied.DefaultRetention.Span(g.Constants)
		r.retentions.hear(2, answer{blocks: kept})
		if stated, err := r.Remembered(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with one peer's word it gives %d, %v", stated, err)
		}
		time.AfterFunc(time.Second, func() { r.retentions.hear(3, answer{blocks: kept}) })
		if stated, err := r.Remembered(t.Context()); err != nil || stated != kept {
			t.Errorf("it gives %d, %v, and every replica keeps %d blocks", stated, err, kept)
		}
	})
}

// A majority has spoken, but the last two peers decide the answer (bug 2043).
func TestTheStatedMemoryWaitsForEachPeerThatCouldChangeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := replicatest.Genesis(t, replicatest.Constants())
		r, kept := &Index{Applied: replicatest.Open(t, vfs.NewMem(), g), Constants: g.Constants, Replicas: 5, Patience: 4 * time.Second}, applied.DefaultRetention.Span(g.Constants)
		r.retentions.hear(2, answer{blocks: 1})
		r.retentions.hear(3, answer{blocks: 1})
		time.AfterFunc(time.Second, func() {
			r.retentions.hear(4, answer{blocks: kept})
			r.retentions.hear(5, answer{blocks: kept})
		})
		if stated, err := r.Remembered(t.Context()); stated != kept || err != nil {
			t.Errorf("it gives %d blocks of %d: %v", stated, kept, err)
		}
	})
}

// A paused replica wakes with its peers' old words, and may get a move before it has asked them again (bug 5020).
func TestAWordShortensNoSearchOnceTheChainHasMovedOn(t *testing.T) {
	g := replicatest.Genesis(t, replicatest.Constants())
	r, lifetime := &Index{Applied: replicatest.Open(t, vfs.NewMem(), g), Constants: g.Constants, Replicas: 3}, g.Constants.MoveLifetime
	r.retentions.hear(2, answer{asked: 1000, blocks: 2 * lifetime})
	r.retentions.hear(3, answer{asked: 1000, blocks: 2 * lifetime})
	if searched := r.Searched(1000 + lifetime - 1); searched != 2*lifetime {
		t.Errorf("on fresh words it searches %d blocks", searched)
	}
	if searched := r.Searched(1000 + lifetime); searched != applied.DefaultRetention.Span(g.Constants) {
		t.Errorf("on old words it searches only %d blocks", searched)
	}
}
