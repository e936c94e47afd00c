package drill

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// lastParting is the least height at which lies count as different games: that of
// the last split, and at least 2. Those that part lower down are proved as they
// part, and a fault that waited for them would find the games over.
func lastParting(c chain.Constants) int {
	height := c.TraceBits
	for height-c.SplitWidth(height) >= 2 {
		height -= c.SplitWidth(height)
	}
	return height
}

// dispute mirrors one epoch from its close to its last payout.
type dispute struct {
	chain.Close
	constants chain.Constants
	game      *game.Game // dropped once the epoch is confirmed

	// truth is the honest side's span, once it has shown it.
	truth      chain.Span
	knowsTruth bool
	winner     chain.Span

	// Heights, each 0 until it has come.
	closed, confirmed, settled uint64
	// shown is the height at which a tap first had the honest claim.
	shown uint64

	lastCall       bool // the next block is the last that stops a lone claim, or is after it
	lateRival      bool // a false claim has entered in the last block that stops a lone claim, or after it
	proofs         int
	paid, rejected uint32
	money          uint64 // paid
	paidPages      map[uint32]bool

	told     tally // by the narrator
	liesTold int

	// peak is the most honest nodes that have been under dispute at once, and
	// lull the ticks for which the attack has since let the honest side rest.
	peak, lull int
}

func newDispute(c chain.Constants, b *chain.Block) *dispute {
	closing := *b.Outcome.Closed
	return &dispute{
		Close: closing, constants: c, closed: b.Height, paidPages: map[uint32]bool{},
		game: game.New(closing.Epoch, closing.Start, c.TraceBits, c.Window),
	}
}

// follow takes in the next block.
func (d *dispute) follow(b *chain.Block) error {
	if d.game != nil {
		d.lastCall = d.claimed() && attack.LastCall(d.constants, d.game.Ticks())
		if err := d.game.Follow(b); err != nil {
			return err
		}
		d.lateRival = d.lateRival || d.lastCall && len(b.Outcome.Game.Claims) > 0
		d.proofs += len(b.Outcome.Game.Proofs)
	}
	if c := b.Outcome.Confirmed; c != nil && c.Epoch == d.Epoch {
		d.confirmed, d.winner = b.Height, c.Span
	}
	for _, p := range b.Outcome.Payouts {
		if p.Epoch != d.Epoch {
			continue
		}
		d.paidPages[p.Number/abi.PageRecords] = true
		if p.Paid() {
			d.paid++
			d.money += p.Amount
		} else {
			d.rejected++
		}
	}
	if d.confirmed > 0 && d.paid+d.rejected >= d.Withdrawals {
		d.settled = b.Height
	}
	return nil
}

// claimed reports whether the true claim is known to be in the game.
func (d *dispute) claimed() bool {
	if !d.knowsTruth || d.game == nil {
		return false
	}
	_, ok := d.game.Info(d.game.Root(d.truth))
	return ok
}

// windowLeft is how many ticks remain until entry closes.
func (d *dispute) windowLeft() uint64 {
	if d.game == nil {
		return 0
	}
	return d.game.Window() - min(d.game.Ticks(), d.game.Window())
}

// tally is how an epoch's game stands.
type tally struct {
	claimed               bool
	lies, refuted, proofs int
	trueTotal, falseTotal uint64 // the latter the highest
}

// tally counts no claim as a lie until the truth is known.
func (d *dispute) tally() tally {
	t := tally{proofs: d.proofs}
	if d.game == nil || !d.knowsTruth {
		return t
	}
	for _, c := range d.game.Claims() {
		if c.Span == d.truth {
			t.claimed, t.trueTotal = true, c.Total
			continue
		}
		t.lies++
		t.falseTotal = max(t.falseTotal, c.Total)
		if c.Refuted {
			t.refuted++
		}
	}
	return t
}

// reached lists the triggers whose conditions hold, but for games_500 and restart.
func (d *dispute) reached() []scenario.Trigger {
	triggers := []scenario.Trigger{scenario.Close}
	add := func(t scenario.Trigger, holds bool) {
		if holds {
			triggers = append(triggers, t)
		}
	}
	add(scenario.ClaimSent, d.claimed())
	add(scenario.FirstRival, d.claimed() && d.game.Rivaled(d.game.Root(d.truth)))
	add(scenario.LateRival, d.lateRival)
	add(scenario.StepProof, d.proofs > 0)
	add(scenario.Confirm, d.confirmed > 0)
	add(scenario.PayoutHalf, d.Withdrawals > 0 && 2*(d.paid+d.rejected) >= d.Withdrawals)
	return triggers
}

// peaked is called once a block, and reports whether 500 honest nodes are
// under dispute or else as many as the attack reaches. An attack has gone as
// far as it will when all its paths are in play, when their number starts to
// fall, or when it leaves the honest side with nothing to do for a while.
func (d *dispute) peaked(tick bool, paths int) bool {
	if !d.claimed() {
		return false
	}
	root := d.game.Root(d.truth)
	now, before := d.disputed(root), d.peak
	switch {
	case now > d.peak:
		d.peak, d.lull = now, 0
	case now > 0 && tick && len(d.game.Due(root)) == 0:
		d.lull++
	}
	return now >= min(scenario.ManyGames, max(paths, 1)) || now < before ||
		d.lull > int(d.game.Window()/8) || d.confirmed > 0 && now > 0
}

// disputed counts the front of the dispute from n down: the rivaled, unproved
// nodes that have no rivaled child.
func (d *dispute) disputed(n chain.Node) int {
	info, _ := d.game.Info(n)
	if !info.Rivaled || info.Proved {
		return 0
	}
	if !info.Bisected {
		return 1
	}
	left, right := info.Children()
	if !d.game.Rivaled(left) && !d.game.Rivaled(right) {
		return 1
	}
	return d.disputed(left) + d.disputed(right)
}

// duties lists what the honest side owes this epoch now.
func (d *dispute) duties() []duty {
	var duties []duty
	switch {
	case d.confirmed > 0:
		for page := range chain.Pages(d.Withdrawals) {
			if !d.paidPages[page] {
				duties = append(duties, duty{chain.KindPayPage, chain.Node{Epoch: d.Epoch}, page})
			}
		}
	case !d.claimed():
		duties = append(duties, claimDuty(d.Epoch))
	default:
		for _, due := range d.game.Due(d.game.Root(d.truth)) {
			duties = append(duties, duty{kind: chain.KindSplit, node: due.Node})
		}
	}
	return duties
}

// duty names an honest move by what it answers. Whoever makes the move
// discharges the duty. Proofs count as splits, and of a claim's or a
// page's node only the epoch is set.
type duty struct {
	kind chain.Kind
	node chain.Node
	page uint32
}

func claimDuty(epoch uint64) duty { return duty{kind: chain.KindClaim, node: chain.Node{Epoch: epoch}} }

// dutiesDone lists the duties that a block discharged, apart from a claim's.
func dutiesDone(o *chain.Outcome) []duty {
	var done []duty
	for _, b := range o.Game.Bisections {
		done = append(done, duty{kind: chain.KindSplit, node: b.Node})
	}
	for _, n := range o.Game.Proofs {
		done = append(done, duty{kind: chain.KindSplit, node: n})
	}
	for _, p := range o.Payouts {
		done = append(done, duty{chain.KindPayPage, chain.Node{Epoch: p.Epoch}, p.Number / abi.PageRecords})
	}
	return done
}

func (d duty) inGame() bool { return d.kind != chain.KindPayPage }
