// Package forecast says when a withdrawal will be paid, and what it waits for. It does no I/O.
// Every time and cause that a command or a page shows is worked out here, and nowhere else.
package forecast

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// View is as much of the ledger as it takes to say when a withdrawal will be paid.
type View struct {
	constants chain.Constants
	earlier   *chain.Constants // those of the closed epochs, if the open one has others
	Head      chain.Header
	Open      ledger.Epoch
	inPlay    ledger.Epoch // the oldest pending epoch, or zero
	claims    int
	bestTotal uint64
	ticks     uint64 // since the game's first claim

	confirmed uint64    // This is the newest confirmed epoch.
	later     []contest // in the epochs after the one in play
	notBefore uint64    // An earlier epoch is expected to be confirmed in this block.
	agreement agreement
	// switchBounds has the SwitchBound of each unpaid epoch that changes the game, and so closes only once all before it are paid and recorded.
	switchBounds map[uint64]uint64
	// recordAt is 0 unless the open epoch must wait for the next record. It is then the first block that can have that.
	recordAt uint64

	last      ledger.Epoch // the one before the open one
	unpaid    ledger.Epoch // the oldest that is closed and not paid, or zero
	shortfall uint64       // what the escrow lacks to pay it

	owing            // in the asset that the view is of; see In
	inOthers []owing // the other assets than dollars that have debts

	withheld    uint64 // The leader has withheld so many ticks since it last made one.
	whyWithheld error  // It is nil unless this replica knows of a cause.
	disksFull   bool
}

// Observed is what a replica knows that its ledger does not. It may be zero.
type Observed struct {
	Withheld    uint64 // The leader has withheld so many ticks since it last made one.
	WhyWithheld error
	DisksFull   bool // The replicas' disks have no room even for free withdrawals.
	Endorsers   *Endorsers
}

// Of reads a ledger. The view keeps no reference to it.
func Of(l *ledger.Ledger, seen Observed) View {
	f := View{constants: l.Constants(), Head: l.Head(), shortfall: l.Shortfall(), withheld: seen.Withheld, whyWithheld: seen.WhyWithheld, disksFull: seen.DisksFull}
	f.readDebts(l)
	f.last, _ = l.Epoch(l.OpenEpoch() - 1)
	f.Open, _ = l.Epoch(l.OpenEpoch())
	f.unpaid, f.agreement = oldestUnpaid(l), foreseeAgreement(l, seen.Endorsers)
	if l.ChangesGame(l.OpenEpoch()) {
		f.earlier = new(l.Played())
	}
	f.confirmed = l.ConfirmedEpoch()
	f.switchBounds = switchBoundsOf(l)
	if most := f.constants.MostUnrecorded(); most > 0 && f.last.Number-l.RecordedEpoch() >= most {
		f.recordAt = f.Open.OpenedAt
		if recorded, ok := l.Epoch(l.RecordedEpoch()); ok {
			f.recordAt = recorded.RecordedAt + f.constants.Window + 1
		}
	}
	if l.Game() != nil {
		f.inPlay, _ = l.Epoch(l.ConfirmedEpoch() + 1)
		all := contestsOf(l)
		f.claims, f.bestTotal, f.ticks, f.later = all[0].claims, all[0].bestTotal, all[0].ticks, all[1:]
	}
	return f
}

// Outlook is how far a withdrawal has come. Its heights are 0 once it is
// settled, and expected is also 0 when there is no telling.
type Outlook struct {
	Stage            api.Stage
	Rejection, Why   string
	Expected, Latest uint64
	Overdue          bool
	// behind says that it waits for an earlier epoch which is delayed.
	behind  bool
	awaited []string // the owners of the seats whose signatures would have it paid sooner
}

// Delayed reports whether nobody may be told any longer that latest is promised.
func (o Outlook) Delayed() bool {
	return !o.Stage.Final() && (o.Overdue || o.behind || o.Expected == 0 || o.Expected > o.Latest)
}

const (
	// usualPayoutBlocks is more than validators need to pay every page of an epoch.
	usualPayoutBlocks = 10
	// usualWithheld is more ticks in a row than a change of leader or a slow round costs.
	usualWithheld = 20
)

