package watcher

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// An operator can restore the ledger from a backup, which undoes its last blocks. If the new ledger is higher than
// the old, its next block does not follow the session's last, and that ends the session. This file has the other cases.

var errRestored = errors.New("the ledger has gone back, as after a restore from a backup")

// awaitRestore returns errRestored once the ledger is lower than it was, or nil when ctx ends. The session itself would only wait,
// since its client refuses such answers. A replica answers a call only once it has every block that was committed before the call
// began. So neither one that lags, nor anyone who delays answers, can give a lower height than one that was seen before asking.
func (p *process) awaitRestore(ctx context.Context) error {
	asker := p.ledger.Fork(0)
	for last := uint64(0); wait.For(ctx, max(p.blockTime(), restartPause)); {
		seen := p.ledger.Height()
		if seen < last { // Another call has met the restore first, and the client has gone back.
			return fmt.Errorf("%w: from block %d to %d", errRestored, last, seen)
		}
		if seen != last {
			last = seen // While blocks come, there is nothing to ask.
			continue
		}
		asker.Forget()
		status, err := asker.Status(ctx)
		if err == nil && status.Height < seen {
			return fmt.Errorf("%w: from block %d to %d", errRestored, seen, status.Height)
		}
	}
	return nil
}

// awaitOtherBlock returns errRestored once the ledger has another block in place of b, or nil when
// ctx ends. Nobody has the parts that an undone block names, so a download of those would never end.
func (p *process) awaitOtherBlock(ctx context.Context, b *chain.Block) error {
	const pause = 5 * time.Second
	for wait.For(ctx, pause) {
		for now, err := range p.ledger.Follow(ctx, b.Height, client.GameOnly()) {
			if err == nil && now.Hash() != b.Hash() {
				return fmt.Errorf("%w: block %d is another now", errRestored, b.Height)
			}
			break
		}
	}
	return nil
}

// checkBlock returns nil if the ledger has a block of some hash at a height, and errRestored if it has another.
func (p *process) checkBlock(ctx context.Context, ledger *client.Client, height uint64, hash string) error {
	ctx, cancel := context.WithTimeout(ctx, p.prunedPatience())
	defer cancel()
	for b, err := range ledger.Follow(ctx, height, client.GameOnly()) {
		if err == nil && b.Hash().String() != hash {
			return errRestored
		}
		return err
	}
	return ctx.Err() // Follow yields a block or an error, so this is never reached.
}

// prunedPatience is enough to learn that something is pruned. The client waits one block time, and then two for each of two
// replicas that hang. With quick blocks it asks them more often, but is done within twice feedPatience.
func (p *process) prunedPatience() time.Duration { return 2*feedPatience + 6*p.blockTime() }

// trail is the hashes of the last blocks that a session has executed. It is only appended to, so a copy stays true.
type trail struct {
	height uint64 // This is of the last.
	hashes []chain.Hash
}

// trailBlocks is far more than a watcher executes while one call waits.
const trailBlocks = 256

// to returns the trail up to a block, which is its last or the next.
func (t trail) to(height uint64, hash chain.Hash) trail {
	if height == t.height {
		return t
	}
	return trail{height, append(t.hashes[max(len(t.hashes)-trailBlocks, 0):], hash)}
}

// passes reports whether the ledger's newest block is one of the trail's, so that no restore has undone any up to there.
func (t trail) passes(head ledgerHead) bool {
	back := t.height - head.height
	return head.height <= t.height && back < uint64(len(t.hashes)) && t.hashes[uint64(len(t.hashes))-1-back].String() == head.hash
}

// lookup is the last question of whether the ledger still has some block.
type lookup struct {
	turn  chan struct{} // Whoever holds its one place may ask, and may use the other fields.
	asked time.Time
	found chain.Hash
}

// stillStands reports whether the blocks of a view were the ledger's at some time after its head was asked for. A watcher that
// is far behind hears no silence when the ledger is restored, since it goes on executing the blocks that wait in its socket.
func (w watcher) stillStands(ctx context.Context, v view, head ledgerHead) bool {
	ctx, cancel := context.WithTimeout(ctx, w.callPatience())
	defer cancel()
	if v.height > head.height {
		head, _ = w.fresh.head(ctx) // A block has come since the last question. If this one fails, the head stays too low.
	}
	if v.height >= head.height {
		return v.hash.String() == head.hash
	}
	// Mostly it is about to execute the newest block, which shows that with no question.
	brief, stop := context.WithTimeout(ctx, askPause)
	defer stop()
	// Views that share their ends are of one session, so the later follows from the earlier.
	caughtUp := func(next view) bool { return next.ends == v.ends && next.trail.passes(head) }
	if w.view.Await(brief, caughtUp) == nil {
		return true
	}
	l := w.lookup
	err := wait.Holding(ctx, l.turn, func() error {
		if l.found != v.hash || l.asked.Before(head.asked) {
			l.asked, l.found = time.Now(), w.hashAt(ctx, v.height)
		}
		if l.found != v.hash {
			return errRestored
		}
		return nil
	})
	return err == nil || caughtUp(w.current())
}

