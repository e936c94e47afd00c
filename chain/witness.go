package chain

import (
	"crypto/ed25519"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Witnesses keep the ledger's newest head outside the replicas' disks, so that an outage can be told from a restore.
// docs/witnesses.md has the rules.

// MaxWitnesses bounds a list.
const MaxWitnesses = 9

// Witnessed reports whether the chain can have witnesses. An hourly chain confirms nothing early, so it has no wait for them to end.
func (c Constants) Witnessed() bool { return c.Continuous() && c.Has(Witnesses) }

// WitnessList is the authority's word on who the witnesses are.
type WitnessList struct {
	Serial    uint64 // The first is 1.
	Keys      []Key
	Previous  []Key // the Keys of the list before, if there is one
	Signature Signature
}

// Sign returns the list with the authority's signature.
func (l WitnessList) Sign(authority ed25519.PrivateKey, chain ID) WitnessList {
	l.Signature = Signature(ed25519.Sign(authority, l.ToSign(chain)))
	return l
}

// SignedBy reports whether the list is well formed, and the authority has signed it for a chain.
func (l WitnessList) SignedBy(authority Key, chain ID) bool {
	const mostSerials = 1 << 32
	sound := l.Serial > 0 && l.Serial < mostSerials && len(l.Keys) > 0 && (l.Serial == 1) == (len(l.Previous) == 0)
	return sound && fewAndDistinct(l.Keys) && fewAndDistinct(l.Previous) && Approval{authority, l.Signature}.Verify(l.ToSign(chain))
}

func fewAndDistinct(keys []Key) bool {
	for i, key := range keys {
		if i >= MaxWitnesses || slices.Contains(keys[:i], key) {
			return false
		}
	}
	return true
}

// ToSign is the message that the authority signs.
func (l WitnessList) ToSign(chain ID) []byte {
	w := wire.Writer("kestrel witnesses\x00")
	w.B32(chain)
	l.writeSigned(&w)
	return w
}

func (l WitnessList) writeSigned(w *wire.Writer) {
	w.U64(l.Serial)
	for _, keys := range [...][]Key{l.Keys, l.Previous} {
		wire.WriteList(w, keys, func(key Key, w *wire.Writer) { w.B32(key) })
	}
}

// WitnessStage says whose answers count. It is zero while a chain has no list.
type WitnessStage struct {
	List  WitnessList
	Joint bool // The list is replacing the one before, so each quorum is needed of both.
}

// FirstStage is the stage in which a list begins.
func (l WitnessList) FirstStage() WitnessStage { return WitnessStage{l, l.Serial > 1} }

// Rank puts the stages in order. It is 0 with no list.
func (s WitnessStage) Rank() uint64 {
	if s.Joint {
		return 2*s.List.Serial - 1
	}
	return 2 * s.List.Serial
}

// SignedBy reports whether the stage is well formed, and the authority has signed its list for a chain.
func (s WitnessStage) SignedBy(authority Key, chain ID) bool {
	return s.List.SignedBy(authority, chain) && (!s.Joint || s.List.Serial > 1)
}

// Follows reports whether s is the stage that comes straight after another.
func (s WitnessStage) Follows(before WitnessStage) bool {
	if before.Joint {
		return !s.Joint && s.List.Serial == before.List.Serial && slices.Equal(s.List.Keys, before.List.Keys)
	}
	return s.Rank() == s.List.FirstStage().Rank() && s.List.Serial == before.List.Serial+1 && slices.Equal(s.List.Previous, before.List.Keys)
}

// Names reports whether a witness's answers count in the stage.
func (s WitnessStage) Names(witness Key) bool {
	return slices.Contains(s.List.Keys, witness) || s.Joint && slices.Contains(s.List.Previous, witness)
}

// A Quorum says how many of a list of n witnesses are enough.
type Quorum func(n int) int

// WriteQuorum is how many make a block witnessed, which is a majority.
func WriteQuorum(n int) int { return n/2 + 1 }

// ReadQuorum is how many end a wait. It is the fewest that share a witness with every WriteQuorum, and never more than a majority.
func ReadQuorum(n int) int { return n + 1 - WriteQuorum(n) }

// HasQuorum reports whether a test holds for enough witnesses of each list that is in force. It never does with no list.
func (s WitnessStage) HasQuorum(enough Quorum, holds func(Key) bool) bool {
	of := func(keys []Key) bool {
		n := 0
		for _, key := range keys {
			if holds(key) {
				n++
			}
		}
		return n > 0 && n >= enough(len(keys))
	}
	return of(s.List.Keys) && (!s.Joint || of(s.List.Previous))
}

// MayBegin reports whether enough witnesses vouch for the ledger to go on to s from the stage before.
// That takes all of a first list, and a majority of both lists for either stage of a change.
func (s WitnessStage) MayBegin(vouches func(Key) bool) bool {
	if s.List.Serial == 1 {
		return s.HasQuorum(func(n int) int { return n }, vouches)
	}
	return WitnessStage{s.List, true}.HasQuorum(WriteQuorum, vouches)
}

// Write encodes the stage.
func (s WitnessStage) Write(w *wire.Writer) {
	s.List.writeSigned(w)
	w.Raw(s.List.Signature[:])
	w.Bool(s.Joint)
}

// ReadWitnessStage is the inverse of Write. It checks no signature.
func ReadWitnessStage(r *wire.Reader) (s WitnessStage) {
	readKeys := func() []Key { return wire.ReadList(r, len(Key{}), func(r *wire.Reader) Key { return r.B32() }) }
	s.List = WitnessList{Serial: r.U64(), Keys: readKeys(), Previous: readKeys()}
	r.Raw(s.List.Signature[:])
	s.Joint = r.Bool()
	return s
}

// Incarnation names a stretch of one history. It is the hash of the last block that told of an
// outage or a restore, or that changed the witnesses' stage, and is zero before the first of those.
type Incarnation Hash

// Vouch is a witness's word that it has taken a block of the incarnation. From the authority, it says that no block is lost.
func (i Incarnation) Vouch(secret ed25519.PrivateKey, chain ID) Approval {
	return Approval{KeyOf(secret), Signature(ed25519.Sign(secret, i.ToSign(chain)))}
}

// VouchedBy reports whether Vouch made the voucher.
func (i Incarnation) VouchedBy(voucher Approval, chain ID) bool {
	return voucher.Verify(i.ToSign(chain))
}

// ToSign is the message that a voucher signs.
func (i Incarnation) ToSign(chain ID) []byte {
	w := wire.Writer("kestrel voucher\x00")
	w.B32(chain)
	w.B32(i)
	return w
}

// Outage is the leader's word that most replicas have been down, so that their disks may be old. It begins a wait.
type Outage struct {
	Nonce Hash // It is random, so no two starts from one image share an incarnation.
}

// Resume ends that wait, on the vouchers of enough witnesses, or of the authority.
type Resume struct{ Vouchers []Approval }

// Relist takes the ledger to a later stage of its witnesses.
type Relist struct {
	Stage    WitnessStage
	Vouchers []Approval // There are none if a witness has shown a stage that a restore had lost.
}

// Kind implements Move.
func (Outage) Kind() Kind { return KindOutage }

// Kind implements Move.
func (Resume) Kind() Kind { return KindResume }

// Kind implements Move.
func (Relist) Kind() Kind { return KindRelist }

// Witnessing reports whether entries of this kind concern the witnesses. A block holds at most one.
func (k Kind) Witnessing() bool { return k == KindOutage || k == KindResume || k == KindRelist }

func (m Outage) write(w *wire.Writer) { w.B32(m.Nonce) }
func (m Resume) write(w *wire.Writer) { writeApprovals(w, m.Vouchers) }
func (m Relist) write(w *wire.Writer) { m.Stage.Write(w); writeApprovals(w, m.Vouchers) }
