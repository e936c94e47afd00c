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

// formerly is added to the number of a replica that the sender does not hear now. Such reports come last, and earlier releases pass over them.
const formerly = 1 << 63

// answer is what one peer replied to the last question.
type answer struct {
	asked  uint64   // It is this replica's height just before it asked.
	blocks uint64   // The peer keeps so many.
	others []report // The peer has these from the other replicas themselves.
	former []report // These are the last that it knows of the rest, however old.
}

// Run asks each peer what it keeps, on a goroutine of its own, so that none can hold up another's answer.
func (x *Index) Run(ctx context.Context, peers peerport.Peers) error {
	blockTime := time.Duration(x.Constants.BlockTime)
	var asking sync.WaitGroup
	for _, peer := range peers.IDs {
		asking.Go(func() {
			for pause := time.Duration(0); wait.For(ctx, pause); {
				a := answer{asked: x.Applied.Height()}
				if peers.Get(ctx, peer, retentionPath, retentionPatience, func(from io.Reader) error { return a.read(from, peers.IDs) }) != nil {
					x.retentions.forget(peer) // Package consensus logs a peer that cannot be reached.
					pause = min(blockTime, AskEvery)
					continue
				}
				x.retentions.hear(peer, a)
				height := x.Applied.Height()
				x.Applied.Archive.Excuse(height + 1 - min(x.Searched(height), height))
				pause = min(AskEvery, blockTime*time.Duration(x.Constants.MoveLifetime)/4) // See Searched.
			}
		})
	}
	asking.Wait()
	return nil
}

func (a *answer) read(from io.Reader, peers []consensus.ID) error {
	if err := binary.Read(from, binary.LittleEndian, &a.blocks); err != nil {
		return err
	}
	for range len(peers) + 1 { // There is one report of each replica at most.
		var r report
		if err := binary.Read(from, binary.LittleEndian, &r); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if r.Replica == 0 {
			a.blocks = r.Blocks
		} else if slices.Contains(peers, consensus.ID(r.Replica)) {
			a.others = append(a.others, r)
		} else if r.Replica -= formerly; slices.Contains(peers, consensus.ID(r.Replica)) {
			a.former = append(a.former, r)
		}
	}
	return nil
}

// Mount has the handler of the peers' port say what this replica keeps.
func (x *Index) Mount(mux *http.ServeMux) { mux.HandleFunc("GET "+retentionPath, x.serveRetention) }

func (x *Index) serveRetention(w http.ResponseWriter, _ *http.Request) {
	own := x.span(x.Applied.Height())
	if binary.Write(w, binary.LittleEndian, min(own, applied.DefaultRetention.Span(x.Constants))) == nil {
		_ = binary.Write(w, binary.LittleEndian, x.retentions.reports(own)) // The peer asks again.
	}
}
