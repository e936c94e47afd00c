package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Replicas fetch missing blocks from each other even before their boot gates
// open, since any block in an archive is committed. The answer to a request for a range
// is a frame for each block that the peer can read, the newest first. A frame
// holds the block's mark, and then the block. A header gives the peer's floor.
const (
	blocksPath  = "/blocks/2"
	floorHeader = "Kestrel-Floor"
)

const (
	// fetchPatience is how long a peer may take over one block before another is asked.
	fetchPatience = 5 * time.Second
	// Rounds of scrubbing are scrubBlocks block times apart, and take at most one part in scrubShare of the time.
	scrubBlocks = 30
	scrubShare  = 20
)

func (s *state) serveBlocks(w http.ResponseWriter, request *http.Request) {
	first, err1 := strconv.ParseUint(request.FormValue("first"), 10, 64)
	last, err2 := strconv.ParseUint(request.FormValue("last"), 10, 64)
	if err := errors.Join(err1, err2); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set(floorHeader, strconv.FormatUint(s.archive.Floor(), 10))
	_ = s.sendBlocks(request.Context(), w, archive.Range{First: first, Last: last}) // the peer asks another for the rest
}

func (s *state) sendBlocks(ctx context.Context, to io.Writer, want archive.Range) error {
	w := bufio.NewWriterSize(to, 64<<10)
	for height := min(want.Last, s.archive.Height()); height >= max(want.First, 1) && ctx.Err() == nil; height-- {
		record, err := s.archive.Read(height)
		if err != nil {
			continue
		}
		var mark wire.Writer
		record.Write(&mark)
		if err := frame.Write(w, mark, record.Encoded); err != nil {
			return err
		}
	}
	return w.Flush()
}

// readBlocks reads what sendBlocks wrote.
func readBlocks(from io.Reader, take func(archive.Record) error) error {
	r := bufio.NewReaderSize(from, 64<<10)
	for {
		body, err := frame.Read(r, nil, archive.MarkSize+archive.MaxBlock)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(body) < archive.MarkSize:
			return wire.ErrMalformed
		}
		if err := take(archive.Record{Mark: archive.ReadMark(wire.NewReader(body)), Encoded: body[archive.MarkSize:]}); err != nil {
			return err
		}
	}
}

// archivePeers lists the other replicas, from the next one on, so that no two ask the same one first.
func (r *Replica) archivePeers() (peers []archive.Peer) {
	for i := range r.replicas - 1 {
		id := consensus.ID((int(r.member.ID())+i)%r.replicas + 1)
		peers = append(peers, func(ctx context.Context, want archive.Range, take func(archive.Record) error) error {
			if err := r.fetchBlocks(ctx, id, want, take); err != nil {
				return fmt.Errorf("replica %d: %w", id, err)
			}
			return nil
		})
	}
	return peers
}

func (r *Replica) fetchBlocks(ctx context.Context, peer consensus.ID, want archive.Range, take func(archive.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silent := time.AfterFunc(fetchPatience, cancel)
	defer silent.Stop()
	response, err := get(ctx, r.member.Client(), fmt.Sprintf("%s%s?first=%d&last=%d", peer.URL(), blocksPath, want.First, want.Last))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	floor, err := strconv.ParseUint(response.Header.Get(floorHeader), 10, 64)
	if err != nil {
		return fmt.Errorf("reading its floor: %w", err)
	}
	err = readBlocks(response.Body, func(record archive.Record) error {
		silent.Stop() // this replica's own disk may be the slow one
		defer silent.Reset(fetchPatience)
		return take(record)
	})
	if err == nil && want.First < floor {
		return archive.Pruned{Floor: floor}
	}
	return err
}

func (r *Replica) keepArchive(ctx context.Context) error {
	return r.state.archive.Keep(ctx, r.archivePeers())
}

// keepScrubbing looks for damage in every store, before a client or a restart meets it.
func (r *Replica) keepScrubbing(ctx context.Context) error {
	var took time.Duration
	for wait.For(ctx, max(scrubBlocks*r.blockTime, scrubShare*took)) {
		start := time.Now()
		r.member.Scrub()
		if wantsSnapshot := r.state.archive.Scrub(ctx); wantsSnapshot {
			r.state.replayCost.Store(alwaysWorthwhile)
		}
		took = time.Since(start)
	}
	return nil
}

// keepCheckingGenesis does the same for the genesis. The operator's copy is not on the
// watched disk, so if it hangs, it must hold up nothing but this.
func (r *Replica) keepCheckingGenesis(ctx context.Context) error {
	var took time.Duration
	for wait.For(ctx, max(scrubBlocks*r.blockTime, scrubShare*took)) {
		start := time.Now()
		damage := r.genesis.check()
		took = time.Since(start) // This leaves out the wait for a peer, which would lengthen the next pause.
		if storage.IsDamage(damage) && r.genesis.fetch(ctx, damage) != nil {
			r.state.archive.Found(inGenesis, damage)
		}
	}
	return nil
}

func (r *Replica) disk() *api.Disk {
	status, health := r.member.Status(), r.state.archive.Health()
	return &api.Disk{
		Lost: status.Lost || health.Lacking > 0 || !r.kept.store.Whole(), BlocksLacking: health.Lacking, BlocksFetched: health.Fetched,
		DamageFound: status.Damage + health.Damage + r.kept.store.Damaged(), Scrubs: health.Scrubs, Floor: r.state.archive.Floor(),
	}
}
