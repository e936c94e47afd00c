package validator

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// NextKeyFile lies beside a validator's key, unless its settings name another.
const NextKeyFile = "next.key"

// watchNextKey gives the seat whatever key is in the file for the next one, so that a rekey needs no restart.
// Without such a file it gives the one in the key's own, since the operator may have moved the next key there already.
// It runs beside everything else, because a disk may hang.
func (v *Validator) watchNextKey(ctx context.Context, c Config) {
	path := cmp.Or(c.NextKey, filepath.Join(filepath.Dir(c.Key), NextKeyFile))
	for failed := false; ctx.Err() == nil; wait.For(ctx, time.Second) {
		secret, err := client.ReadKey(path)
		if errors.Is(err, fs.ErrNotExist) {
			secret, err = client.ReadKey(c.Key)
		}
		if err == nil {
			_, before := v.seat.Keys()
			v.seat.HoldNext(secret)
			if _, next := v.seat.Keys(); next != before && next != (chain.Key{}) {
				v.log.Info("it holds a next playing key, and will play with that once the owner names it", "key", next)
			}
		} else if !failed {
			v.log.Warn("cannot read a playing key, and keeps those that it holds", "error", err)
		}
		failed = err != nil
	}
}
