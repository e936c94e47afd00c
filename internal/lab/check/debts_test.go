package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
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
	if seed%8 == 4 && c.VoteTicks == 0 {
		c.AbsenceBudget, c.RecordEpochs = 7, 40 // The window is then too short for votes.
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
		lack := m.sumOfDebts(0) + m.depositedAfter(m.paid(), 0) - m.outcome.Escrow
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
		*c = c.WithWindowForVotes()
	}
	switch w.random.IntN(10) {
	case 0:
		t.Constants.MoveFee = pick[uint64](w.twins, 1, 2, 5, 5)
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
		seeds = 72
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
			seen.add("a repair that lengthens the window", owing && m.Window > w.Genesis.Constants.Window)
			seen.add("a fee that a rise has spared", m.MoveFee == 5 && slices.ContainsFunc(o.Charges, func(c chain.Charge) bool { return c.Fee == 1 }))
			seen.add("a repair whose old epochs are unpaid", m.announced == nil && m.repairIsDue())
		}
	}
	seen.want(t, 1)
}

// The budgets fill each window, so it is too short for votes.
func TestEveryTightChainHasTheRepairThatThePageGives(t *testing.T) { // bug 3380
	tried := 0
	for _, window := range []uint64{16, 30, 60, 300} {
		for _, pipeline := range []uint64{0, 4, 10, window} {
			for _, closeBlocks := range []uint64{1, 2, 10} {
				old := chain.ReferenceContinuousOf(fourthEdition)
				old.Window, old.DormantTicks, old.LapseTicks, old.PipelineTicks, old.CloseBlocks = window, window, 4*window, pipeline, closeBlocks
				old.CensorshipBudget, old.AbsenceBudget, old.RecordEpochs = 0, window-old.TicksPerMove*old.PathMoves()-1, 1
				if old = withRecordEpochs(old); old.Validate() != nil {
					continue // Too many epochs could be pending.
				}
				tried++
				next := old
				next.Rules = fifthEdition
				if next = next.WithWindowForVotes(); next.MayFollow(old) != nil || next != withWindowForVotes(old, fifthEdition) {
					t.Errorf("%+v gets %+v (%v), and the page gives %+v", old, next, next.MayFollow(old), withWindowForVotes(old, fifthEdition))
				}
			}
		}
	}
	if tried < 30 {
		t.Errorf("only %d chains were valid", tried)
	}
}

func TestTheModelAndTheLedgerLetARepairAddTheSameAbsence(t *testing.T) { // bug 3621
	old := chain.Terms{Constants: chain.ReferenceContinuousOf(fourthEdition)}
	for absence := uint64(110); absence < 160; absence++ {
		for _, slack := range []uint64{0, 1} {
			next := chain.Terms{Constants: old.Constants, WriteOff: []chain.Key{{1}}}
			c := &next.Constants
			c.Rules, c.AbsenceBudget, c.Window = fifthEdition, absence, c.Window+absence-c.AbsenceBudget+slack
			*c = c.WithWindowForVotes()
			want := slack == 0 && absence >= 120 && absence <= 150
			if model := repairs(&terms{Terms: &old}, &terms{Terms: &next}); model != want || next.Repairs(&old) != want {
				t.Errorf("with a budget of %d and a window of %d, the model says %t, and the ledger %t", absence, c.Window, model, next.Repairs(&old))
			}
		}
	}
}

