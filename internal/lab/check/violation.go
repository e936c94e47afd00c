package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// Rule names one way of breaking a promise.
type Rule string

// The rules, in the order of the promises that they serve.
const (
	FalseClaim     Rule = "false_claim"     // a claim other than the true one was confirmed
	TrueRefuted    Rule = "true_refuted"    // the judge accepted a rival of a true leaf
	WrongPayout    Rule = "wrong_payout"    // a payout is not what its request deserved
	PaidEarly      Rule = "paid_early"      // the escrow paid against an epoch that was not confirmed
	WrongSale      Rule = "wrong_sale"      // a sale is not on the terms of its withdrawal's quotes
	WrongDebt      Rule = "wrong_debt"      // a withdrawal was left owed with no shortfall, or its debt was not cleared as promised
	BadBuy         Rule = "bad_buy"         // an honest provider bought a withdrawal that is not accepted
	WrongBalance   Rule = "wrong_balance"   // the guest's balances are not the model's
	WrongCall      Rule = "wrong_call"      // a call to an application did what the kernel promises that none can
	WrongOutcome   Rule = "wrong_outcome"   // a block's entries do not lead to its outcome
	Conservation   Rule = "conservation"    // money appeared or vanished
	WrongSupply    Rule = "wrong_supply"    // an asset was minted or burnt with no right, or its supply is not what those leave
	WrongAgreement Rule = "wrong_agreement" // an epoch was confirmed early without every awake seat's signature
	WrongRoll      Rule = "wrong_roll"      // a roll is malformed, or lists an honest seat that was connected

	WrongTally      Rule = "wrong_tally"      // a vote was counted that does not fit the ledger, or that its seat did not sign
	WrongSettlement Rule = "wrong_settlement" // an epoch was settled without every elector's vote, or over a claim
	Outvoted        Rule = "outvoted"         // an honest seat within its budgets ran low on tokens
	SecondWindow    Rule = "second_window"    // a seat that has stopped voting kept its veto for more than a window
	SlowSettlement  Rule = "slow_settlement"  // a tick left out a settlement that was due

	CarelessSettlement Rule = "careless_settlement" // an epoch was settled without the vote of a seat that was awaited

	Deadline     Rule = "deadline"      // a withdrawal was paid late, or never
	SlowMove     Rule = "slow_move"     // a true move stayed due through more ticks than a move is allowed
	NoTicks      Rule = "no_ticks"      // blocks stopped being ticks, with no excuse
	WrongRefusal Rule = "wrong_refusal" // a valid request was turned away

	Lost         Rule = "lost"          // an acknowledged move is not in the block named
	PaidTwice    Rule = "paid_twice"    // a withdrawal was paid twice, by buyers or by the escrow, or one reference made two moves
	AppliedTwice Rule = "applied_twice" // a move is in the blocks twice
	Fork         Rule = "fork"          // the blocks served are not one chain

	UnbondedMove   Rule = "unbonded_move"   // a move without a seat or a bond was applied
	LateMove       Rule = "late_move"       // a move was applied after its time
	IllegalMove    Rule = "illegal_move"    // a move that breaks any other rule was applied
	Unsigned       Rule = "unsigned"        // a move that its sender never signed was applied
	RefusalApplied Rule = "refusal_applied" // a move was refused, and applied all the same
	Overfull       Rule = "overfull"        // a block or an epoch holds more than it may

	StaleRead Rule = "stale_read" // a read went back before something known to be committed
	WrongRead Rule = "wrong_read" // a read showed what no committed block gives
)

// promise is the number, in the README's list, of the promise that r serves.
func (r Rule) promise() int {
	switch r {
	case FalseClaim, TrueRefuted, WrongPayout, PaidEarly, WrongSale, WrongDebt, BadBuy, WrongBalance, WrongCall, WrongOutcome, Conservation, WrongSupply, WrongAgreement, WrongRoll,
		WrongTally, WrongSettlement, CarelessSettlement, Outvoted:
		return 1
	case Deadline, SlowMove, SlowSettlement, SecondWindow, NoTicks, WrongRefusal:
		return 2
	case Lost, PaidTwice, AppliedTwice, Fork:
		return 3
	case StaleRead, WrongRead:
		return 5
	default:
		return 4
	}
}

// Violation is one breach of a promise.
type Violation struct {
	Promise  int    `json:"promise"`
	Rule     Rule   `json:"rule"`
	Height   uint64 `json:"height"` // the block concerned
	Evidence string `json:"evidence"`
	// More is set on the last listed of a rule: how many others were left out.
	More int `json:"more,omitempty"`
}

func (v Violation) String() string {
	text := fmt.Sprintf("promise %d, %s, block %d: %s", v.Promise, v.Rule, v.Height, v.Evidence)
	if v.More > 0 {
		text += fmt.Sprintf(" (and %d more)", v.More)
	}
	return text
}

// maxListed bounds the violations listed for each rule, since one bug can
// spoil every payout of a bank run.
const maxListed = 10

// findings collects violations. It is safe for concurrent use.
type findings struct {
	mu     sync.Mutex
	byRule map[Rule][]Violation
}

func (f *findings) report(rule Rule, height uint64, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byRule == nil {
		f.byRule = map[Rule][]Violation{}
	}
	listed := f.byRule[rule]
	if len(listed) == maxListed {
		listed[maxListed-1].More++
		return
	}
	f.byRule[rule] = append(listed, Violation{Promise: rule.promise(), Rule: rule, Height: height, Evidence: fmt.Sprintf(format, args...)})
}

// violations are in the order of their blocks, so a cause comes before its effects.
func (f *findings) violations() []Violation {
	all := []Violation{}
	for _, listed := range f.byRule {
		all = append(all, listed...)
	}
	slices.SortStableFunc(all, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Rule, b.Rule))
	})
	return all
}

// breach is why a model would not have applied a move. A nil *breach means
// that it did.
type breach struct {
	rule Rule
	why  string
}

func broke(rule Rule, format string, args ...any) *breach {
	return &breach{rule, fmt.Sprintf(format, args...)}
}
