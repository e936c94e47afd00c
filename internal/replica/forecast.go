package replica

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

// payoutForecast is as much of the ledger as it takes to say when a withdrawal will be paid.
// Every time and cause that a command or a page shows is worked out here, and nowhere else.
type payoutForecast struct {
	constants chain.Constants
	earlier   *chain.Constants // those of the closed epochs, if the open one has others
	head      chain.Header
	open      ledger.Epoch
	inPlay    ledger.Epoch // the oldest pending epoch, or zero
	claims    int
	bestTotal uint64
	ticks     uint64 // since the game's first claim

	later     []contest // in the epochs after it
	notBefore uint64    // An earlier epoch is expected to be confirmed in this block.
	agreement agreement
	newTerms  uint64 // This epoch began the terms in force, so it closes only once all before it are paid and recorded.
	draining  uint64 // While it is open, that takes at least so many more ticks.

	last      ledger.Epoch // the one before the open one
	unpaid    ledger.Epoch // the oldest that is closed and not paid, or zero
	shortfall uint64       // what the escrow lacks to pay it

	withheld    uint64 // The leader has withheld so many ticks since it last made one.
	whyWithheld error  // It is nil unless this replica knows of a cause.
}

func (r *Replica) forecast(l *ledger.Ledger) payoutForecast {
	f := payoutForecast{constants: l.Constants(), head: l.Head(), shortfall: l.Shortfall(), withheld: r.applied.Withheld.Load()}
	f.last, _ = l.Epoch(l.OpenEpoch() - 1)
	f.open, _ = l.Epoch(l.OpenEpoch())
	f.unpaid, f.agreement = oldestUnpaid(l), foreseeAgreement(l, r.endorsers.Load())
	if f.newTerms = l.EnactmentOf(l.OpenEpoch()).Since; f.newTerms == l.OpenEpoch() {
		f.earlier, f.draining = new(l.Played()), l.DrainTicks()
	}
	if l.Game() != nil {
		f.inPlay, _ = l.Epoch(l.ConfirmedEpoch() + 1)
		all := contestsOf(l)
		f.claims, f.bestTotal, f.ticks, f.later = all[0].claims, all[0].bestTotal, all[0].ticks, all[1:]
	}
	if why := r.stall.Load(); why != nil {
		f.whyWithheld = *why
	}
	return f
}

// outlook is how far a withdrawal has come. Its heights are 0 once it is
// settled, and expected is also 0 when there is no telling.
type outlook struct {
	stage            api.Stage
	rejection, why   string
	expected, latest uint64
	overdue          bool
	// behind says that it waits for an earlier epoch which is delayed.
	behind  bool
	awaited []string // the owners of the seats whose signatures would have it paid sooner
}

// delayed reports whether nobody may be told any longer that latest is promised.
func (o outlook) delayed() bool {
	return !o.stage.Final() && (o.overdue || o.behind || o.expected == 0 || o.expected > o.latest)
}

const (
	// usualPayoutBlocks is more than validators need to pay every page of an epoch.
	usualPayoutBlocks = 10
	// usualWithheld is more ticks in a row than a change of leader or a slow round costs.
	usualWithheld = 20
)

// outlook is that of an unsettled withdrawal, which a block at some height saved on a page of an epoch.
func (f payoutForecast) outlook(e ledger.Epoch, saved uint64, page uint32) outlook {
	if f.shortfall > 0 {
		return f.awaitingFunds(e)
	}
	var o outlook
	fromRequest := f.termsOf(e).Pipelined() && e.Number != f.newTerms
	switch {
	case e.ClosedAt > 0:
		o = f.about(e).awaitingPayout(e, page)
		if fromRequest {
			o.latest -= e.ClosedAt - saved
		}
	case fromRequest:
		o = f.awaitingTurn(e, saved)
	case f.earlier != nil && f.earlier.RecordEpochs > 0 && f.last.RecordedAt == 0:
		o = f.awaitingRecords(e, saved)
	default:
		return f.awaitingClose(e, saved)
	}
	if e.ConfirmedAt == 0 {
		o.awaited = f.agreement.names()
	}
	if f.head.Height >= o.latest {
		o.overdue, o.why = true, fmt.Sprintf("It is overdue: it was promised by block %d. %s", o.latest, o.why)
	}
	return o
}

func (f payoutForecast) termsOf(e ledger.Epoch) chain.Constants {
	if f.earlier != nil && e.ClosedAt > 0 {
		return *f.earlier
	}
	return f.constants
}

