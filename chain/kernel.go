package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file has the constants and the terms of a chain whose guest is the kernel.

// KernelRules is the first edition that has Applications.
const KernelRules = 5

const (
	// UnitFuel is the allowance that a call to an application gets for one fee.
	UnitFuel = 1 << 14
	// MaxBlockFuel bounds BlockSteps under the kernel. Every awake seat must execute a block before its withdrawals are paid.
	MaxBlockFuel = 1 << 24

	usualBlockFuel = 1 << 22
	// A validator can vote on a block of so much fuel within half a second; see journal/tuning-the-interpreter.md.
	usualBlockSteps = 1 << 23
)

// Kernel reports whether the guest is a kernel. Terms are valid only if their guest's contract says the same.
func (c Constants) Kernel() bool { return c.BlockFuel > 0 }

// FuelSteps is how many steps may follow the recorded state for a call, a deployment or a purchase of room to be admitted.
// Other messages may go on to three quarters of a history, so no application can take the steps that an exodus needs.
func (c Constants) FuelSteps() uint64 { return c.EpochSteps() / 8 * 5 }

// MostBlockFuel lets two windows of calls, a full bucket and one more call fit in FuelSteps. A state can take
// that long to be recorded, so callers alone cannot close the guard, and with it stop a notice.
func (c Constants) MostBlockFuel() uint64 {
	return (c.FuelSteps() - min(c.FuelSteps(), c.CarrySteps+c.BlockSteps)) / max(2*c.Window, 1)
}

// WithKernel returns a continuous chain's constants as the kernel needs them. It raises the edition,
// lowers the limits on calls, and gives each block as much fuel as they allow, up to the usual.
func (c Constants) WithKernel() Constants {
	if !c.Has(Applications) {
		c.Rules = KernelRules
		c = c.WithVotes()
	}
	c.BlockSteps = min(c.BlockSteps, usualBlockSteps, (c.EpochSteps()+abi.EpochOverhead)/16)
	c.CarrySteps = min(c.CarrySteps, 2*c.BlockSteps)
	c.BlockFuel = cmp.Or(c.BlockFuel, max(min(usualBlockFuel, c.MostBlockFuel()), 1))
	return c
}

// WithLongerHistory raises TraceBits, as only the amendment that brings the kernel may. The limits on calls keep their share of a history,
// and the window gains the ticks of any further move on a path. A length that is no longer, or is out of range, changes nothing.
func (c Constants) WithLongerHistory(bits int) Constants {
	if bits <= c.TraceBits || bits > MaxTraceBits {
		return c
	}
	old := c
	c.TraceBits = bits
	c.BlockSteps = min(c.BlockSteps<<(bits-old.TraceBits), 1<<bits)
	c.CarrySteps <<= bits - old.TraceBits
	c.Window += (c.PathMoves() - old.PathMoves()) * max(c.TicksPerMove, slowMoveTicks)
	return c.FitWindow()
}

// checkKernel passes any constants with no BlockFuel.
func (c Constants) checkKernel() error {
	switch {
	case !c.Kernel():
		return nil
	case !c.Has(Applications) || !c.Continuous():
		return fmt.Errorf("block_fuel is for the kernel, which needs a continuous chain, and rules of at least %d", KernelRules)
	case c.BlockSteps < UnitFuel || c.BlockSteps > MaxBlockFuel:
		return fmt.Errorf("block_steps is %d; under the kernel, set it between %d and %d", c.BlockSteps, UnitFuel, MaxBlockFuel)
	case c.MostBlockFuel() < abi.CallFuel:
		return errors.New("the history is too short for the kernel; raise trace_bits, or lower window, carry_steps or block_steps")
	case c.BlockFuel < abi.CallFuel || c.BlockFuel > c.MostBlockFuel():
		return fmt.Errorf("block_fuel is %d; set it between %d and %d, so that two windows of calls fit in five eighths of a history",
			c.BlockFuel, abi.CallFuel, c.MostBlockFuel())
	}
	return nil
}

// CheckContract says why the terms' guest and their constants do not belong together.
func (t *Terms) CheckContract() error {
	switch kernel := t.Program.Contract == abi.KernelContract; {
	case kernel && !t.Constants.Kernel():
		return fmt.Errorf("the guest is a kernel, so it needs a continuous chain with block_fuel, and rules of at least %d", KernelRules)
	case !kernel && t.Constants.Kernel():
		return errors.New("block_fuel is only for a chain whose guest is the kernel")
	case kernel && t.NoData:
		return errors.New("the kernel always takes data in its calls")
	}
	return nil
}

// checkSuccession keeps the kernel's tables true. The ledger has sold cells and given out numbers, and only the kernel's memory says
// what they hold. So the first kernel must find that memory empty, and every later guest must be a kernel that keeps it.
// A custom guest may have made money, which the kernel would honour, so no kernel follows one.
func (t *Terms) checkSuccession(old *Terms) error {
	switch was, is := old.Constants.Kernel(), t.Constants.Kernel(); {
	case was && (!is || t.Program.Contract != abi.KernelContract):
		return errors.New("only a kernel can follow the kernel, since no other guest knows what its applications hold")
	case was && t.Clears():
		return errors.New("a later kernel needs keep_scratch, or every application would lose what it holds")
	case !was && is && !IsPlainGuest(old.Guest):
		return errors.New("the kernel can follow only the built-in guest; move to that first, with --built-in-guest")
	case !was && is && !t.Clears():
		return errors.New("the first kernel must start on cleared memory, so it cannot have keep_scratch")
	}
	return nil
}

// plainGuests names each released build of the built-in guest that came before the kernel. Rules read this list, so it never changes.
var plainGuests = []string{
	"316535cb11faabda93e9781ccf3c885ae9fa0090a884668c17cefb207e818593", // the file of the build whose deposits had no records
	"59223fc1e8b8b9c357f2cfb1cef3e125d38dd08bf3e21d774d53135ade2b0d22", // the last build's file, as a genesis names it
	"c2f3de6b7c9f7e208beba4de73888c14b6b020a9349891fb48da2498374ed435", // its GuestHash, as an amendment names it
}

// IsPlainGuest reports whether Terms.Guest names the built-in guest that has no applications.
func IsPlainGuest(guest Hash) bool { return slices.Contains(plainGuests, guest.String()) }
