package leader

import (
	"fmt"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// flooded is a ledger whose escrow is short, with a pool that a thief keeps full, and a validator.
type flooded struct {
	held
	users *pool.Pool[bool] // A ticket says whether its move is the thief's.
	flood func(held) chain.Move
	theft chain.PayPage
	salt  uint64
}

// next makes a block as a leader does, and returns the answer to an honest move. One that is left waiting counts as busy.
func (f *flooded) next(honest chain.Move) chain.Reason {
	add := func(m chain.Move, thiefs bool) chain.Reason {
		f.salt++
		return f.users.Add(f.Ledger, chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: f.Height() + 50, Salt: f.salt, Move: m}, thiefs)
	}
	for range 40 {
		_ = add(f.flood(f.held), true)
	}
	answer := add(honest, false)
	refused := refusalsBefore(f.Ledger, refusals{})
	f.users.Record(f.TargetEpoch())
	f.users.EndWith(func(d *ledger.Draft) {
		if action, due := holdFor(f.Ledger, false, refused); due {
			_ = d.Lead(chain.Hold{Height: f.Height() + 1, Action: action})
		}
	})
	b, answers := f.users.Build(f.Ledger, 0, f.validate)
	if must(f.t, f.Apply(b)); answer != chain.OK {
		return answer
	}
	for _, a := range answers {
		if !a.Ticket {
			return a.Receipt.Reason
		}
	}
	return chain.Busy
}

// validate claims that each epoch after the theft has answered nothing, and proves every page that is due.
func (f *flooded) validate(d *ledger.Draft) {
	play := func(m chain.Move) {
		_ = d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: f.Height() + 1, Move: m})
	}
	blank := chain.PayPage{Epoch: f.PaidEpoch() + 1, Page: new(chain.Page)}
	for i := range blank.Path {
		blank.Path[i] = merkle.Zero(trace.PageHeight + i)
	}
	// Quick records let the flood into more epochs. A validator that claimed only the oldest would spend a window on each.
	for i, pending := range f.Disputes() {
		if g := pending.Game; len(g.Claims()) == 0 && (i == 0 || f.Played().Rolling()) {
			play(overlay.BlankClaim(f.Played(), g.Epoch(), trace.SealWithPage(0, blank.Page, &blank.Path)))
		}
	}
	for _, number := range f.UnpaidPages(blank.Epoch) {
		if blank.Number = number; blank.Epoch == 1 {
			play(f.theft)
		} else {
			play(blank)
		}
	}
}

func (f *flooded) until(what string, done func() bool) {
	f.t.Helper()
	for range 600 {
		if done() {
			return
		}
		_ = f.next(pay)
	}
	f.t.Fatalf("%s has not come by block %d; epoch %d is paid, the escrow lacks %d, and amendments stand at %+v", what, f.Height(), f.PaidEpoch(), f.Lacking(), f.Amended())
}

