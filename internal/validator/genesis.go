package validator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// The genesis lies on the same disk as the rest, and a validator that waits for an
// operator to copy it again loses the game. The chain's id is the hash of the
// manifest, so with the id in its settings it can take a manifest from anyone.
const (
	maxManifest      = 64 << 20 // with the guest
	manifestPatience = 2 * time.Minute
	manifestPause    = 250 * time.Millisecond
)

// loadGenesis reads the manifest and the guest, or else fetches them.
func loadGenesis(ctx context.Context, c Config, secret ed25519.PrivateKey, log *slog.Logger) (*genesis.Genesis, error) {
	g, damage := genesisdir.ReadManifest(c.Genesis)
	var id chain.ID
	if damage == nil || errors.Is(damage, wire.ErrVersion) || id.UnmarshalText([]byte(c.Chain)) != nil {
		return g, damage
	}
	log.Error("the genesis is damaged, so it asks the replicas for theirs; copy it again", "error", damage)
	web, urls, err := manifestSources(c, secret)
	if err != nil {
		return nil, err
	}
	defer web.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetched := make(chan *genesis.Genesis, len(urls))
	for _, url := range urls {
		go func() {
			for said := false; ctx.Err() == nil; wait.For(ctx, manifestPause) {
				if g, err := fetchManifest(ctx, web, url, id); err == nil {
					fetched <- g
					return
				} else if !said && ctx.Err() == nil {
					log.Warn("a replica has not supplied the genesis, and will be asked again", "replica", url, "error", err)
					said = true
				}
			}
		}()
	}
	select {
	case g := <-fetched:
		return g, nil
	case <-ctx.Done():
		return nil, damage
	}
}

// manifestSources picks the seats' ports if there is a key, since strangers cannot crowd it out there.
func manifestSources(c Config, secret ed25519.PrivateKey) (web *http.Client, urls []string, err error) {
	if secret != nil {
		var authority chain.Key
		doors, err := c.doors()
		if err = cmp.Or(err, authority.UnmarshalText([]byte(c.Authority))); err == nil {
			web, err = seat.NewHTTPClient(secret, authority)
		}
		return web, seat.URLs(doors), err
	}
	for _, addr := range c.Replicas {
		if c.CA != "" && !strings.Contains(addr, "://") {
			addr = "https://" + addr
		}
		urls = append(urls, client.URL(addr))
	}
	transport := client.NewTransport()
	transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true} // the answer is checked against the chain's id
	return &http.Client{Transport: transport}, urls, nil
}

func fetchManifest(ctx context.Context, web *http.Client, url string, id chain.ID) (*genesis.Genesis, error) {
	ctx, cancel := context.WithTimeout(ctx, manifestPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+genesisdir.ManifestPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered %s", response.Status)
	}
	zipped, err := io.ReadAll(io.LimitReader(response.Body, maxManifest))
	if err != nil {
		return nil, err
	}
	return genesisdir.UnzipManifest(zipped, id)
}
