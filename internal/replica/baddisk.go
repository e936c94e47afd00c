package replica

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A seat may reach only one replica. A follower whose disk fails it borrows the parts that the seat wants, and relays
// the seat's uploads to the leader. A leader can do neither. So a leader that goes on lacking a part of the recorded state,
// or of the closed or the open inbox, hands over, whatever the reason, if a peer can help. It does so sooner if a call to the disk has failed,
// and then also for a state that is not yet recorded. A call that hangs is the watchdog's business.
//
// Only parts that the ledger itself names count, and nothing that a seat or a stranger sends can take one away.
const (
	diskLookEvery = 100 * time.Millisecond
	// A leader bears such a fault for badDiskBlocks block times, and at least for leastBadDiskTime, since it may be about to mend it.
	badDiskBlocks, leastBadDiskTime = 4, time.Second
	// If the lead comes back while the fault lasts, every replica may have it. It is then borne so many times longer, so that the game goes on.
	sharedFaultFactor = 4
	// A leader bears a lack with no known cause for lackBlocks block times, and at least for leastLackTime, since it may have just restarted.
	lackBlocks, leastLackTime = 16, 4 * time.Second
)

// diskFault says how the disk keeps this replica from giving or taking a part. It is empty if it does not.
func (r *Replica) diskFault() string {
	switch _, stuck := r.applied.inboxLack(); {
	case r.kept.store.Stuck():
		return "it lacks a part of a state, and cannot store it"
	case stuck:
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

// lack says what this replica cannot give a seat. It is empty if it can give all.
func (r *Replica) lack() string {
	switch short, _ := r.applied.inboxLack(); {
	case !r.kept.store.Whole():
		return "it still lacks a part of the recorded state"
	case short:
		return "it still lacks some of an epoch's messages"
	}
	return ""
}

// longLack decides when to hand over for a lack, and counts looks as badDisk does. Every replica may lack
// the same messages. So each time that the lead comes back while the lack lasts, it is borne twice as long.
type longLack struct {
	term  uint64
	looks int
	left  int  // It has run out of patience in so many earlier terms since the lack began.
	due   bool // It has in this term.
}

func (l *longLack) look(lacking, leading bool, term uint64, blockTime time.Duration) bool {
	if !lacking {
		*l = longLack{}
		return false
	}
	if term != l.term {
		if l.due {
			l.left++
		}
		l.term, l.looks, l.due = term, 0, false
	}
	if !leading {
		return false
	}
	l.looks++
	l.due = (time.Duration(l.looks)*diskLookEvery)>>l.left > max(lackBlocks*blockTime, leastLackTime)
	return l.due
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

// keepLeavingLack has its own goroutine, since it may wait for the peers.
func (r *Replica) keepLeavingLack(ctx context.Context) error {
	var l longLack
	for wait.For(ctx, diskLookEvery) {
		view, _ := r.member.View()
		lack := r.lack()
		if !l.look(lack != "", view.Leading, view.Term, r.blockTime) {
			continue
		}
		if r.peerCanHelp(ctx) {
			r.member.HandOver(lack)
		} else {
			wait.For(ctx, r.blockTime)
		}
	}
	return nil
}

// peerCanHelp reports whether a peer answers, and holds its recorded state unless messages are lacking here.
// A follower that can call nobody can neither borrow nor relay. So to hand over would only cut off the seats that it still serves.
func (r *Replica) peerCanHelp(ctx context.Context) bool {
	short, _ := r.applied.inboxLack()
	for states := range r.kept.askPeers(ctx) {
		if short || slices.ContainsFunc(states, func(s *api.KeptState) bool { return s.Recorded && s.Lacking == 0 }) {
			return true
		}
	}
	return false
}
