package bare

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// ErrObeysData marks a guest with which any caller could spend any account's money.
var ErrObeysData = errors.New("it debited an account that a call's data named; only a message of kind 4 is a call, and the rest of a piece of data is its caller's own bytes")

// TryGuestFor is TryGuest for a chain with some constants. If those let calls have data, it also gives the guest data that looks like another account's call.
func TryGuestFor(c chain.Constants, file []byte) error {
	if err := TryGuest(file); err != nil || c.Rules == 0 {
		return err
	}
	const funds, thief = 100_00, 100
	start, program, err := machine.Genesis(file, []uint64{funds})
	if err != nil {
		return err
	}
	live, err := machine.NewLive(start, program, trialBits)
	if err != nil {
		return err
	}
	forged := basic(abi.Data|abi.DataSize<<abi.KindBits, 0, thief, 1_00)
	forged.Seed = thief
	live.Append(forged.Chunk())
	live.CloseInbox()
	if live.Run(trace.Steps(trialBits)); machine.Balance(live, 0) < funds {
		return ErrObeysData
	}
	return nil
}
