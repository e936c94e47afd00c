package bare

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A validator proves a step by replaying from the last checkpoint, and each checkpoint keeps what has changed since the one before.
// Its memory for those is bounded, so a guest that changes too much has few, and a proof can take longer than a move may.
const (
	paceBits = 22 // A replay of so many steps takes tens of milliseconds.

	wordBytes, tileBytes = 16, 72
	// mostPaceBytes is those steps' share of the 896 MiB that package history allows an epoch of 2^32.
	mostPaceBytes = 896 << 20 >> (32 - paceBits)
	// leastShare is the steps that a message counts for, since an epoch has room for only so many.
	leastShare = 1 << 32 / chain.MaxEpochMessages
)

// ErrTooManyStores is the error for a guest whose history a validator might not be able to defend in time.
var ErrTooManyStores = errors.New("it stores too widely for a validator to prove a step in time")

// TryPace fills a stretch of an epoch with each call in turn, from many rich accounts and with many seeds, and weighs what the guest changes.
func TryPace(file []byte, calls ...chain.Call) error {
	const accounts = 1 << 16
	balances := make([]uint64, accounts)
	for i := range balances {
		balances[i] = 1 << 32
	}
	start, program, err := machine.Genesis(file, balances)
	if err != nil {
		return err
	}
	for _, call := range calls {
		live, err := machine.NewLive(start, program, paceBits+1)
		if err != nil {
			return err
		}
		random, sent := rand.New(rand.NewPCG(1, 1)), call
		for steps := uint64(0); steps < 1<<paceBits; steps += max(uint64(call.Allowance), leastShare*(1+chain.DataMessages(call))) {
			if call.Seed == 0 {
				sent.Seed = random.Uint64()
			}
			for _, m := range sent.Messages(chain.Account(random.Uint32N(accounts))) {
				live.Append(m.Chunk())
			}
		}
		live.CloseInbox()
		live.Run(1 << paceBits)
		if words, tiles := changed(start, live); words*wordBytes+tiles*tileBytes > mostPaceBytes {
			return fmt.Errorf("%w: calls with an allowance of %d changed %d words within %d steps; make at most one scattered store for each 400 steps of a call's allowance",
				ErrTooManyStores, call.Allowance, words, 1<<paceBits)
		}
	}
	return nil
}

func changed(start *machine.State, live *machine.Live) (words, tiles int) {
	var before machine.Tile
	for id, after := range live.Touched() {
		if start.ReadTile(id, &before); before == *after {
			continue
		}
		tiles++
		for i := 0; i < len(before); i += 8 {
			if [8]byte(before[i:]) != [8]byte(after[i:]) {
				words++
			}
		}
	}
	return words, tiles
}

// LikelyCalls are short and long ones, with a small number where an application is likely to look for an operation.
// They can show that a guest is too slow, and never that it is fast enough.
func LikelyCalls() (calls []chain.Call) {
	for _, allowance := range []uint32{2 * leastShare, 1 << 20} {
		for _, n := range []uint64{0, 1, 2, 3, 1000, 1<<64 - 1} {
			data, _ := binary.Append(nil, binary.LittleEndian, [abi.DataSize / 8]uint64{n, 1000}) // Its size is fixed.
			calls = append(calls, chain.Call{Allowance: allowance, Argument: n}, chain.Call{Allowance: allowance, Data: string(data)})
		}
	}
	return calls
}
