package sparring

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Show sends an offer on a seat's first connection, and returns the reply. The vote is zero if the seat passes.
func (l *Ledger) Show(ctx context.Context, owner chain.Key, o seatwire.Offer) (vote chain.Tally, pages []chain.PayPage, _ error) {
	l.mu.Lock()
	lines := slices.DeleteFunc(slices.Clone(l.lines), func(n *line) bool { return n.seat != owner })
	l.mu.Unlock()
	if len(lines) == 0 {
		return vote, nil, errors.New("the seat is not connected")
	}
	for n, asks := lines[0], lines[0].asks; ; {
		select {
		case asks <- o:
			asks = nil
		case reply := <-n.replies:
			move := chain.ReadMove(wire.NewReader(reply))
			page, more := move.(chain.PayPage)
			if vote, _ = move.(chain.Tally); !more {
				return vote, pages, nil
			}
			pages = append(pages, page)
		case <-n.closed:
			return vote, nil, errors.New("the seat has hung up")
		case <-ctx.Done():
			return vote, nil, ctx.Err()
		}
	}
}

// ShowEverywhere sends an offer on every connection, and waits for nothing. It may be called a few times, but not beside Show.
func (l *Ledger) ShowEverywhere(o seatwire.Offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.lines {
		go func() {
			select {
			case n.asks <- o:
			case <-n.closed:
			}
		}()
	}
}
