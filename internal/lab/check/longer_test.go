package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Both are offered terms with other lengths of history, which bring a kernel or do not, while seats claim and vote.
func TestTheModelAndTheLedgerLengthenTheSameHistories(t *testing.T) {
	var beforeSwitch, afterSwitch int
	for seed := range uint64(12) {
		w := newVoters(t, seed, seed%3 == 0)
		w.Genesis.GuestDigest, w.Genesis.Program.Contract = sha256.Sum256(guest.ELF()), abi.RefundContract
		w.twins = newTwins(w.stage, seed)
		w.sound = true
		for range 300 {
			entries, m := append(w.drawBlock(false), w.entry(key(29), chain.Piece{Data: []byte{1}})), w.model
			if m.announced == nil && m.height%7 == 6 {
				entries = append(entries, w.drawLength())
			}
			w.offer(entries)
			switch g := w.ledger.Game(); {
			case g == nil || len(g.Claims()) == 0 || m.TraceBits == w.Genesis.Constants.TraceBits:
			case g.TraceBits() < m.TraceBits:
				beforeSwitch++
			default:
				afterSwitch++
			}
		}
	}
	if min(beforeSwitch, afterSwitch) < 20 {
		t.Errorf("under a longer history, only %d blocks had a claim on a short one, and %d on a long one", beforeSwitch, afterSwitch)
	}
}

func (w *voters) drawLength() chain.Entry {
	m := w.model
	t := *m.inForce().Terms
	t.Follows, t.Council, t.Quorum, t.Image, t.KeepScratch = m.inForce().Enactment, []chain.Key{key(alice)}, 1, nil, false
	c := &t.Constants
	c.TraceBits, c.Window, c.DormantTicks = pick(w.twins, c.TraceBits-1, c.TraceBits+1, 28, 32), 18, 18
	if w.random.IntN(3) > 0 {
		t.Image, t.KeepScratch, t.Program.Contract = []chain.PieceAt{{Hash: sha256.Sum256([]byte{1})}}, c.Kernel(), abi.KernelContract
		t.Guest = chain.GuestHash(t.Program, t.Image)
		c.BlockSteps, c.CarrySteps = max(c.BlockSteps, chain.UnitFuel), max(c.CarrySteps, chain.UnitFuel)
		*c = c.WithKernel()
	}
	move := chain.Amend{Serial: m.serial + 1, Terms: t.Encode()}
	move.Approvals = []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice), move.ToSign(m.id)))}}
	return w.entry(key(29), move)
}
