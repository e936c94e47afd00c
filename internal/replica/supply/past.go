package supply

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// past serves a validator that checks the epochs which it missed: their messages, and the first state if it has no later one.
//
// Any seat may ask, so a question costs nothing and waits for nothing. It is answered "lacking", and noted. One goroutine
// then reads the epochs that were asked for, one at a time and in turn. So seats can delay each other's checks, and nothing else.
type past struct {
	start        chain.StateRoot // of the first state
	first        firstState
	epochHeaders wait.Latest[[]parts.EpochHeader]  // These are of epochs that the ledger has pruned, newest first.
	inbox        atomic.Pointer[partstore.Inboxes] // It has one epoch, or a run of short ones.
	served       atomic.Bool                       // A part of that has been asked for of late.

	mu    sync.Mutex
	asked map[uint64]bool // These are recorded epochs, and 0 for the first state. See also ofEpochHeaders.
}

const (
	// An epoch's messages stay while they are being asked for, but no longer than heldBlocks if another's are wanted.
	heldBlocks = 10
	// pastRest is how many times as long as a block took to read the reader then rests.
	pastRest = 3
	// A run of epochs takes no more once it spans runBlocks. That is at most as many messages as one hourly epoch may hold.
	runBlocks = 512
	// mostAsked bounds what seats can have a replica remember.
	mostAsked = 1 << 14
	// ofEpochHeaders marks an epoch of which the epoch headers are asked for, and not the messages.
	ofEpochHeaders = 1 << 62
)

// ReadSeatsPart is ReadPart, and also serves the past. The public port does not, since a watcher reads the blocks themselves.
func (s *Service) ReadSeatsPart(id parts.ID) (packed []byte, ok bool) {
	packed, ok = s.ReadPart(id)
	if !ok {
		packed, ok = s.past.get(id, s.rolls())
	}
	if !ok {
		s.Applied.RLock()
		l := s.Applied.Ledger
		_, held := l.Epoch(id.Epoch)
		pruned := id.Kind == parts.OfEpochHeader && !held && id.Epoch < l.RecordedEpoch()
		old := id.Kind == parts.OfInbox && id.Epoch > 0 && id.Epoch < l.RecordedEpoch() || id == parts.IndexOf(s.past.start)
		s.Applied.RUnlock()
		if pruned {
			s.past.note(id.Epoch | ofEpochHeaders)
		} else if old {
			s.past.note(id.Epoch)
		}
	}
	return packed, ok
}

func (p *past) get(id parts.ID, byWeight bool) (packed []byte, ok bool) {
	if id.Kind == parts.OfEpochHeader {
		run, _ := p.epochHeaders.Get()
		run = runFrom(run, id)
		return parts.EncodeEpochHeaders(run[:min(len(run), parts.MostEpochHeaders)]), len(run) > 0
	}
	if id.Kind != parts.OfInbox {
		return p.first.get(id)
	}
	if held := p.inbox.Load(); held != nil {
		packed, ok = held.Get(id, byWeight)
	}
	if ok {
		p.served.Store(true)
	}
	return packed, ok
}

func (p *past) note(epoch uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asked == nil {
		p.asked = map[uint64]bool{}
	}
	if len(p.asked) < mostAsked {
		p.asked[epoch] = true
	}
}

// take returns the epoch whose turn comes after that of last, if any has been asked for.
func (p *past) take(last uint64) (epoch uint64, wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.asked, last) // It was asked for again while it was being read.
	if len(p.asked) == 0 {
		return 0, false
	}
	all := slices.Sorted(maps.Keys(p.asked))
	next, _ := slices.BinarySearch(all, last)
	return all[next%len(all)], true
}

// keepPast reads what seats have asked for.
func (s *Service) keepPast(ctx context.Context) error {
	const none = ^uint64(0)
	for last := none; wait.For(ctx, s.BlockTime/4); {
		var oldest uint64
		s.Applied.Look(func(l *ledger.Ledger) { oldest = s.Applied.OldestKeptEpoch(l) })
		if oldest > 1 {
			s.past.first.drop()
		}
		epoch, wanted := s.past.take(last)
		if !wanted {
			last = none
			continue
		}
		last = epoch
		switch {
		case max(epoch, 1) < oldest:
		case epoch&ofEpochHeaders != 0:
			s.lendEpochHeaders(ctx, epoch&^ofEpochHeaders)
		case epoch == 0:
			s.remakeFirstState(ctx)
		default:
			s.lendInbox(ctx, epoch)
		}
	}
	return nil
}

