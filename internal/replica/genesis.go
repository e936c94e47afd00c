package replica

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/pause"
)

// A replica whose copy of the genesis is damaged runs on a peer's, which comes
// as a zip file. It leaves its own copy alone: that is the operator's, and is often read-only.
const (
	genesisPath     = "/genesis/1"
	maxGenesis      = 1 << 30
	genesisPatience = time.Minute
)

func serveGenesis(dir string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		_ = genesisdir.Zip(w, dir) // the peer checks what it gets
	}
}

// loadGenesis reads the genesis, and says what was wrong if it had to ask the
// peers for it. Like the boot gate, it waits for them for as long as it takes.
func (r *Replica) loadGenesis(ctx context.Context, cfg Config, credentials consensus.Credentials) (g *genesis.Genesis, damage, err error) {
	if g, damage = genesisdir.Read(cfg.Genesis); damage == nil || len(cfg.Peers) == 1 || !genesisdir.Exists(cfg.Genesis) {
		return g, nil, damage
	}
	client, peers, err := consensus.Dial(credentials, cfg.peers())
	if err != nil {
		return nil, nil, err
	}
	defer client.CloseIdleConnections()
	for ; ctx.Err() == nil; pause.For(ctx, time.Second) {
		var failures error
		for _, peer := range peers {
			if g, err = fetchGenesis(ctx, client, peer); err == nil {
				return g, damage, nil
			}
			failures = errors.Join(failures, fmt.Errorf("replica %d: %w", peer, err))
		}
		r.log.Warn("the genesis is damaged, and no peer has supplied it yet", "damage", damage, "error", failures)
	}
	return nil, nil, ctx.Err()
}

func fetchGenesis(ctx context.Context, client *http.Client, peer consensus.ID) (*genesis.Genesis, error) {
	ctx, cancel := context.WithTimeout(ctx, genesisPatience)
	defer cancel()
	body, err := get(ctx, client, peer.URL()+genesisPath)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxGenesis))
	if err != nil {
		return nil, err
	}
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	return genesisdir.ReadFS(files)
}

func get(ctx context.Context, client *http.Client, url string) (io.ReadCloser, error) {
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
	return response.Body, nil
}
