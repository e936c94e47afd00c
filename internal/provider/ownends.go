package provider

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// An epoch's files can be read only with its end, which the replicas forget when they prune it. So the watcher keeps the
// end that it last worked out for each epoch, in a row of roots. A damaged root matches no section's digest, so it needs none of its own.

const endsPerFile = 1 << 12

func (f verdictFiles) placeOfEnd(epoch uint64) (path string, offset int64) {
	place := epoch % endsPerFile
	return filepath.Join(f.dir, fmt.Sprintf("ends-%d.v1", epoch-place)), int64(place) * int64(len(f.end))
}

func (f verdictFiles) writeEnd(epoch uint64) error {
	path, offset := f.placeOfEnd(epoch)
	return f.change(f.env.Disk(), path, func(file vfs.File) error {
		_, err := file.WriteAt(f.end[:], offset)
		return err
	})
}

func (f verdictFiles) readEnd(epoch uint64) (end chain.StateRoot, _ error) {
	path, offset := f.placeOfEnd(epoch)
	file, err := f.env.Disk().Open(path)
	if err != nil {
		return end, err
	}
	defer file.Close()
	err = readAt(file, end[:], offset)
	return end, err
}

// ownEnd stands in for the ledger's end of a pruned epoch, or fails with the error that said so. It counts only after the epoch taken on
// trust. The watcher has executed each of those on its way to the present state, and so has overwritten whatever a restore undid.
func (p *provider) ownEnd(v view, epoch uint64, pruned error) (end chain.StateRoot, err error) {
	audited := p.auditProgress() // This comes first, since the audit may overwrite the end at any moment.
	if verdicts, held := p.held.get(epoch); held {
		end = verdicts.end
	} else {
		end, err = p.verdicts.readEnd(epoch)
	}
	switch {
	case lostForGood(err), epoch <= audited.trusted:
		return end, pruned
	case epoch <= audited.trustedEpoch(v):
		return end, errors.Join(err, errUnchecked)
	}
	return end, err
}
