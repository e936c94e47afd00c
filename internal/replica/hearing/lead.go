package hearing

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// The leader hears its own seats like any replica. Besides that it calls the rounds, queues the pooled moves for its blocks, and says which blocks are ticks.
//
// A move that falls due with block h must be in by the second tick after h. That tick comes after another which is past h,
// so by mayTick a round on h or a later block has closed. All that a majority had pooled in that round was then queued,
// within one lane. Blocks take the oldest moves first, so the tick has them all.

// The reasons for which a leader hands over. A slow round is never one, since liars can make any round slow.
var (
	ErrUnheard = errors.New("its call does not reach a majority, or their reports do not reach it")
	ErrMissing = errors.New("the moves that a majority has pooled do not reach it")
	ErrRefused = errors.New("its ledger has refused a move that is due")
)

// leadState says what the leader waits for.
type leadState uint8

const (
	awaitingBlock   leadState = iota // Its last round has closed, and the next needs a later block, with none being built.
	awaitingReports                  // Its last call is open.
)

// lead is the leader's part, for one term.
type lead struct {
	state    leadState
	next     Call // This would be the call on the last block that was applied.
	building bool // A later block has been cut.
	refused  bool // See ErrRefused. No block is then a tick.

	open     CallID
	calledAt time.Duration
	// movedAt is the last time at which a peer brought a move for the first time, or no majority had a report that was done.
	movedAt time.Duration
	brought map[arrival]bool // Peers have brought these since the call.

	closed bool   // Some round of this term has closed.
	heard  uint64 // The last that did was on this block.
	ticked uint64 // No later block than this one has been a tick.

	queue []*pooled // These are yet to be offered to a block. They are oldest first.
	early earlyPages

	offering *offering // It is nil unless the last offer was sent.
	misses   int       // So many offers in a row have failed, before that one.

	present  Presence // Reports have named these since the last cut.
	begun    bool     // A block of this term has been cut.
	answered bool     // A majority has reported on some call of this term.
	restore  Restore
}

type arrival struct {
	peer uint8
	slot worklist.Slot
}

// Lead starts a term, on the last block that the replica has applied. From then on the leader calls Cut and Applied in turn, and at last Resign.
func (h *Hearer) Lead(term, height uint64, list *worklist.List) {
	h.lead = &lead{next: Call{CallID{Term{term, h.Own.Key, h.Random.Uint64()}, height}, list}, ticked: height, present: Presence{}}
	h.leadOn()
}

// Resign ends the term. The replica goes on with the last call until a later leader's comes.
func (h *Hearer) Resign() { h.lead = nil }

// Lane is the seats' moves for one block.
type Lane struct {
	Entries []Entry
	Tick    bool // The block is a tick, unless its lane is filled or it refuses a move that is due.

	// These are for the roll and the agreement of a continuous chain.
	Present      Presence
	First        bool // It is the term's first block, so its leader may have missed some reports.
	Restored     bool
	Endorsements Endorsements

	// These are for a chain with votes. Each of the Votes is a tally with one signer, whose Seat is not set.
	Votes      []Entry
	EarlyPages []chain.PayPage
	// MaySettle says that a majority has reported in this term. Until then the leader may not have heard of a restore.
	MaySettle bool
}

// Entry is a move that a seat gave.
type Entry struct {
	Seat chain.Key
	Move chain.Move
	// Playing is set for a claim or a vote, which is to be dropped if the seat has had its key replaced since.
	Playing chain.Key
	// Unchecked marks a vote that was never pooled, so its signature has not been checked. See Seat.NextKeyVotes and lead.addOfferedVotes.
	Unchecked bool
}

// Cut takes the moves for the next block off the queue. A tick leaves none behind. Blocks never wait for a round.
func (h *Hearer) Cut() Lane {
	l := h.lead
	lane := Lane{Tick: l.mayTick() && h.queueFits(), Present: h.cutPresence(), First: !l.begun, Restored: h.Restored || l.restore == restoreUnsaid}
	if l.answered {
		lane.Endorsements = maps.Clone(h.endorsements)
	}
	taken := h.laneHolds(l.queue, lane.Tick)
	for _, m := range l.queue[:taken] {
		m.placed = true
		if e := (Entry{Seat: m.Seat, Move: m.Move.Move, Playing: m.playing}); m.isVote() {
			lane.Votes = append(lane.Votes, e)
		} else {
			lane.Entries = append(lane.Entries, e)
		}
	}
	lane.EarlyPages, lane.MaySettle = l.early.list(), l.answered
	l.addOfferedVotes(&lane)
	l.queue, l.building, l.begun = slices.Delete(l.queue, 0, taken), true, true
	return lane
}

func (l *lead) mayTick() bool { return l.closed && l.heard+1 >= l.ticked && !l.refused }

// queueFits reports whether one block can take the whole queue, and not fill its lane.
func (h *Hearer) queueFits() bool { return h.laneHolds(h.lead.queue, true) == len(h.lead.queue) }

// laneHolds is how many moves from the front of a queue one block can take, with or without room to spare. Of equal claims it can take only one.
func (h *Hearer) laneHolds(queue []*pooled, spare bool) int {
	var moves, bytes uint64
	claims := map[chain.Name]bool{}
	for i, m := range queue {
		if h.Constants.LaneFull(moves, bytes) {
			return i
		}
		if m.isVote() { // It takes no room in the lane.
			continue
		}
		if m.isClaim() {
			name := chain.NameOf(m.Move.Move)
			if claims[name] {
				continue
			}
			claims[name] = true
		}
		moves, bytes = moves+1, bytes+uint64(chain.Size(m.Move.Move))
		if spare && h.Constants.LaneFull(moves, bytes) {
			return i
		}
	}
	return len(queue)
}

