package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// claimed is what the ledger adds to each of the game's claims.
type claimed struct {
	by  chain.Account
	end chain.StateRoot
}

// inPlay refuses a move for any epoch but the one being disputed.
func (l *Ledger) inPlay(epoch uint64) chain.Reason {
	switch {
	case epoch == 0:
		return chain.Malformed
	case epoch >= l.OpenEpoch():
		return chain.Early
	case epoch <= l.ConfirmedEpoch():
		return chain.Late
	}
	return chain.OK
}

func (d *Draft) claim(sender chain.Account, m chain.Claim) chain.Reason {
	l, seat := d.l, d.l.seats[sender]
	if reason := l.inPlay(m.Epoch); reason != chain.OK {
		return reason
	}
	if reason := l.checkEnd(m); reason != chain.OK {
		return reason
	}
	if reason := l.canClaim(seat, m.Span); reason != chain.OK {
		return reason
	}
	if reason := l.game.Claim(m.Span, m.Spans); reason != chain.OK {
		return reason
	}
	seat.Free -= l.constants.Bond
	seat.Claims++
	d.putSeat(seat)
	l.claims = append(l.claims, claimed{sender, m.End})
	d.onUndo(func() { l.claims = l.claims[:len(l.claims)-1] })
	return chain.OK
}

// canClaim makes the checks of a claim that need only its span.
func (l *Ledger) canClaim(seat Seat, span chain.Span) chain.Reason {
	// This comes before the bond, which a validator that sends its claim again has locked.
	if reason := l.game.CanClaim(span); reason != chain.OK {
		return reason
	}
	switch {
	case seat.Claims >= l.constants.ClaimQuota:
		return chain.OverQuota
	case seat.Free < l.constants.Bond:
		return chain.Unbonded
	}
	return chain.OK
}

// checkEnd makes sure that a claim has the right width, and that the last span
// that it publishes ends in the state that it asserts.
func (l *Ledger) checkEnd(m chain.Claim) chain.Reason {
	bits := l.constants.TraceBits
	width := l.constants.SplitWidth(bits)
	switch {
	case len(m.Spans) != 1<<width, len(m.Path) != bits-width:
		return chain.Malformed
	case !trace.EndsWith(m.Spans[len(m.Spans)-1], 1<<bits-1<<len(m.Path), m.End, m.Path):
		return chain.BadProof
	}
	return chain.OK
}

// split insists on the full width. Narrower splits would let the liars make more
// moves, and so fill more blocks, than the bound on the wait allows for.
func (d *Draft) split(m chain.Split) chain.Reason {
	l := d.l
	if reason := l.inPlay(m.Node.Epoch); reason != chain.OK {
		return reason
	}
	if reason := l.game.CanSplit(m.Node); reason != chain.OK {
		return reason
	}
	if len(m.Spans) != 1<<l.constants.SplitWidth(m.Node.Height) {
		return chain.Malformed
	}
	return l.game.Split(m)
}

// prove asks the game first, so that the judge works only on moves that count.
func (d *Draft) prove(m chain.Prove) chain.Reason {
	l, node := d.l, m.Node
	if reason := l.inPlay(node.Epoch); reason != chain.OK {
		return reason
	}
	if reason := l.game.CanProve(node); reason != chain.OK {
		return reason
	}
	e := l.disputed()
	inputs := trace.EpochInputs{Program: l.program, Start: e.Start, Inbox: e.Inbox, Bits: l.constants.TraceBits}
	if l.judge(inputs, node.Start, node.Base, node.Span, m.Witness) != nil {
		return chain.BadProof
	}
	return l.game.Prove(node)
}

func (d *Draft) confirm(claim int) {
	l, winner := d.l, d.l.claims[claim]
	e := d.remember(l.disputed().Number)
	e.ConfirmedAt, e.Claims = d.height, uint32(len(l.claims))
	e.Span, e.End, e.Claimant = l.game.Claims()[claim].Span, winner.end, l.accounts.keys[winner.by]
	if e.PagesLeft = chain.Pages(e.Withdrawals); e.PagesLeft > 0 {
		e.paid = make([]bool, e.PagesLeft)
	} else {
		e.PaidAt = d.height
	}
	l.state = e.End
	d.settleBonds(winner.by)
	d.outcome.Confirmed = &chain.Confirmation{Epoch: e.Number, Span: e.Span, End: e.End, Claimant: e.Claimant}
}
