package replica

import (
	"context"
	"encoding/binary"
	"errors"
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
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The replica that takes a move in looks for its reference in its own index, and each replica has its own retention. So they
// tell each other how many blocks they keep. The ledger remembers a reference for as many as a majority keeps, up to
// DefaultRetention. A replica that keeps fewer answers "pruned", and the client asks another. Some member of any majority keeps enough.

const (
	retentionPath     = "/retention/1"
	retentionPause    = 2 * time.Second
	retentionPatience = 5 * time.Second
)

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
func (r *Replica) keptBlocks(height uint64) uint64 {
	blocks := min(r.applied.Retention.Span(r.constants), applied.DefaultRetention.Span(r.constants))
	oldest := r.applied.Archive.KeptFrom()
	if gaps := r.applied.Archive.Gaps(); len(gaps) > 0 && gaps[0].First <= oldest {
		oldest = max(oldest, gaps[0].Last+1)
	}
	if oldest > 1 {
		return min(blocks, height+1-min(oldest, height+1))
	}
	return blocks
}

// referenceBlocks is for how many blocks every replica remembers a reference, at least. The ledger's own memory needs no archive.
// After a start it waits for a majority to say what it keeps. Those peers have just answered the boot gate, so that takes a round trip.
func (r *Replica) referenceBlocks(ctx context.Context) (uint64, error) {
	if enough := func(peers int) bool { return peers >= r.replicas/2 }; !enough(r.retentions.heard()) {
		ctx, cancel := context.WithTimeout(ctx, r.callTimeout())
		defer cancel()
		if daemon.Aside(ctx, func() error { return r.retentions.count.Await(ctx, enough) }) != nil {
			return 0, connect.NewError(connect.CodeUnavailable, errors.New("the replica has yet to hear how many blocks its peers keep"))
		}
	}
	return max(r.retentions.ofMajority(r.replicas, r.keptBlocks(r.applied.Height()), 0), r.constants.MoveLifetime), nil
}

// searchedBlocks is how many blocks this replica must search before it says that a reference is new.
func (r *Replica) searchedBlocks(height uint64) uint64 {
	return max(r.retentions.ofMajority(r.replicas, r.keptBlocks(height), applied.DefaultRetention.Span(r.constants)), r.constants.MoveLifetime)
}

// findReference looks in the blocks for which the ledger remembers references, up to a height that the archive has reached.
func (r *Replica) findReference(sender chain.Key, reference chain.ReferenceHash, height uint64) (archive.Move, bool, error) {
	heardAll := r.retentions.heard() == r.replicas-1
	m, found, err := r.applied.Archive.MoveByReference(sender, reference, height+1-min(r.searchedBlocks(height), height))
	// A client gives up if every replica says "pruned". So that is said only of a retention that is known to be shorter than the majority's.
	if below, ok := errors.AsType[archive.Pruned](err); ok && (below.Gap || !heardAll) {
		err = connect.NewError(connect.CodeUnavailable, errors.New("it cannot yet tell whether the reference is new: "+below.Error()))
	}
	return m, found, err
}

// recallReference answers a move whose reference is in a block up to a height, or in a later one.
func (r *Replica) recallReference(ctx context.Context, e chain.Entry, height uint64) (d decision, found bool, err error) {
	if err := r.reach(ctx, height); err != nil {
		return decision{}, false, err
	}
	saved, found, err := r.findReference(e.Sender, e.Reference, height)
	if !found {
		return decision{}, false, err
	}
	receipt := chain.Receipt{ID: saved.ID, Reason: chain.Duplicate, Height: saved.Height, Salt: saved.Salt}
	if saved.Intent != e.Intent() {
		receipt = chain.Receipt{Reason: chain.ReferenceTaken}
	}
	return decision{max(height, saved.Height), []chain.Receipt{receipt}}, true, nil
}

func parseReference(text string) (reference chain.ReferenceHash, err error) {
	if reference.UnmarshalText([]byte(text)) != nil {
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("reference must be the hash of the payment's name, in 32 hexadecimal digits"))
	}
	return reference, err
}

// keepHearingRetentions asks each peer on a goroutine of its own, so that none can hold up another's answer.
func (r *Replica) keepHearingRetentions(ctx context.Context) error {
	var asking sync.WaitGroup
	peers := r.member.Peers()
	for _, peer := range peers.IDs {
		asking.Go(func() {
			for pause := time.Duration(0); wait.For(ctx, pause); {
				var blocks uint64
				err := peers.Get(ctx, peer, retentionPath, retentionPatience, func(from io.Reader) error { return binary.Read(from, binary.LittleEndian, &blocks) })
				pause = min(r.blockTime, retentionPause) // Package consensus logs a peer that cannot be reached.
				if err == nil {
					r.retentions.hear(peer, blocks)
					pause = retentionPause
				}
			}
		})
	}
	asking.Wait()
	return nil
}

func (r *Replica) serveRetention(w http.ResponseWriter, _ *http.Request) {
	_ = binary.Write(w, binary.LittleEndian, r.keptBlocks(r.applied.Height())) // The peer asks again.
}
