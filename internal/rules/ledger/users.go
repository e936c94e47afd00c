package ledger

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A user's move is checked and priced by one function, termsOf. A draft then
// applies it, and the pool uses the same answer to keep out moves that could never pay.

// terms are what a valid user move takes from its payer's ledger balance.
type terms struct {
	sender  Account // as it is before the move
	payer   Account // the sender, or the provider whose quote in dollars is taken
	source  Account // the sender's account of the move's asset; for a mint that has none, the sender
	asset   chain.AssetNumber
	amount  uint64 // cents that go to a recipient, a seat or the escrow, or are burnt
	units   uint64 // likewise of another asset, from the source
	fee     uint64 // goes to the fees, and includes the tip
	staked  uint64 // pays before the balance does: an unstake's amount, or what a stake takes back from unbonding
	sale    sale
	free    bool            // it is the source's free withdrawal or free rekey of this period
	message *chain.Message  // for the inbox, if the move has one
	before  []chain.Message // These go just before it, and each takes a slot and abi.BasicAllowance.
	opens   opening         // The fee includes the price of these.
}

// send gives a move its messages. The last is its own.
func (t *terms) send(messages []chain.Message) {
	last := len(messages) - 1
	t.before, t.message = messages[:last], &messages[last]
}

// cost is what the move takes from its payer's ledger balance.
func (t *terms) cost() uint64 { return max(t.amount+t.fee, t.staked) - t.staked }

func termsOf(v view, e chain.Entry) (terms, chain.Reason) {
	sender, _ := v.Account(e.Sender)
	t := terms{sender: sender, payer: sender, source: sender, fee: v.moveFee(e.Expiry)}
	if !e.Reference.IsZero() && v.referenceUsed(reference{sender.Index, e.Reference}) {
		return t, chain.ReferenceTaken // The replica finds out whether it was by the same payment.
	}
	if x := chain.ExtrasOf(e.Move); x != (chain.Extras{}) && !v.Constants().Has(chain.MoveExtras) {
		return t, chain.NotEnabled
	}
	if reason := checkAsset(v, &t, e.Move); reason != chain.OK {
		return t, reason
	}
	if reason := checkSolvent(v, t.asset, e.Move); reason != chain.OK {
		return t, reason
	}
	if reason := checkKind(v, &t, e); reason != chain.OK {
		return t, reason
	}
	if e.Conditions.Free && (!t.free || e.Tip > 0) {
		return t, chain.NotFree
	}
	if !t.free && v.signedAtLowerFee(e.Conditions) {
		return t, chain.FeeRaised
	}
	// All the money there is fits in a uint64, so a sum that does not is more than anyone has.
	fee, feeOverflow := bits.Add64(t.fee, e.Tip, 0)
	cost, costOverflow := bits.Add64(fee, t.amount, 0)
	if feeOverflow+costOverflow > 0 || cost > t.payer.Balance+t.staked || t.units > t.source.Balance {
		return t, chain.NoFunds
	}
	if e.Conditions.LeavesFee && t.payer.Balance+t.staked-cost < v.Constants().MoveFee {
		return t, chain.NoFunds
	}
	t.fee = fee
	return t, chain.OK
}

// checkKind makes the checks that are a kind's own.
func checkKind(v view, t *terms, e chain.Entry) chain.Reason {
	amount := chain.SumOf(e.Move).Units
	switch m := e.Move.(type) {
	case chain.Pay:
		return checkPay(v, t, m, amount)
	case chain.Stake:
		return checkStake(v, t, m.Amount)
	case chain.Unstake:
		return checkUnstake(v, t, m.Amount)
	case chain.Rekey:
		return checkRekey(v, t, m.Key)
	case chain.Deposit:
		t.spend(amount)
		return checkMessage(v, t, abi.Deposit, m.To, amount, m.MaxAccountFee)
	case chain.Transfer:
		return checkMessage(v, t, abi.Transfer, m.To, amount, m.MaxAccountFee)
	case chain.Withdraw:
		return checkWithdrawal(v, t, m, amount, e.Tip)
	case chain.Call:
		return checkCall(v, t, m)
	case chain.Deploy, chain.BuyRoom:
		return checkKernelMove(v, t, m)
	case chain.Mint:
		return checkMint(v, t, m)
	case chain.Burn:
		return checkBurn(v, t, m)
	}
	return chain.Malformed
}

