package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/api"
)

// An accepted loss gives up entries that were committed, and a disk that holds them may yet come back.
// If the ledger went on in the next term, that disk could hold other entries at the same positions, or a
// later term that wins an election. So the ledger goes on in a new era, which is the high part of a term.
// A log from before the loss is then behind every later one, and shares no position beyond the loss.
const (
	// eraShift leaves an era 16 million terms. To run over into the next does no harm.
	eraShift = 24
	// firstEraAt is the start of 2026 in Unix time. Counting from there keeps terms exact in JSON and in metrics for years.
	firstEraAt = 1_767_225_600
	// latestEra leaves room for more eras after a clock that is far ahead.
	latestEra = 1 << 36
)

// Era differs between two committed positions if a loss was accepted between them.
func (p Position) Era() uint64 { return p.Term >> eraShift }

// firstTermAfterLoss is the term in which a ledger goes on, given the highest term that any replica still knows.
// It skips an era, which the lost logs may have reached. The time tells apart two
// losses that were accepted from the same backup, and a wrong clock costs only that.
func firstTermAfterLoss(highest uint64, unixTime int64) uint64 {
	byClock := uint64(min(max(unixTime-firstEraAt, 0), latestEra))
	return max(highest>>eraShift+2, byClock) << eraShift
}

// beginEra is for a loss that shows only once the gates have opened. The leader stands again, as if it had been
// handed the lead in the new era. That is an election like any other, so it gives up no committed entry.
// The term says that the witnesses called for this era, since such a one outdates no receipt whose block stands.
func (c *core) beginEra(term uint64, unixTime int64) {
	if v := c.view(); v.Leading && v.Term == term {
		first := firstTermAfterLoss(term, unixTime) + api.FoundByWitnesses<<outageShift
		c.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.id)), Term: &first})
	}
}

// OpensEra reports whether a loss was accepted, and no outage has come between that and a position.
func (p Position) OpensEra() bool {
	return p.Era() > 0 && p.Outages()&^api.FoundByWitnesses == p.Era()<<api.OutageBits
}

// agreedTermAfterLoss gives every gate a term of the same era, whenever it opens. If each chose its own, the last to open
// would begin a second era on a ledger that already ran, and that would outdate receipts and cursors for nothing.
func agreedTermAfterLoss(all map[ID]report) uint64 {
	highest, lastBoot, begun := uint64(0), int64(0), false
	for _, r := range all {
		highest, lastBoot, begun = max(highest, r.Term), max(lastBoot, r.BootedAt), begun || r.EraBegunFor == bootsOf(all)
	}
	if begun {
		return highest
	}
	return firstTermAfterLoss(highest, lastBoot)
}

// bootsOf names a set of processes. No disk can be put back while that stays the same.
func bootsOf(all map[ID]report) (sum nonce) {
	for _, r := range all {
		sum += r.Boot
	}
	return sum
}

// outageShift parts an era's terms into runs. To run over into the next costs only a needless window of care.
const outageShift = eraShift - api.OutageBits

// Outages differs between two committed positions if a majority was down between them, or a loss was accepted. Their disks
// may have been put back to an earlier time then, and they cannot tell. The term holds that fact, so it reaches whoever leads.
func (p Position) Outages() uint64 { return p.Term >> outageShift }

func firstTermAfterOutage(best Position) uint64 { return (best.Outages() + 1) << outageShift }

// agreedTermAfterOutage gives every gate a term of the same run. A round's reports are from different
// moments, so the best log may be in the new run already, though most reports are from behind the gates.
func agreedTermAfterOutage(all map[ID]report, best goal) uint64 {
	for _, r := range all {
		if r.EraBegunFor == outageOf(all) || r.EraBegunFor == bootsOf(all) {
			return best.term
		}
	}
	return max(best.term, firstTermAfterOutage(best.last))
}

// outageOf differs from bootsOf, since a new run does not stand for a new era.
func outageOf(all map[ID]report) nonce { return ^bootsOf(all) }

// mostHaveForgotten reports whether committed entries may be missing from every log. It takes a majority, since
// a replica gives up its own entries to a later era. Whoever stops saying so has stored a term of that era first.
func mostHaveForgotten(all map[ID]report) bool {
	forgetful := 0
	for _, r := range all {
		if r.Lost || r.Restored {
			forgetful++
		}
	}
	return 2*forgetful > len(all)
}