// The seeds give chains that owe, pay and write off.
func TestTheModelFindsPlantedErrorsInDebts(t *testing.T) {
	var chains []*voters
	for _, seed := range []uint64{0, 3, 6} {
		w := newDebtors(t, seed)
		for range 120 {
			w.offer(w.drawShortfall())
		}
		if found := w.replayVotes(func(*model, []*chain.Block) {}); hasRule(found, WrongOutcome) || hasRule(found, Conservation) || hasRule(found, IllegalMove) {
			t.Fatalf("chain %d: %v", seed, found)
		}
		chains = append(chains, w)
	}
	inDebt := func(move chain.Move) func(*model, []*chain.Block) {
		return func(_ *model, blocks []*chain.Block) {
			if i := slices.IndexFunc(blocks, func(b *chain.Block) bool { return b.Outcome.Debts.Sum > 0 }); i >= 0 && i+1 < len(blocks) {
				next := blocks[i+1]
				next.Entries = slices.Insert(next.Entries, 0, chain.Entry{Sender: key(alice), Expiry: next.Height, Move: move})
			}
		}
	}
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"a deposit is saved behind debts": {IllegalMove, inDebt(chain.Deposit{To: key(alice), Amount: 1})},
		"a debt is forgotten":             {Conservation, inBlocks(func(b *chain.Block) { b.Outcome.Debts.Sum /= 2 })},
		"a covered debt stays unpaid":     {WrongOutcome, inBlocks(func(b *chain.Block) { b.Outcome.Debts.Paid = nil })},
		"a write-off is paid": {WrongOutcome, inBlocks(func(b *chain.Block) {
			b.Outcome.Debts.Paid = slices.Concat(b.Outcome.Debts.Paid, b.Outcome.Debts.WrittenOff)
		})},
		"a debt is paid out of nothing": {Conservation, func(m *model, _ []*chain.Block) {
			m.debts = []chain.Debt{{Epoch: 1, Status: abi.Accepted, Amount: 1 << 40}}
		}},
		"a top-up precedes a repair": {IllegalMove, inBlocks(func(b *chain.Block) {
			if i := slices.IndexFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindAmend }); i >= 0 {
				b.Entries = slices.Insert(b.Entries, i+1, chain.Entry{Sender: key(alice), Expiry: b.Height, Move: chain.Pay{To: chain.Escrow, Amount: 1}})
			}
		})},
	} {
		if !slices.ContainsFunc(chains, func(w *voters) bool { return hasRule(w.replayVotes(planted.plant), planted.rule) }) {
			t.Errorf("%s, and no chain shows %s", name, planted.rule)
		}
	}
}

// Bob's withdrawal of 150 becomes a debt in block 1, and block 2 does something about it.
func TestTheAuditFindsPlantedErrorsInDebts(t *testing.T) {
	debt := chain.Debt{Epoch: 1, Status: abi.Accepted, Payee: bob, Amount: 150}
	less, toAlice := debt, debt
	less.Amount, toAlice.Payee = 149, alice
	type debts = []chain.Debt
	for name, planted := range map[string]struct {
		changes chain.DebtChanges
		named   int
		honest  bool
		rule    Rule
	}{
		"it is paid":                    {changes: chain.DebtChanges{Paid: debts{debt}}},
		"it is written off":             {changes: chain.DebtChanges{WrittenOff: debts{debt}}, named: bob},
		"no guest has made money":       {honest: true, rule: WrongDebt},
		"it is paid in part":            {changes: chain.DebtChanges{Paid: debts{less}}, rule: WrongDebt},
		"it is paid to another":         {changes: chain.DebtChanges{Paid: debts{toAlice}}, rule: WrongDebt},
		"it is paid twice":              {changes: chain.DebtChanges{Paid: debts{debt, debt}}, rule: PaidTwice},
		"the terms name somebody else":  {changes: chain.DebtChanges{WrittenOff: debts{debt}}, named: alice, rule: WrongDebt},
		"it is paid and is written off": {changes: chain.DebtChanges{Paid: debts{debt}, WrittenOff: debts{debt}}, named: bob, rule: PaidTwice},
	} {
		c := &checker{Record: newStage(t).Record, keys: func() []chain.Key { return keys[:] }, calls: []callEffect{{moved: map[chain.Account]uint64{liar: 1000}}}}
		c.Note.FaultyGuest = !planted.honest
		c.terms = enactments{{}, {Terms: &chain.Terms{WriteOff: []chain.Key{key(planted.named)}}, Enactment: chain.Enactment{Since: 2}}}
		all := settlements{1: {{deserve: chain.Record{Status: abi.Accepted, To: bob, Amount: 150}, saved: 1}}}
		c.settle(all[1], chain.Payout{Epoch: 1, Record: chain.Record{Status: statusOwed, To: bob, Amount: 150}, Payee: bob}, 1)
		c.clearDebts(all, &chain.Block{Header: chain.Header{Height: 2}, Outcome: chain.Outcome{Epoch: 2, Debts: planted.changes}})
		if found := c.violations(); (len(found) > 0) != (planted.rule != "") || len(found) > 0 && found[0].Rule != planted.rule {
			t.Errorf("%s: %v", name, found)
		}
		applied := &moveIndex{numbers: map[chain.MoveID]uint32{{}: 0}, moves: []appliedMove{{movePosition: movePosition{height: 1, epoch: 1, kind: chain.KindWithdraw}}}}
		if w := c.withdrawalAt(1, chain.MoveID{}, applied, all); w.Settled > 0 || w.Paid || w.Owed != (record.Owed{Payee: key(bob), Amount: 150}) {
			t.Errorf("%s: after block 1 a replica must say %+v", name, w)
		}
	}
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
