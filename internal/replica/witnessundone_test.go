package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// Commands take ErrNoWitnesses for success.
func TestAWaitForWitnessesFailsIfImagesFromBeforeTheirListUndoItsBlock(t *testing.T) { // bug 3421
	simulate(t, func(t *testing.T) {
		s := &witnessedStream{votingStream: newVotingStream(t)}
		s.run(2)
		putBack := s.image()
		s.name(1, 2, 3)
		s.awaitList(1)
		stopWitnesses(s.witnesses...)
		s.rekey()
		seen := s.status()
		for _, m := range s.members {
			must(t, os.Remove(filepath.Join(m.cfg.Credentials, witness.ListFile)))
		}
		putBack()
		if err := s.dial().AwaitWitnessed(s.ctx, seen); !errors.Is(err, client.ErrUndone) && !errors.Is(err, client.ErrRestored) {
			t.Errorf("the rekey is lost, and its owner is told: %v", err)
		}
	})
}