// Outlook is that of an unsettled withdrawal, which a block at some height saved on a page of an epoch.
func (f View) Outlook(e ledger.Epoch, saved uint64, page uint32) Outlook {
	if f.shortfall > 0 || f.inDebt {
		return f.awaitingFunds(e)
	}
	var o Outlook
	bound, changesGame := f.switchBounds[e.Number]
	pipelined := f.termsOf(e).Pipelined()
	fromRequest := pipelined && !changesGame
	switch {
	case e.ClosedAt > 0:
		o = f.about(e).awaitingPayout(e, page)
		if fromRequest {
			o.Latest -= e.ClosedAt - saved
		}
	case fromRequest:
		o = f.awaitingTurn(e, saved)
	case f.earlier != nil && f.earlier.RecordEpochs > 0 && f.last.RecordedAt == 0:
		o = f.awaitingRecords(e, saved)
	case pipelined:
		o = f.awaitingClose(e, saved)
	default:
		return f.awaitingClose(e, saved)
	}
	if pipelined && changesGame {
		o.Latest = min(o.Latest, saved+bound)
	}
	if e.ConfirmedAt == 0 {
		o.awaited = f.agreement.names()
	}
	if f.Head.Height >= o.Latest && !o.Overdue {
		o.Overdue, o.Why = true, fmt.Sprintf("It is overdue: it was promised by block %d. %s", o.Latest, o.Why)
	}
	return o
}

func (f View) termsOf(e ledger.Epoch) chain.Constants {
	if f.earlier != nil && e.ClosedAt > 0 {
		return *f.earlier
	}
	return f.constants
}

// awaitingPayout is the outlook of a page of an epoch that has closed.
func (f View) awaitingPayout(e ledger.Epoch, page uint32) Outlook {
	c, next := f.termsOf(e), f.Head.Height+1
	o := Outlook{Stage: f.stageOf(e), Expected: f.confirmation() + f.agreement.untilPages(), Latest: e.ClosedAt + Promise(c)}
	waited := f.Head.Height - e.ClosedAt
	switch {
	case e.ConfirmedAt > 0 && next <= e.ConfirmedAt+usualPayoutBlocks:
		o.Expected, o.Why = next, fmt.Sprintf("Epoch %d is confirmed, and the payouts are being sent.", e.Number)
	case e.ConfirmedAt > 0:
		cause := "no validator has paid"
		if f.withheld >= usualPayoutBlocks {
			cause = "the replicas cannot be sure that they hear the validators, and have not been sent"
		}
		o.Expected, o.Why = 0, fmt.Sprintf("Epoch %d is confirmed, but %s page %d. Anyone can pay it, with: kestrel pay-page %[1]d %[3]d", e.Number, cause, page)
	case f.ticksStopped(e):
		o.Expected, o.Why = 0, f.whyTicksStopped(e)
	case f.claims == 0 && (next > e.ClosedAt+c.AbsenceBudget+c.CensorshipBudget || o.Expected > o.Latest):
		o.Expected = 0
		o.Why = fmt.Sprintf("No validator has claimed the result of epoch %d in the %d blocks since it closed, so none seems to be running.", e.Number, waited)
	case f.agreement.byVotes && f.agreement.likely && f.claims <= 1:
		o.Why = fmt.Sprintf("Epoch %d has closed, and the seats are voting on its result.", e.Number)
	case f.claims == 0 && e.Claimed():
		o.Why = fmt.Sprintf("The claims about epoch %d built on one that has lost, so it waits for another.", e.Number)
	case f.claims == 0:
		o.Why = fmt.Sprintf("Epoch %d has closed, and waits for a validator's claim.", e.Number)
	case f.claims == 1 && f.agreement.likely:
		o.Why = fmt.Sprintf("A validator has claimed the result of epoch %d, and the seats are signing it.", e.Number)
	case f.claims == 1:
		o.Why = fmt.Sprintf("A validator has claimed the result of epoch %d. It is confirmed after %d ticks without a rival.", e.Number, c.Window)
		if o.Expected > o.Latest {
			o.Why += fmt.Sprintf(" It has gained only %d in the %d blocks since the epoch closed, so the promised time cannot be kept.", f.bestTotal, waited)
		}
		o.Why += f.agreement.why()
	case f.ticks > c.Window+c.Bounds().StallTicks:
		o.Expected = 0
		o.Why = fmt.Sprintf("The %d rival claims about epoch %d are still undecided after %d ticks, so no honest validator has kept within its budgets.", f.claims, e.Number, f.ticks)
	case next > o.Latest || next+c.Window-min(f.ticks, c.Window) > o.Latest:
		o.Expected = 0
		o.Why = fmt.Sprintf("The %d rival claims about epoch %d are still undecided, since their game has had only %d ticks in the %d blocks since the epoch closed.", f.claims, e.Number, f.ticks, waited)
	default:
		o.Expected = min(o.Expected, o.Latest)
		o.Why = fmt.Sprintf("Validators have made %d rival claims about epoch %d. You need do nothing: with one honest validator online, the true claim wins.", f.claims, e.Number)
	}
	return o
}

