package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Both are offered amendments among moves of every kind, on chains that begin hourly or continuous.
func TestTheModelAndTheLedgerTakeTheSameAmendments(t *testing.T) {
	var enacted, installed, turned, stipends int
	dozens := 2
	if needs.Long() {
		dozens = 5
	}
	for seed := range uint64(12 * dozens) {
		s := newStage(t)
		s.Genesis.Authority, s.Genesis.Program.Contract = key(alice), uint32(seed/4%2)
		s.Genesis.Accounts[alice].Kestrel, s.Genesis.Seats[2].Stake = 1<<30, 500*bond
		c := &s.Genesis.Constants
		c.TraceBits, c.ReservedWithdrawals, c.EpochBlocks, c.UnbondBlocks = []int{14, 17, 24}[seed%3], 1+seed%5, 3+seed%11, 1+seed%7
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves, c.BlockSteps = 4, 2+seed%3, 12, 100, c.EpochSteps()/8
		if seed%2 == 0 {
			c.CarrySteps, c.DormantTicks, c.CloseBlocks = c.EpochSteps()/7, 9, 1+seed%3
		}
		w := newTwins(s, seed)
		w.sound = true
		for range 300 {
			entries := w.drawContinuous()
			stipends += len(w.offer(slices.Insert(entries, 1, w.drawAmending()...)).Stipends)
		}
		for i, next := range w.model.terms[1:] {
			enacted, installed = enacted+1, installed+min(len(next.Image), 1)
			if next.Constants.Continuous() != w.model.terms[i].Constants.Continuous() {
				turned++
			}
		}
	}
	if enacted < 30*dozens || installed < 5*dozens || turned < 3*dozens || stipends < 100*dozens {
		t.Errorf("only %d amendments took effect, of which %d had a guest and %d ended an hourly chain, and %d stipends were paid", enacted, installed, turned, stipends)
	}
}

// Each is offered holds, and terms of the old edition and the new, while seats come and go.
func TestTheModelAndTheLedgerKeepTheThirdEditionAlike(t *testing.T) {
	var upgraded, cleared, kept, apart int
	for seed := range uint64(12) {
		s := newStage(t)
		s.Genesis.Authority, s.Genesis.Accounts[alice].Kestrel, s.Genesis.Seats[2].Stake = key(alice), 1<<30, 500*bond
		c := &s.Genesis.Constants
		c.TraceBits, c.EpochBlocks, c.UnbondBlocks, c.Rules = 17, 3+seed%11, 3+4*seed, []uint64{0, 3, 3}[seed%3]
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves, c.BlockSteps = 4, 3, 12, 100, c.EpochSteps()/8
		if seed%2 == 0 {
			c.CarrySteps, c.DormantTicks, c.CloseBlocks = c.EpochSteps()/7, 9, 1
		}
		w := newTwins(s, seed)
		w.sound = true
		for range 400 {
			hold := chain.Hold{Height: w.near(w.model.height + 1), Action: pick(w, 0, 4, chain.PauseNotice, chain.UpgradeTerms)}
			if w.random.IntN(100) == 0 {
				hold.Action = chain.RestartNotice
			}
			entries := slices.Insert(w.drawContinuous(), 1, w.drawAmending()...)
			for i, e := range entries {
				entries[i].Move = w.maybeKeepingScratch(e.Move)
			}
			before, serial := w.model.announced, w.model.serial
			w.offer(slices.Insert(entries, w.random.IntN(len(entries)+1), chain.Entry{Move: hold}, chain.Entry{Move: hold}))
			if after := w.model.announced; after != nil && after != before && serial == w.model.serial {
				upgraded++
			}
			for _, l := range w.model.leaving {
				apart += min(len(l.since)-1, 1)
			}
		}
		for _, next := range w.model.terms[1:] {
			if next.KeepScratch {
				kept++
			} else if next.Clears() {
				cleared++
			}
		}
	}
	if min(upgraded, cleared, kept, apart) == 0 {
		t.Errorf("%d terms were upgraded, %d cleared scratch and %d kept it, and %d blocks had two sums of one owner unbonding", upgraded, cleared, kept, apart)
	}
}

