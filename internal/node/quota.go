package node

import (
	"context"
	"net"
	"sync"

	"connectrpc.com/connect"
)

// Quota bounds something that a call holds for as long as its caller likes. If
// it went only to whoever came first, one stranger could take it all and keep it.
// So once Shared is gone, each holder may still have Reserve, up to Most in all.
type Quota struct {
	Shared, Reserve, Most int

	mu    sync.Mutex
	held  map[string]int
	total int
}

// Take grants n to a holder, if it can, and returns the function that gives it back.
func (q *Quota) Take(holder string, n int) (release func(), ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.total+n > q.Shared && (q.held[holder]+n > q.Reserve || q.total+n > q.Most) {
		return nil, false
	}
	q.count(holder, n)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.count(holder, -n)
	}, true
}

// Held is how much all holders have together.
func (q *Quota) Held() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.total
}

func (q *Quota) count(holder string, n int) {
	if q.held == nil {
		q.held = map[string]int{}
	}
	q.total += n
	if q.held[holder] += n; q.held[holder] == 0 {
		delete(q.held, holder)
	}
}

// Caller names the connection that a call came by: its far address.
func Caller(ctx context.Context) string {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return call.Peer().Addr
	}
	return ""
}

// Host is the machine that a caller is on.
func Host(caller string) string {
	host, _, _ := net.SplitHostPort(caller) // those with no address share the empty name
	return host
}
