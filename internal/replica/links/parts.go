package links

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// MaxWants is how many parts a replica may have asked of one peer. It keeps a link busy though the peer is far and the parts pack small.
	MaxWants = 16
	// mostToServe leaves room for what either end sends again. A peer that asks for more has given the oldest up, or has restarted.
	mostToServe = 3 * MaxWants
	// partPatience frees a request that a peer has dropped. No download waits for that while another peer has the part.
	partPatience = 30 * time.Second
)

// Downloader returns a downloader that asks every peer. A mesh may have only one.
func (m *Mesh) Downloader() *partclient.Downloader {
	var sources []partclient.Source
	for _, place := range slices.Sorted(maps.Keys(m.peers)) {
		sources = append(sources, source{m, m.peers[place]})
	}
	return partclient.NewWith(MaxWants, sources...)
}

type source struct {
	mesh *Mesh
	peer *peer
}

var errNoLink = errors.New("the link to the peer is down")

// Part implements partclient.Source. A request cannot be taken back, so the call lasts until it is answered or lost.
func (s source) Part(_ context.Context, id parts.ID) ([]byte, error) {
	m, p, answer := s.mesh, s.peer, make(chan []byte, 1)
	m.mu.Lock()
	if p.active == nil {
		m.mu.Unlock()
		return nil, errNoLink
	}
	if p.awaited[id] == nil {
		p.toAsk = append(p.toAsk, id)
		p.wake()
	}
	p.awaited[id] = append(p.awaited[id], answer)
	m.mu.Unlock()

	lost := time.AfterFunc(partPatience, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		p.giveUp(id)
	})
	defer lost.Stop()
	packed, answered := <-answer
	switch {
	case !answered:
		return nil, errNoLink
	case len(packed) == 0:
		return nil, partclient.ErrLacking
	}
	return packed, nil
}

// giveUp fails the calls that wait for a part. The caller holds the lock.
func (p *peer) giveUp(id parts.ID) {
	for _, answer := range p.awaited[id] {
		close(answer)
	}
	delete(p.awaited, id)
	p.toAsk = slices.DeleteFunc(p.toAsk, func(other parts.ID) bool { return other == id })
}

// enqueue adds a part's name to a queue that lacks it, and drops the oldest if there are then too many.
func enqueue(queue []parts.ID, id parts.ID, most int) []parts.ID {
	if !slices.Contains(queue, id) {
		queue = append(queue, id)
	}
	return queue[max(len(queue)-most, 0):]
}

func (m *Mesh) hearWant(p *peer, id parts.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p.toServe = enqueue(p.toServe, id, mostToServe)
	p.wake()
}

func (m *Mesh) hearPart(p *peer, id parts.ID, packed []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, answer := range p.awaited[id] {
		answer <- packed
	}
	delete(p.awaited, id)
}
