package chain

import (
	"iter"
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// Open decodes an envelope, and checks that its sender signed it for this chain, and
// that any quotes in it were signed by their providers.
func Open(data []byte, chain ID) (Envelope, Reason) { return decodeFor(data, chain).verify(false) }

// verifiedTogether is how many signatures one equation checks. That takes about half a millisecond, which
// is all that a bad one among them wastes. See journal/intake.md.
const verifiedTogether = 16

// OpenEach yields what Open would return for each envelope, in little more than half the time. It works only a
// few envelopes ahead. Signatures follow ZIP 215, under which a batch is good exactly if each of its signatures is.
func OpenEach(envelopes [][]byte, chain ID) iter.Seq2[Envelope, Reason] {
	return OpenEachBy(CheckTogether, envelopes, chain)
}

// Signed is a message with its signature.
type Signed struct {
	Key       [32]byte
	Message   []byte
	Signature [64]byte
}

// A GroupCheck sets good[i] if it finds that group[i] is good. It may miss any, since the rest are then checked singly.
type GroupCheck func(group []Signed, good []bool)

// CheckTogether is the GroupCheck that every processor can run. It finds all of the signatures good, or none.
func CheckTogether(group []Signed, good []bool) {
	batch := ed25519consensus.NewPreallocatedBatchVerifier(len(group))
	for i := range group {
		batch.Add(group[i].Key[:], group[i].Message, group[i].Signature[:])
	}
	if batch.Verify() {
		for i := range good {
			good[i] = true
		}
	}
}

// OpenEachBy is OpenEach for a caller that has a quicker way to check a group of signatures.
func OpenEachBy(check GroupCheck, envelopes [][]byte, chain ID) iter.Seq2[Envelope, Reason] {
	return func(yield func(Envelope, Reason) bool) {
		most := min(len(envelopes), verifiedTogether)
		decoded, group, good := make([]unverified, 0, most), make([]Signed, 0, most), make([]bool, most)
		for chunk := range slices.Chunk(envelopes, verifiedTogether) {
			decoded, group = decoded[:0], group[:0]
			for _, data := range chunk {
				u := decodeFor(data, chain)
				if decoded = append(decoded, u); u.reason == OK {
					group = append(group, Signed{u.envelope.Sender, u.message, u.envelope.Signature})
				}
			}
			if clear(good); len(group) > 1 {
				check(group, good[:len(group)])
			}
			next := good
			for _, u := range decoded {
				known := u.reason == OK && next[0]
				if u.reason == OK {
					next = next[1:]
				}
				if !yield(u.verify(known)) {
					return
				}
			}
		}
	}
}

// unverified is an envelope whose signatures are still to be checked, unless it has a reason to be refused already.
type unverified struct {
	envelope Envelope
	message  []byte
	reason   Reason
}

func decodeFor(data []byte, chain ID) unverified {
	e, reason := DecodeEnvelope(data)
	switch {
	case reason != OK:
		return unverified{reason: reason}
	case e.Chain != chain:
		return unverified{reason: WrongChain}
	}
	return unverified{e, signed(data[:len(data)-len(e.Signature)]), OK}
}

// verify checks the quotes, and the sender's signature unless that is known to be good.
func (u unverified) verify(known bool) (Envelope, Reason) {
	e := u.envelope
	switch {
	case u.reason != OK:
		return Envelope{}, u.reason
	case !known && !ed25519consensus.Verify(e.Sender[:], u.message, e.Signature[:]):
		return Envelope{}, BadSignature
	}
	if m, ok := e.Moves[0].(Withdraw); ok {
		for _, q := range m.Quotes {
			if !q.VerifySum(e.Chain, SumOf(m)) {
				return Envelope{}, BadQuote
			}
		}
	}
	return e, OK
}
