package links

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// MaxMove is the length of the longest move.
	MaxMove = 256 << 10
	// MaxPool is more than the moves that can be due at once in the largest game that any constants allow.
	MaxPool = 1 << 30
	// maxInbox holds what four peers can send in a third of a second. When it is full, their connections are not read.
	maxInbox = 16 << 20
)

// costOf is what a move counts towards MaxPool and maxInbox. Even an empty one takes some memory.
func costOf(move []byte) int64 { return int64(len(move)) + 256 }

// pool holds the moves that every peer is to have.
type pool struct {
	moves []*pooled // They are oldest first.
	byKey map[string]*pooled
	added uint64
	cost  int64
}

type pooled struct {
	number  uint64 // It counts from 1.
	key     string
	move    []byte
	holders holders
}

// Share adds a move to the pool, and floods it to every peer but the one that it came from, which is 0 for a seat.
// If the key is in the pool already, it only notes that the peer needs no copy. The move must not be changed.
//
// The mesh cannot judge moves, so it passes on none that has not been shared.
func (m *Mesh) Share(key string, move []byte, from uint8) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.pool
	if known := p.byKey[key]; known != nil {
		known.holders.add(from, m.opened)
		return
	}
	if len(move) > MaxMove || p.cost+costOf(move) > MaxPool {
		m.config.Log.Error("a move cannot be sent to the other replicas", "bytes", len(move), "pooled", p.cost)
		return
	}
	p.added++
	added := &pooled{number: p.added, key: key, move: move}
	added.holders.add(from, m.opened)
	p.moves, p.byKey[key], p.cost = append(p.moves, added), added, p.cost+costOf(move)
	m.wakeAll()
}

// Retain drops from the pool each move whose key is not to be kept. keep must not call the mesh.
func (m *Mesh) Retain(keep func(key string) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.pool
	p.moves = slices.DeleteFunc(p.moves, func(old *pooled) bool {
		if keep(old.key) {
			return false
		}
		delete(p.byKey, old.key)
		p.cost -= costOf(old.move)
		return true
	})
}

// after lists the moves that were added after the one with a number.
func (p *pool) after(number uint64) []*pooled {
	i, _ := slices.BinarySearchFunc(p.moves, number+1, func(m *pooled, n uint64) int { return cmp.Compare(m.number, n) })
	return p.moves[i:]
}

// hearMove waits for room in the inbox.
func (m *Mesh) hearMove(ctx context.Context, from uint8, move []byte) error {
	if err := m.room.Acquire(ctx, costOf(move)); err != nil {
		return err
	}
	message := Message{Kind: Move, From: from, At: time.Now()}
	message.Body = move
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inbox = append(m.inbox, message)
	return nil
}
