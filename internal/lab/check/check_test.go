package check

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// confirmedAt is worked out by hand: the lie is refuted in block 10, so the
// true claim wins as soon as entry closes, a window after the claim of block 4.
const confirmedAt = 4 + window

func TestAnUnrefutedLieLosesOnlyByTime(t *testing.T) {
	s := newStage(t)
	truth := s.fill()
	s.block(s.sign(liar, lieAt(truth, 0).claim()))
	s.idleUntil(6)
	s.block(s.sign(honest, spans(truth.Span).claim()))
	ours, _ := s.path(truth.Span, 0)
	s.block(s.sign(honest, ours[0])) // and the liar walks away
	if s.idleUntilConfirmed(); s.height() != 8+window {
		t.Errorf("confirmed in block %d, want a window after the split of block 8", s.height())
	}
}

func TestASoundRecordPassesWithItsFigures(t *testing.T) {
	s := newStage(t)
	truth := s.play()
	s.submit(s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1}), chain.Receipt{Reason: chain.Expired})
	s.Note.Imposed = []uint64{2, 5, 6, 6} // one before the close, and one noted twice
	s.link()
	s.read(s.height(), record.Read{Head: new(s.Blocks[s.height()-1].Hash())})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(alice), Balance: 5000 - 3 - 10 + 60}})
	s.read(s.height(), record.Read{Account: &record.Account{Key: key(liar), Balance: 5005}})
	s.read(2, record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID(), Saved: 1}})
	s.read(s.height(), record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID(), Saved: 1, Settled: confirmedAt + 1, Paid: true}})

	report := s.judge()
	if !report.OK {
		t.Fatal(report)
	}
	const wait = confirmedAt + 1 - 3
	want := Figures{
		StepsExecuted: truth.Steps(), Paid: 2, Rejected: 1,
		WaitP50: wait, WaitP99: wait, WaitMax: wait, WaitMaxS: 2 * wait, ImposedBlocks: 2, ExcessBlocks: wait - window - 2, PayoutBlocks: 1,
		WaitTicks: wait, TicksPerS: 0.5, TickGapMaxMs: 2000,
		FalseTimerMax: 3, FalseClaims: 1, GameMoves: 2*3 + 1, Proofs: 1, HonestMoves: 4, HonestBondsPeak: 1,
		RequestWaitMaxS: 2 * (confirmedAt + 1), SaveP99Ms: 1001, BlockGapMaxMs: 2000,
	}
	if report.Figures != want || report.Refused["expired"] != 1 {
		t.Errorf("figures are\n%+v, refused %v, want\n%+v", report.Figures, report.Refused, want)
	}
	if o := s.Blocks[s.height()-1].Outcome; o.Escrow != 500+10-60-150 || o.Fees != 4 || o.Burnt != bond {
		t.Errorf("escrow %d, fees %d, burnt %d", o.Escrow, o.Fees, o.Burnt)
	}
}

func TestSeatsAndNewAccountsMoveLedgerMoney(t *testing.T) {
	const newcomer = people
	s := newStage(t)
	s.block(
		s.sign(liar, chain.Unstake{Amount: 6}), // leaves less than a bond, so it all returns
		s.sign(alice, chain.Pay{To: key(newcomer), Amount: 3 * bond, MaxAccountFee: 100}),
		s.sign(newcomer, chain.Stake{Amount: 2 * bond}),
		s.sign(newcomer, chain.Unstake{Amount: bond}),
	)
	s.block()
	s.link()
	s.read(1, record.Read{Account: &record.Account{Key: key(liar), Balance: 5000}})
	for who, balance := range map[int]uint64{liar: 5000 - 1 + bond + 5, alice: 5000 - 101 - 3*bond, newcomer: 2*bond - 2} {
		s.read(2, record.Read{Account: &record.Account{Key: key(who), Balance: balance}})
	}
	if report := s.judge(); !report.OK {
		t.Error(report)
	}
}

func TestAFloodOfViolationsIsCounted(t *testing.T) {
	s := newStage(t)
	for range maxListed + 3 {
		s.submit(s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1}), chain.Receipt{Height: 1})
	}
	s.block()
	s.link()
	report := s.judge()
	if len(report.Violations) != maxListed || !strings.HasSuffix(report.String(), "no block up to 1 holds it (and 3 more)\n") {
		t.Error(report)
	}
}