// stageOf never goes back. A later epoch has a game for each claim about the one before, and any of those
// may be dropped. So rivals count only in the oldest pending epoch, whose one game is sure to decide it.
func (f View) stageOf(e ledger.Epoch) api.Stage {
	switch {
	case e.ConfirmedAt > 0:
		return api.Stage_STAGE_CONFIRMED
	case e.ClosedAt == 0 || f.claims == 0 && !e.Claimed():
		return api.Stage_STAGE_SAVED
	case f.claims <= 1 || e.Number > f.confirmed+1:
		return api.Stage_STAGE_CLAIMED
	}
	return api.Stage_STAGE_DISPUTED
}

func (f View) whyTicksStopped(e ledger.Epoch) string {
	why := fmt.Sprintf("The replicas have stopped the clock of epoch %d for the last %d blocks, since they cannot be sure that they hear every validator. "+
		"No money is lost by that, and it is for the ledger's operators to mend.", e.Number, min(f.withheld, f.Head.Height-e.ClosedAt))
	if f.whyWithheld != nil {
		why += fmt.Sprintf(" This replica finds that %v.", f.whyWithheld)
	}
	return why
}

// Alarm is empty unless the escrow is short, which is the only theft that the ledger can see by itself.
func (f View) Alarm() string {
	if f.inDebt {
		return f.debtAlarm()
	}
	if f.shortfall == 0 {
		return ""
	}
	return fmt.Sprintf("the escrow has %s too little to pay what the confirmed state of epoch %d says is owed, %s",
		phrase.Dollars(f.shortfall), f.unpaid.Number, blameForShortfall)
}

// awaitingFunds is the outlook of a withdrawal that the escrow's shortfall holds up.
// No time can be promised, since only more money in the escrow would end the wait.
func (f View) awaitingFunds(e ledger.Epoch) Outlook {
	return Outlook{Stage: f.about(e).stageOf(e), Overdue: true, Why: "It is held up: " + f.Alarm() + ". Do not deposit."}
}

// awaitingClose is the outlook of a withdrawal in the open epoch, which stays
// open until the one before it is confirmed, paid and recorded.
func (f View) awaitingClose(e ledger.Epoch, saved uint64) Outlook {
	next, promised := f.Head.Height+1, Promise(f.constants)
	due := max(e.DueAt(f.constants), saved, f.recordAt)
	o := Outlook{
		Stage: api.Stage_STAGE_SAVED, Why: fmt.Sprintf("It waits for epoch %d to close.", e.Number),
		Expected: max(due, next, f.confirmation()) + 1 + f.constants.Window + 1, Latest: max(due, next) + promised,
	}
	if f.agreement.likely {
		o.Expected -= f.constants.Window
	}
	o = f.withRecordAwaited(o, due)
	if f.inPlay.Number == 0 {
		drains := f.constants.RecordEpochs == 0 || f.earlier != nil
		if stage := f.last.Stage(); drains && stage != chain.Resting && next > f.last.ConfirmedAt+usualPayoutBlocks && (stage == chain.Paying || next > e.DueAt(f.constants)) {
			needs := map[chain.Stage]string{chain.Paying: "paid the pages of", chain.Recording: "given the ledger the state after"}[stage]
			o.Overdue, o.Expected = next > due, 0
			o.Why = fmt.Sprintf("Epoch %d cannot close until a validator has %s epoch %d.", e.Number, needs, f.last.Number)
		}
	} else {
		earlier := f.awaitingPayout(f.inPlay, 0)
		o.Latest = max(due, earlier.Latest) + promised
		o.Overdue, o.behind = next > max(due, earlier.Latest), earlier.Delayed()
		if o.Overdue || earlier.Expected == 0 {
			o.Expected = 0
		}
		if o.Overdue || o.behind {
			o.Why = fmt.Sprintf("Epoch %d cannot close until epoch %d is confirmed, which was promised by block %d. %s", e.Number, f.inPlay.Number, earlier.Latest, earlier.Why)
		}
	}
	if o.Overdue {
		o.Why = "It is overdue: " + strings.ToLower(o.Why[:1]) + o.Why[1:]
	}
	return o
}

// withRecordAwaited amends the outlook of the open epoch, which is due at some height, if too many before it are unrecorded for it to close.
func (f View) withRecordAwaited(o Outlook, due uint64) Outlook {
	if f.recordAt > 0 {
		o.Why = fmt.Sprintf("Epoch %d cannot close until an earlier epoch's state is recorded.", f.Open.Number)
		if f.Head.Height >= max(due, f.last.ConfirmedAt)+usualPayoutBlocks {
			o.Expected = 0
		}
	}
	return o
}

