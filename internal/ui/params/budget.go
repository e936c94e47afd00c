package params

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// timedState is how much a timed guest may keep beside the tables.
const timedState = 16 << 20

// ErrShortBudget marks constants under which the loss of the honest validator's disk lets a lie win.
var ErrShortBudget = errors.New("a lie could win while the honest validator recovers from a lost disk")

// CheckBudget returns ErrShortBudget unless a validator that loses its disk is back in time under each of some terms, which may be nil.
// A trial always passes. A node reports the result as defence.Recovery, and plays on, since one that stopped would let the lie win.
func CheckBudget(g *genesis.Genesis, replicas int, terms ...*chain.Terms) error {
	// The trials of the first releases do not say so, but are too quick for a real chain, which the defence of timing reports.
	if g.Trial || seatwire.CheckTiming(g.Constants) != nil {
		return nil
	}
	// The first epoch of the built-in guest still starts from all that a custom one has left. The kernel never follows a custom one.
	custom := !guest.KeepsMoney(g.GuestDigest)
	for _, t := range terms {
		custom = custom || t != nil && (!guest.KeepsMoney(t.Guest) || guest.IsBuiltIn(t.Guest) && t.Guest != g.GuestDigest && t.Follows.Since > 0)
	}
	for _, t := range terms {
		if t == nil {
			continue
		}
		if err := CheckAbsence(t.Constants, g.Constants, UsualHardware().With(replicas), custom); err != nil {
			return err
		}
	}
	return nil
}

// stateUnder is the most that a validator may have to download under some constants. If the chain may have had a custom
// guest, that has left what a timed one may keep, or a full memory if the chain was founded with a history that needs no timing.
func stateUnder(c, founded chain.Constants, custom bool) uint64 {
	switch {
	case custom && founded.TraceBits <= BoundedBits:
		return fullState
	case custom:
		return LargestState(c) + timedState
	}
	return LargestState(c)
}

// CheckAbsence returns ErrShortBudget if AbsenceLacking is not 0.
func CheckAbsence(c, founded chain.Constants, h Hardware, custom bool) error {
	if more := AbsenceLacking(c, founded, h, custom); more > 0 {
		return fmt.Errorf("%w: absence_budget is %d, and it can need %d ticks; raise that, and the window with it", ErrShortBudget, c.AbsenceBudget, c.AbsenceBudget+more)
	}
	return nil
}

// AbsenceLacking is by how many ticks the worst recovery outlasts the absence budget of c, on a chain that was founded with some constants.
func AbsenceLacking(c, founded chain.Constants, h Hardware, custom bool) (ticks uint64) {
	r, tick := WorstRecovery(c, h, stateUnder(c, founded, custom)), time.Duration(c.BlockTime)
	return uint64((max(r.Total()-r.Budget, 0) + tick - 1) / tick)
}
