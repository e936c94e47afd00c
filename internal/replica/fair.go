package replica

import (
	"container/heap"

	"github.com/kestrel-bridge/kestrel/chain"
)

// fairQueue shares the stream to the leader equally among senders, by bytes,
// and keeps each sender's envelopes in order. It is self-clocked fair queueing:
// an envelope's turn is when it would end if every sender had a link to itself.
// So one sender's megabytes never hold up another's few moves.
type fairQueue struct {
	clock uint64
	last  map[chain.Key]*forwarded // of each sender that has any queued
	items byTurn
}

type turn struct {
	sender chain.Key
	at     uint64
	place  int // in the heap, or -1 once it has left
}

func (q *fairQueue) push(sender chain.Key, item *forwarded) {
	start := q.clock
	if last := q.last[sender]; last != nil {
		start = last.turn.at
	} else if q.last == nil {
		q.last = map[chain.Key]*forwarded{}
	}
	item.turn = turn{sender: sender, at: start + uint64(len(item.encoded))}
	q.last[sender] = item
	heap.Push(&q.items, item)
}

func (q *fairQueue) pop() (*forwarded, bool) {
	if len(q.items) == 0 {
		return nil, false
	}
	item := q.items[0]
	q.clock = item.turn.at
	q.remove(item)
	return item, true
}

// remove takes an item out, if it is still queued.
func (q *fairQueue) remove(item *forwarded) {
	if item.turn.place < 0 {
		return
	}
	heap.Remove(&q.items, item.turn.place)
	if q.last[item.turn.sender] == item {
		delete(q.last, item.turn.sender)
	}
}

// byTurn implements heap.Interface.
type byTurn []*forwarded

func (h byTurn) Len() int           { return len(h) }
func (h byTurn) Less(i, j int) bool { return h[i].turn.at < h[j].turn.at }

func (h byTurn) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].turn.place, h[j].turn.place = i, j
}

func (h *byTurn) Push(x any) {
	item := x.(*forwarded)
	item.turn.place = len(*h)
	*h = append(*h, item)
}

func (h *byTurn) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	item.turn.place = -1
	return item
}
