package replica

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A seat may reach only one replica. A follower whose disk fails it borrows the parts that the seat wants, and relays
// the seat's uploads to the leader. A leader can do neither. So a leader whose disk keeps it from giving or taking a part hands over.
//
// Only a call to the disk that has failed counts, for a part that the ledger itself names. So nothing that a seat
// or a stranger sends can bring this about, and nor can slowness. A call that hangs is the watchdog's business.
const (
	diskLookEvery = 100 * time.Millisecond
	// A leader bears such a fault for badDiskBlocks block times, and at least for leastBadDiskTime, since it may be about to mend it.
	badDiskBlocks, leastBadDiskTime = 4, time.Second
	// If the lead comes back while the fault lasts, every replica may have it. It is then borne so many times longer, so that the game goes on.
	sharedFaultFactor = 4
)

// diskFault says how the disk keeps this replica from giving or taking a part. It is empty if it does not.
func (r *Replica) diskFault() string {
	switch {
	case r.kept.store.Stuck():
		return "it lacks a part of a state, and cannot store it"
	case r.applied.inboxIsStuck():
		return "it lacks some of an epoch's messages, and cannot read their block"
	}
	return ""
}

// badDisk decides when to hand over. It counts looks and reads no clock, so a process that was paused does not blame its disk.
type badDisk struct {
	term  uint64
	looks int // It has led that term with the fault for so many looks in a row.
	// leftTerm is the first term in which it has asked to hand over since the fault began, or zero.
	leftTerm uint64
}

// look is called once in each diskLookEvery, and reports whether to hand over now.
func (b *badDisk) look(faulty, leading bool, term uint64, blockTime time.Duration) bool {
	if !faulty {
		*b = badDisk{}
		return false
	}
	if term != b.term {
		b.term, b.looks = term, 0
	}
	if !leading {
		return false
	}
	b.looks++
	patience := max(badDiskBlocks*blockTime, leastBadDiskTime)
	if b.leftTerm != 0 && b.leftTerm != term {
		patience *= sharedFaultFactor
	}
	if time.Duration(b.looks)*diskLookEvery <= patience {
		return false
	}
	if b.leftTerm == 0 {
		b.leftTerm = term
	}
	return true
}

func (r *Replica) keepLeavingBadDisk(ctx context.Context) error {
	var b badDisk
	for wait.For(ctx, diskLookEvery) {
		view, _ := r.member.View()
		fault := r.diskFault()
		if b.look(fault != "", view.Leading, view.Term, r.blockTime) {
			r.member.HandOver(fault)
		}
	}
	return nil
}
