package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// backupDraft is one try at writing all that a backup lacks. It goes in three steps.
//
// It executes the replica's new blocks on the backup's own snapshot, which gives the ledger at the
// last block. It then copies the states which that ledger names, at once, since the replica deletes them at its next record.
// Last it goes down the chain from that block, and copies a block only if the one after it names it as its parent.
// So all that it adds is of one history, and the backup's old blocks must be found on the way.
type backupDraft struct {
	genesis             *genesis.Genesis
	source, held, draft archive.Files // the replica's, the backup's, and what is to be added to the backup
	states, oldStates   *partstore.Backup
	config              Config

	// offered and kept span the blocks of the replica and of the backup. The end of kept is
	// no lower than the backup's snapshots, whose blocks' hashes are in heads.
	offered, kept archive.Range
	heads         map[uint64]chain.Hash
	// The replica's chain was once as long as reached, by its newer snapshot or by its record of runs.
	reached uint64

	report  Report
	checked archive.Checked
	// leftOut is a block that the replica could not supply, and beyond which it has others, or which it once had. It is 0 if there is none.
	leftOut uint64
	// everFirst is the oldest block that the backup has ever held.
	everFirst uint64
}

// replayed is a ledger, with the log position of its last block.
type replayed struct {
	*ledger.Ledger
	logPosition archive.LogPosition
}

func (d *backupDraft) write(ctx context.Context) error {
	snapshots, err := d.survey()
	if err != nil {
		return err
	}
	tip, err := d.replayFurthest(ctx, snapshots)
	if err != nil {
		return err
	}
	for _, e := range tip.KeptStates() {
		err := d.states.Add(ctx, e.End)
		switch lacking := errors.Is(err, partstore.ErrLacking); {
		case lacking && e.RecordedAt == 0: // The replicas are still asking a validator for this one, and would again after a restore.
		case lacking:
			return fmt.Errorf("%w: the recorded state of epoch %d: %w", errSourceLacks, e.Number, err)
		case err != nil:
			return err
		}
	}
	if err := d.oldStates.AddOld(ctx, d.config.Verify); err != nil {
		return fmt.Errorf("copying the old states: %w", err)
	}
	d.report = Report{Last: tip.Height(), Time: time.UnixMilli(tip.Head().Time), RecordedEpoch: tip.RecordedEpoch()}
	if err := d.mergeBlocks(ctx, tip); err != nil {
		return err
	}
	if err := d.checkEnds(ctx); err != nil {
		return err
	}
	snapshot := archive.Positioned{LogPosition: tip.logPosition, Encoded: tip.Snapshot()}
	d.everFirst = min(d.report.First, cmp.Or(d.held.First(), d.report.First))
	if d.everFirst > 1 { // Otherwise the genesis is the state before its blocks.
		if err := d.oldStates.KeepOldest(ctx, d.everFirst, d.config.Verify); err != nil {
			return fmt.Errorf("reading the backup's oldest state: %w", err)
		}
	}
	return errors.Join(d.draft.Sync(), d.draft.PutLabel(), d.draft.PutFirst(d.everFirst),
		d.draft.PutFloorOf(d.source, d.everFirst), d.draft.PutSnapshot(snapshot))
}

// survey finds what each side holds. It returns the snapshots to replay from, the backup's first.
func (d *backupDraft) survey() ([]archive.Positioned, error) {
	own, err1 := d.held.Snapshots()
	theirs, err2 := d.source.Snapshots()
	kept, _, err3 := d.held.Span()
	offered, _, err4 := d.source.Span()
	d.kept, d.offered, d.heads = kept, offered, map[uint64]chain.Hash{}
	for _, snapshot := range own {
		if err := ledger.CheckSnapshotVersion(snapshot.Encoded); err != nil {
			return nil, err
		}
		d.heads[snapshot.Height] = ledger.SnapshotHead(snapshot.Encoded).Hash()
		d.kept.Last = max(d.kept.Last, snapshot.Height)
	}
	if len(theirs) > 0 {
		d.reached = max(d.reached, theirs[0].Height)
	}
	return slices.Concat(own, theirs), errors.Join(err1, err2, err3, err4)
}

// foundBlock is a block that one of the two sides holds. Its Block is nil if neither has a good copy.
type foundBlock struct {
	*chain.Block
	marked archive.Positioned
	held   bool // by the backup
}

