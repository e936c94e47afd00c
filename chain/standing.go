package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Standing says where the epochs stand after a block. It holds every root that
// a validator or a watcher needs in order to fetch Kestrel's state and catch up:
// start from State, execute Closed if there is one, and then execute Open.
//
// With RecordEpochs, Closed is the oldest epoch that is not recorded, and Progress names those between it and Open.
type Standing struct {
	// State is the newest recorded state. It follows the epoch before Closed,
	// or the epoch before Open while the stage is Resting.
	State StateRoot

	Stage       Stage
	Closed      Inbox     // It is zero while the stage is Resting.
	Withdrawals uint32    // This many of Closed's messages are withdrawals.
	End         StateRoot // The confirmed state after Closed is zero until the stage is Paying.

	Open Inbox // It holds the messages so far.
}

// RecordedEpoch is the epoch that State follows.
func (s Standing) RecordedEpoch() uint64 {
	if s.Stage == Resting {
		return s.Open.Epoch - 1
	}
	return s.Closed.Epoch - 1
}

// Inbox names the first messages of an epoch by their root.
type Inbox struct {
	Epoch    uint64
	Messages uint32
	Root     Hash
}

// Stage is what the closed epoch waits for. It passes through the stages in
// order, and the open epoch closes only once it has passed through them all.
type Stage uint8

// The stages.
const (
	Resting   Stage = iota // Every closed epoch is paid, and its state is recorded.
	Disputing              // The closed epoch waits for a claim to be confirmed.
	Paying                 // It waits for its pages.
	Recording              // It waits for a majority of the replicas to hold its state.
)

func (s Stage) String() string {
	return [...]string{"resting", "disputing", "paying", "recording", "unknown"}[min(s, Recording+1)]
}

// Write encodes s in a fixed number of bytes.
func (s Standing) Write(w *wire.Writer) {
	w.B32(s.State)
	w.U8(uint8(s.Stage))
	s.Closed.write(w)
	w.U32(s.Withdrawals)
	w.B32(s.End)
	s.Open.write(w)
}

// ReadStanding reads what Standing.Write wrote.
func ReadStanding(r *wire.Reader) Standing {
	s := Standing{r.B32(), Stage(r.U8()), readInbox(r), r.U32(), r.B32(), readInbox(r)}
	if s.Stage > Recording {
		r.Fail()
	}
	return s
}

func (i Inbox) write(w *wire.Writer) {
	w.U64(i.Epoch)
	w.U32(i.Messages)
	w.B32(i.Root)
}

func readInbox(r *wire.Reader) Inbox { return Inbox{r.U64(), r.U32(), r.B32()} }