// remakeFirstState is needed only once, since the result is kept for as long as the first block.
func (s *Service) remakeFirstState(ctx context.Context) {
	if s.past.first.packed.Load() != nil {
		return
	}
	g, err := s.Genesis.Read(s.Chain)
	if err == nil {
		err = s.past.first.make(g)
	}
	if err != nil {
		s.Log.Warn("cannot make the first state for a validator that asks for it", "error", err)
		wait.For(ctx, heldBlocks*s.BlockTime)
	}
}

// lendInbox serves an epoch's messages for a while.
func (s *Service) lendInbox(ctx context.Context, epoch uint64) {
	read := s.pastEpoch(epoch)
	held, err := s.readInboxes(ctx, read)
	if err != nil {
		s.Log.Debug("cannot read an old inbox from the archive", "epoch", epoch, "error", err)
		return
	}
	s.past.inbox.Store(held)
	defer s.past.inbox.Store(nil)
	// A downloader asks again within a little over 100 ms, however quick the blocks are.
	quiet := max(s.BlockTime, 300*time.Millisecond)
	for blocks := 1; wait.For(ctx, quiet) && s.past.served.Swap(false); blocks++ {
		// A disk from before an accepted loss has caught up. A seat would refuse these messages and ask again, and so keep them here for ever.
		if s.pastEpoch(epoch).Inbox != read.Inbox {
			return
		}
		if _, others := s.past.take(epoch); others && blocks >= heldBlocks {
			return
		}
	}
}

// lendEpochHeaders serves the epoch headers from a pruned epoch's back, until others are asked for.
func (s *Service) lendEpochHeaders(ctx context.Context, epoch uint64) {
	var run []parts.EpochHeader
	began := time.Now()
	for ; epoch > 0 && len(run) < 16*parts.MostEpochHeaders; epoch-- {
		e, err := s.Applied.Epoch(epoch)
		if err != nil {
			break
		}
		run = append(run, parts.EpochHeader(e.Inputs()))
	}
	s.past.epochHeaders.Set(run)
	wait.For(ctx, max(pastRest*time.Since(began), 300*time.Millisecond))
}

// pastEpoch is zero if the archive cannot tell.
func (s *Service) pastEpoch(number uint64) ledger.Epoch {
	if e, err := s.Applied.Epoch(number); err == nil {
		return e
	}
	return ledger.Epoch{}
}

// readInboxes reads an epoch, and any short ones that follow it. One at a time, those would be lent more slowly than they are made.
func (s *Service) readInboxes(ctx context.Context, first ledger.Epoch) (*partstore.Inboxes, error) {
	var continuous bool
	s.Applied.Look(func(l *ledger.Ledger) { continuous = l.Constants().Continuous() })
	held := new(partstore.Inboxes)
	err := s.readInbox(ctx, first, held)
	for number := first.Number + 1; continuous && err == nil; number++ {
		e := s.pastEpoch(number)
		if e.RecordedAt == 0 || e.ClosedAt >= first.OpenedAt+runBlocks || s.readInbox(ctx, e, held) != nil {
			break
		}
	}
	return held, err
}

func (s *Service) readInbox(ctx context.Context, e ledger.Epoch, held *partstore.Inboxes) error {
	for height := e.OpenedAt; held.Len(e.Number) < e.Messages; height++ {
		began := time.Now()
		b, err := s.Applied.Archive.Block(height)
		if err != nil {
			return fmt.Errorf("reading block %d: %w", height, err)
		}
		if height > e.ClosedAt {
			return fmt.Errorf("its blocks up to %d lack some of its messages", e.ClosedAt)
		}
		held.Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
		if !wait.For(ctx, pastRest*time.Since(began)) {
			return ctx.Err()
		}
	}
	return nil
}
