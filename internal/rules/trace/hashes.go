package trace

import "github.com/kestrel-bridge/kestrel/internal/rules/merkle"

// The game deals in three kinds of hash. Each has a type of its own, so that one
// cannot be passed for another unnoticed. All are written in hexadecimal.

// Span is the Merkle root of a stretch of a history. At height 0 it is a leaf itself.
type Span merkle.Hash

// Base commits to the start state, and to every leaf before some position.
type Base merkle.Hash

// StateRoot is the hash of a whole machine: its registers and its memory.
type StateRoot merkle.Hash

// NewStateRoot is the root of a state, given the roots of its two parts.
func NewStateRoot(registers, memory merkle.Hash) StateRoot {
	return StateRoot(merkle.Pair(registers, memory))
}

// Seal is the leaf that ends a frame in this state.
func (r StateRoot) Seal() Span { return Span(r) }

// Base is the base of the first leaf of a history that starts in this state.
func (r StateRoot) Base() Base { return Base(r) }

func (s Span) String() string      { return merkle.Hash(s).String() }
func (b Base) String() string      { return merkle.Hash(b).String() }
func (r StateRoot) String() string { return merkle.Hash(r).String() }

// MarshalText implements encoding.TextMarshaler.
func (s Span) MarshalText() ([]byte, error) { return merkle.Hash(s).MarshalText() }

// MarshalText implements encoding.TextMarshaler.
func (b Base) MarshalText() ([]byte, error) { return merkle.Hash(b).MarshalText() }

// MarshalText implements encoding.TextMarshaler.
func (r StateRoot) MarshalText() ([]byte, error) { return merkle.Hash(r).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Span) UnmarshalText(text []byte) error { return (*merkle.Hash)(s).UnmarshalText(text) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Base) UnmarshalText(text []byte) error { return (*merkle.Hash)(b).UnmarshalText(text) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *StateRoot) UnmarshalText(text []byte) error { return (*merkle.Hash)(r).UnmarshalText(text) }
