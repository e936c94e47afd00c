package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// These show the thefts that the witnesses do not prevent. TestOldImagesWithNoFlagGiveAThiefWithAReplacedKeyNothing is their control.

// isRobbedWithinAWait gives the owner no time to repeat its rekey, but a wait would have outlasted these blocks.
func (s *witnessedStream) isRobbedWithinAWait() bool {
	s.catchUp(votingWindow - 5)
	return s.rules.ConfirmedState() == chain.StateRoot{'x'}
}

func TestTheOwnerOfALostRekeyThatNoWitnessSawHasAWaitToRepeatIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug, s := known.Bug(t, 5491), newWitnessedStream(t)
		stopWitnesses(s.witnesses...)
		putBack := s.image()
		s.rekey()
		putBack()
		s.startWitnesses(s.witnesses...)
		if s.steal(); s.isRobbedWithinAWait() {
			bug.Errorf("the replaced key has settled a lie")
		}
	})
}

// The first witness misses the rekey, the second is put back with the replicas, and the third is then down.
func TestOneRestoredWitnessGivesAThiefWithAReplacedKeyNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug := known.Bug(t, 5492)
		s := robbed(t, func(s *witnessedStream) func() {
			stopWitnesses(s.witnesses[:2]...)
			image := s.witnesses[1].disk.CrashClone(vfs.CrashCloneCfg{})
			s.startWitnesses(s.witnesses[1])
			return func() {
				stopWitnesses(s.witnesses[1:]...)
				s.witnesses[1].disk = image
				s.silence(s.members...)
				s.startWitnesses(s.witnesses[:2]...)
			}
		})
		if s.isRobbedWithinAWait() {
			bug.Errorf("the replaced key has settled a lie")
		}
	})
}
