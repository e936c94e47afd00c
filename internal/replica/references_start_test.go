package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// A replica that has just started can serve before its peers have said what they keep.
func TestAStartDoesNotShortenTheStatedMemoryOfReferences(t *testing.T) {
	bug := known.Bug(t, 1061)
	g := testGenesis(t, testConstants())
	r := &Replica{applied: replicatest.Open(t, vfs.NewMem(), g), constants: g.Constants, replicas: 5}
	if stated, kept := r.referenceBlocks(0), applied.DefaultRetention.Span(g.Constants); stated != kept {
		bug.Errorf("it states %d blocks, and every replica keeps %d", stated, kept)
	}
}