// firstID names the first move of block 1.
func (s *stage) firstID() chain.MoveID {
	return s.Blocks[0].Entries[0].ID(s.Genesis.ID())
}

// read records a read that began just after a block.
func (s *stage) read(height uint64, r record.Read) {
	r.Height, r.Began, r.Ended = height, at(height).Add(time.Second/2), at(height).Add(time.Second)
	s.users.Reads = append(s.users.Reads, r)
}

func (s *stage) last() *chain.Outcome { return &s.Blocks[s.height()-1].Outcome }

// In each case a ledger errs, and the checker must name the rule that it broke.
var doctored = []struct {
	name   string
	rule   Rule
	script func(*stage)
}{
	{"a payout is made twice", PaidTwice, func(s *stage) {
		s.play()
		again := s.last().Payouts[:1]
		s.block().Outcome.Payouts = again
	}},
	{"a page is applied twice", AppliedTwice, func(s *stage) { s.block(s.sign(bob, payPage(s.play()))) }},
	{"a payout is one unit too much", WrongPayout, func(s *stage) { s.play(); s.last().Payouts[0].Amount++ }},
	{"a payout goes to someone else", WrongPayout, func(s *stage) { s.play(); s.last().Payouts[0].To = liar }},
	{"an overdraft is paid", WrongPayout, func(s *stage) { s.play(); s.last().Payouts[1].Status = abi.Accepted }},
	{"a payout has no request", WrongPayout, func(s *stage) { s.play(); s.last().Payouts[2].Number = 3 }},
	{"a payout is left out", Deadline, func(s *stage) { s.play(); s.last().Payouts = s.last().Payouts[:2] }},
	{"a payout comes one block late", Deadline, func(s *stage) { payAt(s, deadline(s)+1) }},
	{"the run ends with its epoch undecided", Deadline, func(s *stage) { s.fill(); s.Note.Epochs = 1 }},
	{"nobody pays, for longer than the bound", Deadline, func(s *stage) { s.fill(); s.idleUntil(deadline(s)) }},
	{"a payout comes in time by blocks, and late by the clock", Deadline, func(s *stage) { delay(s, time.Millisecond) }},
	{"a true split misses two ticks", SlowMove, func(s *stage) { answerAfter(s, 2) }},
	{"a true split never comes", SlowMove, func(s *stage) { rivalClaims(s); s.idleUntil(7) }},
	{"a true split is slow after a fault that the validator got over", SlowMove, func(s *stage) {
		answerAfter(s, 2)
		s.Note.Faulted = []uint64{3}
	}},
	{"the true claim misses two ticks of a lie's", SlowMove, func(s *stage) { s.play(); s.Note.Faulted = nil }},
	{"a page misses two ticks", SlowMove, func(s *stage) { payAt(s, 4+window+3); s.Note.Faulted = nil }},
	{"blocks stop being ticks", NoTicks, func(s *stage) { s.fill(); stall(s, mostIdle+1, 0) }},
	{"blocks stop being ticks for longer than the leader was starved", NoTicks, func(s *stage) {
		s.fill()
		s.Note.StarvedLeader = stall(s, mostIdle+2, time.Second/5-time.Millisecond)
	}},
	{"blocks stop being ticks after a long election", NoTicks, func(s *stage) {
		s.fill()
		s.Note.Hindered = stall(s, 50, 2*time.Second)
		stall(s, mostIdle+1, 0)
	}},
	{"blocks stop being ticks while only the validator is starved", NoTicks, func(s *stage) {
		s.fill()
		s.Note.StarvedHonest = stall(s, mostIdle+1, 2*time.Second)
	}},
	{"a payout is later than an election made it", Deadline, func(s *stage) {
		delay(s, time.Hour)
		s.Note.Hindered = lapseBefore(s, 5, time.Hour-time.Millisecond)
	}},
	{"a validator takes longer to recover than the absence budget", SlowMove, func(s *stage) {
		answerAfter(s, 5)
		s.Note.Faulted = []uint64{5}
	}},
	{"a true split misses the first whole round after a recovery", SlowMove, func(s *stage) { recoverIn(s, 6, 7, 9) }},
	{"a true split that fell due in an outage misses that round", SlowMove, func(s *stage) { recoverIn(s, 5, 7, 9) }},
	{"a true split was already late when its validator was killed", SlowMove, func(s *stage) { recoverIn(s, 7, 8, 9) }},
	{"a validator spends its whole absence budget, and part of a round more", SlowMove, func(s *stage) { recoverIn(s, 6, 9, 10) }},
	{"a true split is later than starvation made it", SlowMove, func(s *stage) {
		answerAfter(s, 2)
		s.Note.StarvedHonest = lapseBefore(s, 6, 2*time.Second-time.Millisecond)
	}},
	{"a true split is slow after the validator was starved", SlowMove, func(s *stage) {
		answerAfter(s, 2)
		s.Note.StarvedHonest = lapseBefore(s, 4, 2*time.Second)
	}},
	{"a claim is not the one that its seat gave", Unsigned, func(s *stage) { give(s, liar, 1) }},
	{"a claim is put down to another seat", Unsigned, func(s *stage) { give(s, lateLiar, 0) }},
	{"the escrow leaks", Conservation, func(s *stage) { s.play(); s.last().Escrow-- }},
	{"a bond is not burnt", Conservation, func(s *stage) { s.play(); s.Blocks[confirmedAt-1].Outcome.Burnt = 0 }},

	{"a lie with the right end is confirmed", FalseClaim, func(s *stage) {
		s.block(s.sign(liar, lieAt(s.fill(), 1).claim()))
		s.idleUntilConfirmed()
	}},
	{"a theft is confirmed and paid", WrongPayout, func(s *stage) {
		s.fill()
		theft := s.execute(func(m *chain.Message) { m.To = liar })
		s.block(s.sign(liar, spans(theft.Span).claim()))
		s.idleUntilConfirmed()
		s.block(s.sign(liar, payPage(theft)))
	}},
	{"a claim is confirmed a block early", WrongOutcome, func(s *stage) {
		s.play()
		s.Blocks[confirmedAt-2].Outcome.Confirmed = s.Blocks[confirmedAt-1].Outcome.Confirmed
	}},
	{"a full block ticks", WrongOutcome, func(s *stage) {
		truth := s.fill()
		s.block(s.sign(liar, lieAt(truth, 0).claim()), s.sign(honest, spans(truth.Span).claim()),
			s.sign(lateLiar, lieAt(truth, 1).claim()), s.sign(lateLiar, lieAt(truth, 2).claim())).Tick = true
	}},
	{"a message is not what was signed", WrongOutcome, func(s *stage) { s.play(); s.Blocks[0].Outcome.Messages[0].To = bob }},

	{"a claim is applied after entry has closed", LateMove, func(s *stage) { claimAt(s, 4+window+1) }},
	{"a split is applied after the decision", LateMove, func(s *stage) {
		moves, _ := s.path(s.play().Span, 1<<bits-1)
		s.block(s.sign(lateLiar, moves[1]))
	}},
	{"an expired request is applied", LateMove, func(s *stage) {
		e := s.sign(alice, chain.Withdraw{To: key(alice), Amount: 1})
		e.Expiry = 1
		s.block()
		s.block(e.Sign(secret(alice)))
	}},
	{"a claim without a seat is applied", UnbondedMove, func(s *stage) { s.block(s.sign(alice, lieAt(s.fill(), 0).claim())) }},
	{"one bond backs two claims", UnbondedMove, func(s *stage) {
		truth := s.fill()
		s.block(s.sign(liar, lieAt(truth, 0).claim()), s.sign(liar, lieAt(truth, 1).claim()))
	}},
	{"a locked bond is taken back", UnbondedMove, func(s *stage) {
		s.block(s.sign(liar, lieAt(s.fill(), 0).claim()), s.sign(liar, chain.Unstake{Amount: 6}))
	}},
	{"a stake comes back without waiting", WrongOutcome, func(s *stage) {
		s.block(s.sign(liar, chain.Unstake{Amount: 5}))
		s.last().Returns = []chain.Return{{Account: liar, Amount: 4}}
	}},
	{"a key is named for a seat that nobody holds", UnbondedMove, func(s *stage) { s.block(s.sign(bob, chain.Rekey{Key: key(alice)})) }},
	{"a seat is taken with less than a bond", UnbondedMove, func(s *stage) { s.block(s.sign(bob, chain.Stake{Amount: bond - 1})) }},
	{"a seat is taken when none is free", Overfull, func(s *stage) { s.block(s.sign(bob, chain.Stake{Amount: bond})) }},
	{"a stranger splits", UnbondedMove, func(s *stage) {
		truth := s.fill()
		s.block(s.sign(honest, spans(truth.Span).claim()), s.sign(liar, lieAt(truth, 0).claim()))
		splits, _ := s.path(truth.Span, 0)
		s.block(s.sign(alice, splits[0]))
	}},
	{"a stranger proves", UnbondedMove, func(s *stage) {
		truth := s.fill()
		last := s.narrow(truth)
		s.block(s.sign(alice, chain.Prove{Node: last, Witness: truth.Witness(last.Start)}))
	}},
	{"a seat that was vacated before the close plays on", UnbondedMove, func(s *stage) {
		s.block(s.sign(lateLiar, chain.Unstake{Amount: 2*bond + 1}), s.sign(alice, chain.Deposit{To: key(alice), Amount: 10}))
		s.idleUntil(3)
		truth := s.execute(func(*chain.Message) {})
		s.block(s.sign(honest, spans(truth.Span).claim()), s.sign(liar, lieAt(truth, 0).claim()))
		splits, _ := s.path(truth.Span, 0)
		s.block(s.sign(lateLiar, splits[0]))
	}},
	{"a vacated seat claims", UnbondedMove, func(s *stage) {
		truth := s.fill()
		s.block(s.sign(liar, lieAt(truth, 0).claim()), s.sign(lateLiar, chain.Unstake{Amount: 2*bond + 1}))
		s.block(s.sign(lateLiar, lieAt(truth, 1).claim()))
	}},
	{"a claim's end is not its last leaf", IllegalMove, func(s *stage) {
		claim := lieAt(s.fill(), 0).claim()
		claim.End[0] ^= 1
		s.block(s.sign(liar, claim))
	}},
	{"a node is split twice", AppliedTwice, func(s *stage) {
		truth := s.fill()
		s.dispute(truth)
		moves, _ := s.path(truth.Span, 0)
		s.block(s.sign(lateLiar, moves[0]))
	}},
	{"a claim over the quota is applied", IllegalMove, func(s *stage) {
		truth := s.fill()
		for frame := range uint64(3) {
			s.block(s.sign(lateLiar, lieAt(truth, frame).claim()))
		}
	}},
	{"an unrivaled node is split", IllegalMove, func(s *stage) {
		truth := s.fill()
		moves, _ := s.path(truth.Span, 0)
		s.block(s.sign(honest, spans(truth.Span).claim()), s.sign(honest, moves[0]))
	}},
	{"a claim publishes too few levels", IllegalMove, func(s *stage) { s.block(s.sign(liar, lieAt(s.fill(), 0).claimOfWidth(levels-1))) }},
	{"a claim's spans are another claim's", IllegalMove, func(s *stage) {
		truth := s.fill()
		claim := lieAt(truth, 0).claim()
		claim.Spans = spans(truth.Span).claim().Spans
		s.block(s.sign(liar, claim))
	}},
	{"a claim passes off a span as its last leaf", IllegalMove, func(s *stage) {
		lie := lieAt(s.fill(), 0)
		claim := lie.claim()
		claim.End, claim.Path = chain.StateRoot(lie(1<<bits-2, 1)), claim.Path[1:]
		s.block(s.sign(liar, claim))
	}},
	{"a leaf is split", IllegalMove, func(s *stage) {
		leaf := s.narrow(s.fill())
		s.block(s.sign(liar, chain.Split{Node: leaf, Spans: []chain.Span{leaf.Span}}))
	}},
	{"a leaf is proved twice", AppliedTwice, func(s *stage) {
		s.dispute(s.fill())
		s.block(s.sign(liar, s.Blocks[s.height()-1].Entries[0].Move))
	}},
	{"a split publishes too many levels", IllegalMove, func(s *stage) {
		truth := rivalClaims(s)
		s.block(s.sign(honest, chain.Split{Node: s.node(truth, 0, 8), Spans: truth.below(0, 8, levels+1)}))
	}},
	{"a split's leaves fold only if a failed join is ignored", IllegalMove, func(s *stage) {
		truth := s.fill()
		ours, _ := s.path(truth.Span, 0)
		lie := lieAtLeaf(truth, 0, chain.Span{31: 1}) // its first pair does not pack, and counts as zeros
		theirs, _ := s.path(lie, 0)
		s.block(s.sign(liar, lie.claim()), s.sign(honest, spans(truth.Span).claim()))
		s.block(s.sign(honest, ours[0]), s.sign(liar, theirs[0]), s.sign(liar, theirs[1]))
	}},
	{"a bisection is left out", WrongOutcome, func(s *stage) { rivalClaims(s); s.last().Game.Bisections = s.last().Game.Bisections[:7] }},
	{"a bisection is listed twice", WrongOutcome, func(s *stage) {
		rivalClaims(s)
		s.last().Game.Bisections = append(s.last().Game.Bisections, s.last().Game.Bisections[0])
	}},
	{"a node is bisected before it exists", WrongOutcome, func(s *stage) { rivalClaims(s); slices.Reverse(s.last().Game.Bisections) }},
	{"a claim is left out of the outcome", WrongOutcome, func(s *stage) { rivalClaims(s); s.last().Game.Claims = s.last().Game.Claims[:1] }},
	{"a proof is left out of the outcome", WrongOutcome, func(s *stage) { s.dispute(s.fill()); s.last().Game.Proofs = nil }},
	{"a false leaf is proved", IllegalMove, func(s *stage) {
		truth := s.fill()
		s.narrow(truth)
		_, leaf := s.path(lieAt(truth, 0), 63)
		s.block(s.sign(liar, chain.Prove{Node: leaf, Witness: truth.Witness(63)}))
	}},
	{"a page is paid before its epoch is confirmed", IllegalMove, func(s *stage) { s.block(s.sign(bob, payPage(s.fill()))) }},
	{"a deposit is not covered", IllegalMove, func(s *stage) { s.block(s.sign(bob, chain.Deposit{To: key(bob), Amount: 5000})) }},
	{"a block holds too many moves", Overfull, func(s *stage) {
		var many []chain.Envelope
		for range 13 {
			many = append(many, s.sign(alice, chain.Pay{To: key(bob), Amount: 1}))
		}
		s.block(many...)
	}},
	{"a call takes the withdrawals' reserve", Overfull, func(s *stage) { s.block(s.sign(bob, chain.Call{Allowance: 3000})) }},

	{"an acknowledged request is lost", Lost, func(s *stage) {
		s.submit(s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1}), chain.Receipt{Height: 1})
		s.play()
	}},
	{"a request is not in the block named", Lost, func(s *stage) { s.play(); s.users.Submissions[0].Receipts[0].Height++ }},
	{"a request is applied twice", AppliedTwice, func(s *stage) {
		e := s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1})
		s.block(e)
		s.block(e)
	}},
	{"a request is applied again with another tip", AppliedTwice, func(s *stage) {
		e := s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1})
		s.block(e)
		e.Tip = 1
		s.block(e.Sign(secret(bob)))
	}},
	{"a request is applied with a tip that was never signed", Unsigned, func(s *stage) {
		e := s.tipped(bob, 2)
		s.block(e)
		e.Tip = 1
		s.users.Submissions[0].Envelope = e.Sign(secret(bob)).Encode()
	}},
	{"a refused request is applied", RefusalApplied, func(s *stage) {
		s.play()
		s.users.Submissions[0].Receipts[0] = chain.Receipt{ID: s.firstID(), Reason: chain.Busy}
	}},
	{"a request is applied that was called a duplicate of no block", RefusalApplied, func(s *stage) {
		s.play()
		s.users.Submissions[0].Receipts[0] = chain.Receipt{ID: s.firstID(), Reason: chain.Duplicate}
	}},
	{"a request is applied, and its second attempt is told that it expired", RefusalApplied, func(s *stage) {
		s.play()
		s.users.Submissions[0].Receipts[0] = chain.Receipt{ID: s.firstID(), Reason: chain.Expired}
		s.users.Submissions[0].Attempts = 2
	}},
	{"a request that nobody sent is applied", Unsigned, func(s *stage) { s.play(); s.users.Submissions = s.users.Submissions[1:] }},
	{"a wrongly signed request is applied in silence", Unsigned, func(s *stage) {
		s.play()
		first := &s.users.Submissions[0]
		first.Envelope[len(first.Envelope)-1] ^= 1
		first.Refusal, first.Receipts, s.Note.Complete = chain.BadSignature, nil, false
	}},
	{"a valid withdrawal is refused", WrongRefusal, func(s *stage) {
		s.submit(s.sign(bob, chain.Withdraw{To: key(bob), Amount: 1}), chain.Receipt{Reason: chain.Duplicate})
		s.block()
	}},

	{"a replica serves another header", Fork, func(s *stage) {
		s.play()
		s.users.Served = []record.Served{{Replica: "r2", Height: 5, Hash: chain.Hash{5}}}
	}},
	{"a read goes back before an acknowledgement", StaleRead, func(s *stage) {
		s.play()
		s.read(2, record.Read{Account: &record.Account{Key: key(honest), Balance: 5000}})
		s.users.Reads[0].Height = 1
	}},
	{"a read is of a block that was never committed", WrongRead, func(s *stage) { s.fill(); s.read(4, record.Read{Head: new(chain.Hash)}) }},
	{"a read shows another header", WrongRead, func(s *stage) { s.fill(); s.read(3, record.Read{Head: new(chain.Hash)}) }},
	{"a read shows a wrong balance", WrongRead, func(s *stage) {
		s.fill()
		s.read(2, record.Read{Account: &record.Account{Key: key(alice), Balance: 5000}})
	}},
	{"a read misses a saved withdrawal", WrongRead, func(s *stage) {
		s.fill()
		s.read(1, record.Read{Withdrawal: &record.Withdrawal{ID: s.firstID()}})
	}},
}

