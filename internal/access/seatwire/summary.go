package seatwire

import (
	"crypto/sha256"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Summary is the part of a head that the leader signs. Any replica can pass it on, whatever the state of its own ledger.
type Summary struct {
	Term, Height uint64
	Standing     chain.Standing
	Recorded     Inputs     // These led to the recorded state.
	Seats        chain.Hash // This is the hash of the list of seats, which travels apart since it seldom changes.
	Settlement   Settlement
}

// Each section is left out if it is zero. The settlement then follows from the standing.
const (
	sectionSettlement = 1
	sectionPrevious   = 2
	sectionUnbonded   = 3
	sectionOwed       = 4
	sectionDeposited  = 6
	sectionWinners    = 7 // Section 5 had them without their terms.
	sectionUnsummed   = 8
	sectionVoting     = 9
	sectionRecalls    = 10
	sectionBetween    = 20
)

// OldestBase is the oldest epoch from whose end a validator may be recovering.
func (s Summary) OldestBase() uint64 {
	recorded := s.Standing.RecordedEpoch()
	return recorded - min(recorded, s.Settlement.Previous.Back)
}

// Encode returns the body of the leader's statement.
func (s Summary) Encode() []byte {
	w := make(wire.Writer, 0, 512)
	w.U64(s.Term)
	w.U64(s.Height)
	s.Standing.Write(&w)
	s.Recorded.write(&w)
	w.B32(s.Seats)
	if !s.Settlement.isZero() {
		w.Section(sectionSettlement, s.Settlement.write)
	}
	if p := s.Settlement.Previous; p != (Previous{}) {
		w.Section(sectionPrevious, p.write)
	}
	if t := s.Settlement; len(t.Unbonded)+len(t.OverQuota) > 0 {
		w.Section(sectionUnbonded, func(w *wire.Writer) { writeWords(w, t.Unbonded); writeWords(w, t.OverQuota) })
	}
	if pages := s.Settlement.Owed; len(pages) > 0 {
		w.Section(sectionOwed, func(w *wire.Writer) { writeWords(w, pages); w.U64(s.Settlement.Shortfall) })
	}
	if sums := s.Settlement.Deposited; len(sums) > 0 {
		w.Section(sectionDeposited, func(w *wire.Writer) { writeWords(w, sums) })
	}
	if winners := s.Settlement.Winners; len(winners) > 0 {
		w.Section(sectionWinners, func(w *wire.Writer) { wire.WriteList(w, winners, Winner.Write) })
	}
	if s.Settlement.DepositsUnknown {
		w.Section(sectionUnsummed, func(w *wire.Writer) { w.Bool(true) })
	}
	if s.Settlement.Voting {
		w.Section(sectionVoting, func(w *wire.Writer) { writeWords(w, s.Settlement.Drained) })
	}
	if s.Settlement.Recalls {
		w.Section(sectionRecalls, func(w *wire.Writer) { w.Bool(true) })
	}
	if states := s.Settlement.Between; len(states) > 0 {
		w.Section(sectionBetween, func(w *wire.Writer) { wire.WriteList(w, states, Previous.write) })
	}
	return w
}

// SummaryOf reads a statement. It checks no signature.
func SummaryOf(signed place.Statement) (Summary, error) {
	r := wire.NewReader(signed.Body)
	s := Summary{r.U64(), r.U64(), chain.ReadStanding(r), readInputs(r), r.B32(), Settlement{}}
	s.Settlement = SettlementOf(s.Standing)
	r.SectionsOrSkip(wire.Sections{
		sectionSettlement: s.Settlement.read,
		sectionPrevious:   func(r *wire.Reader) { s.Settlement.Previous = readPrevious(r) },
		sectionBetween:    s.Settlement.readBetween,
		sectionUnbonded:   func(r *wire.Reader) { s.Settlement.Unbonded, s.Settlement.OverQuota = readWords(r), readWords(r) },
		sectionDeposited:  func(r *wire.Reader) { s.Settlement.Deposited = readWords(r) },
		sectionUnsummed:   func(r *wire.Reader) { s.Settlement.DepositsUnknown = r.Bool() },
		sectionVoting:     func(r *wire.Reader) { s.Settlement.Voting, s.Settlement.Drained = true, readWords(r) },
		sectionRecalls:    func(r *wire.Reader) { s.Settlement.Recalls = r.Bool() },
		sectionOwed:       func(r *wire.Reader) { s.Settlement.Owed, s.Settlement.Shortfall = readWords(r), r.U64() },
		sectionWinners:    func(r *wire.Reader) { s.Settlement.Winners = wire.ReadList(r, 24, ReadWinner) },
	})
	if signed.Topic != place.OfHead {
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return Summary{}, fmt.Errorf("reading the head that %s signed: %w", signed.Signer, err)
	}
	return s, nil
}

// EncodeSeats returns the body of a statement of the seats, and the hash by which a Summary names it.
func EncodeSeats(seats []Seat) (body []byte, hash chain.Hash) {
	var w wire.Writer
	wire.WriteList(&w, seats, func(s Seat, w *wire.Writer) { w.B32(s.Owner); w.B32(s.Playing) })
	return w, sha256.Sum256(w)
}

// DecodeSeats is the inverse of EncodeSeats. It reports false unless the body has the given hash.
func DecodeSeats(body []byte, hash chain.Hash) (seats []Seat, ok bool) {
	if sha256.Sum256(body) != hash {
		return nil, false
	}
	r := wire.NewReader(body)
	seats = wire.ReadList(r, 2*len(chain.Key{}), func(r *wire.Reader) Seat { return Seat{Owner: r.B32(), Playing: r.B32()} })
	r.SectionsOrSkip(nil)
	return seats, r.Done() == nil
}
