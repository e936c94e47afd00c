package params

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The machine enforces no allowance. So a guest of which nothing is known may fill all memory with random bytes,
// and spend every leaf of every epoch on the dearest instructions. BenchmarkTheCostliestGuests in package history prices those.
const (
	// worstLeaf is all the work on one leaf, as if it fell on one core.
	worstLeaf = 5 * time.Microsecond
	// worstAnswer is a move that needs two cold replays.
	worstAnswer = 64 * time.Millisecond
	// replayedHeight is that of the highest node whose move needs a replay.
	replayedHeight = 12
	// largestCall is the reference's share of a history. A call that never fits would hold up all others, and never pay.
	largestCall = 1 << BoundedBits / 64
	// fullState leaves room for the parts' names and headers.
	fullState = abi.MemoryEnd + abi.MemoryEnd/128
)

// BoundedBits is the longest history in which any guest can be bounded. It equals history.DenseBits, which a replica may not import.
const BoundedBits = 23

// ErrSlowGuest marks constants under which a custom guest could keep the honest validator from answering in time.
var ErrSlowGuest = errors.New("a custom guest could outlast the honest validator's clocks")

// ErrRawGuest is how the commands that found and amend a chain keep raw guests from a new chain's real money. No rule does.
var ErrRawGuest = errors.New("a new chain for real money cannot have a raw guest, which would be trusted with the whole escrow. " +
	"Write an application for the kernel, as docs/applications.md says")

// UsualHardware is what kestrel params assumes by default.
func UsualHardware() Hardware {
	return Hardware{Replicas: 5, LinkMbit: 1000, Cores: 8, HashNs: 40, StepNs: 5}
}

// With is the hardware of a chain that may have fewer replicas to download from.
func (h Hardware) With(replicas int) Hardware {
	if replicas > 0 {
		h.Replicas = min(h.Replicas, replicas)
	}
	return h
}

// IsCustom reports whether a file is neither a built-in guest's nor a kernel's, so that nothing is known of what it costs.
func IsCustom(file []byte) bool { return !guest.KeepsMoney(sha256.Sum256(file)) }

// CheckAnyGuest returns nil if, whatever the guest does, a validator can lose its disk and then answer every lie within the absence budget.
func CheckAnyGuest(c chain.Constants, h Hardware) error {
	if err := checkHistories(c); err != nil {
		return err
	}
	if needed := absenceForAnyGuest(c, h); c.AbsenceBudget < needed {
		return fmt.Errorf("absence_budget is %d, and a validator can need %d", c.AbsenceBudget, needed)
	}
	return nil
}

func checkHistories(c chain.Constants) error {
	switch {
	case c.Continuous():
		return errors.New("the chain is continuous, so a validator may have many full histories to execute")
	case c.TraceBits > BoundedBits:
		return fmt.Errorf("trace_bits is %d, which is over %d", c.TraceBits, BoundedBits)
	}
	return nil
}

// ForAnyGuest shortens the history of a valid hourly chain, and lengthens its clocks, until CheckAnyGuest passes.
// Each epoch then follows the last at once, which wins back some of the steps. Stored chains with a raw guest were founded so.
func ForAnyGuest(c chain.Constants, h Hardware) chain.Constants {
	if c.Continuous() {
		return c
	}
	c.TraceBits, c.BlockSteps = min(c.TraceBits, BoundedBits), min(c.BlockSteps, largestCall)
	more := max(absenceForAnyGuest(c, h), c.AbsenceBudget) - c.AbsenceBudget
	c.AbsenceBudget, c.Window = c.AbsenceBudget+more, c.Window+more
	c.EpochBlocks = min(c.EpochBlocks, c.Window)
	return c
}

func absenceForAnyGuest(c chain.Constants, h Hardware) (ticks uint64) {
	r, answers := anyGuest(c, h)
	return uint64((r.Total()+answers)/time.Duration(c.BlockTime)) + 1
}

// anyGuest holds only for constants that pass checkHistories.
func anyGuest(c chain.Constants, h Hardware) (r Recovery, answers time.Duration) {
	r = WorstRecovery(c, h, fullState)
	r.History = max(r.History, worstLeaf<<c.TraceBits)
	deepMoves := chain.Constants{TraceBits: replayedHeight, SplitLevels: c.SplitLevels}.PathMoves()
	return r, time.Duration(c.Seats*c.ClaimQuota*deepMoves) * worstAnswer / time.Duration(h.Cores)
}