// Excuses reports whether a block may refuse an entry for a reason, and still be a tick. A claim may lack its
// bond by now, or have been made. Any other move must be due no more, since a copy of it may have been dropped.
func (e Entry) Excuses(reason chain.Reason) bool {
	moot := reason == chain.Duplicate || reason == chain.Refuted || reason == chain.Late || reason == chain.OverEscrow
	return moot || e.Move.Kind() == chain.KindClaim && (reason == chain.Unbonded || reason == chain.OverQuota)
}

// Block is what came of a Cut.
type Block struct {
	Height   uint64
	Tick     bool
	Refused  bool // It refused an entry for a reason that is no excuse.
	Restored bool // This is the lane's.
	List     *worklist.List
}

// Applied follows each block that was cut.
func (h *Hearer) Applied(b Block) {
	l := h.lead
	l.next.Height, l.next.List, l.building, l.refused = b.Height, b.List, false, l.refused || b.Refused
	if b.Tick {
		l.ticked = b.Height
	}
	if b.Restored {
		l.restore, h.Restored = restoreSaid, false
	}
	h.leadOn()
}

// enqueue follows each move that enters the pool.
func (h *Hearer) enqueue(m *pooled) {
	if l := h.lead; l != nil && m.Call.Term == l.next.Term {
		l.queue = append(l.queue, m)
	}
}

// noteArrival follows each move that a peer brings. A copy counts too, since liars can queue many before a move that a report names.
// It counts once for each peer, or whoever ends a link again and again could keep a leader waiting for ever.
func (h *Hearer) noteArrival(name chain.Name, peer uint8) {
	slot, listed := h.call.Find(name)
	if l, a := h.lead, (arrival{peer, slot}); l != nil && peer != 0 && listed && !l.brought[a] {
		l.brought[a], l.movedAt = true, h.now
	}
}

// leadOn closes the open round if it may, and calls the next if it can.
func (h *Hearer) leadOn() {
	l := h.lead
	if l == nil {
		return
	}
	if l.state == awaitingReports && h.mayClose() {
		l.close()
	}
	switch {
	case l.building:
	case l.state == awaitingBlock && (!l.closed || l.next.Height > l.heard),
		l.state == awaitingReports && l.next.Height > l.open.Height && h.mayGiveUp():
		h.makeCall()
	}
}

func (l *lead) close() { l.state, l.closed, l.heard = awaitingBlock, true, l.open.Height }

func (h *Hearer) makeCall() {
	l, call := h.lead, new(h.lead.next)
	l.state, l.open, l.calledAt, l.movedAt = awaitingReports, call.CallID, h.now, h.now
	l.brought = map[arrival]bool{}
	h.Peers.Call(call)
	h.TakeCall(h.Own, call, 0)
	if h.followed() == l.open {
		h.requeue()
	}
	if call.List.Idle() {
		l.close()
	}
}

// requeue follows a call, whose block is the last that was cut. A page can be due again after a block has had it, if the escrow was short.
func (h *Hearer) requeue() {
	l := h.lead
	l.queue = slices.DeleteFunc(l.queue, func(m *pooled) bool {
		_, listed := h.call.Find(chain.NameOf(m.Move.Move))
		return !listed && !bySeat(m.Move.Move.Kind())
	})
	for _, m := range h.pool.moves {
		if m.placed {
			m.placed, l.queue = false, append(l.queue, m)
		}
	}
}

// mayClose needs no report of the leader's own.
func (h *Hearer) mayClose() bool {
	l := h.lead
	if !h.majority(func(s *signer) bool { return s.report.Done }) {
		l.movedAt = h.now
		return false
	}
	return h.holdsReports() && h.queueFits()
}

// mayGiveUp reports whether void rounds leave the open call with no majority. A later call may then take its place, so that the
// seats are asked for claims and pages that have fallen due since. No round has closed, so that allows no tick.
// A call that no majority has answered stays open, since its leader must hand over.
func (h *Hearer) mayGiveUp() bool {
	hopeful := 0 // These include any that has yet to hear the call.
	for i := range h.signers {
		if s := &h.signers[i]; s.holder.Place != 0 && h.heardLately(s) && !s.report.Void {
			hopeful++
		}
	}
	return hopeful <= len(h.signers)/2 && h.majority(h.heardLately) && h.queueFits()
}

func (h *Hearer) heardLately(s *signer) bool { return h.now-s.reportedAt < h.Timing.Patience }

func (h *Hearer) holdsReports() bool {
	return h.followed() == h.lead.open && h.majority(func(s *signer) bool { return s.report.Done && s.report.Pool.within(h.pool.settled) })
}

// majority counts only the signers whose newest report names the open call.
func (h *Hearer) majority(such func(*signer) bool) bool {
	count := 0
	for i := range h.signers {
		if s := &h.signers[i]; s.report.Call == h.lead.open && such(s) {
			count++
		}
	}
	return count > len(h.signers)/2
}

// Unfit says why this replica should hand over. It is nil if there is no reason, or if the replica does not lead.
func (h *Hearer) Unfit() error {
	l, patience := h.lead, h.Timing.Patience
	switch {
	case l == nil:
		return nil
	case l.refused:
		return ErrRefused
	case l.state != awaitingReports:
		return nil
	case h.now-l.calledAt >= patience && !h.majority(h.heardLately):
		return ErrUnheard
	case h.now-l.movedAt >= patience && !h.holdsReports():
		return ErrMissing
	}
	return nil
}
