// Package once decides whether a payment is sent, reported as made, or stopped. It is pure: its caller asks the ledger and
// reads the files, and then does what Decide says. The clients and the kestrel command all go by it.
// ../testdata/once.json has the cases, and proofs/pay.pml is the model.
//
// Most programs need only client.SendOnce.
package once

// Facts are what a payer knows about one payment.
type Facts struct {
	// Named says that the user has named the payment. Otherwise its reference is derived from its move.
	Named bool `json:"named"`
	// Saved lists what the ledger has. For a name, that is the one move which the name means.
	// Otherwise it is the equal payments from the payer's first reference on, oldest first.
	Saved []Saved `json:"saved"`
	// Tried says that the payer knows of an earlier try, and Forgotten that the ledger may have forgotten one.
	Tried     bool `json:"tried"`
	Forgotten bool `json:"forgotten"`
	// OddName says that no new payment may have the name.
	OddName bool `json:"oddName"`
	Kept    Kept `json:"kept"`
	CanAsk  bool `json:"canAsk"` // The user is there to answer a question.

	// The other facts arise only for the command, which may replace a payment that has failed.

	Goal      Goal `json:"goal"`
	LastTry   bool `json:"lastTry"`   // The name has no reference left for a replacement.
	OldAmount bool `json:"oldAmount"` // The amount was copied from the saved move, which was then thought to stand.
	Anew      bool `json:"anew"`      // The user has asked for a new payment.
}

// Saved is a move that the ledger has.
type Saved struct {
	Differs bool  `json:"differs"` // It has the name, but is not the payment that is asked for.
	Fate    Fate  `json:"fate"`
	Maker   Maker `json:"maker"` // It matters only without a name.
}

// Fate says whether a saved move has moved its money.
type Fate string

// The fates. A payer that never replaces a payment says Stands of each.
const (
	NotAsked Fate = ""
	Stands   Fate = "stands" // It is not known to have failed.
	Failed   Fate = "failed"
)

// Maker says whose order a saved move came from.
type Maker string

// The makers.
const (
	Another    Maker = ""
	ThisRun    Maker = "thisRun"
	EarlierRun Maker = "earlierRun" // The payer has taken over that run's order.
)

// Kept says how the order stands that the payer has from an earlier try, and could send again.
type Kept string

// The states of a kept order.
const (
	NoOrder Kept = ""
	// Unchecked is an order that may have been made to replace a failed payment. Nobody has asked whether the ledger still has that.
	Unchecked Kept = "unchecked"
	Due       Kept = "due"
	// Orphaned is an order to replace a failure that the ledger no longer has, as after a restore. No other machine could find its reference.
	Orphaned Kept = "orphaned"
	// TooOld is an order that the ledger may have saved and forgotten.
	TooOld Kept = "tooOld"
)

// Goal is for an unnamed move that asks for a seat's state, and not for a payment. Making one again does no harm.
type Goal string

// The goals, and how they stand.
const (
	NoGoal    Goal = ""
	Unmet     Goal = "unmet"
	KeySet    Goal = "keySet"    // The seat has the playing key that is asked for.
	SeatEmpty Goal = "seatEmpty" // The whole stake has been taken back.
)

// Decision is what to do next.
type Decision struct {
	Action Action `json:"action"`
	Why    Why    `json:"why"`
	// Order is set for Send and Confirm.
	Order Order `json:"order"`
	// Saved is an index into Facts.Saved, if the action or its reason concerns one of those.
	Saved int `json:"saved"`
}

// Action is the kind of a decision.
type Action string

// The actions. After either question, add its answer to the facts and decide again.
const (
	AskFate    Action = "askFate"
	CheckOrder Action = "checkOrder" // Find out whether the kept order is Due or Orphaned.
	DropOrder  Action = "dropOrder"  // Give up the kept order for good, and gather the facts afresh.
	Report     Action = "report"
	Send       Action = "send"
	Confirm    Action = "confirm" // Send, but only once the user has said yes.
	Stop       Action = "stop"
)

// Why is the reason for a Stop, what a Send or a Confirm goes ahead in spite of, or a caveat to a Report.
type Why string

// The reasons.
const (
	Plain     Why = ""
	Taken     Why = "taken"     // The name is that of another move.
	Odd       Why = "odd"       // See Facts.OddName.
	MaybePaid Why = "maybePaid" // The ledger may have forgotten the payment.
	Repeat    Why = "repeat"    // An equal payment stands.
	Replaces  Why = "replaces"  // The payment has failed, and a new one would take its place.
	NoTries   Why = "noTries"   // See Facts.LastTry.
	Outdated  Why = "outdated"  // See Facts.OldAmount.
	Inherited Why = "inherited" // An earlier run made the payment, and this run may have been meant as another.
)

