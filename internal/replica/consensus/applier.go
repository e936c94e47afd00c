package consensus

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// applier gives a state machine each of its entries once. After an import the
// machine can be ahead of the log, which then repeats entries that it has.
type applier struct {
	machine StateMachine
	at      Position
}

func (a *applier) apply(e *pb.Entry) error {
	if e.GetIndex() <= a.at.Index || !isData(e) {
		return nil
	}
	if err := a.machine.Apply(positionOf(e), e.Data[1:]); err != nil {
		return fmt.Errorf("applying entry %d: %w", e.GetIndex(), err)
	}
	a.at = positionOf(e)
	return nil
}

func (a *applier) foresee(e *pb.Entry) {
	if machine, ok := a.machine.(Foreseer); ok && e.GetIndex() > a.at.Index && isData(e) {
		machine.Foresee(e.Data[1:])
	}
}

func (a *applier) head() mark { return mark{a.at, a.machine.Newest()} }

func (a *applier) install(state []byte, extends bool) error {
	take := a.machine.Replace
	if extends {
		take = a.machine.Import
	}
	if err := take(state); err != nil {
		return err
	}
	a.at = a.machine.Saved()
	return nil
}

// lastIn is the data of the entry at which the machine stands, or nil if that is not among some entries.
func (a *applier) lastIn(entries []*pb.Entry) []byte {
	for _, e := range entries {
		if positionOf(e) == a.at && len(e.Data) > 0 {
			return e.Data[1:]
		}
	}
	return nil
}

// LastApplied is the data of the entry at which the machine stood when the member was opened. It is nil if the log lacked that entry.
func (m *Member) LastApplied() []byte { return m.lastApplied }