// Promise is the most blocks that promise 2 allows until a payout. They count from the request if epochs overlap, and otherwise from the close.
func Promise(c chain.Constants) uint64 {
	b := c.Bounds()
	return cmp.Or(b.RequestBound, c.Window+b.DisputeBound)
}

// SwitchBound takes the place of Promise for the first epoch of a new guest, or of new constants for the game.
// That waits for the last dispute of the old terms, then for the uploads, and then for its own dispute.
func SwitchBound(old, next chain.Constants) uint64 {
	return Promise(old) + uploadBlocks(old, next) + Promise(next)
}

// uploadBlocks allows a window for each of two states: one that was a target already, and the last of the old terms.
func uploadBlocks(old, next chain.Constants) uint64 { return 2 * max(old.Window, next.Window) }

func switchBoundsOf(l *ledger.Ledger) map[uint64]uint64 {
	bounds := map[uint64]uint64{}
	for number := l.PaidEpoch() + 1; number <= l.OpenEpoch(); number++ {
		if l.ChangesGame(number) {
			bounds[number] = SwitchBound(l.TermsOf(number-1).Constants, l.TermsOf(number).Constants)
		}
	}
	return bounds
}

func oldestUnpaid(l *ledger.Ledger) (e ledger.Epoch) {
	if next := l.PaidEpoch() + 1; next < l.OpenEpoch() {
		e, _ = l.Epoch(next)
	}
	return e
}

// LongestWait is how many blocks have passed since the close of the oldest epoch that is
// still to be confirmed or paid, or 0 if there is none.
func LongestWait(l *ledger.Ledger) uint64 {
	if e := oldestUnpaid(l); e.Number > 0 {
		return l.Height() - e.ClosedAt
	}
	return 0
}

// confirmation is when the game ends if every block to come is a tick for the
// leading claim, or 0 if there is no game.
func (f View) confirmation() uint64 {
	byAgreement := max(f.Head.Height, f.notBefore) + 1
	switch window := f.termsOf(f.inPlay).Window; {
	case f.inPlay.Number == 0:
		return 0
	case f.agreement.likely:
		return byAgreement
	case f.claims == 0:
		return f.agreement.sooner(byAgreement, f.Head.Height+1+window)
	default:
		return f.agreement.sooner(byAgreement, max(f.notBefore, f.Head.Height+window-min(f.bestTotal, window-1)))
	}
}

// Mispaid is the rejection of a withdrawal in whose place something else was paid.
const Mispaid = "mispaid"

// Settled sets what a page paid at a withdrawal's place against what was due, and to whom.
func Settled(status uint32, paid, due *api.Payout) Outlook {
	const blame = " Either a false claim was confirmed, or Kestrel's program is at fault."
	if status == chain.WrittenOff {
		return writtenOff()
	}
	if status != abi.Accepted {
		word, reason := api.Rejection(status)
		fate := "The escrow paid nothing for it." // The ledger cannot see the balances in Kestrel.
		if status == abi.Unanswered {
			fate += " A watcher's feed shows whether the program had taken the money by then."
		}
		return Outlook{Stage: api.Stage_STAGE_REJECTED, Rejection: word, Why: "Kestrel rejected it: " + reason + ". " + fate}
	}
	o := Outlook{Stage: api.Stage_STAGE_REJECTED, Rejection: Mispaid}
	switch got, asked := paid.Value(), due.Value(); {
	case paid.To != due.To, got.Asset != asked.Asset:
		o.Why = fmt.Sprintf("The recipient got nothing: in its place the confirmed state paid %s to %s.", got, paid.To) + blame
	case got.Units < asked.Units:
		o.Why = fmt.Sprintf("The recipient got only %s of the %s.", got, asked) + blame
	case got.Units > asked.Units:
		o = Outlook{Stage: api.Stage_STAGE_PAID, Why: fmt.Sprintf("The recipient got %s, which is more than was asked for.", got) + blame}
	default:
		o = Outlook{Stage: api.Stage_STAGE_PAID, Why: "The money is in the recipient's account on the ledger."}
	}
	return o
}

// Describe gives the outlook in the schema's form.
func (o Outlook) Describe() *api.Forecast {
	return &api.Forecast{Stage: o.Stage, Why: o.Why, Expected: o.Expected, Latest: o.Latest, Overdue: o.Overdue, Delayed: o.Delayed(), Awaited: o.awaited}
}

// Estimate is a block's time if blocks keep their schedule, or nil for a height of 0.
func (f View) Estimate(height uint64) *api.Moment {
	if height == 0 {
		return nil
	}
	ahead := (time.Duration(height) - time.Duration(f.Head.Height)) * time.Duration(f.constants.BlockTime)
	return &api.Moment{Height: height, Time: timestamppb.New(time.UnixMilli(f.Head.Time).Add(ahead))}
}