func TestTheModelAndTheLedgerOverlapTheSameTerms(t *testing.T) { // bug 2066
	var mixed, drained int
	for seed := range uint64(12) {
		s := newStage(t)
		s.Genesis.Authority, s.Genesis.Accounts[alice].Kestrel, s.Genesis.Seats[2].Stake = key(alice), 1<<30, 500*bond
		c := &s.Genesis.Constants
		c.TraceBits, c.EpochBlocks, c.UnbondBlocks, c.Rules = 24, 3+seed%11, 1+seed, fourthEdition
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves, c.BlockSteps = 4, 3, 12, 100, c.EpochSteps()/8
		c.CarrySteps, c.DormantTicks, c.CloseBlocks, c.RecordEpochs, c.PipelineTicks = c.EpochSteps()/7, 9, 1, 20, 2
		if seed%4 == 0 {
			c.RecordEpochs, c.PipelineTicks = 2, 0
		}
		w := newTwins(s, seed)
		w.sound = true
		for range 400 {
			w.offer(slices.Insert(w.drawContinuous(), 1, w.drawAmending()...))
			if m := w.model; m.confirmed+2 < m.open.epoch && m.terms.of(m.confirmed+1) != m.terms.of(m.open.epoch-1) {
				mixed++
			} else if m.terms.drained(m.open.epoch) {
				drained++
			}
		}
	}
	if min(mixed, drained) < 50 {
		t.Errorf("%d blocks had two terms pending, and %d drained", mixed, drained)
	}
}

func (w *twins) maybeKeepingScratch(move chain.Move) chain.Move {
	m, _ := move.(chain.Amend)
	t, err := chain.ParseTerms(m.Terms)
	if err != nil {
		return move
	}
	t.KeepScratch = w.random.IntN(8) < 1+len(t.Image)
	m.Terms, m.Approvals = t.Encode(), nil
	for _, signer := range []int{alice, bob}[:len(w.model.inForce().Council)] {
		m.Approvals = append(m.Approvals, chain.Approval{Key: key(signer), Signature: chain.Signature(ed25519.Sign(secret(signer), m.ToSign(w.model.id)))})
	}
	return m
}

func (w *twins) drawAmending() (entries []chain.Entry) {
	m := w.model
	if w.random.IntN(3) == 0 {
		entries = append(entries, w.entry(key(29), chain.Piece{Data: pick(w, []byte{1}, []byte{2}, []byte{3}, nil)}))
	}
	if w.random.IntN(40) > 0 && (m.announced != nil || w.random.IntN(3) > 0) {
		return entries
	}
	move := chain.Amend{Serial: pick(w, m.serial+1, w.near(m.serial+1))}
	if w.random.IntN(10) > 0 {
		move.Terms = w.drawTerms().Encode()
	}
	for _, signer := range pick(w, []int{alice}, []int{alice}, []int{alice, bob}, []int{alice, bob}, []int{alice, alice}, nil) {
		move.Approvals = append(move.Approvals, chain.Approval{Key: key(signer), Signature: chain.Signature(ed25519.Sign(secret(signer), move.ToSign(m.id)))})
	}
	return append(entries, w.entry(key(29), move))
}

func (w *twins) drawTerms() *chain.Terms {
	old := w.model.inForce()
	t := *old.Terms
	t.Follows, t.Image = pick(w, old.Enactment, old.Enactment, old.Enactment, old.Follows), nil
	c := &t.Constants
	if c.Rules >= fourthEdition && w.random.IntN(4) > 0 {
		c.MoveFee, c.AccountFee, t.Stipend = pick[uint64](w, 1, 2, 3), pick[uint64](w, 1, 5), pick[uint64](w, 0, 1)
		return &t
	}
	c.Window, c.Bond, c.ClaimQuota = pick[uint64](w, 9, 11, 13), pick[uint64](w, bond, bond/2, 2*bond), pick[uint64](w, 2, 3, 4)
	c.MoveFee, c.EpochBlocks, c.Seats = pick[uint64](w, 1, 1, 2, 2, 3, 101), pick[uint64](w, 4, 7, 12), c.Seats+pick[uint64](w, 0, 1, 2)
	c.UnbondBlocks += w.random.Uint64N(20) / 19
	if c.Continuous() || w.random.IntN(2) == 0 {
		c.CarrySteps, c.DormantTicks, c.CloseBlocks = c.EpochSteps()/pick[uint64](w, 5, 7), pick(w, c.Window, 13), pick[uint64](w, 1, 2, 3)
		c.RecordEpochs, c.PipelineTicks = pick[uint64](w, 0, 3, 20, 25), pick[uint64](w, 0, 2, 3)
		c.LapseTicks, t.Stipend = pick(w, 0, 4*c.DormantTicks, 4*c.DormantTicks), pick[uint64](w, 0, 1, 50)
	}
	t.Council, t.Quorum = []chain.Key{key(alice), key(bob)}[:pick(w, 1, 2, 2)], pick(w, 1, 1, 2)
	t.Defenders = pick(w, t.Defenders, nil, []chain.Key{key(liar), key(honest)}, []chain.Key{key(bob)})
	if w.random.IntN(3) == 0 {
		for i := range pick[uint64](w, 1, 2, 3) {
			t.Image = append(t.Image, chain.PieceAt{Address: pick(w, i, i, i, 1) * pieceBytes, Hash: sha256.Sum256([]byte{pick[byte](w, 1, 2)})})
		}
		t.Program.Contract = pick[uint32](w, abi.FirstContract, abi.RefundContract)
		t.Guest = chain.GuestHash(t.Program, t.Image)
	}
	return &t
}