// awaitingPayout is the outlook of a page of an epoch that has closed.
func (f payoutForecast) awaitingPayout(e ledger.Epoch, page uint32) outlook {
	c, next := f.termsOf(e), f.head.Height+1
	o := outlook{stage: f.stageOf(e), expected: f.confirmation() + 1, latest: e.ClosedAt + promise(c)}
	waited := f.head.Height - e.ClosedAt
	switch {
	case e.ConfirmedAt > 0 && next <= e.ConfirmedAt+usualPayoutBlocks:
		o.expected, o.why = next, fmt.Sprintf("Epoch %d is confirmed, and the payouts are being sent.", e.Number)
	case e.ConfirmedAt > 0:
		o.expected, o.why = 0, fmt.Sprintf("Epoch %d is confirmed, but no validator has paid page %d. Anyone can, with: kestrel pay-page %[1]d %[2]d", e.Number, page)
	case min(f.withheld, waited) >= usualWithheld:
		o.expected, o.why = 0, f.whyTicksStopped(e)
	case f.claims == 0 && (next > e.ClosedAt+c.AbsenceBudget+c.CensorshipBudget || o.expected > o.latest):
		o.expected = 0
		o.why = fmt.Sprintf("No validator has claimed the result of epoch %d in the %d blocks since it closed, so none seems to be running.", e.Number, waited)
	case f.claims == 0:
		o.why = fmt.Sprintf("Epoch %d has closed, and waits for a validator's claim.", e.Number)
	case f.claims == 1 && f.agreement.likely:
		o.why = fmt.Sprintf("A validator has claimed the result of epoch %d, and the seats are signing it.", e.Number)
	case f.claims == 1:
		o.why = fmt.Sprintf("A validator has claimed the result of epoch %d. It is confirmed after %d ticks without a rival.", e.Number, c.Window)
		if o.expected > o.latest {
			o.why += fmt.Sprintf(" It has gained only %d in the %d blocks since the epoch closed, so the promised time cannot be kept.", f.bestTotal, waited)
		}
		o.why += f.agreement.why()
	case f.ticks > c.Window+c.Bounds().StallTicks:
		o.expected = 0
		o.why = fmt.Sprintf("The %d rival claims about epoch %d are still undecided after %d ticks, so no honest validator has kept within its budgets.", f.claims, e.Number, f.ticks)
	case next > o.latest || next+c.Window-min(f.ticks, c.Window) > o.latest:
		o.expected = 0
		o.why = fmt.Sprintf("The %d rival claims about epoch %d are still undecided, since their game has had only %d ticks in the %d blocks since the epoch closed.", f.claims, e.Number, f.ticks, waited)
	default:
		o.expected = min(o.expected, o.latest)
		o.why = fmt.Sprintf("Validators have made %d rival claims about epoch %d. You need do nothing: with one honest validator online, the true claim wins.", f.claims, e.Number)
	}
	return o
}

func (f payoutForecast) stageOf(e ledger.Epoch) api.Stage {
	switch {
	case e.ConfirmedAt > 0:
		return api.Stage_STAGE_CONFIRMED
	case e.ClosedAt == 0 || f.claims == 0:
		return api.Stage_STAGE_SAVED
	case f.claims == 1:
		return api.Stage_STAGE_CLAIMED
	}
	return api.Stage_STAGE_DISPUTED
}

func (f payoutForecast) whyTicksStopped(e ledger.Epoch) string {
	why := fmt.Sprintf("The replicas have stopped the clock of epoch %d for the last %d blocks, since they cannot be sure that they hear every validator. "+
		"No money is lost by that, and it is for the ledger's operators to mend.", e.Number, min(f.withheld, f.head.Height-e.ClosedAt))
	if f.whyWithheld != nil {
		why += fmt.Sprintf(" This replica finds that %v.", f.whyWithheld)
	}
	return why
}

// alarm is empty unless the escrow is short, which is the only theft that the ledger can see by itself.
func (f payoutForecast) alarm() string {
	if f.shortfall == 0 {
		return ""
	}
	return fmt.Sprintf("the escrow has %s too little to pay what the confirmed state of epoch %d says is owed, "+
		"so either Kestrel's program has made money, or a false claim was confirmed", phrase.Dollars(f.shortfall), f.unpaid.Number)
}

// awaitingFunds is the outlook of a withdrawal that the escrow's shortfall holds up.
// No time can be promised, since only more money in the escrow would end the wait.
func (f payoutForecast) awaitingFunds(e ledger.Epoch) outlook {
	return outlook{stage: f.about(e).stageOf(e), overdue: true, why: "It is held up: " + f.alarm() + ". Do not deposit."}
}

