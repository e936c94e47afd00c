package leader

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Decision answers each move of an envelope. It is true as of a committed block.
type Decision struct {
	Height   uint64
	Receipts []chain.Receipt // without their ids, unless one is of another move than was sent
}

// AllSaved reports whether every move is in a committed block.
func (d Decision) AllSaved() bool {
	return !slices.ContainsFunc(d.Receipts, func(r chain.Receipt) bool { return !r.Saved() })
}

// Submission is an envelope whose signature is good.
type Submission struct {
	Encoded []byte
	Entries []ledger.Prepared
}

// NewSubmission prepares the entries of one envelope, so that the leader's own goroutine need not.
func NewSubmission(id chain.ID, entries ...chain.Entry) Submission {
	s := Submission{Entries: make([]ledger.Prepared, len(entries))}
	for i, e := range entries {
		s.Entries[i] = ledger.Prepare(id, e)
	}
	return s
}

// AppendMoves lists the submission's moves for [ledger.Ledger.Locate].
func (s Submission) AppendMoves(list []*ledger.Prepared) []*ledger.Prepared {
	for i := range s.Entries {
		list = append(list, &s.Entries[i])
	}
	return list
}

// Named reports whether the submission is a user move with a reference.
func (s Submission) Named() bool { return !s.Entries[0].Reference.IsZero() }

// MostArrivals is how many submissions an intake's queue holds, so that a batch is handed over, forwarded and
// admitted in one go. Further calls wait in their order, and the public port bounds them.
const MostArrivals = 2 * api.MaxBatch

// Pending is a submission of which some moves are not yet answered.
type Pending struct {
	Submission
	Done func(Decision) // It must not block.

	receipts []chain.Receipt
	left     int
}

// NewPending wraps a submission. Once each of its moves is answered, done is called.
func NewPending(s Submission, done func(Decision)) *Pending {
	return &Pending{s, done, make([]chain.Receipt, len(s.Entries)), len(s.Entries)}
}

// answerIfSaved answers a submission whose moves are all in committed blocks, and reports whether they are. That holds whoever leads, so it
// waits for no block. If a leader is lost during a commit, its successor gets all the moves of that block again.
func (p *Pending) answerIfSaved(l *ledger.Ledger) bool {
	for i := range p.Entries {
		height := l.AppliedAt(p.Entries[i].ID())
		if height == 0 {
			return false
		}
		p.receipts[i] = chain.Receipt{Reason: chain.Duplicate, Height: height}
	}
	p.Done(Decision{l.Height(), p.receipts})
	return true
}
