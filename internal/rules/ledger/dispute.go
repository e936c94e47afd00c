package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// claimed is what the ledger adds to each of the game's claims.
type claimed struct {
	by  chain.Account
	end chain.StateRoot
}

// referee checks the moves of the game being played. There must be one.
func (l *Ledger) referee() game.Referee { return l.game }

// oldestClaim finds a claim of the oldest pending epoch. There must be such an epoch.
func (l *Ledger) oldestClaim(span chain.Span) (claim int, ok bool) {
	claim = slices.IndexFunc(l.game.Claims(), func(c game.Claim) bool { return c.Span == span })
	return claim, claim >= 0
}

// inPlay refuses a move for any epoch but the one being disputed.
func inPlay(v view, epoch uint64) chain.Reason {
	switch {
	case epoch == 0:
		return chain.Malformed
	case epoch >= v.OpenEpoch():
		return chain.Early
	case epoch <= v.ConfirmedEpoch():
		return chain.Late
	}
	return chain.OK
}

func checkClaim(v view, seat Seat, m chain.Claim) (effect, chain.Reason) {
	if reason := inPlay(v, m.Epoch); reason != chain.OK {
		return nil, reason
	}
	if reason := CheckEnd(v.Constants(), m); reason != chain.OK {
		return nil, reason
	}
	if reason := canClaim(v, seat, m.Span); reason != chain.OK {
		return nil, reason
	}
	addRoot, reason := v.referee().CheckClaim(m.Span, m.Spans)
	if reason != chain.OK {
		return nil, reason
	}
	return func(d *Draft) {
		l := d.l
		addRoot(l.game)
		seat.Free -= l.constants.Bond
		seat.Claims++
		d.putSeat(seat)
		l.claims = append(l.claims, claimed{seat.Account, m.End})
		d.onUndo(func() { l.claims = l.claims[:len(l.claims)-1] })
	}, chain.OK
}

// canClaim makes the checks of a claim that need only its span.
func canClaim(v view, seat Seat, span chain.Span) chain.Reason {
	// This comes before the bond, which a validator that sends its claim again has locked.
	if reason := v.referee().CanClaim(span); reason != chain.OK {
		return reason
	}
	return seat.CanBack(v.Constants())
}

// CanBack says whether the seat has the quota and the free bond for one more claim.
func (s Seat) CanBack(c chain.Constants) chain.Reason {
	switch {
	case s.Claims >= c.ClaimQuota:
		return chain.OverQuota
	case s.Free < c.Bond:
		return chain.Unbonded
	}
	return chain.OK
}

// CheckEnd makes sure that a claim has the right width, and that the last span
// that it publishes ends in the state that it asserts.
func CheckEnd(c chain.Constants, m chain.Claim) chain.Reason {
	bits := c.TraceBits
	width := c.SplitWidth(bits)
	switch {
	case len(m.Spans) != 1<<width, len(m.Path) != bits-width:
		return chain.Malformed
	case !trace.EndsWith(m.Spans[len(m.Spans)-1], 1<<bits-1<<len(m.Path), m.End, m.Path):
		return chain.BadProof
	}
	return chain.OK
}

// checkSplit insists on the full width. Narrower splits would let the liars make more
// moves, and so fill more blocks, than the bound on the wait allows for.
func checkSplit(v view, m chain.Split) (effect, chain.Reason) {
	if reason := inPlay(v, m.Node.Epoch); reason != chain.OK {
		return nil, reason
	}
	if reason := v.referee().CanSplit(m.Node); reason != chain.OK {
		return nil, reason
	}
	if len(m.Spans) != 1<<v.Constants().SplitWidth(m.Node.Height) {
		return nil, chain.Malformed
	}
	split, reason := v.referee().CheckSplit(m)
	if reason != chain.OK {
		return nil, reason
	}
	return func(d *Draft) { split(d.l.game) }, chain.OK
}

// checkProof asks the game first, so that the judge works only on moves that count.
func checkProof(v view, m chain.Prove) (effect, chain.Reason) {
	if reason := inPlay(v, m.Node.Epoch); reason != chain.OK {
		return nil, reason
	}
	prove, reason := v.referee().CheckProof(m.Node)
	if reason != chain.OK {
		return nil, reason
	}
	if !v.judgeAgrees(m) {
		return nil, chain.BadProof
	}
	return func(d *Draft) { prove(d.l.game) }, chain.OK
}

// judgeAgrees puts a leaf of the disputed epoch to the judge.
func (l *Ledger) judgeAgrees(m chain.Prove) bool {
	return l.judge(l.GameInputs(), m.Node.Start, m.Node.Base, m.Node.Span, m.Witness) == nil
}

// GameInputs is all that decides the true history of the game being played. There must be one.
func (l *Ledger) GameInputs() trace.EpochInputs {
	e := l.disputed()
	return trace.EpochInputs{Program: l.program, Start: e.Start, Inbox: e.Inbox, Bits: l.constants.TraceBits}
}

func (d *Draft) confirm(claim int) {
	l, winner := d.l, d.l.claims[claim]
	e := d.remember(l.disputed().Number)
	e.ConfirmedAt, e.Claims, e.accounts = d.height, uint32(len(l.claims)), uint32(l.Accounts())
	e.Span, e.End, e.Claimant = l.game.Claims()[claim].Span, winner.end, l.accounts.key(winner.by)
	pages := chain.PagesOf(e.Withdrawals, e.Deposits)
	e.PagesLeft, e.unpaid = uint32(len(pages)), pageSetOf(pages)
	d.endPaid()
	l.state = e.End
	d.settleBonds(winner.by)
	d.outcome.Confirmed = &chain.Confirmation{Epoch: e.Number, Span: e.Span, End: e.End, Claimant: e.Claimant}
}
