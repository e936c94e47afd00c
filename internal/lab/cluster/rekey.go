package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// SetCredentials replaces a replica's credentials. A process that is running keeps the old ones.
func (d *Daemon) SetCredentials(c place.Credentials) error {
	dir := filepath.Join(d.dir, setup.CredentialsDir)
	if err := os.RemoveAll(dir); err != nil {
		return fmt.Errorf("removing the credentials of %s: %w", d.Name, err)
	}
	return keydir.Save(dir, c)
}

// ReplacePlayingKey gives a validator the key that it will play with from its next start.
func (d *Daemon) ReplacePlayingKey(secret ed25519.PrivateKey) error {
	path := filepath.Join(d.dir, "..", d.KeyFile())
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("removing the key of %s: %w", d.Name, err)
	}
	return client.WriteKey(path, secret)
}

// GiveNextKey puts a seat's next playing key beside a running validator's own, and waits until it holds that.
func (d *Daemon) GiveNextKey(ctx context.Context, secret ed25519.PrivateKey) error {
	path := filepath.Join(d.dir, validator.NextKeyFile)
	if err := cmp.Or(os.RemoveAll(path), client.WriteKey(path, secret)); err != nil {
		return fmt.Errorf("writing the next key of %s: %w", d.Name, err)
	}
	status := client.DialWatcher(d.URL())
	defer status.Close()
	for wait.For(ctx, 50*time.Millisecond) {
		if s, _ := status.Status(ctx); s.GetValidator().GetNextKey() == chain.KeyOf(secret).String() {
			return nil
		}
	}
	return fmt.Errorf("waiting for %s to read its next key: %w", d.Name, ctx.Err())
}

// Supplant starts a second process on other ports, with the credentials that the replica has
// been given since it started. The first must then stop by itself, and say why. Both are gone afterwards.
func (d *Daemon) Supplant() error {
	const patience, anyPort = 20 * time.Second, "127.0.0.1:0"
	d.mu.Lock()
	defer d.mu.Unlock()
	old := d.running
	if old == nil {
		return nil
	}
	defer d.ended()
	defer old.Kill()

	data := d.Data() + "-newcomer"
	defer os.RemoveAll(data)
	newcomer, err := process.Start(process.Options{
		Argv: []string{
			d.Program, d.Command, "--config", filepath.Join(d.dir, setup.ConfigFile),
			"--data-dir", data, "--listen", anyPort, "--peer-listen", anyPort, "--seat-listen", anyPort,
		},
		Env: Environment(), Log: d.Log + "-newcomer",
	})
	if err != nil {
		return fmt.Errorf("starting the newcomer in the place of %s: %w", d.Name, err)
	}
	defer newcomer.Kill()

	ended := make(chan error, 1)
	go func() { ended <- old.Err() }()
	select {
	case err = <-ended:
	case <-time.After(patience):
		err = errors.New("it still runs")
	}
	if said := lastWords(d.Log); !strings.Contains(said, consensus.ErrReplaced.Error()) {
		return fmt.Errorf("%s did not give way to its new key (%w); %s says: %s", d.Name, err, d.Log, said)
	}
	return nil
}
