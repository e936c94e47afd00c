package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// Ledger is the ledger as a validator needs it: its replicas over the network,
// or its bare rules in a test or a benchmark. A call waits until it is answered
// or its context ends, and no answer is older than one before it.
type Ledger interface {
	// Survey describes the ledger as it is now.
	Survey(ctx context.Context) (Survey, error)
	// Follow yields the blocks from a height on. Their entries may be left out.
	Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error]
	// Switch sends queries through another replica, those that are waiting too.
	Switch()
	// Height is the highest block that is known to be committed.
	Height() uint64

	// Confirmed is the number of the last confirmed epoch, or 0.
	Confirmed(ctx context.Context) (uint64, error)
	// Decided describes a confirmed epoch.
	Decided(ctx context.Context, epoch uint64) (chain.Close, chain.Confirmation, error)
	// Inbox returns some of an epoch's messages from the first'th on, and at
	// least one if there is one.
	Inbox(ctx context.Context, epoch uint64, first uint32) ([]chain.Message, error)
}

// Survey is all that a validator must know to follow from Height + 1 on.
type Survey struct {
	Chain  chain.ID
	Height uint64
	Open   uint64      // the epoch whose inbox is open
	Game   *game.Game  // the caller's own copy, or nil
	Close  chain.Close // of the game's epoch

	// These two may be as of a later height.
	Messages uint32              // in the open inbox
	Unpaid   map[uint64][]uint32 // pages, by confirmed epoch
}

// replicas is the Ledger behind a client, which does the failing over.
type replicas struct{ *client.Client }

// doors is the Ledger of a validator with a key. Its queries go to the seats'
// ports too, and its blocks come from the leader, on the connection of its moves.
type doors struct {
	replicas
	seat *seat.Client
}

func (d doors) Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error] {
	return d.seat.Follow(ctx, from)
}

func (d doors) Height() uint64 { return max(d.replicas.Height(), d.seat.Height()) }

func (r replicas) Survey(ctx context.Context) (Survey, error) {
	for {
		s, ok, err := r.survey(ctx)
		if ok || err != nil {
			return s, err
		}
	}
}

// survey reports false if an epoch closed or was confirmed between its calls.
func (r replicas) survey(ctx context.Context) (s Survey, ok bool, err error) {
	before, err := r.Status(ctx)
	if err != nil {
		return s, false, err
	}
	graph, err := r.GameGraph(ctx)
	if err != nil {
		return s, false, err
	}
	status, err := r.Status(ctx)
	if err != nil || status.OpenEpoch != before.OpenEpoch || status.ConfirmedEpoch != before.ConfirmedEpoch {
		return s, false, err
	}
	s = Survey{Height: graph.Height, Open: status.OpenEpoch, Unpaid: map[uint64][]uint32{}}
	for _, number := range append(status.UnpaidEpochs, s.Open) {
		answer, err := r.Epoch(ctx, number)
		if err != nil {
			return s, false, err
		}
		if number == s.Open {
			s.Messages = answer.Epoch.GetMessages()
		} else {
			s.Unpaid[number] = answer.Epoch.GetUnpaidPages()
		}
	}
	if graph.Game != nil {
		answer, err := r.Epoch(ctx, graph.Game.Epoch)
		if err != nil {
			return s, false, err
		}
		var unreadable error
		s.Game, unreadable = game.ReadMirror(graph.Game.Graph)
		s.Close, err = answer.Epoch.Close()
		if err := errors.Join(err, unreadable); err != nil {
			return s, false, err
		}
	}
	return s, true, s.Chain.UnmarshalText([]byte(status.Chain))
}

func (r replicas) Follow(ctx context.Context, from uint64) iter.Seq2[*chain.Block, error] {
	return r.Client.Follow(ctx, from, client.GameOnly())
}

func (r replicas) Confirmed(ctx context.Context) (uint64, error) {
	status, err := r.Status(ctx)
	return status.GetConfirmedEpoch(), err
}

func (r replicas) Decided(ctx context.Context, epoch uint64) (chain.Close, chain.Confirmation, error) {
	answer, err := r.Epoch(ctx, epoch)
	if err != nil {
		return chain.Close{}, chain.Confirmation{}, err
	}
	if answer.Epoch.GetConfirmed() == 0 {
		return chain.Close{}, chain.Confirmation{}, fmt.Errorf("epoch %d is not confirmed", epoch)
	}
	closed, closeErr := answer.Epoch.Close()
	confirmation, err := answer.Epoch.Confirmation()
	return closed, confirmation, errors.Join(closeErr, err)
}

// inboxPage is how many messages are asked for in one call.
const inboxPage = api.MaxInboxMessages

// Inbox spreads a long inbox over all the replicas. It can be larger than the
// state, and while every seat downloads, each replica gives this one only a share.
func (r replicas) Inbox(ctx context.Context, epoch uint64, first uint32) ([]chain.Message, error) {
	answer, err := r.Client.Inbox(ctx, epoch, first, inboxPage)
	if err != nil || answer.Total <= first {
		return nil, err
	}
	messages := make([]chain.Message, answer.Total-first)
	if err := copyPage(messages, answer); err != nil {
		return nil, err
	}
	var pages atomic.Uint32 // the last that has been asked for
	downloads, ctx := errgroup.WithContext(ctx)
	for i := range min(r.Len(), (len(messages)-1)/inboxPage) {
		downloads.Go(func() error {
			for replica := r.Fork(i); ; {
				at := pages.Add(1) * inboxPage
				if int(at) >= len(messages) {
					return nil
				}
				answer, err := replica.Inbox(ctx, epoch, first+at, inboxPage)
				if err := cmp.Or(err, copyPage(messages[at:], answer)); err != nil {
					return err
				}
			}
		})
	}
	return messages, downloads.Wait()
}

// copyPage fills a page at the start of into, or all of it if it is shorter.
func copyPage(into []chain.Message, answer *api.InboxResponse) error {
	into = into[:min(len(into), inboxPage)]
	if len(answer.GetMessages()) < len(into) {
		return fmt.Errorf("a replica gave %d messages of an inbox, and should have given %d", len(answer.GetMessages()), len(into))
	}
	for i := range into {
		into[i] = answer.Messages[i].Chain()
	}
	return nil
}

// readInbox returns an epoch's messages from the first'th up to the end'th.
func readInbox(ctx context.Context, l Ledger, epoch uint64, first, end uint32) ([]chain.Hash, error) {
	all := make([]chain.Hash, 0, end-first)
	for next := first; next < end; next = first + uint32(len(all)) {
		messages, err := l.Inbox(ctx, epoch, next)
		if err != nil {
			return nil, err
		}
		if len(messages) == 0 {
			return nil, fmt.Errorf("epoch %d has %d messages, but the ledger gave only %d", epoch, end, next)
		}
		all = append(all, chunks(messages[:min(len(messages), int(end-next))])...)
	}
	return all, nil
}
