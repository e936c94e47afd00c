package machine_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// However the messages and the steps are cut into pieces, Live shows after each
// piece what whole execution would if the epoch closed there. Some epochs are
// too short for their messages, and end in the middle of one.
func TestLiveAgreesWithWholeExecution(t *testing.T) {
	first, program, err := machine.Genesis(guest.ELF(), []uint64{100, 100, 100})
	if err != nil {
		t.Fatal(err)
	}
	message := rapid.Custom(func(t *rapid.T) chain.Hash {
		account := rapid.Uint32Range(0, 2)
		return chain.Message{
			Kind: rapid.Uint32Range(1, 5).Draw(t, "kind"), Allowance: rapid.Uint32Range(128, 3000).Draw(t, "allowance"),
			From: chain.Account(account.Draw(t, "from")), To: chain.Account(account.Draw(t, "to")), Amount: rapid.Uint64Range(0, 150).Draw(t, "amount"),
		}.Chunk()
	})
	rapid.Check(t, func(rt *rapid.T) {
		whole := machine.Epoch{Start: first, Program: program, Bits: rapid.SampledFrom([]int{8, 20}).Draw(rt, "bits")}
		live, _ := machine.NewLive(first, program, whole.Bits)
		compare := func() (*machine.State, uint64) {
			for slice := rapid.Uint64Range(1, 200).Draw(rt, "slice"); !live.Run(slice); {
			}
			end, steps, _ := whole.Execute(t.Context())
			for _, table := range []uint64{abi.Balances, abi.Scratch, abi.Outbox, abi.Verdicts} {
				var got, want [2 * machine.TileSize]byte
				live.Read(table, got[:])
				if end.Read(table, want[:]); !bytes.Equal(got[:], want[:]) {
					rt.Fatalf("the table at %#x differs after %d messages", table, live.Messages())
				}
			}
			return end, steps
		}
		for range 3 {
			for _, block := range rapid.SliceOfN(rapid.SliceOfN(message, 0, 4), 0, 3).Draw(rt, "blocks") {
				live.Append(block...)
				whole.Inbox = append(whole.Inbox, block...)
				compare()
			}
			live.CloseInbox()
			end, steps := compare()
			if live.Steps() != steps || live.Registers() != end.Registers() {
				rt.Fatalf("it ends after %d steps in %x, want %d and %x", live.Steps(), live.Registers(), steps, end.Registers())
			}
			if rapid.Bool().Draw(rt, "hash") {
				if live.End().Root() != end.Root() {
					rt.Fatal("it ends in another state")
				}
				live, _ = machine.NewLive(end, program, whole.Bits)
			} else {
				live.NextEpoch()
			}
			whole.Start, whole.Inbox = end, nil
		}
	})
}
