package consensus

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Fencer is a [StateMachine] whose data the first releases, up to 1bacc1fe, may be unable to read. They would take it for
// damage, and run on. They stop at an unknown version under the log's key "brand", which no later release reads.
// So the member writes one there, and going back to any later release still works. See journal/going-back.md.
type Fencer interface {
	// NeedsFence reports whether the machine has stored such data. It must not block.
	NeedsFence() bool
}

var fenceKey, fenceValue = []byte("brand"), []byte{2}

// fence belongs to the goroutine that writes the log.
type fence struct {
	written *pebble.DB // A log that is written again after damage needs it again.
}

func (f *fence) raiseIfNeeded(s *store, machine StateMachine) (err error) {
	if fencer, ok := machine.(Fencer); !ok || f.written == s.db || !fencer.NeedsFence() {
		return nil
	}
	defer storage.Catch(&err)
	f.written = s.db
	return s.db.Set(fenceKey, fenceValue, pebble.Sync)
}
