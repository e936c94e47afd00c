// Package cluster runs the daemons that package setup has laid out, on this machine and
// with their ordinary commands. The devnet, the drills and the tests all use it.
package cluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Cluster is the daemons of one chain.
type Cluster struct {
	Replicas   []*Daemon `json:"replicas"`
	Validators []*Daemon `json:"validators"`
	Watchers   []*Daemon `json:"watchers,omitempty"`
	Providers  []*Daemon `json:"providers,omitempty"`
	Witnesses  []*Daemon `json:"witnesses,omitempty"`

	crashes chan error
}

// Open reads the cluster that setup.Write laid out in dir. Its daemons will be run by
// this very program. The error is fs.ErrNotExist if there is no cluster.
func Open(dir string) (*Cluster, error) {
	list, err := os.ReadFile(filepath.Join(dir, setup.DaemonsFile))
	if err != nil {
		return nil, err
	}
	c := &Cluster{crashes: make(chan error, 1)}
	if err := json.Unmarshal(list, c); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, setup.DaemonsFile), err)
	}
	program, err := os.Executable()
	for _, d := range c.Daemons() {
		d.dir, d.Program, d.crashes = filepath.Join(dir, d.Name), program, c.crashes
		d.Log = filepath.Join(d.dir, "log")
	}
	return c, err
}

// Daemons lists the replicas, the validators, the watchers, the providers and the witnesses.
func (c *Cluster) Daemons() []*Daemon {
	return slices.Concat(c.Replicas, c.Validators, c.Watchers, c.Providers, c.Witnesses)
}

// Addrs lists the addresses of the daemons' APIs.
func Addrs(daemons []*Daemon) []string {
	addrs := make([]string, len(daemons))
	for i, d := range daemons {
		addrs[i] = d.API
	}
	return addrs
}

// Crashes tells of a daemon that ended without being told to.
func (c *Cluster) Crashes() <-chan error { return c.crashes }

// Start starts some of the daemons and waits until all of them are ready.
func (c *Cluster) Start(ctx context.Context, daemons []*Daemon) error {
	for _, d := range daemons {
		// Whatever held the port would answer in the daemon's place.
		listener, err := net.Listen("tcp", d.API)
		if err != nil {
			return fmt.Errorf("%s cannot start; is it running already? %w", d.Name, err)
		}
		if err := errors.Join(listener.Close(), d.Start()); err != nil {
			return err
		}
	}
	return c.AwaitReady(ctx, daemons)
}

// AwaitReady waits until some daemons that have been started are all ready.
func (c *Cluster) AwaitReady(ctx context.Context, daemons []*Daemon) error {
	for _, d := range daemons {
		for !d.Ready(ctx) {
			select {
			case err := <-c.crashes:
				return err
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready (see %s): %w", d.Name, d.Log, context.Cause(ctx))
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	return nil
}

// Stop stops the replicas after their clients.
func (c *Cluster) Stop() error {
	return errors.Join(stopAll(slices.Concat(c.Validators, c.Watchers, c.Providers)), stopAll(c.Replicas), stopAll(c.Witnesses))
}

func stopAll(daemons []*Daemon) error {
	errs := make([]error, len(daemons))
	var stopping sync.WaitGroup
	for i, d := range daemons {
		stopping.Go(func() { errs[i] = d.Stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// prober checks no certificate, since it only asks processes that this one has started whether they are up.
var prober = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

// Ready asks the daemon whether it is ready.
func (d *Daemon) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.URL()+"/readyz", nil)
	if err != nil {
		return false
	}
	answer, err := prober.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}
