package ledger_test

import (
	"crypto/sha256"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// withKernel has terms install a kernel, with a history of some length.
func withKernel(bits int) func(*chain.Terms) {
	return func(t *chain.Terms) {
		withImage(t, []byte{1})
		t.KeepScratch, t.Program.Contract = t.Constants.Kernel(), abi.KernelContract
		t.Guest = chain.GuestHash(t.Program, t.Image)
		c := t.Constants.WithLongerHistory(bits)
		c.Rules, c.TraceBits = chain.KernelRules, bits
		t.Constants = chain.Continuous.Fill(c).WithKernel()
	}
}

func TestEachGameKeepsTheLengthOfItsOwnEpochsHistory(t *testing.T) {
	for name, c := range map[string]chain.Constants{"hourly": small(), "pipelined": beforeVotes()} {
		t.Run(name, func(t *testing.T) {
			c.TraceBits, c.UnbondBlocks = 23, 3
			w := newWorld(t, c)
			w.genesis.GuestDigest, w.genesis.Program.Contract = sha256.Sum256(guest.ELF()), abi.RefundContract
			w.Ledger = w.fresh()
			w.expect(chain.BadTerms, stranger, w.amendment(w.proposal(withKernel(22)), authority))
			w.expect(chain.OK, stranger, w.amendment(w.proposal(withKernel(31)), authority))
			w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
			w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
			w.closeOne()
			w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})

			// Every replica's checker has the constants of the genesis.
			hearing := worklist.Checker{Constants: c, Judge: w.judge}
			for epoch, lengths := range [][2]int{{23, 31}, {31, 23}} {
				w.reload()
				id, list := w.Game().Epoch(), worklist.NewIndex(worklist.Of(w.Ledger))
				right, wrong := story{lengths[0], chain.StateRoot{'t'}}.claim(id), story{lengths[1], chain.StateRoot{'t'}}.claim(id)
				if w.Constants().TraceBits != 31 || w.Game().TraceBits() != lengths[0] || list.Game(id).Inputs.Bits != lengths[0] {
					t.Fatalf("game %d has a height of %d, and its judge goes by %d", id, w.Game().TraceBits(), list.Game(id).Inputs.Bits)
				}
				if !hearing.Valid(list, right) || hearing.Valid(list, wrong) {
					t.Fatalf("the hearing does not hold claims in game %d to 2^%d leaves", id, lengths[0])
				}
				w.expect(chain.Malformed, liar, wrong)
				w.expect(chain.OK, honest, right)
				if w.until(confirmed); epoch == 0 {
					w.until(closed)
				}
			}
			w.expect(chain.BadTerms, stranger, w.amendment(w.proposal(withKernel(32)), authority))
			w.expect(chain.OK, stranger, w.amendment(w.proposal(withKernel(31)), authority))
		})
	}
}
