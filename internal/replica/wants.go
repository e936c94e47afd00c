package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A seat may reach only one replica, and may have lost its disk. So every replica fetches from its peers whatever it lacks of the states
// and inboxes that the leader's head names, and holds that in memory. It does so once, and whether or not a seat asks. So no seat
// can make it fetch more, and it does not matter why its own ledger or disk is of no use.

// namedStates lists the recorded state, unless every replica makes that from the genesis, and the confirmed one if that is newer.
func namedStates(s chain.Standing) (states []partstore.State) {
	if epoch := s.RecordedEpoch(); epoch > 0 {
		states = append(states, partstore.State{Epoch: epoch, Root: s.State, Recorded: true})
	}
	if s.End != (chain.StateRoot{}) {
		states = append(states, partstore.State{Epoch: s.Closed.Epoch, Root: s.End})
	}
	return states
}

// namedInboxes lists the inboxes of the recorded, the closed and the open epoch. Any may be empty.
func namedInboxes(s seatwire.Summary) [3]chain.Inbox {
	return [3]chain.Inbox{s.Recorded.Inbox, s.Standing.Closed, s.Standing.Open}
}

// keepWanting follows the head. Each inbox has a goroutine of its own, so that one which no peer has holds up no other.
func (r *Replica) keepWanting(ctx context.Context) error {
	var wanted [3]wait.Latest[chain.Inbox]
	var fetching sync.WaitGroup
	defer fetching.Wait()
	for i := range wanted {
		fetching.Go(func() { r.keepInboxCopied(ctx, &wanted[i]) })
	}
	for {
		head, heard := r.heads.followed()
		if head.live {
			r.kept.store.Name(namedStates(head.Standing))
			inboxes := namedInboxes(head.Summary)
			r.copies.Retain(inboxes[0].Epoch, inboxes[1].Epoch, inboxes[2].Epoch)
			for i, inbox := range inboxes {
				wanted[i].Set(inbox)
			}
		}
		select {
		case <-heard:
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *Replica) keepInboxCopied(ctx context.Context, wanted *wait.Latest[chain.Inbox]) {
	for ctx.Err() == nil {
		want, next := wanted.Get()
		if r.needsCopy(ctx, want) {
			r.copyInbox(ctx, want, wanted)
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// needsCopy gives the replica's own ledger a moment, unless that was behind already, since a head often comes just before its block.
func (r *Replica) needsCopy(ctx context.Context, want chain.Inbox) bool {
	own := func() bool { return want.Messages == 0 || r.applied.inboxes.Has(want) }
	copied, begun := r.copies.Has(want)
	if !own() && !begun {
		wait.For(ctx, seatwire.TimingOf(r.blockTime).Head)
	}
	if own() {
		r.copies.Drop(want.Epoch)
		return false
	}
	return !copied
}

// copyInbox returns once the copy has the messages. It gives up if none has come for a while and other messages are wanted by then.
func (r *Replica) copyInbox(ctx context.Context, want chain.Inbox, wanted *wait.Latest[chain.Inbox]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress := make(chan struct{}, 1)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			select {
			case <-progress:
			case <-ctx.Done():
			case <-time.After(peerPatience):
				if now, _ := wanted.Get(); now != want || r.applied.inboxes.Has(want) {
					return
				}
			}
		}
	}()
	have := r.copies.Begin(want.Epoch, &r.applied.inboxes)
	next := have.Messages
	extend := func(messages []chain.Hash) error {
		r.copies.Extend(want.Epoch, next, messages)
		next += uint32(len(messages))
		wait.Wake(progress)
		return nil
	}
	// The replica's disk may be from before an accepted loss, and have other messages under the same numbers.
	if err := r.kept.parts.RestOfInbox(ctx, want, have, extend); errors.Is(err, partclient.ErrOtherMessages) {
		r.copies.Empty(want.Epoch)
		next = 0
		_ = r.kept.parts.Inbox(ctx, want, 0, extend) // It fails only when ctx ends.
	}
}
