package validator

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
)

// The data directory has up to three files for an epoch: its messages until it is recorded, the checkpoints of its history
// until it is confirmed, and the parts of the state after it if that is to be recorded. Any may be missing, old or damaged.
const (
	inboxFile   = "inbox"
	historyFile = "history"
	stateFile   = "state"
)

// diskFormat is the version of all three. Files of another format or chain read as empty.
const diskFormat = 3

// OpenCache opens the data directory of a chain's validator.
func OpenCache(disk cache.Disk, id chain.ID, log *slog.Logger) *cache.Cache {
	return cache.Open(disk, fmt.Sprintf("kestrel validator %d %s", diskFormat, id), log)
}

func (v *Validator) file(epoch uint64, kind string) *cache.File {
	return v.cache.File(fmt.Sprintf("%d.%s", epoch, kind))
}

// prune deletes the validator's own files that are unwanted, and leaves any others.
func (v *Validator) prune(unwanted func(epoch uint64, kind string) bool) {
	v.cache.Prune(func(name string) bool {
		epoch, kind, ok := parseName(name)
		return ok && unwanted(epoch, kind)
	})
}

// newestSaved returns the newest epoch before one whose state was on the disk at the start.
func (v *Validator) newestSaved(ctx context.Context, before uint64) (newest uint64, found bool) {
	for _, name := range v.cache.Found(ctx) {
		if epoch, kind, ok := parseName(name); ok && kind == stateFile && epoch < before {
			newest, found = max(newest, epoch), true
		}
	}
	return newest, found
}

func parseName(name string) (epoch uint64, kind string, ok bool) {
	number, kind, _ := strings.Cut(name, ".")
	epoch, err := strconv.ParseUint(number, 10, 64)
	return epoch, kind, err == nil && (kind == inboxFile || kind == historyFile || kind == stateFile)
}