// awaitingClose is the outlook of a withdrawal in the open epoch, which stays
// open until the one before it is confirmed, paid and recorded.
func (f payoutForecast) awaitingClose(e ledger.Epoch, saved uint64) outlook {
	next, promised := f.head.Height+1, promise(f.constants)
	due := max(e.DueAt(f.constants), saved)
	o := outlook{
		stage: api.Stage_STAGE_SAVED, why: fmt.Sprintf("It waits for epoch %d to close.", e.Number),
		expected: max(due, next, f.confirmation()) + 1 + f.constants.Window + 1, latest: max(due, next) + promised,
	}
	if f.agreement.likely {
		o.expected -= f.constants.Window
	}
	if f.inPlay.Number == 0 {
		drains := f.constants.RecordEpochs == 0 || e.Number == f.newTerms
		if stage := f.last.Stage(); drains && stage != chain.Resting && next > f.last.ConfirmedAt+usualPayoutBlocks && (stage == chain.Paying || next > e.DueAt(f.constants)) {
			needs := map[chain.Stage]string{chain.Paying: "paid the pages of", chain.Recording: "given the ledger the state after"}[stage]
			o.overdue, o.expected = next > due, 0
			o.why = fmt.Sprintf("Epoch %d cannot close until a validator has %s epoch %d.", e.Number, needs, f.last.Number)
		}
	} else {
		earlier := f.awaitingPayout(f.inPlay, 0)
		o.latest = max(due, earlier.latest) + promised
		o.overdue, o.behind = next > max(due, earlier.latest), earlier.delayed()
		if o.overdue || earlier.expected == 0 {
			o.expected = 0
		}
		if o.overdue || o.behind {
			o.why = fmt.Sprintf("Epoch %d cannot close until epoch %d is confirmed, which was promised by block %d. %s", e.Number, f.inPlay.Number, earlier.latest, earlier.why)
		}
	}
	if o.overdue {
		o.why = "It is overdue: " + strings.ToLower(o.why[:1]) + o.why[1:]
	}
	return o
}

// promise is the most blocks that promise 2 allows until a payout. They count from the request if epochs overlap, and otherwise from the close.
func promise(c chain.Constants) uint64 {
	b := c.Bounds()
	return cmp.Or(b.RequestBound, c.Window+b.DisputeBound)
}

func oldestUnpaid(l *ledger.Ledger) (e ledger.Epoch) {
	if next := l.PaidEpoch() + 1; next < l.OpenEpoch() {
		e, _ = l.Epoch(next)
	}
	return e
}

// longestWait is how many blocks have passed since the close of the oldest epoch that is
// still to be confirmed or paid, or 0 if there is none.
func longestWait(l *ledger.Ledger) uint64 {
	if e := oldestUnpaid(l); e.Number > 0 {
		return l.Height() - e.ClosedAt
	}
	return 0
}

// confirmation is when the game ends if every block to come is a tick for the
// leading claim, or 0 if there is no game.
func (f payoutForecast) confirmation() uint64 {
	byAgreement := max(f.head.Height, f.notBefore) + 1
	switch window := f.termsOf(f.inPlay).Window; {
	case f.inPlay.Number == 0:
		return 0
	case f.agreement.likely:
		return byAgreement
	case f.claims == 0:
		return f.agreement.sooner(byAgreement, f.head.Height+1+window)
	default:
		return f.agreement.sooner(byAgreement, max(f.notBefore, f.head.Height+window-min(f.bestTotal, window-1)))
	}
}

// mispaid is the rejection of a withdrawal in whose place something else was paid.
const mispaid = "mispaid"

// settledOutlook sets what a page paid at a withdrawal's place against what was due, and to whom.
func settledOutlook(status uint32, paid, due *api.Payout) outlook {
	const blame = " Either a false claim was confirmed, or Kestrel's program is at fault."
	if status != abi.Accepted {
		word, reason := api.Rejection(status)
		fate := "The escrow paid nothing for it." // The ledger cannot see the balances in Kestrel.
		if status == abi.Unanswered {
			fate += " A watcher's feed shows whether the program had taken the money by then."
		}
		return outlook{stage: api.Stage_STAGE_REJECTED, rejection: word, why: "Kestrel rejected it: " + reason + ". " + fate}
	}
	o := outlook{stage: api.Stage_STAGE_REJECTED, rejection: mispaid}
	switch {
	case paid.To != due.To:
		o.why = fmt.Sprintf("The recipient got nothing: in its place the confirmed state paid %s to %s.", phrase.Dollars(paid.Amount), paid.To) + blame
	case paid.Amount < due.Amount:
		o.why = fmt.Sprintf("The recipient got only %s of the %s.", phrase.Dollars(paid.Amount), phrase.Dollars(due.Amount)) + blame
	case paid.Amount > due.Amount:
		o = outlook{stage: api.Stage_STAGE_PAID, why: fmt.Sprintf("The recipient got %s, which is more than was asked for.", phrase.Dollars(paid.Amount)) + blame}
	default:
		o = outlook{stage: api.Stage_STAGE_PAID, why: "The money is in the recipient's account on the ledger."}
	}
	return o
}

func (o outlook) describe() *api.Forecast {
	return &api.Forecast{Stage: o.stage, Why: o.why, Expected: o.expected, Latest: o.latest, Overdue: o.overdue, Delayed: o.delayed(), Awaited: o.awaited}
}

// estimate is a block's time if blocks keep their schedule, or nil for a height of 0.
func (f payoutForecast) estimate(height uint64) *api.Moment {
	if height == 0 {
		return nil
	}
	ahead := (time.Duration(height) - time.Duration(f.head.Height)) * time.Duration(f.constants.BlockTime)
	return &api.Moment{Height: height, Time: timestamppb.New(time.UnixMilli(f.head.Time).Add(ahead))}
}
