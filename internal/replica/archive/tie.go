package archive

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// A restore gives up blocks that were committed. They pass their digests, and may come back
// on an old disk, in one file of a backup, or from a peer that has such a disk. Three rules keep them out.
//
// The index holds each block's hash and its parent's, and is built anew as soon as it
// disagrees with a block of the chain. A stored block is served only if the index agrees with it.
//
// A block is indexed only if it is the ledger's head, or the parent of the next. Where the next is not known, the record of runs
// must have it (lineage.go). An archive that is given no record takes such a block unless it has an anchor
// above it, or the block is a peer's and the chain has accepted a loss.
//
// Once the archive has reason to doubt its old blocks, it notes an anchor, which is a block of the
// chain. From there down, a block is served only when it has been indexed again. Nothing
// is deleted, so old blocks that the peers have pruned are kept if they turn out to be on the chain.

// ErrOffChain reports a block that is whole, but that the ledger's chain does not go through.
var ErrOffChain = errors.New("the block is not on the ledger's chain")

var errUntied = errors.New("nothing ties the block to the ledger's chain yet")

// anchor names a block of the chain. It is zero while the archive has had no reason for doubt.
type anchor struct {
	height uint64
	hash   chain.Hash
}

// chainHead is the highest block that the ledger has, or is about to move to. It is kept only in memory.
type chainHead struct {
	anchor
	afterLoss bool // The chain has accepted a loss, at or below this block.
}

// Expect names the ledger's head, or the snapshot to which it is about to move, so that the blocks below can be tied to that.
func (a *Archive) Expect(head chain.Header, at LogPosition) {
	a.head.Store(&chainHead{anchor{head.Height, head.Hash()}, at.Era() > 0})
}

// doubtsPeersUpTo is the highest block that is taken from a peer only when the hashes lead to it. It is 0 if there is none.
func (a *Archive) doubtsPeersUpTo() uint64 {
	head, anchored := a.head.Load(), a.notes.anchor().height
	if head.afterLoss {
		return max(head.height, anchored)
	}
	return anchored
}

func (d *database) summary(height uint64) (summary, error) {
	v := view{contents: *d.contents.Load(), d: d}
	s := v.summary(height)
	return s, v.err
}

// checkIndex condemns the index if it has another block at a height than the chain has, or the child of another.
func (a *Archive) checkIndex(height uint64, hash chain.Hash) {
	_ = a.withIndex(func(d *database) error { // An index that fails is replaced.
		same, err1 := d.summary(height)
		child, err2 := d.summary(height + 1)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		if same.known && same.hash != hash || child.known && child.parent != hash {
			return fmt.Errorf("it is of a chain that has another block %d", height)
		}
		return nil
	})
}

func (a *Archive) summary(height uint64) (l summary) {
	_ = a.withIndex(func(d *database) (err error) { // An index that fails knows of no block.
		l, err = d.summary(height)
		return err
	})
	return l
}

// checkTie fails if a stored block may not be served.
func (a *Archive) checkTie(h chain.Header, at LogPosition) error {
	if indexed := a.summary(h.Height); indexed.known && indexed.hash != h.Hash() {
		return ErrOffChain
	} else if indexed.known {
		return nil
	}
	switch placed := a.place(h, at); {
	case placed == lost:
		return errLost
	case h.Height <= a.notes.anchor().height, (placed == notYet || placed == beyond) && heights(a.Gaps()).has(h.Height):
		return errUntied
	}
	return nil
}

// expectedHash is the hash that the chain has at a height, if the archive knows it.
func (a *Archive) expectedHash(height uint64) (hash chain.Hash, known bool) {
	if head := a.head.Load(); head.height == height {
		return head.hash, true
	}
	// What an earlier process indexed beyond the ledger's height stays in doubt until the ledger gets there.
	child := a.summary(height + 1)
	if child.known && (height < a.Height() || len(a.wantedIn(only(height+1))) == 0) {
		return child.parent, true
	}
	at := a.notes.anchor()
	return at.hash, at.height == height
}

// breaksTie reports whether the hashes that lead down from the head stop at a height, since the block there is missing or is another.
func (a *Archive) breaksTie(height uint64) bool {
	if height > a.notes.anchor().height || a.summary(height).known {
		return false
	}
	want, known := a.expectedHash(height)
	if !known {
		return false
	}
	b, err := a.blocks.decode(height)
	return err != nil || b.Hash() != want
}

// foundOffChain takes note that the stored block at an anchor's height is another. Those below it may be as bad.
func (a *Archive) foundOffChain(at anchor) {
	if at.height <= a.notes.anchor().height {
		return
	}
	a.Found(fmt.Sprint("block ", at.height), ErrOffChain)
	if err := a.noteAnchor(at); err != nil {
		a.log.Warn("cannot note which blocks are in doubt", "error", err) // The scrubber tries again.
	}
}

// Untie says that the ledger is about to move to a head that may not descend from the blocks here.
// From then on, and after any restart, the archive believes only those to which that head's hashes lead.
func (a *Archive) Untie(head chain.Header) error {
	a.tying.Lock()
	defer a.tying.Unlock()
	a.index.catchUp()
	a.notes.settled.Store(0) // The peers were asked about another history.
	a.noteSettled()
	listed, _ := a.blocks.files() // Files that cannot be listed are checked against the next block all the same.
	if len(listed) == 0 && len(a.index.current.Load().coverage()) == 0 {
		return nil
	}
	err := a.noteAnchor(anchor{head.Height, head.Hash()})
	if err == nil {
		err = a.discardIndex()
	}
	if err == nil {
		err = storage.SyncDir(a.fs, a.dir)
	}
	a.poke()
	return err
}
