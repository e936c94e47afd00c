package params

import (
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Hardware is what must be assumed about the replicas and the honest validator.
type Hardware struct {
	Replicas int     `json:"replicas" name:"replica-count" default:"5" help:"How many replicas there are."`
	LinkMbit float64 `json:"link_mbit" default:"1000" help:"The speed of each replica's link."`
	Cores    int     `json:"cores" default:"8" help:"The honest validator's cores."`
	HashNs   float64 `json:"hash_ns" default:"40" help:"The time that one of them takes for a hash, as a validator logs it."`
	StepNs   float64 `json:"step_ns" default:"5" help:"The time that one of them takes for a step, likewise."`
}

func (h Hardware) validate() error {
	if h.Replicas >= 1 && h.Cores >= 1 && h.LinkMbit >= 1 && h.HashNs >= 0 && h.StepNs >= 0 && h.HashNs+h.StepNs <= 1e6 {
		return nil
	}
	return errors.New("replica_count, link_mbit and cores must be at least 1, and hash_ns and step_ns between 0 and a million")
}

const (
	// worstHashesPerStep is the cost of a leaf of the costliest epoch that the
	// ledger admits, in batched hashes. kestrel bench commit --worst measures 1.6.
	worstHashesPerStep = 2
	// worstStepRatio allows for a guest that misses the caches.
	worstStepRatio = 2
	// roundTrip is the longest that a validator may have.
	roundTrip = 100 * time.Millisecond
)

// Recovery is the slowest return of a validator that has lost its disk. A minority of the
// replicas is down, every other seat downloads too, nothing compresses, and the costly
// messages come last, so that executing the inbox while it arrives gains nothing.
type Recovery struct {
	StateBytes, InboxBytes uint64
	Messages               uint64
	Rate                   float64 // The validator downloads this many bytes a second.

	State, Inbox time.Duration // These are to download each.
	History      time.Duration // This is to execute the costliest epoch on one core, while all of them hash it.
	Epochs       time.Duration // This is what many unrecorded epochs add: their round trips, and hashing the ends of the unpaid ones.
	Budget       time.Duration // This is the absence budget, if every block is a tick.
}

// Total is the time from the validator's start until it can answer.
func (r Recovery) Total() time.Duration { return r.State + r.Inbox + r.History + r.Epochs }

// Fits reports whether the recovery ends within the absence budget.
func (r Recovery) Fits() bool { return r.Total() <= r.Budget }

// LargestState is the size of Kestrel's state with every table full. The guest and its stack add a few parts.
func LargestState(c chain.Constants) uint64 {
	const guest = 8 * parts.Span
	return guest + 8*abi.MaxAccounts + 8*abi.ScratchWords + (abi.RecordSize+1)*c.EpochMessages()
}

// WorstRecovery is the recovery from a state of some size.
func WorstRecovery(c chain.Constants, h Hardware, stateBytes uint64) Recovery {
	share := h.LinkMbit * 1e6 / 8 * seatwire.DownloadPercent / 100 / float64(c.Seats)
	r := Recovery{
		StateBytes: stateBytes, InboxBytes: c.EpochMessages() * abi.MessageSize, Rate: share * float64(h.majority()),
		Messages: c.EpochMessages(), Budget: time.Duration(c.AbsenceBudget) * time.Duration(c.BlockTime),
	}
	if c.RecordEpochs > 0 {
		// A withdrawal travels in half a message and a bit, so twice as many fit under the guard.
		r.Messages = min(c.EpochSteps()/abi.BasicAllowance, chain.MaxUnrecordedBytes/chain.PackedSize(abi.Withdraw))
		r.InboxBytes = min(r.Messages*abi.MessageSize, chain.MaxUnrecordedBytes) + r.Messages/8
		trips := 2*c.RecordEpochs/uint64(partclient.Outstanding*h.majority()) + 2*c.RecordEpochs/parts.MostAnnals + 2
		ends := float64((chain.MaxUnpaid+2)*stateBytes/32) * worstHashesPerStep * h.HashNs / float64(h.Cores)
		r.Epochs = time.Duration(trips)*roundTrip + time.Duration(ends)
	}
	download := func(bytes uint64) time.Duration { return time.Duration(float64(bytes) / r.Rate * float64(time.Second)) }
	r.State, r.Inbox = download(r.StateBytes), download(r.InboxBytes)

	leaves := float64(uint64(1) << c.TraceBits)
	execution, hashing := leaves*worstStepRatio*h.StepNs, leaves*worstHashesPerStep*h.HashNs
	r.History = time.Duration(max(execution, (execution+hashing)/float64(h.Cores)))
	return r
}

func (h Hardware) majority() int { return h.Replicas/2 + 1 }
