package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// lossConsent is an operator's [Config.AcceptLossAfter], which counts once. Each loss has a number of its own, which comes from the disks.
// But if all of them are put back as they were when the gates asked, the number comes back too. So the setting's use is
// recorded elsewhere, as an empty file in each of some directories. A start without that setting deletes the records.
type lossConsent struct {
	after uint64
	dirs  []string
	// A record's name is one of these, each of which names the replica, and then the number. Any one record is enough.
	prefixes []string
}

// newLossConsent names the replica by its settings, as the records of earlier releases do.
func newLossConsent(cfg Config, id chain.ID, dirs []string) lossConsent {
	return lossConsent{after: cfg.AcceptLossAfter, dirs: dirs}.named(id, cfg.DataDir, cfg.PeerListen)
}

// named adds a name for the replica.
func (c lossConsent) named(name ...any) lossConsent {
	prefix := fmt.Sprintf("kestrel-accepted-loss-%x-", sha256.Sum256(fmt.Appendln(nil, name...)))
	c.prefixes = append(slices.Clone(c.prefixes), prefix)
	return c
}

func (c lossConsent) records() (names []string) {
	for _, prefix := range c.prefixes {
		names = append(names, fmt.Sprint(prefix, c.after))
	}
	return names
}

// unused returns the number, or 0 if the setting has been used.
func (c lossConsent) unused(log *slog.Logger) uint64 {
	after, records := c.after, c.records()
	for _, dir := range c.dirs {
		files, _ := os.ReadDir(dir) // One that cannot be read has no record that this user wrote.
		for _, file := range files {
			if slices.Contains(records, file.Name()) {
				after = 0
			} else if slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(file.Name(), prefix) }) {
				_ = os.Remove(filepath.Join(dir, file.Name())) // If it stays, the next start with that setting says so.
			}
		}
	}
	if after != c.after {
		log.Warn("accept_loss_after has been used, and is ignored; if the gate asks for that very number again, first start once without it",
			"records", records, "in", c.dirs)
	}
	return after
}

// spend fails only if it can leave no record at all.
func (c lossConsent) spend() (failures error) {
	recorded := false
	for _, dir := range c.dirs {
		_ = os.MkdirAll(dir, 0o700) // If this fails, so does the next step.
		for _, name := range c.records() {
			// O_EXCL follows no link, which another user might have put there.
			record, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL, 0o600)
			if err == nil {
				err = errors.Join(record.Sync(), record.Close())
			}
			recorded, failures = recorded || err == nil || errors.Is(err, os.ErrExist), errors.Join(failures, err)
		}
	}
	if recorded {
		return nil
	}
	return failures
}

// consentOf also names the replica by its place, which stays when it is given a new disk, address or key.
func consentOf(cfg Config, id chain.ID, place uint8, dirs []string) lossConsent {
	return newLossConsent(cfg, id, dirs).named(id, place)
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
