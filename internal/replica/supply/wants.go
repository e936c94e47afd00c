package supply

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A seat may reach only one replica, and may have lost its disk. So every replica fetches from its peers whatever it lacks of the states
// and inboxes that the leader's head names, and holds that in memory. It does so once, and whether or not a seat asks. So no seat
// can make it fetch more, and it does not matter why its own ledger or disk is of no use.

// namedStates lists the recorded state, the target if that is newer, and last the older ones that are kept, which no seat may have any more.
// Every replica makes the genesis's itself.
func namedStates(head seatwire.Summary) (states []partstore.State) {
	recorded := head.Standing.RecordedEpoch()
	if recorded > 0 {
		states = append(states, partstore.State{Epoch: recorded, Root: head.Standing.State, Recorded: true})
	}
	if t := head.Settlement; t.Target > recorded {
		states = append(states, partstore.State{Epoch: t.Target, Root: t.TargetEnd})
	}
	for _, old := range append([]seatwire.Previous{head.Settlement.Previous}, head.Settlement.Between...) {
		if 0 < old.Back && old.Back < recorded {
			states = append(states, partstore.State{Epoch: recorded - old.Back, Root: old.Root})
		}
	}
	return states
}

// namedInboxes has the inboxes that a head and some of its epoch headers name. Any may be empty.
func namedInboxes(head seatwire.Summary, epochHeaders []parts.EpochHeader) map[uint64]chain.Inbox {
	named := map[uint64]chain.Inbox{}
	for _, a := range epochHeaders {
		named[a.Inbox.Epoch] = a.Inbox
	}
	for _, e := range head.Settlement.Pending {
		named[e.Inbox.Epoch] = e.Inbox
	}
	for _, inbox := range []chain.Inbox{head.Recorded.Inbox, head.Settlement.Latest.Inbox, head.Standing.Open} {
		named[inbox.Epoch] = inbox
	}
	return named
}

// keepWanting follows the head. Each inbox that is lacking has a goroutine of its own, so that one which no peer has holds up no other.
func (s *Service) keepWanting(ctx context.Context) error {
	type copying struct {
		wanted wait.Latest[chain.Inbox]
		stop   context.CancelFunc
	}
	copiers := map[uint64]*copying{}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { s.keepEpochHeadersCopied(ctx) })
	fetching.Go(func() { s.keepTermsCopied(ctx) })
	for {
		head, heard := s.Heads.Followed()
		epochHeaders, learnt := s.epochHeaders.Get()
		if head.Live {
			s.headRolls.Store(head.Settlement.Voting) // The two came with one edition.
			s.store.Name(namedStates(head.Summary))
			named := namedInboxes(head.Summary, epochHeaders)
			// The open epoch's copier stays, since its messages often come a moment after the head.
			maps.DeleteFunc(named, func(epoch uint64, inbox chain.Inbox) bool {
				return epoch != head.Standing.Open.Epoch && s.Applied.Inboxes.Has(inbox)
			})
			for epoch, c := range copiers {
				if _, wanted := named[epoch]; !wanted {
					c.stop()
					delete(copiers, epoch)
				}
			}
			s.copies.Retain(slices.Collect(maps.Keys(named))...)
			for epoch, inbox := range named {
				if copiers[epoch] == nil {
					ctx, stop := context.WithCancel(ctx)
					c := &copying{stop: stop}
					copiers[epoch] = c
					fetching.Go(func() { s.keepInboxCopied(ctx, &c.wanted) })
				}
				copiers[epoch].wanted.Set(inbox)
			}
		}
		select {
		case <-heard:
		case <-learnt:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) keepInboxCopied(ctx context.Context, wanted *wait.Latest[chain.Inbox]) {
	for ctx.Err() == nil {
		want, next := wanted.Get()
		if s.needsCopy(ctx, want) {
			s.copyInbox(ctx, want, wanted)
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// needsCopy gives the replica's own ledger a moment, unless that was behind already, since a head often comes just before its block.
func (s *Service) needsCopy(ctx context.Context, want chain.Inbox) bool {
	own := func() bool { return want.Messages == 0 || s.Applied.Inboxes.Has(want) }
	copied, begun := s.copies.Has(want)
	if !own() && !begun {
		wait.For(ctx, seatwire.TimingOf(s.BlockTime).Head)
	}
	if own() {
		s.copies.Drop(want.Epoch)
		return false
	}
	return !copied
}

// copyInbox returns once the copy has the messages. It gives up if none has come for a while and other messages are wanted by then.
func (s *Service) copyInbox(ctx context.Context, want chain.Inbox, wanted *wait.Latest[chain.Inbox]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress := make(chan struct{}, 1)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			select {
			case <-progress:
			case <-ctx.Done():
			case <-time.After(PeerPatience):
				if now, _ := wanted.Get(); now != want || s.Applied.Inboxes.Has(want) {
					return
				}
			}
		}
	}()
	have := s.copies.Begin(want.Epoch, &s.Applied.Inboxes)
	next := have.Messages
	extend := func(messages []chain.Hash) error {
		s.copies.Extend(want.Epoch, next, messages)
		next += uint32(len(messages))
		wait.Wake(progress)
		return nil
	}
	// The replica's disk may be from before an accepted loss, and have other messages under the same numbers.
	if err := s.Downloader.RestOfInbox(ctx, want, have, extend); errors.Is(err, partclient.ErrOtherMessages) {
		s.copies.Empty(want.Epoch)
		next = 0
		_ = s.Downloader.Inbox(ctx, want, 0, extend) // It fails only when ctx ends.
	}
}
