package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Try is what a caller has kept of an earlier try of a payment.
type Try struct {
	// Since is the first block in which it may have been saved.
	Since uint64
	// Cursor is that of the ledger's status at the time, and says which history Since is of. It is empty if that was not kept.
	Cursor string
}

// Try is what the order says of itself on a chain with some constants.
func (o Order) Try(c *api.Constants) Try {
	since := o.Expiry - min(o.Expiry, c.GetMoveLifetime())
	if timeOf(o.Cursor) > 0 { // It may be an earlier try's.
		since = min(since, api.PositionOf(o.Cursor).Height)
	}
	return Try{Since: since, Cursor: o.Cursor}
}

// RetryingSince is Retrying for a payment that may have been saved in any block from a height on.
func (o Order) RetryingSince(height uint64, c *api.Constants) Order {
	return o.Spanning(Order{Expiry: min(o.Expiry, height+c.GetMoveLifetime())})
}

// spanRestore has a named order span every block since the restore that lost its payment's first try, if one did. Another
// machine may have made the payment in any of those, and the expiries of a lost history say nothing of how long ago that was.
func (c *Client) spanRestore(ctx context.Context, o Order, status *api.StatusResponse) (Order, error) {
	constants, span := status.Constants.Chain(), o.Conditions.RetrySpan
	// The ledger forgets nothing within a move's lifetime, so a first try that is younger costs no question.
	lifetime := constants.MoveLifetime * uint64(time.Duration(constants.BlockTime).Milliseconds())
	young := timeOf(o.Cursor) == 0 || timeOf(status.Cursor) <= timeOf(o.Cursor)+lifetime
	if o.Reference.IsZero() || span == 0 && young {
		return o, nil
	}
	try := o.Try(status.Constants)
	try.Since -= min(try.Since, span)
	p, err := c.Memory(status).place(ctx, try)
	if err != nil || p.Standing == api.Stands {
		return o, err
	}
	return o.RetryingSince(p.shared, status.Constants), nil
}

// Memory decides whether a payment that the ledger does not have was never made, or may have been forgotten. It is safe for concurrent use.
type Memory struct {
	client *Client
	status *api.StatusResponse

	mu     sync.Mutex
	placed map[string]placing // It has each cursor that has been asked about.
}

// placing says whether a try is of the ledger's history. If it may not be, the two are the same only up to a height.
type placing struct {
	api.Standing
	shared uint64
}

// ErrUnplaced comes with chain.ReferenceForgotten if a try may be young, but does not say which history it is of.
var ErrUnplaced = errors.New("the earlier try has a height and no cursor, and most replicas have been down since before that height, so its age cannot be told")

// Memory is the ledger's, as of a status.
func (c *Client) Memory(status *api.StatusResponse) *Memory {
	return &Memory{client: c, status: status, placed: map[string]placing{}}
}

// Since is the first block of the ledger, as it is now, that may hold a try's payment. If a restore has undone the try, another
// machine may have made the payment again in any block after the last that survived, and the try's own order is void.
// A try that has no cursor may be of any history, so it counts from the first outage of a majority, if that came before it.
//
// The error is chain.ReferenceForgotten if the ledger may forget that block before an order that is prepared now has expired.
func (m *Memory) Since(ctx context.Context, try Try) (since uint64, undone bool, _ error) {
	p, err := m.place(ctx, try)
	if err != nil {
		return 0, false, err
	}
	since, undone = try.Since, p.Standing == api.Lost
	if p.Standing != api.Stands {
		since = min(since, p.shared)
	}
	s, lifetime := m.status, m.status.Constants.GetMoveLifetime()
	recent := s.Height < since+min(lifetime, s.ReferenceBlocks) // The try's own order may still be sent.
	if !recent && s.Height+1+lifetime/2 > since+s.ReferenceBlocks {
		if p.Standing == api.Unknown {
			return since, undone, fmt.Errorf("%w: %w", ErrUnplaced, chain.ReferenceForgotten)
		}
		return since, undone, chain.ReferenceForgotten
	}
	return since, undone, nil
}

func (m *Memory) place(ctx context.Context, try Try) (placing, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	cursor := cmp.Or(try.Cursor, strconv.FormatUint(try.Since, 10))
	if p, asked := m.placed[cursor]; asked {
		return p, nil
	}
	p := placing{Standing: api.Stands}
	if m.status.Cursor == "" || m.status.Cursor == cursor { // A status that has no cursor was not a replica's.
		return p, nil
	}
	_, err := m.client.History(ctx, cursor)
	switch undone, unplaced := api.UndoneIn(err), api.UnplacedIn(err); {
	case err == nil, errors.Is(err, ErrPruned): // One that is pruned is too old by its height alone.
	case undone != nil:
		p = placing{api.Lost, undone.Height}
	case try.Cursor == "" && try.Since > m.status.Height: // The ledger has no such block, so it has lost it.
		p = placing{api.Lost, unplaced.GetHeight()}
	case unplaced != nil:
		p = placing{api.Unknown, unplaced.Height}
	default:
		return p, err
	}
	m.placed[cursor] = p
	return p, nil
}