// A chain of an older edition is flooded until nothing more fits, and only then is its repair announced.
func TestNoFloodStallsARepairOrKeepsOutTheCover(t *testing.T) { // bugs 2214, 2441, 2520, 2521, 2622 and 2892
	floods := map[string]func(held) chain.Move{
		"withdrawals": func(held) chain.Move { return chain.Withdraw{To: replicatest.Account(2), Amount: 1} },
		"transfers":   func(held) chain.Move { return transfer },
		"deposits":    func(held) chain.Move { return chain.Deposit{To: replicatest.Account(2), Amount: 1} },
		"calls":       func(h held) chain.Move { return chain.Call{Allowance: uint32(h.Constants().EpochSteps() / 40)} },
	}
	continuous := hourly()
	continuous.Window, continuous.EpochBlocks = 60, 60
	continuous = chain.Continuous.Fill(continuous)
	continuous.VoteTicks = 0
	kinds := map[string]chain.Constants{"hourly": hourly(), "bounded": params.ForAnyGuest(hourly(), params.UsualHardware()), "continuous": continuous}
	tight := continuous // Its window is too short for votes (bug 3380).
	tight.Rules, tight.AbsenceBudget, tight.RecordEpochs = chain.ProgressRules, tight.Window, 2*tight.RecordEpochs
	for tight.Validate() != nil {
		tight.AbsenceBudget--
	}
	contracts := []uint32{abi.FirstContract}
	if needs.Long() {
		contracts = append(contracts, abi.RefundContract)
	}
	for name, flood := range floods {
		for _, contract := range contracts {
			for kind, c := range kinds {
				for _, rules := range []uint64{chain.ClearingRules, chain.KnownRules} {
					t.Run(fmt.Sprintf("%s, %s, rules %d, contract %d", kind, name, rules, contract), func(t *testing.T) {
						c.Rules = rules
						repairUnderFlood(t, c.WithVotes(), contract, flood)
					})
				}
			}
			t.Run(fmt.Sprintf("tight, %s, contract %d", name, contract), func(t *testing.T) { repairUnderFlood(t, tight, contract, flood) })
		}
	}
}

func repairUnderFlood(t *testing.T, c chain.Constants, contract uint32, flood func(held) chain.Move) {
	const lacking = 100_000 // This is more than the flood deposits.
	f := &flooded{held: newHeldUnder(t, c, guesttest.Minting(), contract), users: pool.New[bool](), flood: flood}
	f.users.TurnAway(refuseEarlyTopUp)
	owed := f.Totals().Escrow + lacking
	f.theft = f.confirmPayout(owed)
	before := f.AccountAt(2).Balance
	for range 2 * c.EpochBlocks {
		_ = f.next(chain.Stake{Amount: 1})
	}
	f.announce(swap(t), func(t *chain.Terms) {
		if t.Constants.Rules = chain.KnownRules; !c.Voting() {
			t.Constants = t.Constants.WithWindowForVotes()
		}
	})
	topUp := chain.Pay{To: chain.Escrow, Amount: lacking}
	if got := f.next(topUp); got != chain.RepairDue {
		t.Fatalf("a top-up during the notice is answered %v", got)
	}
	f.until("the repair", func() bool {
		if !f.hasMessages() {
			_ = f.next(transfer)
		}
		return f.PendingTerms() == nil
	})
	enactedAt := f.Height()
	f.until("the last payout of the broken guest", func() bool { return f.PaidEpoch()+1 >= f.Amended().InForce.Since })
	if took := f.Height() - enactedAt; c.Rolling() && took > 2*c.Window {
		t.Errorf("the last payout of the broken guest took %d blocks, with a window of %d", took, c.Window)
	}
	if got := f.next(topUp); got != chain.OK || f.InDebt() || f.AccountAt(2).Balance < before+owed {
		t.Errorf("the top-up is answered %v, and the escrow then lacks %d", got, f.Lacking())
	}
}

func (f *flooded) hasMessages() bool {
	open, _ := f.Epoch(f.OpenEpoch())
	return open.Messages > 0
}

func TestNoMessageToABrokenGuestCanFollowAnEarlyTopUp(t *testing.T) { // bug 2520
	h := newHeldUnder(t, hourly(), guesttest.Minting(), abi.RefundContract)
	topUp := chain.Entry{Move: chain.Pay{To: chain.Escrow, Amount: 5}}
	if h.overdraw(); refuseEarlyTopUp(h.Ledger, topUp) != chain.OK {
		t.Error("a top-up is refused with no repair")
	}
	h.announce(swap(t), func(t *chain.Terms) { t.Constants.Rules, t.KeepScratch = chain.ProgressRules, true })
	if got := refuseEarlyTopUp(h.Ledger, topUp); got != chain.RepairDue || refuseEarlyTopUp(h.Ledger, chain.Entry{Move: pay}) != chain.OK {
		t.Errorf("during the notice of a repair of an older edition, a top-up is answered %v", got)
	}
}
