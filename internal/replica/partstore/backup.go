package partstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ErrLacking reports a part of which neither a replica nor its backup has a good copy.
var ErrLacking = errors.New("a part of the state is missing or damaged")

// Backup copies states out of the directory of a store, which may be in use. It writes only
// to a draft, whose files the caller moves into the backup.
type Backup struct {
	source, held, draft files
	needed              map[parts.ID]bool
	old                 []OldState // These have been added by AddOld or KeepOldest.
}

// NewBackup names the directories of the replica's states, the backup's and the draft's.
func NewBackup(disk vfs.FS, source, held, draft string) *Backup {
	return &Backup{files{disk, source}, files{disk, held}, files{storage.Forgiving{FS: disk}, draft}, map[parts.ID]bool{}, nil}
}

// Add sees to it that the backup or the draft holds every part of a state, and checks each against its hash.
func (b *Backup) Add(ctx context.Context, root trace.StateRoot) error {
	return eachPart(ctx, root, b.add)
}

// AddOld adds the states of a directory that an Old keeps. Unless it is to verify, it does not read those that the backup has.
// It passes over one that the replica lacks, since that may just have been deleted, and a restore needs none of them.
func (b *Backup) AddOld(ctx context.Context, verify bool) error {
	offered, err1 := b.source.oldStates()
	held, err2 := b.held.oldStates()
	if err := errors.Join(err1, err2); err != nil || len(offered) == 0 {
		return err
	}
	if err := storage.MakeDir(b.draft.fs, b.draft.dir); err != nil {
		return err
	}
	for _, s := range offered {
		if err := b.addOld(ctx, s, !slices.Contains(held, s), verify); err != nil && !errors.Is(err, ErrLacking) {
			return err
		}
	}
	return nil
}

// KeepOldest keeps the oldest whole state of the backup's whose next epoch opened in a block from first on, though the
// replica may have deleted it. The backup keeps its blocks for good, and they can be checked only from a state before them.
func (b *Backup) KeepOldest(ctx context.Context, first uint64, verify bool) error {
	held, err := b.held.oldStates()
	if err != nil || len(b.needed) == 0 { // If the replica has no state, Prune deletes none.
		return err
	}
	for _, s := range held {
		if s.Next < first {
			continue
		}
		if slices.Contains(b.old, s) {
			break
		}
		if err := b.addOld(ctx, s, false, verify); !errors.Is(err, ErrLacking) {
			return err
		}
	}
	return nil
}

func (b *Backup) addOld(ctx context.Context, s OldState, isNew, verify bool) (err error) {
	if isNew || verify || b.held.markParts(s.Root, b.needed) != nil {
		err = b.Add(ctx, s.Root)
	}
	if err == nil && isNew {
		err = b.draft.writeName(s)
	}
	if err == nil {
		b.old = append(b.old, s)
	}
	return err
}

func (b *Backup) add(id parts.ID) (packed []byte, err error) {
	b.needed[id] = true
	for _, copied := range []files{b.held, b.draft} {
		packed, err = copied.readChecked(id)
		if !storage.IsDamage(err) {
			return packed, err
		}
	}
	packed, err = b.source.readChecked(id)
	if storage.IsDamage(err) {
		return nil, fmt.Errorf("%w: %w", ErrLacking, err)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", id, err)
	}
	return packed, b.write(id, packed)
}

func (b *Backup) write(id parts.ID, packed []byte) error {
	err := b.draft.write(id, packed)
	if err == nil {
		err = storage.Check(b.draft.fs, b.draft.path(id))
	}
	if err != nil {
		return fmt.Errorf("copying %s: %w", id, err)
	}
	return nil
}

// Prune deletes the backup's parts that belong to no state that was added. The draft must be in place.
func (b *Backup) Prune() error {
	if len(b.needed) == 0 {
		return nil
	}
	if err := storage.MakeDir(b.held.fs, b.held.dir); err != nil {
		return err
	}
	held, err := b.held.oldStates()
	for _, s := range held {
		if !slices.Contains(b.old, s) {
			err = errors.Join(err, b.held.fs.Remove(b.held.pathOf(s)))
		}
	}
	if err != nil {
		return err
	}
	return b.held.removeAllBut(b.needed)
}

// readChecked is read, and also checks the part against its hash.
func (f files) readChecked(id parts.ID) (packed []byte, err error) {
	packed, err = f.read(id)
	if err == nil {
		_, err = partclient.Unpack(id, packed)
	}
	return packed, err
}
