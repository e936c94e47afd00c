package datadir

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
	// GenesisPath is where a peer asks for the genesis.
	GenesisPath = "/genesis/1"
	// InGenesis tells the operator where damage was found.
	InGenesis = "the genesis; a peer's is used until it is copied again"

	genesisPatience = time.Minute // for all of one peer's answer
)

// Genesis is a replica's two places for the genesis. The first is the
// operator's, which is often read-only and is left alone. If that is damaged, a
// peer's is saved in the data directory. Otherwise the replicas' copies could be
// damaged one after another, and after the next power cut none would start.
//
// Like a validator, a replica trusts no copy. The chain's id is the hash of the right one.
type Genesis struct {
	Chain        chain.ID // It is zero if the operator has not given it.
	Dir, DataDir string
	Disk         vfs.FS
	Log          *slog.Logger
}

func (c Genesis) sparePath() string { return filepath.Join(c.DataDir, SpareGenesis) }

// ServeHTTP gives a peer the genesis as a zip file.
func (c Genesis) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if zipped, err := storage.Read(c.Disk, c.sparePath()); err == nil {
		_, _ = w.Write(zipped)
	} else {
		_ = genesisdir.Zip(w, c.Dir)
	}
}

// Load reads the genesis, and says what was wrong with the operator's copy.
func (c Genesis) Load(ctx context.Context, peers peerport.Peers) (g *genesis.Genesis, damage, err error) {
	defer peers.Client.CloseIdleConnections()
	id := c.Chain
	g, damage = genesisdir.Read(c.Dir)
	switch {
	case damage == nil && id != chain.ID{} && g.ID() != id:
		return nil, nil, fmt.Errorf("it founds chain %s, but the setting chain is %s", g.ID(), id)
	case damage == nil, errors.Is(damage, wire.ErrVersion):
		return g, nil, damage
	case id == chain.ID{}:
		return nil, nil, fmt.Errorf("%w, and without the setting chain no other copy can be checked", damage)
	}
	zipped, _ := storage.Read(c.Disk, c.sparePath()) // Unzip refuses anything but the genesis.
	if spare, err := genesisdir.Unzip(zipped, id); err == nil {
		return spare, damage, nil
	}
	// A directory that is missing at the first start is more likely a wrong setting than damage.
	_, neverRan := c.Disk.Stat(filepath.Join(c.DataDir, Archive))
	if len(peers.IDs) == 0 || neverRan != nil && !genesisdir.Exists(c.Dir) {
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

// Read returns whichever copy is good, and asks no peer.
func (c Genesis) Read(id chain.ID) (*genesis.Genesis, error) {
	g, err := genesisdir.Read(c.Dir)
	if err == nil && g.ID() == id {
		return g, nil
	}
	zipped, _ := storage.Read(c.Disk, c.sparePath()) // Unzip refuses anything but the genesis.
	g, spareErr := genesisdir.Unzip(zipped, id)
	if spareErr != nil {
		return nil, fmt.Errorf("reading the genesis: %w", errors.Join(err, spareErr))
	}
	return g, nil
}

// Scrub sees to it that a start would find a good copy. It returns the damage that it has made up for, if any.
func (c Genesis) Scrub(ctx context.Context, peers peerport.Peers, id chain.ID) (damage error) {
	if storage.CheckPaced(c.Disk, c.sparePath()) == nil {
		return nil
	}
	damage = genesisdir.Check(c.Dir)
	if storage.IsDamage(damage) && c.fetch(ctx, peers, id, damage) != nil {
		return damage
	}
	return nil
}

// fetch asks each peer once, and saves the first copy that founds the chain. It returns nil if none has one.
func (c Genesis) fetch(ctx context.Context, peers peerport.Peers, id chain.ID, damage error) (g *genesis.Genesis) {
	var failures error
	for _, peer := range peers.IDs {
		var zipped []byte
		ctx, cancel := context.WithTimeout(ctx, genesisPatience)
		err := peers.Get(ctx, peer, GenesisPath, genesisPatience, func(from io.Reader) (err error) {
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
		if err := storage.Write(storage.Forgiving{FS: c.Disk}, c.sparePath(), zipped); err != nil {
			c.Log.Warn("cannot save a peer's genesis", "error", err)
		}
		return g
	}
	c.Log.Warn("the genesis is damaged, and no peer has supplied it yet", "damage", damage, "error", failures)
	return nil
}
