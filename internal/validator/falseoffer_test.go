package validator_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// anyInbox has messages that no ledger would admit, and zeros among them and after them.
func anyInbox(r *rand.Rand) (inbox []chain.Hash) {
	number := func() uint64 { return []uint64{r.Uint64N(accounts), r.Uint64() >> r.IntN(64)}[r.IntN(2)] }
	for range 1 + r.IntN(12) {
		m := chain.Message{
			Kind: r.Uint32N(14) | uint32(r.IntN(2))*r.Uint32N(40)<<abi.KindBits, Allowance: r.Uint32N(1 << (7 + r.IntN(10))),
			From: chain.Account(number()), To: chain.Account(number()), Amount: number(), Seed: number(),
		}
		inbox = append(inbox, m.Chunk())
	}
	return inbox
}

// offerOfInbox is an offer whose escrow covers anything, and the true vote on it.
func (w *world) offerOfInbox(inbox []chain.Hash, padding int) (seatwire.Offer, chain.Vote) {
	o := seatwire.Offer{Epoch: w.progress().open, Start: w.state.Root(), Escrow: 1<<64 - 1, Messages: uint32(len(inbox) + padding), Pages: []uint32{0}}
	var messages []byte
	for _, m := range inbox {
		messages = append(messages, m[:]...)
	}
	o.Packed = partclient.PackColumns(append(messages, make([]byte, padding*abi.MessageSize)...))
	end, _, err := machine.Epoch{Start: w.state, Program: w.genesis.Program, Inbox: inbox, Bits: w.genesis.Constants.TraceBits}.Execute(w.Context())
	w.must(err)
	inputs := chain.InputsDigest(chain.Hash(w.genesis.ID()), merkle.Root(inbox, trace.InboxHeight))
	return o, chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: inputs, End: end.Root()}}}
}

// Zeros at an inbox's end leave its root alone. So a thief can pad the very inbox that the ledger is about to commit, and the vote on that must fit it.
func TestAnOfferOfAnyMessagesGetsATrueVoteAndSpoilsNoLaterOne(t *testing.T) {
	for name, program := range map[string][]byte{"the built-in guest": guest.ELF(), "the kernel": guest.Kernel()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorldOf(t, program, voting, func(c *chain.Constants) {
					if name == "the kernel" {
						c.TraceBits = 26
						*c = c.WithKernel()
					}
				})
				w.othersAgree()
				p, ends, r := w.startAfresh(), map[uint64]chain.StateRoot{}, rand.New(rand.NewPCG(1, 1))
				w.calmly(4, ends)
				for range 15 {
					w.expectReply(w.offerOfInbox(anyInbox(r), r.IntN(3)))
					next := chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance, From: firstUser, To: firstUser, Amount: 1, Seed: w.progress().open}
					w.expectReply(w.offerOfInbox([]chain.Hash{next.Chunk()}, 1+r.IntN(3)))
					if b := w.votingBlock(ends); b.Outcome.Confirmed == nil {
						w.Fatalf("block %d settles nothing", b.Height)
					}
				}
				if s := p.Status(); s.Alarm != "" || !s.Ready || w.tokens() != 46 {
					w.Errorf("it has %d tokens, and its status is %v", w.tokens(), s)
				}
			})
		})
	}
}