// find prefers the backup's copy of a block. If the backup's disk fails to answer, that is an error and not damage, since the block may still be there.
func (d *backupDraft) find(height uint64) (foundBlock, error) {
	if height <= d.kept.Last {
		b, marked, err := d.held.Block(height)
		if !archive.IsAbsent(err) {
			return foundBlock{b, marked, true}, err
		}
	}
	b, marked, err := d.source.Block(height)
	if storage.IsDamage(err) {
		return foundBlock{}, nil
	}
	return foundBlock{b, marked, false}, err
}

// replayFurthest tries each snapshot, and then the genesis, until one leads to the last block that either side has.
// If none does, it settles for the furthest, but never for less than the backup had.
func (d *backupDraft) replayFurthest(ctx context.Context, snapshots []archive.Positioned) (best replayed, err error) {
	for _, snapshot := range append(snapshots, archive.Positioned{}) {
		l, err := d.replay(ctx, snapshot)
		if err != nil {
			return replayed{}, err
		}
		if l.logPosition.Height > best.logPosition.Height {
			best = l
		}
		if best.logPosition.Height >= max(d.offered.Last, d.kept.Last) {
			break
		}
	}
	if best.logPosition.Height < max(d.kept.Last, 1) {
		return replayed{}, fmt.Errorf("%w: no good snapshot is followed by every block up to %d", errSourceLacks, max(d.kept.Last, d.offered.Last))
	}
	if best.logPosition.Height < d.offered.Last {
		d.leftOut = best.logPosition.Height + 1
	}
	return best, nil
}

// replay executes the blocks after a snapshot, or after the genesis if that is zero. The log position
// that it returns is zero if the snapshot is of no use.
func (d *backupDraft) replay(ctx context.Context, snapshot archive.Positioned) (replayed, error) {
	fresh, err := ledger.New(d.genesis, judge.Check)
	if err != nil {
		return replayed{}, fmt.Errorf("making the first ledger: %w", err)
	}
	l := replayed{Ledger: fresh}
	if snapshot.Height > 0 {
		b, err := d.find(snapshot.Height)
		if err != nil || b.Block == nil || l.Restore(snapshot.Encoded) != nil || l.Head() != b.Header {
			return replayed{}, err
		}
		l.logPosition = b.marked.LogPosition
	}
	if err := d.advance(ctx, &l, max(d.offered.Last, d.kept.Last)); err != nil {
		return replayed{}, err
	}
	// That may have taken long, and the replica keeps only the states of its present blocks.
	now, _, err := d.source.Span()
	if err == nil {
		err = d.advance(ctx, &l, now.Last)
	}
	return l, err
}

// advance executes blocks up to a height, and stops early at one that neither side has.
func (d *backupDraft) advance(ctx context.Context, l *replayed, until uint64) error {
	for l.Height() < until && ctx.Err() == nil {
		b, err := d.find(l.Height() + 1)
		if err != nil || b.Block == nil {
			return err
		}
		if l.Height() > 0 && b.Parent != l.Head().Hash() {
			if l.Height() <= d.kept.Last {
				return fmt.Errorf("block %d: %w", l.Height(), errOtherHistory)
			}
			return nil // The replica's chain ends here. It has yet to write over the blocks that an accepted loss gave up.
		}
		if err := l.Apply(b.Block); err != nil {
			return fmt.Errorf("executing the blocks: %w", err)
		}
		l.logPosition = b.marked.LogPosition
	}
	return ctx.Err()
}

// scrubBytes is how much of the old blocks a run reads again, besides as much as it adds. So the runs come round to each in turn.
const scrubBytes = 256 << 20

