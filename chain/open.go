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
	return func(yield func(Envelope, Reason) bool) {
		group := make([]unverified, 0, min(len(envelopes), verifiedTogether))
		for chunk := range slices.Chunk(envelopes, verifiedTogether) {
			group = group[:0]
			for _, data := range chunk {
				group = append(group, decodeFor(data, chain))
			}
			good := len(group) > 1 && allSigned(group)
			for _, u := range group {
				if !yield(u.verify(good)) {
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

func allSigned(group []unverified) bool {
	batch := ed25519consensus.NewPreallocatedBatchVerifier(len(group))
	for i := range group {
		if u := &group[i]; u.reason == OK {
			batch.Add(u.envelope.Sender[:], u.message, u.envelope.Signature[:])
		}
	}
	return batch.Verify()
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
