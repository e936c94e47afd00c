package watcher

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

const (
	// unwrittenEpochs is how many epochs' verdicts may wait for the disk. One of more than
	// ordinaryEpoch messages counts as several, so that they take at most 128 MiB beside one that is larger still. Any more are dropped.
	unwrittenEpochs = 2048
	ordinaryEpoch   = 1 << 16

	// lastWrites is how long a daemon that is stopping waits for its disk.
	lastWrites = 3 * time.Second
)

// heldVerdicts holds confirmed epochs' verdicts until they are safe on the disk.
// A later start can work them out again only from a checkpoint (audit.go). It is safe for concurrent use.
type heldVerdicts struct {
	abandoned atomic.Bool // It is set when the daemon has stopped, and ends all tries.

	mu     sync.Mutex
	epochs map[uint64]epochVerdicts // Each has exactly one job in the provider's backlog.
}

// epochVerdicts are the verdicts in the state with some root. After a restore of the ledger, an epoch may end in another.
type epochVerdicts struct {
	end      chain.StateRoot
	statuses []byte
	bundled  bool // The epoch is a continuous chain's.
	version  int  // It rises whenever held verdicts are replaced, even by some with the same end.

	traced  bool // Otherwise the guest is the built-in one, and there are no changes to keep.
	inbox   chain.Hash
	changes []change
}

func (e epoch) outcome() epochVerdicts {
	return epochVerdicts{statuses: e.verdicts, bundled: e.continuous, traced: e.traced, inbox: e.inbox, changes: e.changes}
}

func (v epochVerdicts) changesOf(account chain.Account) (changes []change) {
	for _, c := range v.changes {
		if c.account == account {
			changes = append(changes, c)
		}
	}
	return changes
}

func (v epochVerdicts) writeTo(files verdictFiles, epoch uint64) error {
	files = files.endingIn(v.end)
	write := func(files verdictFiles, data []byte) error {
		if v.bundled {
			return files.addToBundle(files.env.Disk(), epoch, data)
		}
		return files.write(epoch, data)
	}
	if v.traced {
		changes := encodeChanges(v.inbox, v.changes)
		var err error
		if epoch%spanLengths[len(spanLengths)-1] == 0 && files.ofChanges().holdsChanges(epoch, changes) {
			err = files.ofChanges().sync(epoch, v.bundled)
		} else {
			err = write(files.ofChanges(), changes)
		}
		if err != nil {
			return err
		}
	}
	return write(files, v.statuses)
}

func (h *heldVerdicts) get(epoch uint64) (verdicts epochVerdicts, held bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	verdicts, held = h.epochs[epoch]
	return verdicts, held
}

func (h *heldVerdicts) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.epochs)
}

// anyUpTo reports whether the verdicts of some epoch, or of an older one, have yet to be written.
func (h *heldVerdicts) anyUpTo(last uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for epoch := range h.epochs {
		if epoch <= last {
			return true
		}
	}
	return false
}

// release forgets an epoch, unless it now holds other verdicts than those that were written.
func (h *heldVerdicts) release(epoch uint64, written int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.epochs[epoch].version != written {
		return false
	}
	delete(h.epochs, epoch)
	return true
}

// keepEpoch has what is known of an epoch that has ended written, and does not wait for the disk.
func (p *process) keepEpoch(e epoch) {
	if !e.unknown && e.number > 0 {
		verdicts := e.outcome()
		verdicts.end = e.end.Root()
		p.keepVerdicts(e.number, verdicts)
	}
}

func (p *process) keepVerdicts(epoch uint64, verdicts epochVerdicts) {
	p.held.mu.Lock()
	defer p.held.mu.Unlock()
	_, queued := p.held.epochs[epoch]
	weight := min(1+(len(verdicts.statuses)+changeSize*len(verdicts.changes))/ordinaryEpoch, unwrittenEpochs/4*3)
	if !queued && !p.unwritten.Add(weight, func() { p.writeHeld(epoch) }) {
		p.log.Error("the disk has failed for so long that an epoch's verdicts will be forgotten", "epoch", epoch)
		return
	}
	if p.held.epochs == nil {
		p.held.epochs = map[uint64]epochVerdicts{}
	}
	verdicts.version = p.held.epochs[epoch].version + 1
	p.held.epochs[epoch] = verdicts
	if n := len(p.held.epochs); n > 1 && (!verdicts.bundled || n == unwrittenEpochs/2) {
		p.log.Warn("several epochs' verdicts are waiting for the disk", "epochs", len(p.held.epochs))
	}
}

// writeHeld tries until an epoch's verdicts are on the disk, or the daemon has stopped.
func (p *process) writeHeld(epoch uint64) {
	for warned := false; !p.held.abandoned.Load(); {
		verdicts, _ := p.held.get(epoch)
		err := verdicts.writeTo(p.verdicts, epoch)
		if err == nil && p.held.release(epoch, verdicts.version) {
			return
		}
		if err != nil && !warned {
			warned = true
			p.log.Warn("cannot write an epoch's verdicts, and will keep trying", "epoch", epoch, "error", err)
		}
		time.Sleep(min(p.blockTime(), lastWrites/3))
	}
}

// stopKeeping gives the disk a last chance to take what is held.
func (p *process) stopKeeping() {
	if !p.unwritten.Flush(lastWrites) {
		p.log.Error("stopping with verdicts that the disk has not taken")
	}
	p.held.abandoned.Store(true)
}

// pastVerdict finds a verdict of an epoch that the executor no longer has. It is 0 if there is no such message.
func (w watcher) pastVerdict(epoch uint64, end chain.StateRoot, message uint32) (byte, error) {
	verdicts, held := w.held.get(epoch)
	switch {
	case !held || verdicts.end != end:
		return w.verdicts.endingIn(end).remembering(w.sections).read(epoch, message)
	case int(message) >= len(verdicts.statuses):
		return 0, nil
	}
	return verdicts.statuses[message], nil
}

// pastChanges finds an account's changes in an epoch that the executor no longer has.
func (w watcher) pastChanges(epoch uint64, end chain.StateRoot, inbox chain.Hash, account chain.Account) ([]change, error) {
	if verdicts, held := w.held.get(epoch); held && verdicts.end == end && !otherInbox(verdicts.inbox, inbox) {
		return verdicts.changesOf(account), nil
	}
	return w.verdicts.endingIn(end).remembering(w.sections).ofChanges().readChanges(epoch, inbox, account)
}
