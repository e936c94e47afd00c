package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func (l *Ledger) playing(id uint64) bool { return l.gameByID[id] != nil }

// referee checks the moves of a game that is being played.
func (l *Ledger) referee(id uint64) game.Referee { return l.gameByID[id].Game }

// oldestClaim finds a claim of the oldest pending epoch. There must be such an epoch.
func (l *Ledger) oldestClaim(span chain.Span) (claim int, ok bool) {
	claim = slices.IndexFunc(l.Game().Claims(), func(c game.Claim) bool { return c.Span == span })
	return claim, claim >= 0
}

// inPlay refuses a move for any game that is not being played.
func inPlay(v view, id uint64) chain.Reason {
	switch {
	case v.playing(id):
		return chain.OK
	case id == 0:
		return chain.Malformed
	case chain.EpochOf(id) >= v.OpenEpoch(), id >= v.OpenEpoch() && !v.Played().Pipelined():
		return chain.Early
	}
	return chain.Late
}

func checkClaim(v view, used usage, seat Seat, m chain.Claim) (effect, chain.Reason) {
	if reason := inPlay(v, m.Epoch); reason != chain.OK {
		return nil, reason
	}
	if reason := CheckEnd(v.Played(), m); reason != chain.OK {
		return nil, reason
	}
	if reason := canClaim(v, seat, m.Epoch, m.Span); reason != chain.OK {
		return nil, reason
	}
	addRoot, reason := v.referee(m.Epoch).CheckClaim(m.Span, m.Spans)
	if reason != chain.OK {
		return nil, reason
	}
	// With one claim a block, the last block alone decides whether a seat's claim has a bond.
	if v.Played().Pipelined() && slices.Contains(used.claimers, seat.Account) {
		return nil, chain.Busy
	}
	return func(d *Draft) {
		g, c := d.l.gameByID[m.Epoch], claimed{by: seat.Account, end: m.End, bond: d.bondFor(seat, m.Epoch)}
		if d.l.Played().Pipelined() {
			e := d.remember(chain.EpochOf(m.Epoch))
			c.serial, e.serials = uint32(e.serials), e.serials+1
		}
		addRoot(g.Game)
		g.claims, d.used.claimers = append(g.claims, c), append(d.used.claimers, seat.Account)
		d.onUndo(func() { g.claims = g.claims[:len(g.claims)-1] })
	}, chain.OK
}

// canClaim makes the checks of a claim that need only its game, which is being played, and its span.
func canClaim(v view, seat Seat, id uint64, span chain.Span) chain.Reason {
	// This comes before the bond, which a validator that sends its claim again has locked.
	if reason := v.referee(id).CanClaim(span); reason != chain.OK {
		return reason
	}
	if _, moves := v.movableBond(seat.Account, id); moves {
		return chain.OK
	}
	return seat.CanBack(v.Played())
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
	if reason := v.referee(m.Node.Epoch).CanSplit(m.Node); reason != chain.OK {
		return nil, reason
	}
	if len(m.Spans) != 1<<v.Played().SplitWidth(m.Node.Height) {
		return nil, chain.Malformed
	}
	split, reason := v.referee(m.Node.Epoch).CheckSplit(m)
	if reason != chain.OK {
		return nil, reason
	}
	return func(d *Draft) { split(d.l.gameByID[m.Node.Epoch].Game) }, chain.OK
}

// checkProof asks the game first, so that the judge works only on moves that count.
func checkProof(v view, m chain.Prove) (effect, chain.Reason) {
	if reason := inPlay(v, m.Node.Epoch); reason != chain.OK {
		return nil, reason
	}
	prove, reason := v.referee(m.Node.Epoch).CheckProof(m.Node)
	if reason != chain.OK {
		return nil, reason
	}
	if !v.judgeAgrees(m) {
		return nil, chain.BadProof
	}
	return func(d *Draft) { prove(d.l.gameByID[m.Node.Epoch].Game) }, chain.OK
}

// judgeAgrees puts a leaf of a game that is being played to the judge.
func (l *Ledger) judgeAgrees(m chain.Prove) bool {
	return l.judge(l.inputsOf(m.Node.Epoch), m.Node.Start, m.Node.Base, m.Node.Span, m.Witness) == nil
}

// confirm ends the game that starts from the confirmed state.
func (d *Draft) confirm(g *dispute, claim int) {
	l, winner := d.l, g.claims[claim]
	e := d.remember(chain.EpochOf(g.Epoch()))
	e.Claims, e.Span, e.End, e.Claimant = uint32(len(g.claims)), g.Claims()[claim].Span, winner.end, l.accounts.key(winner.by)
	d.freeBond(claimAt{g.Epoch(), claim})
	d.confirmEnd(e, uint64(winner.serial))
	d.emptyAbsentees(e.Number)
}

// confirmEnd makes the End of the oldest pending epoch the confirmed state. The next epoch's game is the one that builds on the claim with a serial.
func (d *Draft) confirmEnd(e *Epoch, serial uint64) {
	l := d.l
	e.ConfirmedAt, e.accounts = d.height, uint32(l.Accounts())
	e.serials, e.movers, e.unrefundable = 0, nil, 0
	pages := chain.PagesOf(e.Withdrawals, e.Deposits)
	e.PagesLeft, e.unpaid = uint32(len(pages)), pageSetOf(pages)
	l.state, l.serial = e.End, serial
	if e.Number+1 < l.OpenEpoch() {
		d.remember(e.Number + 1).Start = e.End
	}
	d.advanceVotes(e)
	d.conclude(e)
	d.endPaid()
	c := chain.Confirmation{Epoch: e.Number, Span: e.Span, End: e.End, Claimant: e.Claimant}
	if out := &d.outcome; out.Confirmed == nil {
		out.Confirmed = &c
	} else {
		out.AlsoConfirmed = append(out.AlsoConfirmed, c)
	}
}
