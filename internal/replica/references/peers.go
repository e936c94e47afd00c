package references

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The answer at retentionPath is how many blocks the replica keeps, up to DefaultRetention. Reports may follow, with no such limit.
const (
	retentionPath = "/retention/1"
	// AskEvery is how often each peer is asked.
	AskEvery          = 2 * time.Second
	retentionPatience = 5 * time.Second
)

// report is how many blocks a replica keeps. Replica 0 is the one that sends it.
type report struct{ Replica, Blocks uint64 }

// peerRetentions is how many blocks each peer last said that it keeps.
type peerRetentions struct {
	mu     sync.Mutex
	blocks map[consensus.ID]uint64
	count  wait.Latest[int] // of the peers that have said
}

func (p *peerRetentions) hear(peer consensus.ID, blocks uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blocks == nil {
		p.blocks = map[consensus.ID]uint64{}
	}
	p.blocks[peer] = blocks
	p.count.Set(len(p.blocks))
}

func (p *peerRetentions) heard() int {
	count, _ := p.count.Get()
	return count
}

// ofMajority is the most blocks that a majority keeps, if the peers that have not said keep so many.
func (p *peerRetentions) ofMajority(replicas int, own, unheard uint64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := append(make([]uint64, 0, replicas), own)
	for _, blocks := range p.blocks {
		all = append(all, blocks)
	}
	for len(all) < replicas {
		all = append(all, unheard)
	}
	slices.Sort(all)
	return all[(replicas-1)/2]
}

func (p *peerRetentions) all() (reports []report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer, blocks := range p.blocks {
		reports = append(reports, report{uint64(peer), blocks})
	}
	return reports
}

func (p *peerRetentions) has(peer consensus.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, said := p.blocks[peer]
	return said
}

// Run asks each peer what it keeps, on a goroutine of its own, so that none can hold up another's answer.
func (x *Index) Run(ctx context.Context, peers peerport.Peers) error {
	var asking sync.WaitGroup
	for _, peer := range peers.IDs {
		asking.Go(func() {
			for pause := time.Duration(0); wait.For(ctx, pause); {
				err := peers.Get(ctx, peer, retentionPath, retentionPatience, func(from io.Reader) error { return x.readAnswer(from, peer, peers.IDs) })
				pause = min(time.Duration(x.Constants.BlockTime), AskEvery) // Package consensus logs a peer that cannot be reached.
				if err == nil {
					height := x.Applied.Height()
					x.Applied.Archive.Excuse(height + 1 - min(x.Searched(height), height))
					pause = AskEvery
				}
			}
		})
	}
	asking.Wait()
	return nil
}

func (x *Index) readAnswer(from io.Reader, peer consensus.ID, peers []consensus.ID) error {
	var blocks uint64
	if err := binary.Read(from, binary.LittleEndian, &blocks); err != nil {
		return err
	}
	for range x.Replicas {
		var r report
		if err := binary.Read(from, binary.LittleEndian, &r); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if third := consensus.ID(r.Replica); third == 0 {
			blocks = r.Blocks
		} else if slices.Contains(peers, third) && !x.retentions.has(third) {
			x.reported.hear(third, r.Blocks)
		}
	}
	x.hear(peer, blocks)
	return nil
}

func (x *Index) hear(peer consensus.ID, blocks uint64) {
	x.retentions.hear(peer, blocks)
	x.reported.hear(peer, blocks)
}

// Mount has the handler of the peers' port say what this replica keeps.
func (x *Index) Mount(mux *http.ServeMux) { mux.HandleFunc("GET "+retentionPath, x.serveRetention) }

func (x *Index) serveRetention(w http.ResponseWriter, _ *http.Request) {
	own := x.span(x.Applied.Height())
	if binary.Write(w, binary.LittleEndian, min(own, applied.DefaultRetention.Span(x.Constants))) == nil {
		_ = binary.Write(w, binary.LittleEndian, append(x.reported.all(), report{Blocks: own})) // The peer asks again.
	}
}
