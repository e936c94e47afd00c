package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A restore may bring back a playing key that was stolen and replaced. So no agreement is taken for a window of
// ticks, in which its owner can replace it again. Any outage of a majority may hide a restore, and has the same wait.
//
// Ticks may stop, so the owners can end the wait after an outage: each vouches for its seat's playing key by naming it again.

// beWary follows a roll that tells of a restore or an outage. An outage does not shorten the wait after a restore.
func (d *Draft) beWary(outage bool) {
	l := d.l
	if outage && (l.wary == 0 || l.outageAt > 0) {
		l.outageAt = d.height
	} else {
		l.outageAt = 0
	}
	l.wary = l.longerWindow() + 1 // This block's own tick is no part of the window.
}

func (d *Draft) ageWariness(heard uint64) {
	l := d.l
	if l.wary -= min(l.wary, heard); l.wary == 0 || l.outageAt > 0 && l.allVouch() {
		l.wary, l.outageAt = 0, 0
	}
}

// allVouch also needs every defender to have its seat, since old disks may lack the block in which it took that.
func (l *Ledger) allVouch() bool {
	return !slices.ContainsFunc(l.Seats(), l.Unvouched) && !slices.ContainsFunc(l.Terms().Defenders, func(owner chain.Key) bool { return !l.Seated(owner) })
}

// Unvouched reports whether the wait after an outage could end sooner, but needs the word of a seat's owner.
func (l *Ledger) Unvouched(s Seat) bool { return s.VouchedAt < l.outageAt }

// vouches reports whether a rekey would vouch for a seat's key.
func (l *Ledger) vouches(s Seat, key chain.Key) bool { return l.outageAt > 0 && key == s.Playing }

// signedBeforeOutage never holds for a move that is being replayed, since blocks leave out conditions.
func (l *Ledger) signedBeforeOutage(c chain.Conditions) bool {
	return c.SeenHash != chain.Hash{} && c.SeenHeight < l.outageAt
}

// WaryTicks is for how many more ticks no agreement is taken, because the ledger may have been restored.
func (l *Ledger) WaryTicks() uint64 { return l.wary }
