package hearing

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	ms           = time.Millisecond
	linkPerMs    = 125_000 // A replica's link is of a gigabit.
	epoch        = 1
	largestProof = 38_898
)

var (
	reference = chain.Reference()
	inputs    = trace.EpochInputs{Start: chain.StateRoot{'s'}, Inbox: chain.Hash{'i'}, Bits: reference.TraceBits}
	truth     = chain.Span{'t'}
	honest    = chain.Key{'h'}
	allSeats  = listSeats()

	// Moves share these, so that they have their real sizes and take no memory.
	blankSpans, blankWitness = make([]chain.Span, 128), make([]byte, chain.MaxProofSize)
)

func liar(i int) chain.Key { return chain.Key{'l', byte(i), byte(i >> 8)} }

func listSeats() []worklist.Seat {
	seats := []worklist.Seat{{Owner: honest, Playing: honest}}
	for i := range 199 {
		seats = append(seats, worklist.Seat{Owner: liar(i), Playing: liar(i)})
	}
	return seats
}

func rootOf(span chain.Span) chain.Node {
	return (&worklist.Game{Epoch: epoch, Inputs: inputs}).Root(span)
}

func backing(claim chain.Span) seatwire.Backing {
	return seatwire.Backing{Epoch: epoch, Start: inputs.Start, Inbox: inputs.Inbox, Nodes: []chain.Node{rootOf(claim)}}
}

// moveAt is a split or, at height 0, a proof of some size.
func moveAt(start uint64, height, proofSize int) chain.Move {
	n := chain.Node{Epoch: epoch, Start: start, Height: height}
	if height > 0 {
		return chain.Split{Node: n, Spans: blankSpans[:1<<reference.SplitWidth(height)]}
	}
	return chain.Prove{Node: n, Witness: blankWitness[:proofSize-chain.Size(chain.Prove{})]}
}

func claimOf(span chain.Span) chain.Claim {
	return chain.Claim{Epoch: epoch, Span: span, Spans: blankSpans, Path: blankSpans[:25]}
}

// configOf takes every move for right. Package worklist has the tests of the real checks.
func configOf(own place.Certificate, random *rand.Rand, peers Peers) Config {
	return Config{
		Constants: reference, Timing: TimingOf(reference), Own: own, LinkRate: 1000 * linkPerMs, Random: random,
		Valid: func(*worklist.Index, chain.Move) bool { return true }, Peers: peers, Parts: new(shelf),
	}
}

// shelf takes a part whose first byte is 1.
type shelf struct{ lacking []parts.ID }

func (s *shelf) Lacking() []parts.ID { return s.lacking }

func (s *shelf) Put(_ parts.ID, data []byte) (bool, error) {
	if data[0] != 1 {
		return false, ErrWrong
	}
	return true, nil
}
