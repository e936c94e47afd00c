package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	genesisPath     = "/genesis/1"
	spareGenesis    = "genesis.zip"
	inGenesis       = "the genesis; a peer's is used until it is copied again"
	genesisPatience = time.Minute // for all of one peer's answer
)

// genesisCopies are a replica's two places for the genesis. The first is the
// operator's, which is often read-only and is left alone. If that is damaged, a
// peer's is saved in the data directory. Otherwise the replicas' copies could be
// damaged one after another, and after the next power cut none would start.
//
// Like a validator, a replica takes a copy on nobody's word. The chain's id is the hash of the right one.
type genesisCopies struct {
	cfg Config
	fs  vfs.FS
	log *slog.Logger
}

func (c genesisCopies) sparePath() string { return filepath.Join(c.cfg.DataDir, spareGenesis) }

// ServeHTTP gives a peer the genesis as a zip file.
func (c genesisCopies) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if zipped, err := storage.Read(c.fs, c.sparePath()); err == nil {
		_, _ = w.Write(zipped)
	} else {
		_ = genesisdir.Zip(w, c.cfg.Genesis)
	}
}

// load reads the genesis, and says what was wrong with the operator's copy.
func (c genesisCopies) load(ctx context.Context, peers peerport.Peers) (g *genesis.Genesis, damage, err error) {
	defer peers.Client.CloseIdleConnections()
	id := chain.ID(c.cfg.Chain)
	g, damage = genesisdir.Read(c.cfg.Genesis)
	switch {
	case damage == nil && id != chain.ID{} && g.ID() != id:
		return nil, nil, fmt.Errorf("it founds chain %s, but the setting chain is %s", g.ID(), id)
	case damage == nil, errors.Is(damage, wire.ErrVersion):
		return g, nil, damage
	case id == chain.ID{}:
		return nil, nil, fmt.Errorf("%w, and without the setting chain no other copy can be checked", damage)
	}
	zipped, _ := storage.Read(c.fs, c.sparePath()) // Unzip refuses anything but the genesis.
	if spare, err := genesisdir.Unzip(zipped, id); err == nil {
		return spare, damage, nil
	}
	// A directory that is missing at the first start is more likely a wrong setting than damage.
	_, neverRan := c.fs.Stat(filepath.Join(c.cfg.DataDir, archiveDir))
	if len(peers.IDs) == 0 || neverRan != nil && !genesisdir.Exists(c.cfg.Genesis) {
		return nil, nil, damage
	}
	for ; ctx.Err() == nil; wait.For(ctx, time.Second) { // Like the boot gate, it waits for as long as it takes.
		g = c.fetch(ctx, peers, id, damage)
		if g != nil {
			return g, damage, nil
		}
	}
	return nil, nil, ctx.Err()
}

// read returns whichever copy is good, and asks no peer.
func (c genesisCopies) read(id chain.ID) (*genesis.Genesis, error) {
	g, err := genesisdir.Read(c.cfg.Genesis)
	if err == nil && g.ID() == id {
		return g, nil
	}
	zipped, _ := storage.Read(c.fs, c.sparePath()) // Unzip refuses anything but the genesis.
	g, spareErr := genesisdir.Unzip(zipped, id)
	if spareErr != nil {
		return nil, fmt.Errorf("reading the genesis: %w", errors.Join(err, spareErr))
	}
	return g, nil
}

// scrubGenesis sees to it that a start would find a good copy.
func (r *Replica) scrubGenesis(ctx context.Context) {
	c := r.genesis
	if storage.CheckPaced(c.fs, c.sparePath()) == nil {
		return
	}
	damage := genesisdir.Check(c.cfg.Genesis)
	if storage.IsDamage(damage) && c.fetch(ctx, r.member.Peers(), r.chain, damage) != nil {
		r.applied.archive.Found(inGenesis, damage)
	}
}

// fetch asks each peer once, and saves the first copy that founds the chain. It returns nil if none has one.
func (c genesisCopies) fetch(ctx context.Context, peers peerport.Peers, id chain.ID, damage error) (g *genesis.Genesis) {
	var failures error
	for _, peer := range peers.IDs {
		var zipped []byte
		ctx, cancel := context.WithTimeout(ctx, genesisPatience)
		err := peers.Get(ctx, peer, genesisPath, genesisPatience, func(from io.Reader) (err error) {
			zipped, err = io.ReadAll(io.LimitReader(from, genesisdir.MaxZipped))
			if err == nil {
				g, err = genesisdir.Unzip(zipped, id)
			}
			return err
		})
		cancel()
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if err := storage.Write(storage.Forgiving{FS: c.fs}, c.sparePath(), zipped); err != nil {
			c.log.Warn("cannot save a peer's genesis", "error", err)
		}
		return g
	}
	c.log.Warn("the genesis is damaged, and no peer has supplied it yet", "damage", damage, "error", failures)
	return nil
}