func deadline(s *stage) uint64 { return 3 + window + s.Genesis.Constants.Bounds().DrillBound }

// rivalClaims plays to block 4, in which a lie and the truth are claimed, and bisected four times each.
func rivalClaims(s *stage) spans {
	truth := s.fill()
	s.block(s.sign(liar, lieAt(truth, 0).claim()), s.sign(honest, spans(truth.Span).claim()))
	return truth.Span
}

// payAt plays an undisputed epoch, whose page is paid in the given block.
func payAt(s *stage, height uint64) {
	truth := s.fill()
	s.block(s.sign(honest, spans(truth.Span).claim()))
	s.idleUntil(height - 1)
	s.block(s.sign(honest, payPage(truth)))
	s.Note.Faulted = blocksFrom(5, height)
}

// answerAfter has the truth's first split, which falls due in block 4, come after so many ticks without it.
func answerAfter(s *stage, ticks uint64) {
	moves, _ := s.path(rivalClaims(s), 0)
	s.idleUntil(4 + ticks)
	s.block(s.sign(honest, moves[0]))
}

// recoverIn kills the validator in one block, has it make some other move in a
// later one, and then has it make the truth's first split, which fell due in block 4.
func recoverIn(s *stage, killed, back, split uint64) {
	moves, _ := s.path(rivalClaims(s), 0)
	s.Note.Faulted = []uint64{killed}
	s.idleUntil(back - 1)
	s.block(s.sign(honest, chain.Stake{Amount: 1}))
	s.idleUntil(split - 1)
	s.block(s.sign(honest, moves[0]))
}

