package replica

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// A replica that has just started can serve before its peers have said what they keep (bug 1061).
func TestAStartDoesNotShortenTheStatedMemoryOfReferences(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := testGenesis(t, testConstants())
		r, kept := &Replica{applied: replicatest.Open(t, vfs.NewMem(), g), constants: g.Constants, replicas: 5}, applied.DefaultRetention.Span(g.Constants)
		r.retentions.hear(2, kept)
		if stated, err := r.referenceBlocks(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with one peer's word it gives %d, %v", stated, err)
		}
		time.AfterFunc(time.Second, func() { r.retentions.hear(3, kept) })
		if stated, err := r.referenceBlocks(t.Context()); err != nil || stated != kept {
			t.Errorf("it gives %d, %v, and every replica keeps %d blocks", stated, err, kept)
		}
	})
}
