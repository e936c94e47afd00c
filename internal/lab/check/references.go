package check

import (
	"cmp"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A reference may pay again once the record's ReferenceBlocks have passed.

// payment names what a sender wants paid once.
type payment struct {
	sender    chain.Key
	reference chain.ReferenceHash
}

// paidBy is a move that the blocks hold for a payment, when no other was remembered.
type paidBy struct {
	chain.Entry
	id     chain.MoveID
	height uint64
	fee    uint64
}

// payments are the applied moves that have a reference.
type payments map[payment][]paidBy

// indexPayments adds those of the next block.
func (c *checker) indexPayments(paid payments, b *chain.Block) {
	charges := b.Outcome.Charges
	for _, e := range b.Entries {
		var fee uint64
		if !e.Move.Kind().Game() && len(charges) > 0 {
			fee, charges = charges[0].Fee, charges[1:]
		}
		if e.Reference.IsZero() {
			continue
		}
		name := payment{e.Sender, e.Reference}
		if last, ok := useAt(paid[name], b.Height); ok && (c.ReferenceBlocks == 0 || b.Height-last.height < c.ReferenceBlocks) {
			c.report(PaidTwice, b.Height, "%s has used reference %s already, for move %s in block %d", e.Sender, e.Reference, last.id, last.height)
		} else {
			paid[name] = append(paid[name], paidBy{e, e.ID(c.id), b.Height, fee})
		}
	}
}

// useAt returns a reference's last use up to a height, or its first if all are later.
func useAt(uses []paidBy, height uint64) (use paidBy, ok bool) {
	for i, u := range uses {
		if i == 0 || u.height <= height {
			use = u
		}
	}
	return use, len(uses) > 0
}

// asksTheSame compares two users' moves without their prices. It does not use the ledger's digest of that.
func asksTheSame(a, b chain.Move) bool {
	if chain.SumOf(a) != chain.SumOf(b) {
		return false
	}
	switch a := a.(type) {
	case chain.Mint:
		b, ok := b.(chain.Mint)
		return ok && a.To == b.To && a.Tag == b.Tag
	case chain.Pay:
		b, ok := b.(chain.Pay)
		return ok && a.To == b.To && a.Amount == b.Amount && a.Tag == b.Tag
	case chain.Deposit:
		b, ok := b.(chain.Deposit)
		return ok && a.To == b.To && a.Amount == b.Amount && a.Tag == b.Tag
	case chain.Transfer:
		b, ok := b.(chain.Transfer)
		return ok && a.To == b.To && a.Amount == b.Amount && a.Tag == b.Tag
	case chain.Withdraw:
		b, ok := b.(chain.Withdraw)
		return ok && a.To == b.To && a.Amount == b.Amount && a.Tag == b.Tag
	}
	return a == b
}

// namedRefusals are those that checkNamedReceipt judges.
var namedRefusals = []chain.Reason{chain.ReferenceTaken, chain.UnknownBlock, chain.NotFree}

// hasSeen reports whether the run has the block that a move's signer saw, if the move names one.
func (c *checker) hasSeen(signed chain.Conditions) bool {
	return signed.SeenHash == chain.Hash{} || signed.SeenHeight < c.height() && c.blocks[signed.SeenHeight].Parent == signed.SeenHash ||
		signed.SeenHeight == c.height() && c.height() > 0 && c.blocks[c.height()-1].Hash() == signed.SeenHash
}

// mayFailAsFree is false for a move that was not signed as free, and for a plain withdrawal whose sender never made one.
func (c *checker) mayFailAsFree(e chain.Entry) bool {
	if m, ok := e.Move.(chain.Withdraw); !ok || !e.Conditions.Free || e.Tip > 0 || len(m.Quotes) > 0 {
		return e.Conditions.Free
	}
	return c.withdrawers()[e.Sender]
}

// listWithdrawers finds all who have made a withdrawal.
func (c *checker) listWithdrawers() map[chain.Key]bool {
	senders := map[chain.Key]bool{}
	for b := range c.wholeBlocks() {
		for _, e := range withdrawalsIn(b) {
			senders[e.Sender] = true
		}
	}
	return senders
}

// checkNamedReceipt holds the answer to a move with a reference against the move that the blocks hold for it.
func (c *checker) checkNamedReceipt(s *opened, r chain.Receipt, paid payments) {
	const answered = "replica %s answered move %s, of reference %s, as %s at %s, but "
	report := func(rule Rule, why string, args ...any) {
		c.report(rule, r.Height, answered+why, append([]any{s.Replica, s.ids[0], s.named.Reference, r.Reason.String(), clock(s.Answered)}, args...)...)
	}
	first, saved := useAt(paid[payment{s.sender, s.named.Reference}], cmp.Or(r.Height, s.named.Expiry))
	same := saved && asksTheSame(first.Move, s.named.Move)
	switch {
	case !saved && (r.Saved() || r.Reason == chain.ReferenceTaken) && c.setAside(cmp.Or(r.Height, s.named.Expiry)):
	case r.Saved() && !same:
		report(Lost, "no block holds that payment")
	case r.Saved() && (r.ID != first.id || r.Salt != first.Salt):
		report(Lost, "it named move %s and salt %d, and the payment is move %s with salt %d", r.ID, r.Salt, first.id, first.Salt)
	case r.Reason == chain.OK && r.ID != s.ids[0]:
		report(Lost, "move %s made the payment", r.ID)
	case r.Reason == chain.OK && !c.hasSeen(s.named.Conditions):
		report(Unsigned, "it was signed after a block that the chain does not have")
	case r.Reason == chain.OK && s.named.Conditions.Free && first.fee > 0:
		report(Unsigned, "it was signed as free, and cost %d", first.fee)
	case r.Reason == chain.UnknownBlock && c.hasSeen(s.named.Conditions), r.Reason == chain.NotFree && !c.mayFailAsFree(*s.named),
		r.Reason == chain.ReferenceForgotten:
		report(WrongRefusal, "no condition that it signed has failed")
	case r.Reason == chain.ReferenceTaken && (same || !saved):
		report(WrongRefusal, "no block holds another move under it")
	case r.Reason == chain.Expired && saved && first.height <= s.named.Expiry:
		report(RefusalApplied, "block %d holds a move under it", first.height)
	}
}

func (s *opened) sharesReference(other *opened) bool {
	return s.named != nil && other.named != nil && s.sender == other.sender && s.named.Reference == other.named.Reference
}

// rivalOf reports whether two withdrawals are different moves for one payment, of which the pool keeps only one.
// Those that are quoted, tipped or neither wait apart. Any other kind of move waits with the tipped.
func (s *opened) rivalOf(other *opened) bool {
	if !s.sharesReference(other) || s.ids[0] == other.ids[0] || other.quoted {
		return false
	}
	return (s.tip > 0) == (other.tip > 0 || other.named.Move.Kind() != chain.KindWithdraw)
}

// settledBy reports whether another submission's client had heard that a move's reference was spent, before the move was sent. No rival can wait then.
func (s *opened) settledBy(other *opened) bool {
	return s.sharesReference(other) && other.host == s.host && len(other.Receipts) == 1 && other.Receipts[0].Saved() && other.Answered.Before(s.Sent)
}
