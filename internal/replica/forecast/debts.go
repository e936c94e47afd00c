package forecast

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

const blameForShortfall = "so either Kestrel's program has made money, or a false claim was confirmed"

// debtAlarm is the alarm of a ledger that has debts.
func (f View) debtAlarm() string {
	if f.lacking == 0 {
		return fmt.Sprintf("the escrow ran short, and is now paying off its debts of %s", phrase.Dollars(f.debts))
	}
	return fmt.Sprintf("the escrow has %s too little to pay its debts of %s, %s", phrase.Dollars(f.lacking), phrase.Dollars(f.debts), blameForShortfall)
}

// OfDebts is the outlook of whatever the escrow owes as a debt. Its stage is the one that an older edition
// gives to a withdrawal which the escrow cannot pay, so a program that knows nothing of debts goes on waiting.
func (f View) OfDebts() Outlook {
	return Outlook{Stage: api.Stage_STAGE_CONFIRMED, Overdue: true, Why: "It is owed, and has not been paid: " + f.debtAlarm() + ". " +
		"It is paid once the operator has covered all debts, so do not send it again."}
}

// Owed is the outlook of a withdrawal at whose place the escrow owes a debt.
func (f View) Owed(owed, due *api.Payout) Outlook {
	o := f.OfDebts()
	if owed.To != due.To || owed.Amount != due.Amount {
		o.Why += fmt.Sprintf(" The confirmed state owes %s to %s in its place, which is not what was asked for.", phrase.Dollars(owed.Amount), owed.To)
	}
	return o
}

// writtenOff is the outlook of a debt that a repair has cancelled.
func writtenOff() Outlook {
	return Outlook{Stage: api.Stage_STAGE_REJECTED, Rejection: WrittenOff, Why: "The escrow could not pay it, and the council has written that debt off. " +
		"The recipient gets nothing, and the money does not go back to the sender."}
}

// WrittenOff is the rejection of such a withdrawal.
const WrittenOff = "written_off"
