package witnessing

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// These are the leader's decisions. They do no I/O.

// relation is how a witness's head stands to the leader's log.
type relation int

const (
	empty    relation = iota + 1 // It has no head.
	inLog                        // The log holds that block.
	conflict                     // The log has another block of that height, or none so high.
	unknown                      // The leader cannot look that block up, perhaps since it is pruned.
)

// reply is a witness's last answer in this term. It is zero if there has been none.
type reply struct {
	witness.Answer
	relation relation
	stale    bool // A block has been built since it came. A conflict counts once, or a witness that showed one and died would cause waits for ever.
}

// Heard is what the leader knows as it builds a block.
type Heard struct {
	replies   map[chain.Key]reply
	offered   chain.WitnessList // that of the replica's file, or zero
	authority chain.Approval    // the authority's last voucher, or zero
	// These are the ledger's, before that block.
	stage chain.WitnessStage
	firm  bool
}

// Era says how long ago the ledger's era began, as of some block.
type Era int

// These are the ages of an era.
const (
	EraOld      Era = iota // None has begun, or an outage has come since.
	EraUnbroken            // No outage has come since its first block.
	EraNew                 // This is its first block.
)

// callsForEra reports whether the witnesses have shown a loss from which no era has fenced the ledger off yet.
// The block that was built from h says "restored", or falls in the firm wait that an earlier one began.
func (h Heard) callsForEra(era Era) bool {
	for _, r := range h.replies {
		if r.relation == conflict && !r.stale || r.Stage.Rank() > h.stage.Rank() {
			// Each witness shows the same loss until it is given a new head, which happens in that firm wait.
			return era == EraOld || era == EraUnbroken && !h.firm
		}
	}
	return false
}

// standing is the ledger after a block.
type standing struct {
	witness.Held
	open, firm, waiting bool
}

func standingOf(l *ledger.Ledger) standing {
	head := witness.Head{Height: l.Height(), Hash: l.Head().Hash()}
	return standing{
		Held: witness.Held{Head: head, Incarnation: l.Incarnation(), Stage: l.WitnessStage()},
		open: l.WaitIsOpen(), firm: l.WaitIsFirm(), waiting: l.WaryTicks() > 0,
	}
}

// vouching tests whether a witness has taken a block of the present incarnation.
func (h Heard) vouching(now standing) func(chain.Key) bool {
	return func(key chain.Key) bool {
		return h.replies[key].relation == inLog && h.replies[key].Incarnation == now.Incarnation
	}
}

func (h Heard) vouchers(now standing) (all []chain.Approval) {
	for key, r := range h.replies {
		if h.vouching(now)(key) {
			all = append(all, r.Voucher)
		}
	}
	slices.SortFunc(all, func(a, b chain.Approval) int { return slices.Compare(a.Key[:], b.Key[:]) })
	return all
}

// Plan is what a block says of the witnesses.
type Plan struct {
	Restored bool       // Its roll says so.
	Entry    chain.Move // It follows the roll, and may be nil.
}

// Plan decides for the ledger's next block. The caller says whether there has been an outage, and whether it knows of a restore.
func (h Heard) Plan(l *ledger.Ledger, outage, restored bool) Plan {
	now := standingOf(l)
	latest := now.Stage
	for _, r := range h.replies {
		restored = restored || r.relation == conflict && !r.stale && !now.firm
		if r.Stage.Rank() > latest.Rank() {
			latest = r.Stage
		}
	}
	next, due := h.nextStage(now)
	switch {
	case outage:
		return Plan{restored, chain.Outage{Nonce: witness.Nonce()}}
	case latest.Rank() > now.Stage.Rank():
		return Plan{true, chain.Relist{Stage: latest}}
	case restored:
		return Plan{Restored: true}
	case now.open && now.Stage.HasQuorum(chain.ReadQuorum, h.vouching(now)):
		return Plan{Entry: chain.Resume{Vouchers: h.vouchers(now)}}
	case now.open && h.authority != chain.Approval{} && now.Incarnation.VouchedBy(h.authority, l.ID()):
		return Plan{Entry: chain.Resume{Vouchers: []chain.Approval{h.authority}}}
	case due && now.Stage.Rank() == 0 && now.waiting && !now.firm: // A first list cannot vouch for what that outage may have lost.
		return Plan{Restored: true}
	case due:
		return Plan{Entry: chain.Relist{Stage: next, Vouchers: h.vouchers(now)}}
	}
	return Plan{}
}

func (h Heard) nextStage(now standing) (next chain.WitnessStage, due bool) {
	if next = h.offered.FirstStage(); now.Stage.Joint {
		next = chain.WitnessStage{List: now.Stage.List}
	}
	return next, next.Follows(now.Stage) && next.MayBegin(h.vouching(now))
}

// round is a block that this leader has committed, and what it had heard before it built that.
type round struct {
	standing
	before Heard
}

// order decides what to tell a witness, whose newest answer is r. There may be nothing.
//
// Only a head that is in the log may be replaced on any answer. Any other must have been seen before the round's block was
// built, since only that commit shows that nobody else led then. A deposed leader would otherwise undo its successor's heads.
func (n round) order(key chain.Key, r reply) (_ witness.Order, due bool) {
	o := witness.Order{Held: n.Held, Replaces: r.Token, Conflict: r.relation == conflict}
	switch {
	case n.Empty(), r.relation == 0, r.Stage.Rank() > n.Stage.Rank():
		return o, false
	case r.relation == inLog:
		return o, r.Height < n.Height
	case n.before.replies[key].Token != r.Token:
		return o, false
	case r.relation == conflict:
		return o, n.firm
	case r.relation == unknown && n.firm:
		return o, true
	}
	return o, n.mayRefill(key)
}

// mayRefill reports whether enough witnesses have vouched for this history to pass that on to one that knows nothing.
// Nobody can vouch before there is a list. Then none of the first list may know of another history, so all must have answered.
func (n round) mayRefill(key chain.Key) bool {
	h := n.before
	vouches := h.vouching(n.standing)
	if n.Stage.Rank() > 0 {
		return n.Stage.HasQuorum(chain.ReadQuorum, vouches)
	}
	first := h.offered.FirstStage()
	knowsNoOther := func(k chain.Key) bool { return vouches(k) || h.replies[k].relation == empty }
	return h.offered.Serial == 1 && first.Names(key) && first.MayBegin(knowsNoOther)
}

// witnessed is the highest block that enough witnesses have reached within the present incarnation, or 0.
func (h Heard) witnessed(now standing) (height uint64) {
	for _, candidate := range h.replies {
		reached := func(key chain.Key) bool { return h.vouching(now)(key) && h.replies[key].Height >= candidate.Height }
		if now.Stage.HasQuorum(chain.WriteQuorum, reached) {
			height = max(height, candidate.Height)
		}
	}
	return height
}
