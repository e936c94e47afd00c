package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// lossConsent is an operator's [Config.AcceptLossAfter], which counts once. One backup always ends at the same entry, so a setting
// that was left in place would excuse the next restore of it too. The data directory is lost by then, so the setting's use is
// recorded elsewhere, as an empty file in each of some directories. A start without that setting deletes the records.
type lossConsent struct {
	after  uint64
	dirs   []string
	prefix string // A record's name is this, which names the replica, and then the entry.
}

func newLossConsent(cfg Config, id chain.ID, dirs []string) lossConsent {
	replica := sha256.Sum256(fmt.Appendln(nil, id, cfg.DataDir, cfg.PeerListen))
	return lossConsent{cfg.AcceptLossAfter, dirs, fmt.Sprintf("kestrel-accepted-loss-%x-", replica)}
}

func (c lossConsent) record() string { return fmt.Sprint(c.prefix, c.after) }

// unused returns the entry, or 0 if the setting has been used.
func (c lossConsent) unused(log *slog.Logger) uint64 {
	after := c.after
	for _, dir := range c.dirs {
		files, _ := os.ReadDir(dir) // One that cannot be read has no record that this user wrote.
		for _, file := range files {
			if file.Name() == c.record() {
				after = 0
			} else if strings.HasPrefix(file.Name(), c.prefix) {
				_ = os.Remove(filepath.Join(dir, file.Name())) // If it stays, the next start with that setting says so.
			}
		}
	}
	if after != c.after {
		log.Warn("accept_loss_after has been used, and is ignored; to accept another loss after that entry, first start once without it",
			"record", c.record(), "in", c.dirs)
	}
	return after
}

// spend fails only if it can leave no record at all.
func (c lossConsent) spend() (failures error) {
	recorded := false
	for _, dir := range c.dirs {
		_ = os.MkdirAll(dir, 0o700) // If this fails, so does the next step.
		// O_EXCL follows no link, which another user might have put there.
		record, err := os.OpenFile(filepath.Join(dir, c.record()), os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			err = errors.Join(record.Sync(), record.Close())
		}
		recorded, failures = recorded || err == nil || errors.Is(err, os.ErrExist), errors.Join(failures, err)
	}
	if recorded {
		return nil
	}
	return failures
}

// spendLossConsent waits until the ledger has gone on.
func (r *Replica) spendLossConsent(ctx context.Context) error {
	if r.lossConsent.after > 0 && r.barriers.passed.Await(ctx, func(number uint64) bool { return number > 0 }) == nil {
		if err := r.lossConsent.spend(); err != nil {
			r.log.Error("cannot record that accept_loss_after has been used; take that setting out now", "error", err)
		}
	}
	return nil
}
