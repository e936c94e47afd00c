package seatwire

import (
	"crypto/ed25519"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Endorsement is a playing key's signature of one of a backing's epochs; see chain.Endorsement. The zero Endorsement is none.
type Endorsement struct {
	Epoch     uint64
	Signature chain.Signature
}

// SignedVote is a vote with a playing key's signature. The zero SignedVote is none.
type SignedVote struct {
	chain.Vote
	Signature chain.Signature
}

// NextKeyVote is the signature of a backing's vote by the key that the seat's owner may name next. The zero NextKeyVote is none.
type NextKeyVote struct {
	Key       chain.Key
	Signature chain.Signature
}

// These are the sections of a backing.
const sectionEpochs, sectionEndorsement, sectionSetups, sectionVote, sectionNextKey = 1, 2, 3, 4, 5

const (
	executedSize   = 3 * 32
	setupRangeSize = 1 + 8
	// backingSectionsSize is what the sections take, apart from the epochs themselves.
	backingSectionsSize = (1 + 4 + 8 + 4) + (1 + 4 + 8 + ed25519.SignatureSize) + (1 + 4 + 4 + MaxNodes*setupRangeSize) +
		(1 + 4 + chain.MaxVoteSize + ed25519.SignatureSize) + (1 + 4 + ed25519.PublicKeySize + ed25519.SignatureSize)
)

// Backs reports whether b backs anything in the game of the oldest pending epoch.
func (b Backing) Backs(s Settlement) bool {
	oldest := s.Oldest()
	names := func(e worklist.Executed) bool {
		return chain.EpochOf(e.Epoch) == oldest.Inbox.Epoch && e.Start == oldest.Start && e.Inbox == oldest.Inbox.Root
	}
	byNodes := len(b.Nodes) > 0 && (b.Epoch == 0 || names(worklist.Executed{Epoch: b.Epoch, Start: b.Start, Inbox: b.Inbox}))
	return len(s.Pending) > 0 && (byNodes || slices.ContainsFunc(b.Epochs, names))
}

// LastEpoch is the newest of the Epochs, or 0.
func (b Backing) LastEpoch() uint64 {
	if len(b.Epochs) == 0 {
		return 0
	}
	return b.Epochs[len(b.Epochs)-1].Epoch
}

// ShownBy reports whether a head's sender has all of b that matters to it.
func (b Backing) ShownBy(h Head) bool {
	return (h.Backed || !b.Backs(h.Settlement)) && h.BackedTo >= b.LastEpoch()
}

// setupRange gives the Setup of a backing's epochs from one index on. Only a switch changes that, so the runs fit the Slack.
type setupRange struct {
	first uint8
	setup uint64
}

func setupRanges(epochs []worklist.Executed) (runs []setupRange) {
	var last uint64
	for i, e := range epochs {
		if e.Setup != last {
			runs, last = append(runs, setupRange{uint8(i), e.Setup}), e.Setup
		}
	}
	return runs
}

// readSetups takes only the runs that writeSections would give.
func (b *Backing) readSetups(r *wire.Reader) {
	runs := wire.ReadList(r, setupRangeSize, func(r *wire.Reader) setupRange { return setupRange{r.U8(), r.U64()} })
	for _, run := range runs {
		for i := int(run.first); i < len(b.Epochs); i++ {
			b.Epochs[i].Setup = run.setup
		}
	}
	if len(runs) == 0 || !slices.Equal(runs, setupRanges(b.Epochs)) {
		r.Fail()
	}
}

func (b Backing) writeSections(w *wire.Writer) {
	if len(b.Epochs) > 0 {
		w.Section(sectionEpochs, func(w *wire.Writer) {
			w.U64(b.Epochs[0].Epoch)
			wire.WriteList(w, b.Epochs, func(e worklist.Executed, w *wire.Writer) { w.B32(e.Start); w.B32(e.Inbox); w.B32(e.Span) })
		})
	}
	if e := b.Endorsement; e.Epoch != 0 {
		w.Section(sectionEndorsement, func(w *wire.Writer) { w.U64(e.Epoch); w.Raw(e.Signature[:]) })
	}
	if runs := setupRanges(b.Epochs); len(runs) > 0 {
		w.Section(sectionSetups, func(w *wire.Writer) {
			wire.WriteList(w, runs, func(run setupRange, w *wire.Writer) { w.U8(run.first); w.U64(run.setup) })
		})
	}
	if v := b.Vote; v.Valid() {
		w.Section(sectionVote, func(w *wire.Writer) { v.Write(w); w.Raw(v.Signature[:]) })
	}
	if next := b.NextKeyVote; next != (NextKeyVote{}) {
		w.Section(sectionNextKey, func(w *wire.Writer) { w.B32(next.Key); w.Raw(next.Signature[:]) })
	}
}

func (b *Backing) readSections(r *wire.Reader) {
	r.SectionsOrSkip(wire.Sections{
		sectionEpochs: func(r *wire.Reader) {
			number := r.U64() - 1
			b.Epochs = wire.ReadList(r, executedSize, func(r *wire.Reader) worklist.Executed {
				number++
				return worklist.Executed{Epoch: number, Start: r.B32(), Inbox: r.B32(), Span: r.B32()}
			})
			if len(b.Epochs) == 0 {
				r.Fail()
			}
		},
		sectionEndorsement: func(r *wire.Reader) {
			b.Endorsement.Epoch = r.U64()
			if r.Raw(b.Endorsement.Signature[:]); b.Endorsement.Epoch == 0 {
				r.Fail()
			}
		},
		sectionSetups: b.readSetups,
		sectionNextKey: func(r *wire.Reader) {
			b.NextKeyVote.Key = r.B32()
			if r.Raw(b.NextKeyVote.Signature[:]); b.NextKeyVote == (NextKeyVote{}) {
				r.Fail()
			}
		},
		sectionVote: func(r *wire.Reader) {
			b.Vote.Vote = chain.ReadVote(r)
			if r.Raw(b.Vote.Signature[:]); !b.Vote.Valid() {
				r.Fail()
			}
		},
	})
}
