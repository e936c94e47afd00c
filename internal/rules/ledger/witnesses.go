package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// After an outage of a majority the replicas cannot tell their own disks from old images, which may lack a rekey or a
// cancellation. So the ledger waits, until witnesses vouch that it has lost nothing. docs/witnesses.md has the exact rules.
//
//	wait  | begins with             | ends                        | seats get their vetoes back | a pending notice
//	open  | an Outage               | with a Resume, or run out   | only if it runs out         | begins again, which a Resume undoes
//	firm  | a Roll that is Restored | only when it has run out    | as it begins                | begins again
//
// An Outage begins either kind again, and leaves it the kind that it was.

const witnessesSection = 30

// witnessing is among the counters. It is zero before edition 5.
type witnessing struct {
	stage       chain.WitnessStage // Its lists never change.
	incarnation chain.Incarnation
	firm        bool
	noticeAdded uint64 // The open wait's outages have added so many blocks to the pending notice.
}

// WitnessStage says who the witnesses are. It is for reading only.
func (l *Ledger) WitnessStage() chain.WitnessStage { return l.stage }

// Incarnation is what a voucher must name.
func (l *Ledger) Incarnation() chain.Incarnation { return l.incarnation }

// WaitIsFirm reports whether a wait is running that nothing can end early.
func (l *Ledger) WaitIsFirm() bool { return l.wary > 0 && l.firm }

// WaitIsOpen reports whether a wait is running that a Resume would end. One that began under an earlier edition has no incarnation.
func (l *Ledger) WaitIsOpen() bool {
	return l.wary > 0 && !l.firm && l.incarnation != chain.Incarnation{}
}

// NoticeAfterResume is what a Resume would leave of the pending notice.
func (l *Ledger) NoticeAfterResume() uint64 {
	return min(l.noticeLeft, max(left(l.noticeLeft, l.noticeAdded), 1))
}

// Authority is the key that names the witnesses, and may vouch in their place.
func (l *Ledger) Authority() chain.Key { return l.authority }

// checkWitnessing takes one such entry in a block, before all others but the roll.
func checkWitnessing(v view, used usage, move chain.Move) (effect, chain.Reason) {
	if !v.Constants().Witnessed() || used.pastRoll() {
		return nil, chain.Malformed
	}
	switch m := move.(type) {
	case chain.Outage:
		return func(d *Draft) { d.used.witnessing = m; d.beginWait() }, chain.OK
	case chain.Resume:
		return checkResume(v, m)
	case chain.Relist:
		return checkRelist(v, used, m)
	}
	return nil, chain.Malformed
}

// vouching returns a test of who has vouched for the present incarnation. Every voucher must be for that, and by another key.
func vouching(v view, vouchers []chain.Approval) (vouches func(chain.Key) bool, sound bool) {
	var keys []chain.Key
	for _, voucher := range vouchers {
		if len(keys) == 2*chain.MaxWitnesses || slices.Contains(keys, voucher.Key) || !v.Incarnation().VouchedBy(voucher, v.ID()) {
			return nil, false
		}
		keys = append(keys, voucher.Key)
	}
	return func(key chain.Key) bool { return slices.Contains(keys, key) }, true
}

func checkResume(v view, m chain.Resume) (effect, chain.Reason) {
	switch vouches, sound := vouching(v, m.Vouchers); {
	case !v.WaitIsOpen():
		return nil, chain.Malformed
	case !sound:
		return nil, chain.BadSignature
	case !vouches(v.Authority()) && !v.WitnessStage().HasQuorum(chain.ReadQuorum, vouches):
		return nil, chain.NoQuorum
	}
	return func(d *Draft) { d.used.witnessing, d.l.wary = m, 0 }, chain.OK
}

// checkRelist lets a restored ledger skip to any later stage, since some history has come that far.
func checkRelist(v view, used usage, m chain.Relist) (effect, chain.Reason) {
	now := v.WitnessStage()
	switch vouches, sound := vouching(v, m.Vouchers); {
	case m.Stage.Rank() <= now.Rank(), used.roll.Restored != (len(m.Vouchers) == 0):
		return nil, chain.Malformed
	case !sound, !m.Stage.SignedBy(v.Authority(), v.ID()):
		return nil, chain.BadSignature
	case used.roll.Restored:
	case !m.Stage.Follows(now):
		return nil, chain.Malformed
	case now.Rank() == 0 && v.WaryTicks() > 0 && !v.WaitIsFirm(): // New witnesses know nothing of what that outage may have lost.
		return nil, chain.Early
	case !m.Stage.MayBegin(vouches):
		return nil, chain.NoQuorum
	}
	return func(d *Draft) { d.used.witnessing, d.l.stage = m, m.Stage }, chain.OK
}

// beginWait begins a whole window. This block's own tick is no part of that.
func (d *Draft) beginWait() {
	l := d.l
	l.firm = d.used.roll.Restored || l.WaitIsFirm()
	l.wary = l.longerWindow() + 1
	if l.firm {
		d.restoreVetoes()
	}
	if l.pending != nil {
		l.noticeAdded += left(l.constants.UnbondBlocks, l.noticeLeft)
		l.noticeLeft = l.constants.UnbondBlocks
	}
}

// restoreVetoes makes every agreement and settlement wait for every seat, since the disks may be from a time when the honest seat was away.
func (d *Draft) restoreVetoes() {
	if d.fillBuckets(); !d.l.Played().Voting() { // The pending epochs are of an earlier edition.
		d.wakeSeats()
	}
}

// countWait ends a block for the wait. heard is as in ageSeats.
func (d *Draft) countWait(heard uint64) {
	l := d.l
	if l.wary == 1 && heard == 1 && l.WaitIsOpen() {
		d.restoreVetoes()
	}
	l.wary -= min(l.wary, heard)

	if l.amendment != d.before.amendment { // The notice is another's.
		l.noticeAdded = 0
	}
	if _, resumed := d.used.witnessing.(chain.Resume); resumed && l.noticeLeft > 0 {
		l.noticeLeft = max(left(l.noticeLeft, l.noticeAdded), 1)
	}
	if l.firm = l.WaitIsFirm(); !l.WaitIsOpen() {
		l.noticeAdded = 0
	}
}

// noteIncarnation follows the making of the block's header.
func (d *Draft) noteIncarnation() {
	_, resumed := d.used.witnessing.(chain.Resume)
	if d.used.witnessing != nil && !resumed || d.used.roll.Restored && d.before.constants.Witnessed() {
		d.l.incarnation = chain.Incarnation(d.l.head.Hash())
	}
}

func (s *witnessing) writeWitnessing(w *wire.Writer) {
	if s.incarnation != (chain.Incarnation{}) {
		w.B32(s.incarnation)
		s.stage.Write(w)
		w.Bool(s.firm)
		w.U64(s.noticeAdded)
	}
}

func (s *witnessing) readWitnessing(r *wire.Reader) {
	if *s = (witnessing{incarnation: r.B32(), stage: chain.ReadWitnessStage(r), firm: r.Bool(), noticeAdded: r.U64()}); s.incarnation == (chain.Incarnation{}) {
		r.Fail() // A state has only one encoding.
	}
}