// stall adds blocks that are no ticks, and returns lapses that lose so much before each.
func stall(s *stage, blocks int, lost time.Duration) (lapses []record.Lapse) {
	s.idle = true
	for range blocks {
		lapses = append(lapses, lapseBefore(s, s.block().Height, lost)...)
	}
	s.idle = false
	return lapses
}

// lapseBefore loses so much between a block and its parent.
func lapseBefore(s *stage, height uint64, lost time.Duration) []record.Lapse {
	return []record.Lapse{{From: s.Blocks[height-2].Time, To: s.Blocks[height-1].Time, Lost: lost.Milliseconds()}}
}

func blocksFrom(first, last uint64) (heights []uint64) {
	for height := first; height <= last; height++ {
		heights = append(heights, height)
	}
	return heights
}

// delay plays an epoch in which block 5 comes so late that the payout takes the promised time and a little more.
func delay(s *stage, more time.Duration) {
	s.play()
	for _, b := range s.Blocks[4:] {
		b.Time += at(deadline(s)).Add(time.Second + more).Sub(at(s.height())).Milliseconds()
	}
}

// give adds a block with a liar's claim that came by the seats' port, and records what the seat gave.
func give(s *stage, by int, frame uint64) {
	truth := s.fill()
	s.block(s.sign(liar, lieAt(truth, 0).claim()))
	s.users.Submissions = s.users.Submissions[:len(s.users.Submissions)-1]
	s.users.Given = []record.Given{record.GivenBy(key(by), lieAt(truth, frame).claim())}
}

