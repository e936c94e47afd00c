package replica

import (
	"context"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/node"
)

// The pool bounds what waits at the leader; the lobby bounds the calls that
// wait at each replica for its answers. As in the pool, each class of sender
// has room that the others cannot take.

type class int

const (
	classSeat     class = iota // game moves from a seat
	classUser                  // a user move from an account
	classPublic                // game moves from an account with no seat
	classStranger              // anything from a key with no account, which costs nothing to make
	classes
)

// callCost stands for a waiting call's goroutine and buffers.
const callCost = 16 << 10

// seatReserve is a full lane's worth, which a seat has whatever the others hold.
const seatReserve = 10 << 20

// Rooms are in bytes. Once a class holds `shared`, only a sender with nothing
// waiting may enter, up to twice that.
var rooms = [classes]struct{ sender, shared int }{
	classSeat:     {sender: 32 << 20, shared: 512 << 20},
	classUser:     {sender: 4096 * (callCost + 512), shared: 1 << 16 * callCost},
	classPublic:   {sender: 16 << 20, shared: 64 << 20},
	classStranger: {sender: 16 << 20, shared: 64 << 20},
}

type visitor struct {
	class  class
	sender chain.Key
}

type lobby struct {
	mu       sync.Mutex
	bySender map[visitor]int
	byClass  [classes]int
	moves    int

	stay       context.Context // ends when those who are waiting must give up
	dismissAll context.CancelFunc
}

func newLobby() *lobby {
	l := &lobby{bySender: map[visitor]int{}}
	l.stay, l.dismissAll = context.WithCancel(context.Background())
	return l
}

// enter makes room for a call, if there is any. The context that it returns
// also ends if the call is dismissed.
func (l *lobby) enter(ctx context.Context, v visitor, size, moves int) (_ context.Context, leave func(), ok bool) {
	cost, room := callCost+size, rooms[v.class]
	l.mu.Lock()
	defer l.mu.Unlock()
	mine, all := l.bySender[v], l.byClass[v.class]
	switch {
	case mine+cost > room.sender:
		return nil, nil, false
	case v.class == classSeat && mine+cost <= seatReserve:
	case all >= 2*room.shared, all >= room.shared && mine > 0:
		return nil, nil, false
	}
	l.count(v, cost, moves)
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.stay, cancel)
	return ctx, func() {
		stop()
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.count(v, -cost, -moves)
	}, true
}

func (l *lobby) count(v visitor, cost, moves int) {
	l.moves += moves
	l.byClass[v.class] += cost
	if l.bySender[v] += cost; l.bySender[v] == 0 {
		delete(l.bySender, v)
	}
}

// dismiss ends the calls that are waiting.
func (l *lobby) dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dismissAll()
	l.stay, l.dismissAll = context.WithCancel(context.Background())
}

func (l *lobby) waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.moves
}

// porch bounds the envelopes that have been read, and wait for their signatures
// to be checked. Nothing is known of their senders yet but where they call from.
type porch struct{ byConnection, byHost node.Quota }

func newPorch() *porch {
	const reserve = 2 * chain.MaxEnvelopeSize // a full lane
	return &porch{
		byConnection: node.Quota{Shared: 64 << 20, Reserve: reserve, Most: 256 << 20},
		byHost:       node.Quota{Reserve: reserve, Most: 512 << 20},
	}
}

func (p *porch) enter(caller string, size int) (leave func(), ok bool) {
	if size <= callCost {
		return func() {}, true // maxInLine bounds these
	}
	if leave, ok = p.byConnection.Take(caller, size); ok {
		return leave, true
	}
	return p.byHost.Take(node.Host(caller), size)
}