// hashAt is the hash of one of the ledger's blocks, or zero if no replica gives it.
func (w watcher) hashAt(ctx context.Context, height uint64) chain.Hash {
	b, err := w.blockAt(ctx, height)
	if err != nil {
		return chain.Hash{}
	}
	return b.Hash()
}

func (w watcher) blockAt(ctx context.Context, height uint64) (*chain.Block, error) {
	for b, err := range w.feeds.Follow(ctx, height, client.GameOnly()) {
		return b, err
	}
	return nil, ctx.Err() // Follow yields a block or an error, so this is never reached.
}

// ends is what a session has lately learned of past epochs, by their numbers. It is safe for concurrent use.
type ends struct {
	roots   *lru.Cache[uint64, chain.StateRoot]
	closes  *lru.Cache[uint64, uint64] // These are heights.
	floors  *lru.Cache[uint64, uint64] // These are epochs, by the heights at which feeds have begun.
	inboxes *lru.Cache[uint64, chain.Hash]
	times   *lru.Cache[uint64, int64]  // These are of blocks, by their heights.
	apps    *lru.Cache[uint64, string] // These are ids, by the applications' numbers.
	assets  atomic.Pointer[listedAssets]
}

func newEnds() *ends {
	const size = 1 << 15 // Only a size below 1 is refused.
	roots, _ := lru.New[uint64, chain.StateRoot](size)
	closes, _ := lru.New[uint64, uint64](size)
	floors, _ := lru.New[uint64, uint64](size)
	inboxes, _ := lru.New[uint64, chain.Hash](size)
	times, _ := lru.New[uint64, int64](size)
	apps, _ := lru.New[uint64, string](size)
	return &ends{roots: roots, closes: closes, floors: floors, inboxes: inboxes, times: times, apps: apps}
}

// noteInbox takes what the ledger has said of a closed epoch.
func (e *ends) noteInbox(said *api.Epoch) (root chain.Hash) {
	if root.UnmarshalText([]byte(said.GetInbox())) == nil {
		e.inboxes.Add(said.Number, root)
	}
	return root
}

// endOf returns the root of the state in which a past epoch ended on the ledger as it is now. Verdicts on the
// disk count only if they are of that state.
func (w watcher) endOf(ctx context.Context, v view, epoch uint64) (end chain.StateRoot, err error) {
	if known, ok := v.ends.roots.Get(epoch); ok {
		return known, nil
	}
	said, err := w.lookUpEpoch(ctx, epoch)
	if err == nil {
		v.ends.noteInbox(said)
		err = end.UnmarshalText([]byte(said.GetEnd()))
	} else if errors.Is(err, client.ErrPruned) {
		end, err = w.prunedEnd(v, epoch, err)
	}
	if err != nil {
		return end, fmt.Errorf("looking up epoch %d: %w", epoch, err)
	}
	v.ends.roots.Add(epoch, end)
	return end, nil
}

func prunedByAll(err error) bool {
	return errors.Is(err, client.ErrPruned) && !errors.Is(err, client.ErrUnheard)
}

// errUnplaced answers a call for which endOf has failed. It has a final code if the ledger will never give that end again.
func errUnplaced(final connect.Code, epoch uint64, cause error) error {
	if !prunedByAll(cause) {
		return errBusy()
	}
	return connect.NewError(final, fmt.Errorf("the replicas have pruned epoch %d, so it cannot tell whether its files are of the ledger's history", epoch))
}

// lookUpEpoch asks the ledger about an epoch, for a call.
func (w watcher) lookUpEpoch(ctx context.Context, epoch uint64) (said *api.Epoch, err error) {
	err = daemon.Aside(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, feedPatience)
		defer cancel()
		answer, err := w.feeds.Epoch(ctx, epoch)
		if err == nil {
			said = answer.Epoch
		}
		return err
	})
	return said, err
}
