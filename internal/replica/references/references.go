// Package references finds a payment by its reference, which is the idempotency key that its sender gave it.
//
// The replica that takes a move in looks for its reference in its own index, and each replica has its own retention. So they
// tell each other how many blocks they keep. The ledger remembers a reference for as many as a majority keeps, up to
// DefaultRetention. A replica that keeps fewer answers "pruned", and the client asks another. Some member of any majority keeps enough.
package references

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	retentionPath = "/retention/1"
	// AskEvery is how often each peer is asked.
	AskEvery          = 2 * time.Second
	retentionPatience = 5 * time.Second
)

// Index searches a replica's archive. It is safe for concurrent use.
type Index struct {
	Applied   *applied.Chain
	Constants chain.Constants
	Replicas  int
	Patience  time.Duration // It is how long a call waits for the peers after a start.

	retentions peerRetentions
}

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

// keptBlocks is how many blocks up to a height this replica's history spans. That is less than the retention if this has
// just been made longer, or old blocks have been given up. A gap within the history does not shorten it, so until the operator
// gives that up, the replica takes no new reference.
func (x *Index) keptBlocks(height uint64) uint64 {
	blocks := min(x.Applied.Retention.Span(x.Constants), applied.DefaultRetention.Span(x.Constants))
	oldest := x.Applied.Archive.KeptFrom()
	if gaps := x.Applied.Archive.Gaps(); len(gaps) > 0 && gaps[0].First <= oldest {
		oldest = max(oldest, gaps[0].Last+1)
	}
	if oldest > 1 {
		return min(blocks, height+1-min(oldest, height+1))
	}
	return blocks
}

// Remembered is for how many blocks every replica remembers a reference, at least. The ledger's own memory needs no archive.
// After a start it waits for a majority to say what it keeps. Those peers have just answered the boot gate, so that takes a round trip.
func (x *Index) Remembered(ctx context.Context) (uint64, error) {
	if enough := func(peers int) bool { return peers >= x.Replicas/2 }; !enough(x.retentions.heard()) {
		ctx, cancel := context.WithTimeout(ctx, x.Patience)
		defer cancel()
		if daemon.Aside(ctx, func() error { return x.retentions.count.Await(ctx, enough) }) != nil {
			return 0, connect.NewError(connect.CodeUnavailable, errors.New("the replica has yet to hear how many blocks its peers keep"))
		}
	}
	return max(x.retentions.ofMajority(x.Replicas, x.keptBlocks(x.Applied.Height()), 0), x.Constants.MoveLifetime), nil
}

// Searched is how many blocks this replica must search before it says that a reference is new.
func (x *Index) Searched(height uint64) uint64 {
	return max(x.retentions.ofMajority(x.Replicas, x.keptBlocks(height), applied.DefaultRetention.Span(x.Constants)), x.Constants.MoveLifetime)
}

// Find looks in the blocks for which the ledger remembers references, up to a height that the archive has reached.
func (x *Index) Find(sender chain.Key, reference chain.ReferenceHash, height uint64) (archive.Move, bool, error) {
	heardAll := x.retentions.heard() == x.Replicas-1
	m, found, err := x.Applied.Archive.MoveByReference(sender, reference, height+1-min(x.Searched(height), height))
	// A client gives up if every replica says "pruned". So that is said only of a retention that is known to be shorter than the majority's.
	if below, ok := errors.AsType[archive.Pruned](err); ok && (below.Gap || !heardAll) {
		err = fmt.Errorf("it cannot yet tell whether the reference is new (%s): %w", below.Error(), archive.ErrIncomplete)
	}
	return m, found, err
}

// Run asks each peer what it keeps, on a goroutine of its own, so that none can hold up another's answer.
func (x *Index) Run(ctx context.Context, peers peerport.Peers) error {
	var asking sync.WaitGroup
	for _, peer := range peers.IDs {
		asking.Go(func() {
			for pause := time.Duration(0); wait.For(ctx, pause); {
				var blocks uint64
				err := peers.Get(ctx, peer, retentionPath, retentionPatience, func(from io.Reader) error { return binary.Read(from, binary.LittleEndian, &blocks) })
				pause = min(time.Duration(x.Constants.BlockTime), AskEvery) // Package consensus logs a peer that cannot be reached.
				if err == nil {
					x.retentions.hear(peer, blocks)
					pause = AskEvery
				}
			}
		})
	}
	asking.Wait()
	return nil
}

// Mount has the handler of the peers' port say what this replica keeps.
func (x *Index) Mount(mux *http.ServeMux) { mux.HandleFunc("GET "+retentionPath, x.serveRetention) }

func (x *Index) serveRetention(w http.ResponseWriter, _ *http.Request) {
	_ = binary.Write(w, binary.LittleEndian, x.keptBlocks(x.Applied.Height())) // The peer asks again.
}
