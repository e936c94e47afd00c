package client

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"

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
	return Try{Since: o.Expiry - min(o.Expiry, c.GetMoveLifetime()), Cursor: o.Cursor}
}

// RetryingSince is Retrying for a payment that may have been saved in any block from a height on.
func (o Order) RetryingSince(height uint64, c *api.Constants) Order {
	return o.Retrying(Order{Expiry: min(o.Expiry, height+c.GetMoveLifetime())})
}

// Memory decides whether a payment that the ledger does not have was never made, or may have been forgotten. It is safe for concurrent use.
type Memory struct {
	client *Client
	status *api.StatusResponse

	mu     sync.Mutex
	undone map[string]*UndoneError // It has each cursor that has been asked about, with nil if that stands.
}

// Memory is the ledger's, as of a status.
func (c *Client) Memory(status *api.StatusResponse) *Memory {
	return &Memory{client: c, status: status, undone: map[string]*UndoneError{}}
}

// Since is the first block of the ledger, as it is now, that may hold a try's payment. If a restore has undone the try, another
// machine may have made the payment again in any block after the last that survived, and the try's own order is void.
//
// The error is chain.ReferenceForgotten if the ledger may forget that block before an order that is prepared now has expired.
func (m *Memory) Since(ctx context.Context, try Try) (since uint64, undone bool, _ error) {
	lost, err := m.undoing(ctx, try)
	if err != nil {
		return 0, false, err
	}
	since, undone = try.Since, lost != nil
	if undone {
		since = min(since, max(lost.Height, lost.notBefore))
	}
	s, lifetime := m.status, m.status.Constants.GetMoveLifetime()
	recent := s.Height < since+min(lifetime, s.ReferenceBlocks) // The try's own order may still be sent.
	if !recent && s.Height+1+lifetime/2 > since+s.ReferenceBlocks {
		return since, undone, chain.ReferenceForgotten
	}
	return since, undone, nil
}

// undoing is nil unless a restore has undone a try.
func (m *Memory) undoing(ctx context.Context, try Try) (lost *UndoneError, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	cursor := cmp.Or(try.Cursor, strconv.FormatUint(try.Since, 10))
	lost, asked := m.undone[cursor]
	if asked || m.status.Cursor == "" || m.status.Cursor == cursor { // A replica that gives no cursor takes none.
		return lost, nil
	}
	_, err := m.client.History(ctx, cursor)
	switch {
	case err == nil, errors.As(err, &lost):
	case errors.Is(err, ErrPruned): // It is too old by its height alone.
	case try.Cursor == "" && try.Since > m.status.Height: // The ledger has no such block, and cannot say where it lost it.
		lost = new(UndoneError)
	default:
		return nil, err
	}
	m.undone[cursor] = lost
	return lost, nil
}