// Estimate is what a user move would cost if it were the next one to be applied.
type Estimate struct {
	// Cost is the cents that it takes from the ledger balance of its sender, or of the provider who buys it.
	Cost uint64
	// Free says that it is its source's free withdrawal, or free rekey, of this period.
	Free bool
	// Purse is zero unless the move's source is one. The move then takes Units from its ledger balance.
	Purse Account
	Units uint64
	Needs Needs
}

// Estimate checks a user move that has passed Screen, as a draft would. It leaves
// out only whether the move was applied before, and whether a block has room.
// It also refuses a sale that was quoted before a rise of the fee, and an unstake that disarms a seat.
func (l *Ledger) Estimate(e chain.Entry) (Estimate, chain.Reason) {
	return l.EstimatePrepared(&Prepared{Entry: e})
}

// EstimatePrepared is Estimate for a prepared move.
func (l *Ledger) EstimatePrepared(e *Prepared) (Estimate, chain.Reason) {
	t, reason := termsOf(moveView{l, e}, e.Entry)
	if reason != chain.OK {
		return Estimate{}, reason
	}
	if l.quotedAtLowerFee(e.Move) {
		return Estimate{}, chain.FeeRaised
	}
	if e.Move.Kind() == chain.KindUnstake && l.disarms(e.Sender, t.staked) {
		return Estimate{}, chain.Locked
	}
	estimate := Estimate{Cost: t.cost(), Free: t.free, Units: t.units, Needs: t.needs()}
	if t.source.Asset != 0 {
		estimate.Purse = t.source
	}
	return estimate, chain.OK
}

func checkUserMove(v view, used usage, e chain.Entry, id chain.MoveID) (effect, chain.Reason) {
	if v.AppliedAt(id) != 0 {
		return nil, chain.Duplicate
	}
	t, reason := termsOf(v, e)
	switch {
	case reason != chain.OK:
		return nil, reason
	case lackOf(v, used, &t, e.Move) != NoResource:
		return nil, chain.Busy
	}
	move, named := e.Move, e.Reference // The whole entry would go to the heap.
	return func(d *Draft) {
		l := d.l
		d.setBalance(t.payer.Index, t.payer.Balance-t.cost())
		if t.units > 0 {
			d.setBalance(t.source.Index, t.source.Balance-t.units)
		}
		l.totals.Fees += t.fee
		d.outcome.Charges = append(d.outcome.Charges, chain.Charge{Fee: t.fee, Debit: t.cost()})
		d.applyUserMove(t, move, id)
		l.applied.add(id, d.height)
		if !named.IsZero() {
			l.references.add(reference{t.sender.Index, named}, d.height)
		}
	}, chain.OK
}

// applyUserMove does all that a move does, once its payer has been charged.
func (d *Draft) applyUserMove(t terms, move chain.Move, id chain.MoveID) {
	if t.opens != (opening{}) {
		d.open(chain.Recipient(move).Key, t.opens)
	}
	switch m := move.(type) {
	case chain.Pay:
		d.pay(t.asset, m, chain.SumOf(move).Units)
	case chain.Stake:
		d.stake(t)
	case chain.Unstake:
		d.unstake(t, m.Amount == chain.WholeStake)
	case chain.Rekey:
		d.rekey(t.sender.Index, m.Key)
	case chain.Deposit:
		*d.escrow(t.asset) += t.message.Amount
	case chain.Withdraw:
		d.withdraw(t, m)
	case chain.Mint:
		d.mint(t.asset, m)
	case chain.Burn:
		d.books(t.asset).supply -= m.Sum.Units
	}
	if move.Kind().Fuelled() && d.l.constants.Kernel() {
		d.applyKernelMove(t, move, id)
	}
	for _, m := range t.before {
		d.used.moves++
		d.admit(m)
	}
	if t.message != nil {
		d.admit(*t.message)
	}
}
