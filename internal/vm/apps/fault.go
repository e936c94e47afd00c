package apps

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// Fault says in a phrase which rule the application broke. It is empty if it broke none.
func (o Outcome) Fault() string {
	switch o.Cause {
	case 0:
		return ""
	case appabi.BadInstruction:
		return "it ran a trap, or an instruction that does not exist"
	case appabi.BadJump:
		return "it jumped outside its code"
	case appabi.BadAddress:
		return fmt.Sprintf("it used the address %#x, %s", o.Address, whatLiesAt(o.Address))
	case appabi.Misaligned:
		return fmt.Sprintf("it used the address %#x, which is not aligned to the size of the value", o.Address)
	case appabi.BadSystemCall:
		return "it made an unknown system call, or ended with a status or a length of result that is not allowed"
	case appabi.TooManyWrites:
		return fmt.Sprintf("it made more than %d changes to storage and balances", appabi.MaxWrites)
	case appabi.TooManyEvents:
		return fmt.Sprintf("it emitted more than %d events", appabi.MaxEvents)
	}
	return fmt.Sprintf("the kernel gives the cause %d", o.Cause)
}

func whatLiesAt(address uint64) string {
	const near = 1 << 20
	switch {
	case address < appabi.Text:
		return "which is at or near a null pointer"
	case address-appabi.Constants < near:
		return "which is a constant that it may not change, or lies past the last"
	case appabi.StackStart-address < near:
		return "so its stack has overflowed"
	}
	return "which is outside its memory"
}
