package chain

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Vote is what a seat signs with its playing key: from this start, these epochs in turn have these ends.
// It is true or false whatever the ledger does. One signature covers all that its seat owes, however long it has been away.
type Vote struct {
	First  uint64 // the first epoch's number
	Start  StateRoot
	Epochs []VotedEpoch // There are from 1 to MaxUnpaid.
}

// VotedEpoch is what a vote says of one epoch.
type VotedEpoch struct {
	// Inputs is as InputsDigest gives it, or zero if the seat only repeats an end that it was told is confirmed.
	// A ledger in which the epoch is pending refuses the second kind.
	Inputs Hash
	End    StateRoot
}

// InputsDigest names all that an epoch's end depends on, besides its start. The terms are named as by Enactment.Name.
func InputsDigest(terms, inbox Hash) Hash { return sha256.Sum256(append(terms[:], inbox[:]...)) }

// Last is the number of the last epoch.
func (v Vote) Last() uint64 { return v.First + uint64(len(v.Epochs)) - 1 }

// Valid reports whether the vote is on some epochs that a ledger could have pending at once.
func (v Vote) Valid() bool {
	return v.First > 0 && v.First < 1<<epochBits && len(v.Epochs) > 0 && len(v.Epochs) <= MaxUnpaid
}

// On returns what the vote says of an epoch, if anything.
func (v Vote) On(epoch uint64) (_ VotedEpoch, covered bool) {
	if epoch < v.First || epoch-v.First >= uint64(len(v.Epochs)) {
		return VotedEpoch{}, false
	}
	return v.Epochs[epoch-v.First], true
}

// Sign votes with a playing key.
func (v Vote) Sign(id ID, secret ed25519.PrivateKey) Signature {
	return Signature(ed25519.Sign(secret, v.toSign(id)))
}

// Verify reports whether a playing key made the signature.
func (v Vote) Verify(id ID, playing Key, s Signature) bool {
	return ed25519consensus.Verify(playing[:], v.toSign(id), s[:])
}

// SignedBy reports whether each of the tally's signatures was made by the playing key in its place. There must be at least one.
// It is Verify for each, in less than half the time.
func (m Tally) SignedBy(id ID, playing []Key) bool {
	message, batch := m.Vote.toSign(id), ed25519consensus.NewPreallocatedBatchVerifier(len(m.Signers))
	for i := range m.Signers {
		batch.Add(playing[i][:], message, m.Signers[i].Signature[:])
	}
	return batch.Verify()
}

func (v Vote) toSign(id ID) []byte {
	w := wire.Writer("kestrel vote\x00")
	w.B32(id)
	v.Write(&w)
	return w
}

// MaxVoteSize is the length of the longest encoding of a valid vote.
const MaxVoteSize = 8 + 32 + 4 + MaxUnpaid*votedEpochSize

const votedEpochSize = 32 + 32

// Write encodes the vote.
func (v Vote) Write(w *wire.Writer) {
	w.U64(v.First)
	w.B32(v.Start)
	wire.WriteList(w, v.Epochs, func(e VotedEpoch, w *wire.Writer) { w.B32(e.Inputs); w.B32(e.End) })
}

// ReadVote reads what Vote.Write wrote.
func ReadVote(r *wire.Reader) Vote {
	return Vote{r.U64(), r.B32(), wire.ReadList(r, votedEpochSize, func(r *wire.Reader) VotedEpoch { return VotedEpoch{r.B32(), r.B32()} })}
}

// Tally is the leader's entry that puts a vote in the ledger, with the seats that have signed it.
type Tally struct {
	Vote    Vote
	Signers []Signer // in the rising order of their seats
}

// Settlement is the leader's entry that confirms the oldest pending epoch, once the seats have voted for one end.
type Settlement struct {
	Epoch uint64
	End   StateRoot
}

// Kind implements Move.
func (Tally) Kind() Kind { return KindTally }

// Kind implements Move.
func (Settlement) Kind() Kind { return KindSettlement }

func (m Tally) write(w *wire.Writer) {
	m.Vote.Write(w)
	writeSigners(w, m.Signers)
}

func readTally(r *wire.Reader) Tally { return Tally{ReadVote(r), readSigners(r)} }

func (m Settlement) write(w *wire.Writer) {
	w.U64(m.Epoch)
	w.B32(m.End)
}

// Settled reports whether votes confirmed the epoch. They confirm only its end, so it has no span and no claimant.
func (c Confirmation) Settled() bool { return c.Span == Span{} }
