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

	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	genesisPath     = "/genesis/1"
	spareGenesis    = "genesis.zip"
	inGenesis       = "the genesis; a peer's is used until it is copied again"
	maxGenesis      = 1 << 30
	genesisPatience = time.Minute
)

// genesisCopies are a replica's two places for the genesis. The first is the
// operator's, which is often read-only and is left alone. If that is damaged, a
// peer's is saved in the data directory. Otherwise the replicas' copies could be
// damaged one after another, and after the next power cut none would start.
type genesisCopies struct {
	cfg         Config
	credentials place.Credentials
	fs          vfs.FS
	log         *slog.Logger
}

func (c genesisCopies) sparePath() string { return filepath.Join(c.cfg.DataDir, spareGenesis) }

// ServeHTTP gives a peer the genesis as a zip file. The peer checks what it gets.
func (c genesisCopies) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if zipped, err := storage.Read(c.fs, c.sparePath()); err == nil {
		_, _ = w.Write(zipped)
	} else {
		_ = genesisdir.Zip(w, c.cfg.Genesis)
	}
}

// load reads the genesis, and says what was wrong with the operator's copy. Like
// the boot gate, it waits for the peers for as long as it takes.
func (c genesisCopies) load(ctx context.Context) (g *genesis.Genesis, damage, err error) {
	g, damage = genesisdir.Read(c.cfg.Genesis)
	if damage == nil {
		return g, nil, nil
	}
	if errors.Is(damage, wire.ErrVersion) {
		return nil, nil, damage
	}
	if zipped, err := storage.Read(c.fs, c.sparePath()); err == nil {
		g, err = genesisdir.Unzip(zipped)
		return g, damage, err
	}
	// A directory that is missing at the first start is more likely a wrong setting than damage.
	_, neverRan := c.fs.Stat(filepath.Join(c.cfg.DataDir, archiveDir))
	if len(c.cfg.Peers) == 1 || neverRan != nil && !genesisdir.Exists(c.cfg.Genesis) {
		return nil, nil, damage
	}
	for ; ctx.Err() == nil; wait.For(ctx, time.Second) {
		g = c.fetch(ctx, damage)
		if g != nil {
			return g, damage, nil
		}
	}
	return nil, nil, ctx.Err()
}

// check returns nil if a start would find a good copy.
func (c genesisCopies) check() error {
	if storage.Check(c.fs, c.sparePath()) == nil {
		return nil
	}
	return genesisdir.Check(c.cfg.Genesis)
}

// fetch asks each peer once, and saves the first good copy. It returns nil if none has one.
func (c genesisCopies) fetch(ctx context.Context, damage error) *genesis.Genesis {
	client, peers := consensus.Dial(c.credentials, c.cfg.peers())
	var failures error
	for _, peer := range peers {
		g, zipped, err := fetchGenesis(ctx, client, peer)
		client.CloseIdleConnections()
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %d: %w", peer, err))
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

func fetchGenesis(ctx context.Context, client *http.Client, peer consensus.ID) (g *genesis.Genesis, zipped []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, genesisPatience)
	defer cancel()
	response, err := get(ctx, client, peer.URL()+genesisPath)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if zipped, err = io.ReadAll(io.LimitReader(response.Body, maxGenesis)); err != nil {
		return nil, nil, err
	}
	g, err = genesisdir.Unzip(zipped)
	return g, zipped, err
}

func get(ctx context.Context, client *http.Client, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response, nil
}
