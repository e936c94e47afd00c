package leader

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/lineage"
	"github.com/kestrel-bridge/kestrel/internal/replica/witnessing"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The caller of these holds the ledger's lock.

// sinceLastBlock reports whether a majority has been down since the last block, and whether a loss was accepted then.
func (l *Leader) sinceLastBlock() (outage, newEra bool) {
	now := consensus.Position{Term: l.term}
	return now.Outages() != l.Applied.Outages, now.Era() != l.Applied.Era
}

// eraOfNextBlock says how long ago the era began.
func (l *Leader) eraOfNextBlock() witnessing.Era {
	if _, newEra := l.sinceLastBlock(); newEra {
		return witnessing.EraNew
	} else if (consensus.Position{Term: l.term}).OpensEra() {
		return witnessing.EraUnbroken
	}
	return witnessing.EraOld
}

// begin adds a block's first entries, which say whether blocks may have been lost.
// Operators need not say that they have put old disks back, so it tells of every outage of a majority.
func (l *Leader) begin(d *ledger.Draft, lane hearing.Lane, heard witnessing.Heard) {
	rules := l.Applied.Ledger
	outage, newEra := l.sinceLastBlock()
	if !rules.Constants().Witnessed() {
		l.callRoll(d, lane, lane.Restored || outage)
		return
	}
	// Images that include memory pass no gate. With witnesses it costs only a block to ask whether a long gap has lost any.
	// It goes by the blocks' own times, since those need not be this machine's.
	gap := time.UnixMilli(d.Time()).Sub(time.UnixMilli(rules.Head().Time)).Abs()
	late := rules.WitnessStage().Rank() > 0 && gap > l.BlockTime+lineage.LeastOutage
	// An era that the witnesses called for follows the block that said "restored". The outage then begins that firm wait again.
	justSaid := rules.WaitIsFirm() && rules.Incarnation() == chain.Incarnation(rules.Head().Hash())
	plan := heard.Plan(rules, outage || late, lane.Restored || newEra && !justSaid)
	if l.callRoll(d, lane, plan.Restored); plan.Entry == nil {
		return
	}
	if reason := d.Lead(plan.Entry); reason != chain.OK {
		l.Log.Error("a block refuses its entry on the witnesses", "kind", plan.Entry.Kind(), "reason", reason)
	} else {
		l.Log.Info("the next block concerns the witnesses", "entry", plan.Entry.Kind(), "wait_ticks", rules.WaryTicks(), "firm", rules.WaitIsFirm())
	}
}
