package cluster

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// drawOwners gives each validator's seat an owner, unless the layout names them, and returns the keys that it drew.
func (l *Layout) drawOwners() (secrets []ed25519.PrivateKey, err error) {
	if len(l.Owners) == len(l.Validators) {
		return nil, nil
	}
	if len(l.Owners) > 0 {
		return nil, fmt.Errorf("%d validators need as many owners, not %d", len(l.Validators), len(l.Owners))
	}
	for i := range l.Validators {
		secrets = append(secrets, newKey())
		l.Owners = append(l.Owners, chain.KeyOf(secrets[i]))
	}
	return secrets, nil
}

// writeOwners puts the owners' keys outside every daemon's directory, so that none is copied to a machine.
func writeOwners(dir string, secrets []ed25519.PrivateKey) error {
	for i, secret := range secrets {
		if err := client.WriteKey(filepath.Join(dir, fmt.Sprintf("owner%d.key", i+1)), secret); err != nil {
			return fmt.Errorf("writing the key of a seat's owner: %w", err)
		}
	}
	return nil
}

// ReplacePlayingKey gives a validator the key that it will play with from its next start.
func (d *Daemon) ReplacePlayingKey(secret ed25519.PrivateKey) error {
	path := filepath.Join(d.dir, keyFile)
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("removing the key of %s: %w", d.Name, err)
	}
	return client.WriteKey(path, secret)
}