// Order says which order is sent.
type Order string

// The orders.
const (
	Next    Order = "next"    // a new one, under the first reference that no saved move has
	Random  Order = "random"  // a new one, under a reference that is drawn at random
	Again   Order = "again"   // the kept one
	Renewed Order = "renewed" // a new one, under the kept one's reference
)

// Decide says what to do about a payment. It never sends beside one that stands, or that may have been forgotten, unless
// the payment has no name and the user wants another.
func Decide(f Facts) Decision {
	switch {
	case f.Named:
		return f.named()
	case len(f.Saved) > 0:
		return f.afterEqualPayments()
	case f.Kept == TooOld:
		return f.ifMeant(Decision{Why: MaybePaid, Order: Renewed})
	case f.Forgotten:
		return f.ifMeant(Decision{Why: MaybePaid, Order: f.keptOrNext()})
	case f.Kept == Unchecked:
		return Decision{Action: CheckOrder}
	case f.Kept == Orphaned:
		return Decision{Action: DropOrder}
	}
	return Decision{Action: Send, Order: f.keptOrNext()}
}

func (f Facts) keptOrNext() Order {
	if f.Kept == NoOrder {
		return Next
	}
	return Again
}

// named lets whoever finds the payment report it.
func (f Facts) named() Decision {
	if len(f.Saved) == 0 {
		switch {
		case f.Forgotten || f.Kept == TooOld:
			return Decision{Action: Stop, Why: MaybePaid}
		case f.OddName && !f.Tried && f.Kept == NoOrder: // A payment that was tried before may be on its way, so it keeps its name.
			return Decision{Action: Stop, Why: Odd}
		}
		return Decision{Action: Send, Order: f.keptOrNext()}
	}
	switch saved := f.Saved[0]; {
	case saved.Differs:
		return Decision{Action: Stop, Why: Taken}
	case saved.Fate == NotAsked:
		return Decision{Action: AskFate}
	case saved.Fate != Failed:
		return Decision{Action: Report}
	case f.LastTry:
		return Decision{Action: Stop, Why: NoTries}
	case f.Kept != NoOrder: // The user has already asked for this replacement.
		return Decision{Action: Send, Order: Again}
	}
	return f.replace()
}

// afterEqualPayments is for a payment with no name. Only the run that made a saved one may report it as its own.
func (f Facts) afterEqualPayments() Decision {
	last := len(f.Saved) - 1
	if f.Goal == Unmet { // Later moves have undone what the saved ones did.
		return Decision{Action: Send, Order: Next}
	}
	if f.Goal == KeySet {
		return Decision{Action: Report, Saved: last}
	}
	for i, saved := range f.Saved {
		switch {
		case saved.Fate == NotAsked:
			return Decision{Action: AskFate, Saved: i}
		case saved.Fate == Failed:
			continue
		case saved.Maker == EarlierRun && f.Goal != SeatEmpty: // An empty seat is what was asked for, whoever emptied it.
			return Decision{Action: Report, Why: Inherited, Saved: i}
		case saved.Maker != Another:
			return Decision{Action: Report, Saved: i}
		case f.Kept != NoOrder: // Another order has its reference, so it can never be saved. The next file may be the winner's.
			return Decision{Action: DropOrder}
		case f.Anew: // Any number of such runs may overlap, and none has to look through the others' payments.
			return Decision{Action: Send, Why: Repeat, Order: Random, Saved: last}
		}
		return f.ifMeant(Decision{Why: Repeat, Order: Next, Saved: last})
	}
	return f.replace()
}

// replace leaves it to the user to pay in place of a move that has failed. If a script
// that retries could do that, then whoever forged this one answer would be paid each time round.
func (f Facts) replace() Decision {
	d := f.ifMeant(Decision{Why: Replaces, Order: Next, Saved: len(f.Saved) - 1})
	if d.Action != Stop && f.OldAmount {
		return Decision{Action: Stop, Why: Outdated, Saved: d.Saved}
	}
	return d
}

// ifMeant lets what may be a second payment go ahead only if the user has asked for that, or can be asked.
func (f Facts) ifMeant(d Decision) Decision {
	switch {
	case f.Anew:
		d.Action = Send
	case f.CanAsk:
		d.Action = Confirm
	default:
		d.Action, d.Order = Stop, ""
	}
	return d
}
