package parts

import (
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// A part of an inbox may start at any message, so that a daemon asks only for those
// that it missed. It ends at the next multiple of PartMessages, or with the inbox.
//
// Its encoding is a proof and then the messages. The proof is the version, and the
// roots of the fewest subtrees that cover the messages before the part and after
// it. Those subtrees are full, and so they never change. A replica can therefore
// prove a part against the root that the inbox had after any earlier block.

// PartMessages is the most messages in one part.
const PartMessages = 2048

// InboxIDs names the parts that hold an inbox's messages from the first'th on.
func InboxIDs(inbox chain.Inbox, first uint32) []ID {
	var ids []ID
	for first < min(inbox.Messages, 1<<trace.InboxHeight) {
		id := ID{OfInbox, inbox.Root, inbox.Epoch, inbox.Messages, first}
		ids, first = append(ids, id), id.End()
	}
	return ids
}

// End is the number of the first message after a part of an inbox.
func (id ID) End() uint32 { return min((id.First/PartMessages+1)*PartMessages, id.Messages) }

// Full reports whether a part of an inbox holds as many messages as any can.
func (id ID) Full() bool { return id.End()-id.First == PartMessages }

// ProofSize is how many bytes come before the messages in a part of an inbox.
func (id ID) ProofSize() int {
	return 1 + 32*(len(cover(0, id.First))+len(cover(id.End(), id.Messages)))
}

// Messages returns the messages in a part of an inbox that has been checked.
func Messages(id ID, data []byte) []chain.Hash { return chunksOf(data[id.ProofSize():]) }

// RootBefore returns the root of the messages that come before a part of an inbox that has been checked.
func RootBefore(id ID, data []byte) chain.Hash {
	var tree merkle.Frontier
	proof := chunksOf(data[1:id.ProofSize()])
	for i, s := range cover(0, id.First) {
		tree.Graft(s.height, proof[i])
	}
	return tree.Root(trace.InboxHeight)
}

// subtree is the full subtree over 2^height messages, from the first'th on.
type subtree struct {
	first  uint32
	height int
}

// cover lists, from left to right, the fewest subtrees that hold the messages from first up to end.
func cover(first, end uint32) []subtree {
	var subtrees []subtree
	for first < end {
		height := min(bits.TrailingZeros32(first), bits.Len32(end-first)-1)
		subtrees = append(subtrees, subtree{first, height})
		first += 1 << height
	}
	return subtrees
}

func checkInbox(id ID, data []byte, root func([]merkle.Hash, int) merkle.Hash) error {
	if _, err := payload(data); err != nil {
		return err
	}
	if len(data) != id.ProofSize()+32*int(id.End()-id.First) {
		return ErrFalse
	}
	var tree merkle.Frontier
	proof, messages := chunksOf(data[1:id.ProofSize()]), Messages(id, data)
	before := cover(0, id.First)
	for i, s := range before {
		tree.Graft(s.height, proof[i])
	}
	for _, s := range cover(id.First, id.End()) {
		tree.Graft(s.height, root(messages[s.first-id.First:][:1<<s.height], s.height))
	}
	for i, s := range cover(id.End(), id.Messages) {
		tree.Graft(s.height, proof[len(before)+i])
	}
	if tree.Root(trace.InboxHeight) != id.Hash {
		return ErrFalse
	}
	return nil
}

// lowestKept is the height of the smallest subtrees whose roots an Inbox keeps. That
// adds an eighth to its size, and leaves at most 22 hashes to work out for a proof.
const lowestKept = 4

// Inbox is an epoch's messages so far, held so that any part of them is cheap to
// prove. The zero value is empty. It is not safe for concurrent use.
type Inbox struct {
	messages []byte
	roots    [trace.InboxHeight + 1][]merkle.Hash // These are of all the full subtrees of each height from lowestKept up.
}

// Len is how many messages x holds.
func (x *Inbox) Len() uint32 { return uint32(len(x.messages) / 32) }

// Append adds the next message.
func (x *Inbox) Append(message chain.Hash) {
	x.messages = append(x.messages, message[:]...)
	for h := lowestKept; x.Len()%(1<<h) == 0; h++ {
		first := x.Len() - 1<<h
		x.roots[h] = append(x.roots[h], merkle.Pair(x.root(subtree{first, h - 1}), x.root(subtree{first + 1<<(h-1), h - 1})))
	}
}

// RootAt is the root of the first n messages, which x must hold.
func (x *Inbox) RootAt(n uint32) merkle.Hash {
	var tree merkle.Frontier
	for _, s := range cover(0, n) {
		tree.Graft(s.height, x.root(s))
	}
	return tree.Root(trace.InboxHeight)
}

// Clone returns an inbox with the same messages. It shares their memory until it is appended to.
func (x *Inbox) Clone() Inbox {
	clone := Inbox{messages: slices.Clip(x.messages)}
	for h, roots := range x.roots {
		clone.roots[h] = slices.Clip(roots)
	}
	return clone
}

func (x *Inbox) root(s subtree) merkle.Hash {
	switch {
	case s.height >= lowestKept:
		return x.roots[s.height][s.first>>s.height]
	case s.height == 0:
		return merkle.Hash(x.messages[32*s.first:])
	}
	return merkle.Pair(x.root(subtree{s.first, s.height - 1}), x.root(subtree{s.first + 1<<(s.height-1), s.height - 1}))
}

// Part returns the two halves of a part's encoding, or false if x is too short.
// It does not look at the id's epoch or root. The messages are shared with x, which
// never changes them.
func (x *Inbox) Part(id ID) (proof, messages []byte, ok bool) {
	if id.Kind != OfInbox || !id.Valid() || id.Messages > x.Len() {
		return nil, nil, false
	}
	others := append(cover(0, id.First), cover(id.End(), id.Messages)...)
	proof = append(make([]byte, 0, 1+32*len(others)), version)
	for _, s := range others {
		root := x.root(s)
		proof = append(proof, root[:]...)
	}
	return proof, x.messages[32*id.First : 32*id.End() : 32*id.End()], true
}
