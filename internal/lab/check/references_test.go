package check

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

func (s *stage) named(amount uint64) chain.Envelope {
	e := s.sign(alice, chain.Pay{To: key(bob), Amount: amount})
	e.Reference = chain.ReferenceHash{17}
	return e.Sign(secret(alice))
}

// answer records a receipt as it is given, whichever move it names.
func (s *stage) answer(e chain.Envelope, r chain.Receipt) {
	s.submit(e, r)
	if r.ID != (chain.MoveID{}) {
		s.users.Submissions[len(s.users.Submissions)-1].Receipts[0] = r
	}
}

func TestOneReferenceNeverMakesTwoPayments(t *testing.T) {
	for name, c := range map[string]struct {
		rule   Rule // none, if the ledger is right
		script func(s *stage, first chain.Receipt)
	}{
		"a retry gets the first receipt": {"", func(s *stage, first chain.Receipt) { s.answer(s.named(5), first) }},
		"another move is refused":        {"", func(s *stage, _ chain.Receipt) { s.answer(s.named(6), chain.Receipt{Reason: chain.ReferenceTaken}) }},
		"a retry is paid":                {PaidTwice, func(s *stage, _ chain.Receipt) { s.block(s.named(5)) }},
		"another move is paid":           {PaidTwice, func(s *stage, _ chain.Receipt) { s.block(s.named(6)) }},
		"another move is called saved":   {Lost, func(s *stage, first chain.Receipt) { s.answer(s.named(6), first) }},
		"a retry is told of a wrong salt": {Lost, func(s *stage, first chain.Receipt) {
			first.Salt++
			s.answer(s.named(5), first)
		}},
		"a retry is told that it made the payment": {Lost, func(s *stage, first chain.Receipt) {
			first.Reason = chain.OK
			s.answer(s.named(5), first)
		}},
		"a retry is called another move": {WrongRefusal, func(s *stage, _ chain.Receipt) { s.answer(s.named(5), chain.Receipt{Reason: chain.ReferenceTaken}) }},
		"a retry is called expired":      {RefusalApplied, func(s *stage, _ chain.Receipt) { s.answer(s.named(5), chain.Receipt{Reason: chain.Expired}) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			e := s.named(5)
			s.block(e)
			c.script(s, chain.Receipt{ID: s.firstID(), Reason: chain.Duplicate, Height: 1, Salt: e.Salt})
			s.block()
			s.link()
			report := s.judge()
			if broken := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == c.rule }); broken != (c.rule != "") || report.OK == broken {
				t.Error(report)
			}
		})
	}
}

func TestAReferencePaysAgainOnlyOnceItsLastUseMayBeForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		gaps   []int
		broken bool
	}{
		"at the limit":              {[]int{3, 3}, false},
		"a block early":             {[]int{2}, true},
		"soon after the second use": {[]int{3, 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.ReferenceBlocks = 3
			s.block(s.named(5))
			for _, gap := range c.gaps {
				for range gap - 1 {
					s.block()
				}
				s.block(s.named(5))
			}
			s.link()
			if r := s.judge(); c.broken {
				wantViolation(t, r, PaidTwice)
			} else if !r.OK {
				t.Error(r)
			}
		})
	}
}

// A rival excuses "busy" only if it can hold the move's place in the pool.
func TestOnlyARivalThatCanBeWaitingExcusesBusy(t *testing.T) {
	for name, c := range map[string]struct {
		tip, rivalsTip uint64
		reference      byte // the rival's
		paid, excused  bool
	}{
		"an equal bid":                    {2, 2, 17, false, true},
		"two that may be free":            {0, 0, 17, false, true},
		"a lower bid":                     {2, 1, 17, false, false},
		"another reference":               {2, 2, 18, false, false},
		"a bid, beside a free one":        {0, 2, 17, false, false},
		"one of a payment that was saved": {2, 2, 17, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			sign := func(tip uint64, reference byte) chain.Envelope {
				e := s.tipped(bob, tip)
				e.Reference = chain.ReferenceHash{reference}
				return e.Sign(secret(bob))
			}
			if c.paid {
				s.block(sign(0, 17))
				s.block()
			}
			s.submit(sign(c.tip, 17), chain.Receipt{Reason: chain.Busy})
			s.Clients = append(s.Clients, &record.Client{Submissions: []record.Submission{{Envelope: sign(c.rivalsTip, c.reference).Encode(), Sent: at(0)}}})
			s.block()
			s.link()
			if r := s.judge(); !c.excused {
				wantViolation(t, r, WrongRefusal)
			} else if !r.OK {
				t.Error(r)
			}
		})
	}
}

func TestTheLedgerKeepsToAMovesConditions(t *testing.T) {
	unknown := chain.Conditions{SeenHeight: 1, SeenHash: chain.Hash{1}}
	for name, c := range map[string]struct {
		signed chain.Conditions
		answer chain.Reason
		rule   Rule // none, if the ledger is right
	}{
		"a fee is refused":                  {chain.Conditions{Free: true}, chain.NotFree, ""},
		"a fee is charged":                  {chain.Conditions{Free: true}, chain.OK, Unsigned},
		"a fee that was allowed is refused": {chain.Conditions{}, chain.NotFree, WrongRefusal},
		"an unknown block is refused":       {unknown, chain.UnknownBlock, ""},
		"an unknown block is taken":         {unknown, chain.OK, Unsigned},
		"no block was named":                {chain.Conditions{}, chain.UnknownBlock, WrongRefusal},
		"a reference is forgotten in a run": {chain.Conditions{RetrySpan: 1}, chain.ReferenceForgotten, WrongRefusal},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.block()
			e := s.named(5)
			e.Conditions = c.signed
			if e = e.Sign(secret(alice)); c.answer == chain.OK {
				s.block(e)
			} else {
				s.submit(e, chain.Receipt{Reason: c.answer})
			}
			s.block()
			s.link()
			if r := s.judge(); c.rule != "" {
				wantViolation(t, r, c.rule)
			} else if !r.OK {
				t.Error(r)
			}
		})
	}
}

func TestOnlyAnEarlierWithdrawalExcusesRefusingAFreeOne(t *testing.T) {
	for _, spent := range []bool{false, true} {
		s := newStage(t)
		s.block()
		if spent {
			s.block(s.sign(alice, chain.Withdraw{To: key(alice), Amount: 1}))
		}
		e := s.sign(alice, chain.Withdraw{To: key(alice), Amount: 5})
		e.Reference, e.Conditions.Free = chain.ReferenceHash{17}, true
		s.submit(e.Sign(secret(alice)), chain.Receipt{Reason: chain.NotFree})
		s.block()
		s.link()
		if r := s.judge(); !spent {
			wantViolation(t, r, WrongRefusal)
		} else if !r.OK {
			t.Error(r)
		}
	}
}