// claimAt adds a third claim to a game that nobody plays, and whose first
// claim is in block 4.
func claimAt(s *stage, height uint64) {
	truth := s.fill()
	s.block(s.sign(liar, lieAt(truth, 0).claim()), s.sign(honest, spans(truth.Span).claim()))
	s.Note.Faulted = blocksFrom(5, height)
	s.idleUntil(height - 1)
	s.block(s.sign(lateLiar, lieAt(truth, 1).claim()))
}

func TestDoctoredRecordsFail(t *testing.T) {
	for _, c := range doctored {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t)
			c.script(s)
			s.link()
			wantViolation(t, s.judge(), c.rule)
		})
	}
}

func wantViolation(t *testing.T, r *Report, rule Rule) {
	t.Helper()
	if r.OK || !slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Rule == rule }) {
		t.Errorf("want a violation of %s, got:\n%s", rule, r)
	}
}

// Each of these stops just short of a doctored record.
func TestRecordsAtTheEdgePass(t *testing.T) {
	for name, script := range map[string]func(*stage){
		"a payout in the last block allowed":                     func(s *stage) { payAt(s, deadline(s)) },
		"a payout in the last second allowed":                    func(s *stage) { delay(s, 0) },
		"a payout that waited for a leader":                      func(s *stage) { delay(s, time.Hour); s.Note.Hindered = lapseBefore(s, 5, time.Hour) },
		"a true split in its second tick":                        func(s *stage) { answerAfter(s, 1) },
		"a true split that was censored":                         func(s *stage) { answerAfter(s, 3); s.Note.Imposed = []uint64{5, 7} },
		"a true split from a validator that is recovering":       func(s *stage) { answerAfter(s, 4); s.Note.Faulted = []uint64{5} },
		"a true split in the first whole round after a recovery": func(s *stage) { recoverIn(s, 6, 7, 8) },
		"a true split from a validator that was starved for a block": func(s *stage) {
			answerAfter(s, 2)
			s.Note.StarvedHonest = lapseBefore(s, 6, 2*time.Second)
		},
		"a true node that liars disputed before the true claim reached it": func(s *stage) {
			truth := s.fill()
			early, late := lieAt(truth, 0), lieAt(truth, 20)
			ours, _ := s.path(truth.Span, 0)
			s.block(s.sign(liar, early.claim()), s.sign(lateLiar, late.claim()))
			s.idleUntil(9)
			s.block(s.sign(honest, spans(truth.Span).claim()))
			s.block(s.sign(honest, ours[0]))
			s.Note.Imposed = []uint64{6, 7, 8, 9}
		},
		"a first try that is called a duplicate, with its block": func(s *stage) {
			s.play()
			s.users.Submissions[0].Receipts[0].Reason = chain.Duplicate
		},
		"a few blocks that are no ticks": func(s *stage) { rivalClaims(s); stall(s, mostIdle, 0) },
		"no ticks from a starved leader": func(s *stage) { rivalClaims(s); s.Note.Hindered = stall(s, 200, 2*time.Second) },
		"one more, since other programs took half a block from the leader": func(s *stage) {
			rivalClaims(s)
			s.Note.StarvedLeader = stall(s, mostIdle+1, time.Second/4)
		},
		"a claim that a seat gave":          func(s *stage) { give(s, liar, 0) },
		"a claim in the last block allowed": func(s *stage) { claimAt(s, 4+window) },
		"a claim a block later, since a block was full": func(s *stage) {
			truth := s.fill()
			first, second := lieAt(truth, 0), lieAt(truth, 20)
			s.block(s.sign(liar, first.claim()), s.sign(honest, spans(truth.Span).claim()))
			near, _ := s.path(first, 63)
			nearTruth, _ := s.path(truth.Span, 63)
			s.block(s.sign(liar, near[0]), s.sign(honest, nearTruth[0]), s.sign(liar, near[1]), s.sign(honest, nearTruth[1]))
			s.Note.Faulted = blocksFrom(6, 5+window)
			s.idleUntil(4 + window)
			s.block(s.sign(lateLiar, second.claim()))
		},
		"a claim once entry has reopened": func(s *stage) { claimAt(s, 4+2*window+1) },
		"a payout as late as the budgets were overspent": func(s *stage) {
			payAt(s, deadline(s)+1)
			s.Note.Imposed = []uint64{5, 6, 7, 8, 9}
		},
		"a refusal after an attempt whose answer was lost": func(s *stage) {
			s.play()
			s.users.Submissions[0].Receipts[0] = chain.Receipt{ID: s.firstID(), Reason: chain.Busy}
			s.users.Submissions[0].Attempts = poolCopies + 1 // enough to excuse the refusal itself
		},
		"a request that was never answered": func(s *stage) {
			s.play()
			s.users.Submissions[0] = record.Submission{Envelope: s.users.Submissions[0].Envelope}
		},
		"an older read by another host's clock": func(s *stage) {
			s.play()
			read := record.Read{Height: 1, Began: at(9), Ended: at(9), Account: &record.Account{Key: key(honest), Balance: 5000}}
			s.Clients = append(s.Clients, &record.Client{Host: "elsewhere", Reads: []record.Read{read}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			script(s)
			s.link()
			if report := s.judge(); !report.OK {
				t.Error(report)
			}
		})
	}
}

func TestBlocksMustFormOneChain(t *testing.T) {
	for name, doctor := range map[string]func(*stage){
		"two blocks at one height": func(s *stage) {
			twin := *s.Blocks[1]
			twin.Time++
			s.Blocks = slices.Insert(s.Blocks, 2, &twin)
		},
		"a block missing":                  func(s *stage) { s.Blocks = slices.Delete(s.Blocks, 1, 2) },
		"a block changed under its header": func(s *stage) { s.Blocks[0].Entries = s.Blocks[0].Entries[:1] },
		"another chain":                    func(s *stage) { s.Genesis.Name = "other" },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.fill()
			s.link()
			doctor(s)
			wantViolation(t, s.judge(), Fork)
		})
	}
}

func TestARecordWithoutBlocksIsNoPass(t *testing.T) {
	if _, err := Record(t.Context(), newStage(t).Record); !errors.Is(err, ErrNoBlocks) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAnIncompleteRecordHasAnswersBeyondItsEndSetAside(t *testing.T) { // bug 1400
	s := newStage(t)
	s.play()
	acknowledge := func(height uint64) {
		s.submit(s.sign(bob, chain.Withdraw{To: key(bob), Amount: height}), chain.Receipt{Height: height})
	}
	acknowledge(s.height() + 1)
	s.read(s.height()+1, record.Read{Head: new(chain.Hash)})
	s.link()
	wantViolation(t, s.judge(), Lost)
	wantViolation(t, s.judge(), WrongRead)

	s.Note.Unfinished = 1
	if r := s.judge(); r.OK || r.Unjudged != 2 || len(r.Violations) > 0 {
		t.Errorf("the incomplete record gives:\n%s", r)
	}
	acknowledge(s.height())
	wantViolation(t, s.judge(), Lost)
}
