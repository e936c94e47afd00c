package load

import (
	"fmt"
	"time"
)

// A load that keeps a schedule has fallen behind if more than one in lateOneIn of
// an epoch's requests leaves over mostLate after it was due. It would then be
// offering less than it says, and leaving that wait out of the times that it measures.
const (
	mostLate  = 100 * time.Millisecond
	lateOneIn = 100
)

// tally counts what became of the requests of one epoch's script.
type tally struct {
	planned, answered, late int
	valid, saved            int       // those that a replica should save, and those that it said that it had
	first, last             time.Time // when the first was due, and when the last was answered
}

func (t *tally) add(a reply, now time.Time) {
	if t.first.IsZero() || a.due.Before(t.first) {
		t.first = a.due
	}
	t.last = now
	t.answered++
	if a.late > mostLate {
		t.late++
	}
	if a.role == replay || a.role == badSignature {
		return
	}
	t.valid++
	if a.receipt.Saved() {
		t.saved++
	}
}

func (t *tally) behind() error {
	if t.late <= t.planned/lateOneIn {
		return nil
	}
	return fmt.Errorf("the load fell behind: %d of an epoch's %d requests left more than %v late; give it more cores", t.late, t.planned, mostLate)
}

// service is the lowest share of any epoch's requests that was saved, and the rate
// at which those of the largest epoch were.
func service(epochs []tally) (share, perS float64) {
	share, largest := 1, 0
	for _, t := range epochs {
		if t.valid > 0 {
			share = min(share, float64(t.saved)/float64(t.valid))
		}
		if t.valid > largest {
			largest, perS = t.valid, float64(t.saved)/max(t.last.Sub(t.first), time.Millisecond).Seconds()
		}
	}
	return share, perS
}