// mergeBlocks goes down from the tip, and drafts the blocks that the backup lacks or has damaged.
// It passes over those that the last run vouched for, unless it is their turn to be read.
func (d *backupDraft) mergeBlocks(ctx context.Context, tip replayed) error {
	if err := d.checkReplicaBehind(); err != nil {
		return err
	}
	// Even the shortest retention keeps the blocks from needed on, so a restored ledger cannot do without them.
	needed, oldest := applied.FirstKept(tip.Ledger, 1), d.offered.First
	if d.kept.First > 0 {
		oldest = min(oldest, d.kept.First)
	}
	var broken uint64
	pruned := d.source.Pruned()
	want := tip.Head().Hash() // It is zero below a block that is missing, where nothing vouches for the replica's blocks.
	last, budget := d.held.Checked(), cmp.Or(d.config.scrubBytes, scrubBytes)
	if d.config.Verify {
		last = archive.Checked{}
	}
	d.checked = archive.Checked{Whole: archive.Range{First: tip.Height() + 1, Last: tip.Height()}}
	read := tip.Height() + 1 // The blocks below this have been passed over.
	for height := tip.Height(); height >= max(min(oldest, needed), 1) && ctx.Err() == nil; height-- {
		old := last.Vouches(height) && last.Vouches(height+1)
		if due := last.Next == 0 || height <= last.Next; old && (!due || budget <= 0) {
			if due {
				d.checked.Next = max(d.checked.Next, height)
			}
			d.hold(height)
			continue
		}
		b, err := d.find(height)
		if err != nil {
			return err
		}
		if old {
			budget -= len(b.marked.Encoded)
		} else if !b.held {
			budget += len(b.marked.Encoded)
		}
		if read > height+1 {
			child, err := d.find(height + 1)
			if err != nil {
				return err
			}
			if !child.held {
				return errRot
			}
			want = child.Parent
		}
		if read = height; old && !b.held {
			return errRot
		}
		head, known := d.heads[height]
		vouched := want != chain.Hash{}
		tied := b.Block != nil && b.Hash() == want
		switch {
		case vouched && (b.held && !tied || known && head != want):
			return fmt.Errorf("block %d: %w", height, errOtherHistory)
		case b.held:
		case tied:
			if err := d.draft.Put(b.marked); err != nil {
				return err
			}
			d.report.Added++
		case d.kept.Last > 0 && height > d.kept.Last:
			return fmt.Errorf("%w: block %d, without which nothing shows that its chain continues the backup's, which ends at %d. "+
				"If it has been pruned, back up a replica that keeps more, or keep this backup and start another", errSourceLacks, height, d.kept.Last)
		case height >= needed:
			return fmt.Errorf("%w: block %d", errSourceLacks, height)
		default:
			if vouched {
				broken = height
			}
			if b.Block != nil && broken >= pruned { // Otherwise the replica has given up all that is older.
				d.leftOut = broken
			}
			want = chain.Hash{}
			continue
		}
		want = b.Parent
		d.hold(height)
	}
	return ctx.Err()
}

// hold counts a block that the backup will have, below all that were counted before.
func (d *backupDraft) hold(height uint64) {
	d.report.Lacking += cmp.Or(d.report.First, d.report.Last+1) - 1 - height
	d.report.First = height
	if d.report.Lacking == 0 {
		d.checked.Whole.First = height
	}
}

// checkEnds looks for blocks that the replica has lost beyond either end of the backup. They leave no
// gap, so a replica whose newest file is cut short would otherwise pass for one that only lags.
func (d *backupDraft) checkEnds(ctx context.Context) error {
	if d.leftOut == 0 && d.reached > d.report.Last {
		d.leftOut = d.report.Last + 1
	}
	// A replica notes its floor before it deletes a file. So it has lost any block from there on that it lacks, or has yet to fetch it.
	if d.leftOut == 0 && d.report.First > max(d.source.Pruned(), 1) {
		d.leftOut = d.report.First - 1
	}
	lost, err := d.lostEnd()
	if lost > 0 && wait.For(ctx, backupPause) {
		// A running replica may have been writing that very block.
		lost, err = d.lostEnd()
	}
	d.leftOut = cmp.Or(d.leftOut, lost)
	return errors.Join(err, ctx.Err())
}

// lostEnd is a block after the backup's last that the replica once had, or 0 if there is no trace of one.
func (d *backupDraft) lostEnd() (uint64, error) {
	spoilt, err1 := d.source.Spoilt(archive.Range{First: d.report.Last + 1, Last: math.MaxUint64})
	gone, err2 := d.source.LostEnd()
	return cmp.Or(spoilt, gone), errors.Join(err1, err2)
}

// checkReplicaBehind compares the last block of a replica that has nothing new with the backup's. Otherwise
// the runs after a restore would all succeed and copy nothing, until the new history was as long as the old.
func (d *backupDraft) checkReplicaBehind() error {
	theirs, _, err1 := d.source.Block(d.offered.Last)
	own, _, err2 := d.held.Block(d.offered.Last)
	if err1 == nil && err2 == nil && theirs.Header != own.Header {
		return fmt.Errorf("block %d: %w", d.offered.Last, errOtherHistory)
	}
	return nil
}
