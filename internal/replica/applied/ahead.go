package applied

import (
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// A large block takes about as long to execute as to commit, so the two overlap. The leader keeps the draft from which it built the
// block, and a follower executes the block as soon as it arrives. Each then holds the locks, so that no reader sees a block that is not committed.
// If the commit comes in time, the block is kept. Otherwise it is undone, and is executed afresh if it is committed later. See journal/pipeline.md.

// Overlap says which blocks are executed ahead of their commit. Its zero value allows none.
type Overlap struct {
	// Above is the most messages of a block that is not worth keeping readers waiting for.
	Above int
	// Patience is how long readers may wait for the commit.
	Patience time.Duration
}

func (o Overlap) worthwhile(messages int) bool { return o.Patience > 0 && messages > o.Above }

// executed is a block that the ledger shows, and that is yet to be kept or undone.
type executed struct {
	ledger.Ended
	forms func() (encoded []byte, _ archive.Packed) // They are worked out once.
}

func newExecuted(ended ledger.Ended) executed {
	return executed{ended, sync.OnceValues(func() ([]byte, archive.Packed) {
		encoded := ended.Block.Encode()
		return encoded, archive.Pack(ended.Block, encoded)
	})}
}

// tentative is an executed block that awaits its commit. It owns both locks, and so does whoever takes it out of [Chain.tentative].
type tentative struct {
	executed
	timer *time.Timer
}

// Draft has the leader build its next block, under the ledger's lock. If it reports that the block is held, then the caller must
// propose that very block at once, and not use the ledger until it is applied or Release is called. Otherwise the draft has been undone.
func (a *Chain) Draft(build func(*ledger.Ledger) ledger.Ended) (_ *chain.Block, held bool) {
	a.lockToAdvance()
	ended := build(a.Ledger)
	if held = a.Overlap.worthwhile(len(ended.Block.Outcome.Messages)); held {
		a.hold(ended)
	} else {
		ended.Undo()
		a.unlockBoth()
	}
	return ended.Block, held
}

// Foresee implements consensus.Foreseer.
func (a *Chain) Foresee(data []byte) {
	_, data = rates.Cut(data)
	if chain.EncodedHeader(data).Height != a.Height()+1 || !a.Overlap.worthwhile(chain.EncodedEntries(data)) {
		return
	}
	proposed, err := chain.DecodeBlock(data)
	if err != nil {
		return // If it is committed, Apply says what is wrong.
	}
	a.Release()
	a.lockToAdvance()
	if ended, err := a.Ledger.Rehearse(proposed.Header, proposed.Entries); err == nil {
		a.hold(ended)
	} else {
		a.unlockBoth()
	}
}

// Release undoes the block that is held, if there is one.
func (a *Chain) Release() {
	if t := a.tentative.Swap(nil); t != nil {
		a.giveUp(t)
	}
}

// takeHeld returns the block with a header, and both locks, if that block is held. It undoes any other.
func (a *Chain) takeHeld(h chain.Header) (_ executed, found bool) {
	t := a.tentative.Swap(nil)
	if t == nil {
		return executed{}, false
	}
	if t.Block.Header != h {
		a.giveUp(t)
		return executed{}, false
	}
	t.timer.Stop()
	return t.executed, true
}

func (a *Chain) hold(ended ledger.Ended) {
	t, stored := &tentative{executed: newExecuted(ended)}, make(chan struct{})
	t.timer = time.AfterFunc(a.Overlap.Patience, func() {
		if <-stored; a.tentative.CompareAndSwap(t, nil) {
			a.giveUp(t)
		}
	})
	a.tentative.Store(t)
	close(stored)
	go t.forms()
}

func (a *Chain) giveUp(t *tentative) {
	t.timer.Stop()
	t.Undo()
	a.unlockBoth()
}

func (a *Chain) lockToAdvance() {
	a.advancing.Lock()
	a.Lock()
}

func (a *Chain) unlockBoth() {
	a.Unlock()
	a.advancing.Unlock()
}
