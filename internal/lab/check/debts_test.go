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

// newDebtors makes twins whose outboxes ask for more than the escrow holds. Seeds take turns at hourly and continuous chains, of editions 3 to 5.
func newDebtors(t *testing.T, seed uint64) *voters {
	w := newVoters(t, seed, seed%3 == 0)
	g := w.Genesis
	g.Program.Contract = uint32(seed / 6 % 2)
	for i := range g.Accounts {
		g.Accounts[i].Kestrel = 3
	}
	c := &g.Constants
	c.Rules, c.UnbondBlocks = 5-seed%3, 2+3*(seed%5)
	switch seed % 4 {
	case 1:
		c.EpochBlocks, c.CloseBlocks, c.CarrySteps, c.PipelineTicks, c.VoteTicks, c.DormantTicks, c.LapseTicks, c.RecordEpochs = 4, 0, 0, 0, 0, 0, 0, 0
	case 2:
		if c.VoteTicks == 0 {
			c.PipelineTicks, c.RecordEpochs = 0, 3
		}
	}
	w.twins = newTwins(w.stage, seed)
	w.sound = seed%5 > 0
	return w
}

func (w *voters) drawShortfall() []chain.Entry {
	m := w.model
	var entries []chain.Entry
	for range w.random.IntN(5) {
		sender := key(w.random.IntN(people))
		lack := m.sumOfDebts() + m.depositedAfter(m.paid()) - m.outcome.Escrow
		entries = append(entries, w.entry(sender, pick[chain.Move](w.twins,
			w.drawWithdrawal(sender), w.drawWithdrawal(sender), w.drawWithdrawal(sender), chain.Deposit{To: sender, Amount: w.near(2)},
			chain.Pay{To: chain.Escrow, Amount: pick(w.twins, 0, 0, 0, 1, w.near(lack))})))
	}
	for range 40 * (w.random.IntN(6) / 5) {
		entries = append(entries, w.entry(key(alice), chain.Withdraw{To: key(bob), Amount: 3}))
	}
	if due := m.Rules == 5 || m.escrowIsShort() || len(m.debts) > 0; due && w.random.IntN(15) == 0 || m.Rules < 5 && m.announced != nil && w.random.IntN(6) == 0 {
		entries = append(entries, w.drawRepair())
	}
	entries = append(entries, w.entry(key(29), chain.Piece{Data: []byte{1}}))
	if m.votes() {
		return append(entries, w.drawBlock(false)...)
	}
	return append(entries, w.drawContinuous()...)
}

// drawRepair is a repair, or terms that miss being one by a little, or a cancellation.
func (w *voters) drawRepair() chain.Entry {
	m := w.model
	t := *m.inForce().Terms
	t.Follows, t.Image, t.WriteOff = m.inForce().Enactment, nil, pick(w.twins, nil, []chain.Key{key(bob)}, []chain.Key{key(alice), key(honest), key(20)})
	if c := &t.Constants; c.Rules < 5 && w.random.IntN(4) > 0 {
		c.Rules = 5
		*c = c.WithVotes()
	}
	switch w.random.IntN(10) {
	case 0:
		t.Constants.MoveFee = pick[uint64](w.twins, 1, 2, 5)
	case 1:
		*pick(w.twins, &t.Constants.RecordEpochs, &t.Constants.PipelineTicks, &t.Constants.CloseBlocks, &t.Stipend)++
	case 2, 3, 4:
		t.Image = []chain.PieceAt{{Hash: sha256.Sum256([]byte{1})}}
		t.Program.Contract = pick[uint32](w.twins, abi.FirstContract, abi.RefundContract)
		t.Guest = chain.GuestHash(t.Program, t.Image)
	}
	move := chain.Amend{Serial: m.serial + 1, Terms: pick(w.twins, t.Encode(), t.Encode(), t.Encode(), t.Encode(), nil)}
	move.Approvals = []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice), move.ToSign(m.id)))}}
	return w.entry(key(29), move)
}

func TestTheModelAndTheLedgerKeepTheSameDebts(t *testing.T) {
	seen, seeds := sightings{}, uint64(24)
	if needs.Long() {
		seeds = 240
	}
	for seed := range seeds {
		w := newDebtors(t, seed)
		for m := w.model; m.height < 200; {
			amendments, refundOwed := len(m.terms), slices.ContainsFunc(m.debts, func(d chain.Debt) bool { return d.Status != abi.Accepted })
			o := w.offer(w.drawShortfall())
			owing := len(m.debts) > 0
			seen.add("a paid debt", len(o.Debts.Paid) > 0)
			seen.add("a write-off", len(o.Debts.WrittenOff) > 0)
			seen.add("a refund that was owed", refundOwed && !owing)
			seen.add("a debt on an older edition", owing && m.Rules < 5)
			seen.add("a debt on an hourly chain", owing && m.CloseBlocks == 0)
			seen.add("a debt after edition 5 was cancelled", owing && m.Rules < 5 && m.announced == nil)
			seen.add("a sum that stops", o.Debts.Sum == 1<<64-1)
			seen.add("a notice that waits", m.announced != nil && m.noticeWaits())
			seen.add("a repair in debt", owing && len(m.terms) > amendments)
			seen.add("a repair that brings votes", owing && len(m.terms) > amendments && m.VoteTicks > 0 && !m.votes())
			seen.add("a repair whose old epochs are unpaid", m.announced == nil && m.repairIsDue())
		}
	}
	seen.want(t, 1)
}

// sightings count how often a random test has reached each case.
type sightings map[string]int

func (s sightings) add(what string, happened bool) {
	if s[what] += 0; happened {
		s[what]++
	}
}

func (s sightings) want(t *testing.T, least int) {
	t.Helper()
	for what, times := range s {
		if times < least {
			t.Errorf("%s came only %d times", what, times)
		}
	}
	t.Log(s)
}
