package references

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// retentions is how many blocks each of some peers keeps.
type retentions map[consensus.ID]uint64

// ofMajority is the most blocks that a majority keeps, if the peers that are not listed keep so many.
func (r retentions) ofMajority(replicas int, own, unheard uint64) uint64 {
	all := append(slices.Collect(maps.Values(r)), own)
	for len(all) < replicas {
		all = append(all, unheard)
	}
	slices.Sort(all)
	return all[(replicas-1)/2]
}

// peerRetentions holds the peers' answers. A restart can change a retention, so an answer goes as soon as its peer fails to repeat it.
type peerRetentions struct {
	mu      sync.Mutex
	answers map[consensus.ID]answer
	// The maps below are replaced and never changed, so they may be read without the lock.
	current wait.Latest[retentions] // what the answers say: a peer's own word, or else the least that another has from it
	last    retentions              // the last that was said of each peer, however long ago
}

func (p *peerRetentions) hear(peer consensus.ID, a answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.answers == nil {
		p.answers = map[consensus.ID]answer{}
	}
	p.answers[peer] = a
	p.sumUp()
}

func (p *peerRetentions) forget(peer consensus.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.answers, peer)
	p.sumUp()
}

func (p *peerRetentions) sumUp() {
	current, last := retentions{}, retentions{}
	for _, a := range p.answers {
		for _, r := range a.former { // They count only until it has a word of its own.
			last[consensus.ID(r.Replica)] = r.Blocks
		}
		for _, r := range a.others {
			if least, said := current[consensus.ID(r.Replica)]; !said || r.Blocks < least {
				current[consensus.ID(r.Replica)] = r.Blocks
			}
		}
	}
	for peer, a := range p.answers {
		current[peer] = a.blocks
	}
	maps.Copy(last, p.last)
	maps.Copy(last, current)
	p.last = last
	p.current.Set(current)
}

// firstHand has the peers that have answered a question which was asked at a height or later.
func (p *peerRetentions) firstHand(since uint64) retentions {
	p.mu.Lock()
	defer p.mu.Unlock()
	said := retentions{}
	for peer, a := range p.answers {
		if a.asked >= since {
			said[peer] = a.blocks
		}
	}
	return said
}

// reports is what a replica that keeps so many blocks tells its peers. Only a peer's own word is passed on as current, since hearsay could circle for ever.
func (p *peerRetentions) reports(own uint64) []report {
	var current, former []report
	heard := p.firstHand(0)
	for peer, blocks := range p.lastReported() {
		if now, said := heard[peer]; said {
			current = append(current, report{uint64(peer), now})
		} else {
			former = append(former, report{uint64(peer) + formerly, blocks})
		}
	}
	return slices.Concat(current, []report{{Blocks: own}}, former)
}

func (p *peerRetentions) reported() retentions {
	current, _ := p.current.Get()
	return current
}

func (p *peerRetentions) lastReported() retentions {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}
