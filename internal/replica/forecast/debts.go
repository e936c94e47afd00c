package forecast

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

const blameForShortfall = "so either Kestrel's program has made money, or a false claim was confirmed"

// owing is how one asset's escrow stands.
type owing struct {
	asset          chain.Denomination
	inDebt         bool
	debts, lacking uint64 // their sum, and what the escrow lacks of that
}

func (f *View) readDebts(l *ledger.Ledger) {
	f.owing = owing{inDebt: l.InDebtOf(0), debts: l.DebtSum(), lacking: l.Lacking()}
	for asset := chain.AssetNumber(1); int(asset) < l.Assets(); asset++ {
		if l.InDebtOf(asset) {
			f.inOthers = append(f.inOthers, owing{l.AssetAt(asset).Denomination, true, l.Books(asset).Debts, l.LackingOf(asset)})
		}
	}
}

// In turns a view of dollars, as Of gives it, into one of any asset. No other asset's debts show in that.
func (f View) In(asset chain.AssetID) View {
	if asset.IsZero() {
		return f
	}
	f.owing = owing{}
	for _, o := range f.inOthers {
		if o.asset.ID == asset {
			f.owing = o
		}
	}
	return f
}

// InAnyDebt is In for the first asset that has debts.
func (f View) InAnyDebt() View {
	if !f.inDebt && len(f.inOthers) > 0 {
		f.owing = f.inOthers[0]
	}
	return f
}

// debtAlarm is the alarm of a ledger that has debts.
func (f View) debtAlarm() string {
	if f.lacking == 0 {
		return fmt.Sprintf("the escrow ran short, and is now paying off its debts of %s", f.asset.Format(f.debts))
	}
	return fmt.Sprintf("the escrow has %s too little to pay its debts of %s, %s", f.asset.Format(f.lacking), f.asset.Format(f.debts), blameForShortfall)
}

// OfDebts is the outlook of whatever the escrow owes as a debt. Its stage is the one that an older edition
// gives to a withdrawal which the escrow cannot pay, so a program that knows nothing of debts goes on waiting.
func (f View) OfDebts() Outlook {
	return Outlook{Stage: api.Stage_STAGE_CONFIRMED, Overdue: true, Why: "It is owed, and has not been paid: " + f.debtAlarm() + ". " +
		"It is paid once the operator has covered all debts, so do not send it again."}
}

// Owed is the outlook of a withdrawal at whose place the escrow owes a debt.
func (f View) Owed(owed, due *api.Payout) Outlook {
	o := f.In(owed.Value().Asset.ID).OfDebts()
	if owed.To != due.To || owed.Value() != due.Value() {
		o.Why += fmt.Sprintf(" The confirmed state owes %s to %s in its place, which is not what was asked for.", owed.Value(), owed.To)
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
