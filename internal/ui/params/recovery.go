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
	// headersPercent of a seat's share goes on the headers of packets of 1,500 bytes.
	headersPercent = 7
	// proofPerMessage shares out the 22 hashes that prove a part of an inbox.
	proofPerMessage = (1 + 22*32.0) / parts.PartMessages
	// heaviestMessage is the most that a message weighs for each abi.BasicAllowance of its steps.
	heaviestMessage = 296
)

// MostReplays is how many confirmed epochs a validator downloads ahead of the one that it executes. It is more than
// can be unrecorded on the default constants, even if an epoch closes in every block.
const MostReplays = 1024

// Recovery is the slowest return of a validator that has lost its disk. A minority of the
// replicas is down, every other seat downloads too, every number is as random as the rules allow,
// and the costly messages come as late as they allow.
type Recovery struct {
	StateBytes, InboxBytes uint64 // These are packed. The second is what can come before the costly messages.
	Steps                  uint64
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

// LargestState is the packed size of Kestrel's state with every table full. The guest and its stack add a few parts.
func LargestState(c chain.Constants) uint64 {
	const guest = 8 * parts.Span
	withdrawals, deposits := float64(c.EpochMessages()), float64(c.EpochMessages())
	switch {
	case c.Kernel(): // The first kernel starts on cleared memory.
		deposits = min(deposits, chain.MaxEpochDeposits)
	case c.RecordEpochs > 0 && !c.Rolling():
		deposits = min(deposits, chain.MaxUnrecordedBytes/4*3/abi.MessageSize)
	}
	stored := 8.0 * abi.ScratchWords
	if c.Kernel() { // Its heap takes the place of scratch.
		const workspace = 1 << 20 // the table of applications, and what the last call left in its stack and its undo log
		stored = abi.HeapCells*abi.CellSize + workspace + partclient.MostPerAssetNumber*abi.MaxAccounts
	}
	return uint64(guest + partclient.MostPerBalance*abi.MaxAccounts + stored +
		partclient.MostPerRecord*(withdrawals+deposits) + partclient.MostPerVerdict*withdrawals)
}

// WorstRecovery is the recovery from a state of some size.
func WorstRecovery(c chain.Constants, h Hardware, stateBytes uint64) Recovery {
	share := h.LinkMbit * 1e6 / 8 * seatwire.DownloadPercent / 100 / float64(c.Seats)
	r := Recovery{
		StateBytes: stateBytes, Steps: 1 << c.TraceBits, Budget: time.Duration(c.AbsenceBudget) * time.Duration(c.BlockTime),
		Rate: share * (float64(h.majority()) - chain.CommitShare) * (100 - headersPercent) / 100, // The leader sends none while it commits.
	}
	download := func(bytes float64) time.Duration { return time.Duration(bytes / r.Rate * float64(time.Second)) }
	messages, each := float64(c.EpochMessages()), partclient.MostPerMessage
	if c.Has(chain.MoveExtras) {
		each = partclient.MostPerData
	}
	inbox := messages * (each + proofPerMessage)
	switch {
	case c.Rolling():
		// A message is executed while later ones are downloaded. Its weight covers both, unless steps are slower than the guard assumes.
		inbox = float64(min(chain.GuardWeight, c.EpochSteps()/abi.BasicAllowance*heaviestMessage) / 8)
		covered := download(float64(r.Steps) / chain.StepsPerBit / 8)
		r.History = max(h.commit(r.Steps)-covered, 0) + h.commit(min(c.BlockSteps, r.Steps))
	case c.RecordEpochs > 0:
		const perGuarded = partclient.MostPerGuarded + proofPerMessage/16
		guarded := float64(min(c.EpochSteps()/abi.BasicAllowance*abi.MessageSize, chain.MaxUnrecordedBytes))
		// The guard's last quarter takes only withdrawals, so it arrives while the calls before it are executed.
		if last := guarded - chain.MaxUnrecordedBytes/4*3; last > 0 && c.MostUnrecorded() <= MostReplays {
			guarded, r.History = guarded-last, download(last*perGuarded)
			r.Steps = min(r.Steps, r.Steps/4*3+uint64(last)/chain.PackedSize(abi.Withdraw)*abi.BasicAllowance)
		}
		inbox, r.History = guarded*perGuarded, max(r.History, h.commit(r.Steps))
	default:
		r.History = h.commit(r.Steps)
	}
	if c.RecordEpochs > 0 {
		// An epoch's last part costs the least price however short it is.
		inbox += float64(c.MostUnrecorded()+1) * seatwire.LeastPrice
		trips := c.MostUnrecorded()/uint64(partclient.Outstanding*h.majority()) + c.MostUnrecorded()/parts.MostEpochHeaders + 2
		ends := float64((chain.MaxUnpaid+2)*stateBytes/32) * worstHashesPerStep * h.HashNs / float64(h.Cores)
		r.Epochs = time.Duration(trips)*roundTrip + time.Duration(ends)
	}
	r.InboxBytes, r.State, r.Inbox = uint64(inbox), download(float64(stateBytes)), download(inbox)
	return r
}

// WorstBlock is the longest from a block's sending until a validator's vote on it is back.
func WorstBlock(c chain.Constants, h Hardware) time.Duration {
	return h.commit(c.BlockSteps) + roundTrip
}

// commit is the time to execute so many of the costliest steps on one core, while all of them hash those.
func (h Hardware) commit(steps uint64) time.Duration {
	execution, hashing := float64(steps)*worstStepRatio*h.StepNs, float64(steps)*worstHashesPerStep*h.HashNs
	return time.Duration(max(execution, (execution+hashing)/float64(h.Cores)))
}

func (h Hardware) majority() int { return h.Replicas/2 + 1 }
