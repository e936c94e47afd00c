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

// watchKeys gives the seat the keys that are in its two files, so that a rekey needs no restart. With no file for the next key,
// that is the one in the key's own, since the operator may have moved it there already. It runs beside everything else, because a disk may hang.
func (v *Validator) watchKeys(ctx context.Context, c Config) {
	path := cmp.Or(c.NextKey, filepath.Join(filepath.Dir(c.Key), NextKeyFile))
	own, next := v.options.Seat.Secret, v.options.Seat.Secret
	for failed := false; ctx.Err() == nil; wait.For(ctx, time.Second) {
		inNext, nextErr := client.ReadKey(path) // This comes first, so that a key which is moved meanwhile is found in the other.
		inOwn, ownErr := client.ReadKey(c.Key)
		if ownErr == nil {
			own = inOwn
		}
		if errors.Is(nextErr, fs.ErrNotExist) {
			inNext, nextErr = inOwn, ownErr
		}
		if nextErr == nil {
			next = inNext
		}
		before := v.seat.Keys().Next
		v.seat.Hold(own, next)
		if next := v.seat.Keys().Next; next != before && next != (chain.Key{}) {
			v.log.Info("it holds a next playing key, and will play with that once the owner names it", "key", next)
		}
		err := cmp.Or(nextErr, ownErr)
		if err != nil && !failed {
			v.log.Warn("cannot read a playing key, and keeps those that it holds", "error", err)
		}
		failed = err != nil
	}
}
