package chain

import (
	"bytes"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Limits on debts.
const (
	// MaxDebts is the number of debts from which no withdrawal is saved.
	MaxDebts = 1 << 20
	// BlockDebts is the most that one block pays or writes off.
	BlockDebts = 1024
	// MaxWriteOffs is the most payees that terms may name.
	MaxWriteOffs = 256
)

// The ledger gives these statuses to a withdrawal that Kestrel has accepted. A record's status is one byte, so no guest can.
const (
	// Owed is that of a payout for which the escrow had no money, and which has become a Debt.
	Owed = 1 << 8
	// WrittenOff is that of a debt that will never be paid.
	WrittenOff = Owed + 1
)

// Debt is a withdrawal or a refund that was proved when the escrow could not pay it.
type Debt struct {
	Epoch  uint64
	Number uint32 // of the withdrawal in its epoch, or of the deposit in its inbox
	Status uint32 // of its record, so it is abi.Accepted for a withdrawal and never for a refund
	Payee  Account
	Amount uint64
}

// DebtSize is the length of a debt's encoding.
const DebtSize = 8 + 4 + 4 + 4 + 8

// Write encodes the debt.
func (d Debt) Write(w *wire.Writer) {
	w.U64(d.Epoch)
	w.U32(d.Number)
	w.U32(d.Status)
	d.Payee.Write(w)
	w.U64(d.Amount)
}

// ReadDebt reads what Debt.Write wrote.
func ReadDebt(r *wire.Reader) Debt { return Debt{r.U64(), r.U32(), r.U32(), ReadAccount(r), r.U64()} }

// DebtChanges is a block's account of the debts. It is zero unless the block has had some.
type DebtChanges struct {
	// Oldest is the epoch of the oldest debt, before the block paid or wrote off any.
	Oldest uint64
	// Paid and WrittenOff are withdrawals. A refund that was owed and is paid is among the outcome's Refunds.
	Paid, WrittenOff []Debt
	// Sum is that of the debts in dollars after the block. It stops at the largest uint64.
	Sum uint64
}

const debtsSection = 20

func (c *DebtChanges) write(w *wire.Writer) {
	if c.Oldest > 0 {
		w.U64(c.Oldest)
		wire.WriteList(w, c.Paid, Debt.Write)
		wire.WriteList(w, c.WrittenOff, Debt.Write)
		w.U64(c.Sum)
	}
}

func (c *DebtChanges) read(r *wire.Reader) {
	if *c = (DebtChanges{r.U64(), wire.ReadList(r, DebtSize, ReadDebt), wire.ReadList(r, DebtSize, ReadDebt), r.U64()}); c.Oldest == 0 {
		r.Fail() // An outcome has only one encoding.
	}
}

// Repairs reports whether t installs a guest or writes off debts, and changes nothing else of old but the edition, with the votes and the absence budget that come with that.
// Blocks replay by this, so what WithWindowForVotes gives to a stored chain must never change.
func (t *Terms) Repairs(old *Terms) bool {
	c := old.Constants
	c.Rules = t.Constants.Rules
	if c.Voting() && !old.Constants.Voting() {
		more := max(t.Constants.AbsenceBudget, c.AbsenceBudget) - c.AbsenceBudget
		c = c.WithMoreAbsence(min(more, c.MostAbsenceOfARepair())).WithWindowForVotes()
	}
	repaired := *old
	repaired.Follows, repaired.Constants, repaired.WriteOff = t.Follows, c, t.WriteOff
	repaired.Guest, repaired.Program, repaired.Image, repaired.KeepScratch, repaired.NoData = t.Guest, t.Program, t.Image, t.KeepScratch, t.NoData
	return len(t.Image)+len(t.WriteOff) > 0 && bytes.Equal(t.Encode(), repaired.Encode())
}

// MostAbsenceOfARepair is how many ticks a repair that brings votes may add to the absence budget. Their guard takes about a tenth longer to fetch.
func (c Constants) MostAbsenceOfARepair() uint64 { return c.AbsenceBudget / 4 }

// WithMoreAbsence adds ticks to the absence budget, and to the window that must cover it.
func (c Constants) WithMoreAbsence(ticks uint64) Constants {
	c.AbsenceBudget, c.Window = c.AbsenceBudget+ticks, c.Window+ticks
	return c
}

func (t *Terms) checkWriteOff() error {
	if len(t.WriteOff) > 0 && !t.Constants.Has(Debts) {
		return fmt.Errorf("only a chain with rules of at least %d has debts to write off", firstEdition[Debts])
	}
	return checkKeys("payees whose debts are written off", t.WriteOff, MaxWriteOffs)
}
