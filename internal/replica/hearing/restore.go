package hearing

import "time"

// Only an operator knows that a majority's disks have been put back, and tells those replicas. Another may lead. So they
// say it in their reports until a block has, and a leader makes no agreement or settlement before a majority has reported in its term.

// Restore is what a replica knows of that.
type Restore uint8

const (
	noRestore     Restore = iota
	restoreUnsaid         // A block has yet to say it.
	restoreSaid           // The replica leads, and a block of its term has said it.
)

func (h *Hearer) ownRestore() Restore {
	switch {
	case h.lead != nil && h.lead.restore == restoreSaid:
		return restoreSaid
	case h.Restored:
		return restoreUnsaid
	}
	return noRestore
}

// noteRestore follows each report, which was made some time ago.
func (h *Hearer) noteRestore(r Restore, age time.Duration) {
	if r == restoreSaid && age < h.Timing.Patience {
		h.Restored = false
	}
	if l := h.lead; l != nil {
		l.answered = l.answered || h.majority(func(*signer) bool { return true })
		if r == restoreUnsaid {
			l.restore = max(l.restore, r)
		}
	}
}
