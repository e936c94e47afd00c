package seatwire

import (
	"encoding/binary"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Settlement says how far the closed epochs have come. The leader signs it with each head.
type Settlement struct {
	Confirmed, Paid uint64 // These are the newest such epochs.
	// Target is the epoch whose end state is to be recorded next, or else the recorded one. TargetEnd is that state.
	Target    uint64
	TargetEnd chain.StateRoot
	// Latest is the newest confirmed epoch. Before the first it has only an end, which is the genesis's state.
	Latest  Epoch
	Before  chain.Hash // This is the hash of the epoch header of the epoch before Latest, which vouches for the older ones.
	Pending []Epoch    // These follow Latest, and end with the newest closed epoch.
	// OpenTerms are those of the open epoch. NextTerms have been announced, and are zero if none have.
	OpenTerms chain.Enactment
	NextTerms chain.Hash
	Escrow    uint64
	// Short names the owners whose stakes are below the bond of NextTerms, by OwnerPrefix.
	Short []uint64
	// Previous is the oldest state that the replicas keep from before the recorded one. It is zero if they keep none.
	// Between lists the others, oldest first.
	Previous Previous
	Between  []Previous

	// Unbonded names the owners whose stakes are below the bond of the open epoch or of a pending one, by OwnerPrefix.
	// OverQuota names those whose burnt bonds have taken all the places of their quotas.
	Unbonded, OverQuota []uint64
	// Deposited has the sum of the deposits in each pending epoch, and then in the open one. It is empty if all are 0.
	Deposited []uint64
	// DepositsUnknown says that those sums may be too low, since the leader has yet to read some messages.
	DepositsUnknown bool
	// Owed has the pages that the escrow has yet to pay of the epoch after Paid. No later epoch has had any paid.
	Owed PageBits
	// Shortfall is how much the escrow lacks for those of them that have been proved.
	Shortfall uint64
	// Winners are the claims that have lately been confirmed by their windows, newest first.
	Winners []Winner

	// Voting says that the closed epochs are settled by votes. Drained then names, by OwnerPrefix, the owners whose
	// buckets have no tokens to spare beyond what their budgets need.
	Voting  bool
	Drained []uint64
	// Recalls says that every validator which can play the closed epochs makes spare calls. The replicas then recall their seats after a burst.
	Recalls bool
}

// PageBits has a bit for each page of an epoch, in the order of chain.PagesOf.
type PageBits []uint64

// PageBitsOf packs a flag for each page.
func PageBitsOf(flags []bool) (bits PageBits) {
	for i, set := range flags {
		if i%64 == 0 {
			bits = append(bits, 0)
		}
		if set {
			bits[i/64] |= 1 << (i % 64)
		}
	}
	return bits
}

// Has reports whether the bit of the i'th page is set.
func (b PageBits) Has(i int) bool { return i/64 < len(b) && b[i/64]>>(i%64)&1 == 1 }

// Winner is enough of an epoch's confirmed claim to tell it from another that has the same end.
type Winner struct {
	Epoch, SpanPrefix uint64
	TermsPrefix       uint64 // It stands for the epoch's terms.
}

// Beats reports whether w is another history than a claim's, of the same epoch and terms. After a restore, an epoch may have other terms.
func (w Winner) Beats(claim Winner) bool {
	return w.Epoch == claim.Epoch && w.TermsPrefix == claim.TermsPrefix && w.SpanPrefix != claim.SpanPrefix
}

// Write encodes w in a fixed number of bytes.
func (w Winner) Write(to *wire.Writer) {
	to.U64(w.Epoch)
	to.U64(w.SpanPrefix)
	to.U64(w.TermsPrefix)
}

// ReadWinner reads what Winner.Write wrote.
func ReadWinner(r *wire.Reader) Winner { return Winner{r.U64(), r.U64(), r.U64()} }

// WinnerOf describes a claim.
func WinnerOf(epoch uint64, terms chain.Enactment, span chain.Span) Winner {
	return Winner{epoch, binary.LittleEndian.Uint64(span[:]), binary.LittleEndian.Uint64(terms.Terms[:]) + terms.Since}
}

func writeWords(w *wire.Writer, words []uint64) {
	wire.WriteList(w, words, func(word uint64, w *wire.Writer) { w.U64(word) })
}

func readWords(r *wire.Reader) []uint64 { return wire.ReadList(r, 8, (*wire.Reader).U64) }

// Previous names a state from which a validator may still be recovering.
type Previous struct {
	Back uint64          // It is so many epochs older than the recorded one.
	Root chain.StateRoot // It is zero for the genesis's, which every replica makes.
}

const previousSize = 8 + 32

func (p Previous) write(w *wire.Writer) {
	w.U64(p.Back)
	w.B32(p.Root)
}

func readPrevious(r *wire.Reader) Previous { return Previous{r.U64(), r.B32()} }

func (s *Settlement) readBetween(r *wire.Reader) {
	if s.Between = wire.ReadList(r, previousSize, readPrevious); len(s.Between) >= chain.MaxKeptStates {
		r.Fail()
	}
}

// OwnerPrefix is enough of an owner's key for a warning.
func OwnerPrefix(owner chain.Key) uint64 { return binary.LittleEndian.Uint64(owner[:]) }

// Epoch is a closed epoch.
type Epoch struct {
	Inputs                      // Its start is zero until the epoch before it is confirmed.
	Terms       chain.Enactment // This names its constants and its guest. It is zero for those of the genesis.
	End         chain.StateRoot // It is zero until the epoch is confirmed.
	Withdrawals uint32
}

// SettlementOf is as much as an hourly chain's standing tells.
func SettlementOf(s chain.Standing) Settlement {
	if s.Open.Epoch == 0 && s.Stage == chain.Resting {
		return Settlement{}
	}
	recorded, closed := s.RecordedEpoch(), Epoch{Inputs: Inputs{s.State, s.Closed}, End: s.End, Withdrawals: s.Withdrawals}
	t := Settlement{Confirmed: recorded, Paid: recorded, Target: recorded, TargetEnd: s.State, Latest: Epoch{End: s.State}}
	if s.Stage == chain.Disputing {
		t.Pending = []Epoch{closed}
	}
	if s.Stage >= chain.Paying {
		t.Confirmed, t.Latest = recorded+1, closed
	}
	if s.Stage >= chain.Recording {
		t.Paid, t.Target, t.TargetEnd = t.Confirmed, t.Confirmed, s.End
	}
	return t
}

func (s Settlement) isZero() bool { return s.Latest == Epoch{} && len(s.Pending) == 0 }

// Oldest returns the oldest pending epoch, which is zero if there is none.
func (s Settlement) Oldest() Epoch {
	if len(s.Pending) == 0 {
		return Epoch{}
	}
	return s.Pending[0]
}

func (s Settlement) write(w *wire.Writer) {
	w.U64(s.Confirmed)
	w.U64(s.Paid)
	w.U64(s.Target)
	w.B32(s.TargetEnd)
	s.Latest.write(w)
	w.B32(s.Before)
	wire.WriteList(w, s.Pending, Epoch.write)
	writeEnactment(w, s.OpenTerms)
	writeOptional(w, s.NextTerms)
	w.U64(s.Escrow)
	writeWords(w, s.Short)
}

func (s *Settlement) read(r *wire.Reader) {
	*s = Settlement{
		Confirmed: r.U64(), Paid: r.U64(), Target: r.U64(), TargetEnd: r.B32(), Latest: readEpoch(r), Before: r.B32(),
		Pending: wire.ReadList(r, leastEpochSize, readEpoch), OpenTerms: readEnactment(r), NextTerms: readOptional(r), Escrow: r.U64(), Short: readWords(r),
	}
	if len(s.Pending) > chain.MaxUnpaid || s.Paid > s.Confirmed || s.Target > s.Paid || s.Latest.Inbox.Epoch != s.Confirmed {
		r.Fail()
	}
	for i, e := range s.Pending {
		keepsTerms, beginsTerms := i == 0 || e.Terms == s.Pending[i-1].Terms, e.Terms.Since == e.Inbox.Epoch
		if e.Inbox.Epoch != s.Confirmed+1+uint64(i) || !keepsTerms && !beginsTerms {
			r.Fail()
		}
	}
}

const leastEpochSize = 1 + 8 + 4 + 32 + 1 + 1 + 4

func (e Epoch) write(w *wire.Writer) {
	writeOptional(w, e.Start)
	w.U64(e.Inbox.Epoch)
	w.U32(e.Inbox.Messages)
	w.B32(e.Inbox.Root)
	writeEnactment(w, e.Terms)
	writeOptional(w, e.End)
	w.U32(e.Withdrawals)
}

func readEpoch(r *wire.Reader) Epoch {
	return Epoch{Inputs{readOptional(r), chain.Inbox{Epoch: r.U64(), Messages: r.U32(), Root: r.B32()}}, readEnactment(r), readOptional(r), r.U32()}
}

func writeEnactment(w *wire.Writer, e chain.Enactment) {
	if writeOptional(w, e.Terms); e.Terms != (chain.Hash{}) {
		w.U64(e.Since)
	}
}

func readEnactment(r *wire.Reader) (e chain.Enactment) {
	if e.Terms = readOptional(r); e.Terms != (chain.Hash{}) {
		e.Since = r.U64()
	}
	return e
}

// writeOptional takes one byte for a hash that is zero. Most of a pending epoch's are, and every seat is sent several heads a second.
func writeOptional(w *wire.Writer, hash [32]byte) {
	present := hash != [32]byte{}
	if w.Bool(present); present {
		w.B32(hash)
	}
}

func readOptional(r *wire.Reader) (hash [32]byte) {
	if r.Bool() {
		if hash = r.B32(); hash == [32]byte{} {
			r.Fail()
		}
	}
	return hash
}
