package validator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A validator that was away takes the recorded state on the ledger's word, so that it can defend the next epoch at once.
// Beside that work it then executes the epochs that it missed, only to raise the alarm if the ledger has another end for one.
// It begins from the newest older state that it has, in memory or on its disk, or else from the first state of all. Older
// states stay on the disk until then, so a restart begins the check again. Only pruned epochs cannot be checked.

// basis says how far back a state rests on the validator's own execution. A state passes it on to those that are computed from it.
type basis struct {
	// trusted is the newest epoch whose end was taken on the ledger's word. It is 0 if every epoch has been executed.
	trusted uint64
	// lie names a false end for which the alarm has stood. So no check raises that alarm again once an operator has cleared it.
	lie chain.Hash
}

// nameLie covers the true end too, since a liar can claim the same false one for another epoch, or for other messages after a restore.
func nameLie(epoch uint64, own, confirmed chain.StateRoot) chain.Hash {
	return sha256.Sum256(evidence{epoch: epoch, own: own, confirmed: confirmed}.encode())
}

// check names one attempt to close a gap. It is of no more use once its heads have been retracted.
type check struct {
	trusted     uint64
	retractions int
}

// keepChecking starts or stops the check of the states from the base on, which is held. It reports whether that has yet to end.
func (f *follower) keepChecking() (owed bool) {
	reported, stands := f.evidence.lie()
	if stands {
		f.rebase(f.base.epoch, func(b basis) basis { return basis{b.trusted, reported} })
	}
	wanted := check{f.trusted(f.base.epoch), f.news.Retractions}
	// An alarm that an old key's retraction has made void was not cleared by an operator.
	if lie := f.excused; lie != nil && f.uncleared && wanted == f.hopeless {
		f.excused = nil
		f.raiseAlarm(lie.Epoch, lie.Own, lie.Confirmed)
	}
	owed = wanted.trusted > 0 && wanted != f.hopeless && !stands
	// A check goes on though later epochs have been missed since, or on a long chain none might ever end.
	if f.dropUndoneCheck(); !owed || wanted.trusted < f.check.trusted {
		f.endCheck()
		f.reached = nil
	}
	// A check does not count as lingering, so that a defence never waits for one.
	if !owed || f.stopCheck != nil || f.checking.Load() {
		return owed
	}
	c := &checker{Validator: f.Validator, rulebook: f.rulebook, agenda: f.agenda}
	older, lie := maps.Clone(f.states), f.states[f.base.epoch].lie
	before := wanted.trusted
	if r := f.reached; r != nil && r.upTo < before {
		older[r.upTo], before = r.end, r.upTo+1
	}
	ctx, stop := context.WithCancel(f.ctx)
	f.check, f.stopCheck = wanted, stop
	f.checking.Store(true)
	f.tasks.Go(func() {
		found, err := c.checkUpTo(ctx, before, wanted.trusted, older)
		found.from.lie, found.falseHistories = cmp.Or(lie, found.from.lie), c.falseHistories
		f.checking.Store(false)
		wait.Wake(f.returned)
		f.deliver(ctx, func() error {
			f.endCheck()
			f.checked(wanted, found, err)
			return nil
		})
	})
	return true
}

// trusted is the newest epoch whose end the states from one epoch on take on the ledger's word.
func (h holdings) trusted(from uint64) (newest uint64) {
	for epoch, held := range h.states {
		if epoch >= from {
			newest = max(newest, held.trusted)
		}
	}
	return newest
}

// dropUndoneCheck ends a check whose heads have been retracted.
func (f *follower) dropUndoneCheck() {
	if f.check.retractions != f.news.Retractions {
		f.endCheck()
		f.reached = nil
	}
}

func (f *follower) endCheck() {
	if f.stopCheck != nil {
		f.stopCheck()
		f.stopCheck = nil
	}
}

// checked takes the result of a check.
func (f *follower) checked(c check, found finding, err error) {
	f.reportFalseHistories(found.falseHistories)
	switch {
	case errors.Is(err, errNoEpochHeader): // The next check begins from the newest head.
	case err != nil:
		f.hopeless, f.excused = c, nil
		f.log.Warn("cannot check all that it missed, so it takes a state on the ledger's word", "epoch", c.trusted, "error", err)
	case found.lie == nil:
		f.log.Info("checked the epochs that it had missed", "up_to", c.trusted)
		f.reached = &found
		f.rebase(f.base.epoch, func(b basis) basis {
			if b.trusted != c.trusted {
				return b
			}
			return basis{found.from.trusted, cmp.Or(b.lie, found.from.lie)}
		})
	case nameLie(found.lie.Epoch, found.lie.Own, found.lie.Confirmed) == found.from.lie:
		f.hopeless, f.excused = c, found.lie
		f.log.Warn("has found a false end that it had reported before; if that alarm was cleared, it takes a state on the ledger's word", "false_epoch", found.lie.Epoch)
	default:
		f.raiseAlarm(found.lie.Epoch, found.lie.Own, found.lie.Confirmed)
	}
}

// rebase changes the basis of the states from one epoch on, in memory and on the disk.
func (f *follower) rebase(from uint64, change func(basis) basis) {
	for epoch, held := range f.states {
		next := *held
		next.basis = change(held.basis)
		if epoch < from || next.basis == held.basis {
			continue
		}
		if f.states[epoch] = &next; next.saved {
			f.file(epoch, stateFile).Save(next.records)
		}
	}
}

// finding is the result of a check.
type finding struct {
	lie            *audit.Lie // It is nil if every epoch ended as the ledger says.
	from           basis      // This is that of the state from which the check began.
	falseHistories []falseHistory
	// With no lie, it has reached this state after this epoch.
	end  *state
	upTo uint64
}

var (
	errNoOlderState  = errors.New("the replicas have pruned the epochs that lead on from every older state that it has")
	errNoEpochHeader = errors.New("no replica has supplied it, perhaps since a restore has undone its epoch")
)

// checkUpTo executes the epochs up to a confirmed one, from a state before that of another. It waits for messages for as long as it takes.
func (c *checker) checkUpTo(ctx context.Context, before, last uint64, held map[uint64]*state) (finding, error) {
	if len(c.epochHeaders) == 0 || last > c.Confirmed {
		return finding{}, errors.New("the head does not name the epochs")
	}
	epoch, start, err := c.findStart(ctx, before, held)
	if err != nil {
		return finding{}, err
	}
	found := finding{from: start.basis}
	clear(held) // A long check must not keep states that the loop has let go of.
	cursor := audit.Cursor{Epoch: epoch, End: start.State}
	for err == nil && cursor.Epoch < last {
		err = cursor.Advance(ctx, c.epoch)
	}
	if err == nil {
		found.end, found.upTo = newState(cursor.End), last
		found.end.basis = found.from
	}
	if lie, ok := errors.AsType[audit.Lie](err); ok {
		found.lie, err = &lie, nil
	}
	return found, err
}

// epoch is an audit.Source for the epochs of its epoch headers.
func (c *checker) epoch(_ context.Context, number uint64) (audit.Epoch, error) {
	epochHeader, _ := c.epochHeader(number)
	end, _ := c.end(number)
	execute := func(ctx context.Context, start *machine.State) (*machine.State, error) {
		return c.execute(ctx, start, epochHeader)
	}
	return audit.Epoch{Start: epochHeader.Start, End: end, Execute: execute}, nil
}

// checker is the work of one check.
type checker struct {
	*Validator
	rulebook
	agenda // It adds older epoch headers to this.

	falseHistories []falseHistory // It has found these.
}

// mostEpochHeaders bounds what a thief's head can have it hold. With epochs of an hour it is over a century.
const mostEpochHeaders = 1 << 20

// findStart returns the newest state before that of epoch last which it has, and which the ledger agrees with. The replicas have the first.
func (c *checker) findStart(ctx context.Context, last uint64, held map[uint64]*state) (epoch uint64, _ *state, _ error) {
	c.epochHeaders = slices.Clip(c.epochHeaders) // The loop has them too.
	for back := 0; ; back++ {
		epochHeader := c.epochHeaders[back]
		epoch = epochHeader.Inbox.Epoch - 1
		if c.pruned(epochHeader.Inbox.Epoch) || len(c.epochHeaders) > mostEpochHeaders {
			return 0, nil, errNoOlderState
		}
		if epoch < last {
			start := held[epoch]
			if start == nil || start.Root() != epochHeader.Start {
				start = c.readState(ctx, epoch, epochHeader.Start)
			}
			if start != nil {
				return epoch, start, nil
			}
		}
		if epoch == 0 {
			start, err := c.fetchFirstState(ctx, held)
			return 0, start, err
		}
		if back+1 < len(c.epochHeaders) {
			continue
		}
		data, err := c.fetch(ctx, epochHeader.Previous())
		var run []parts.EpochHeader
		if err == nil {
			run, err = parts.DecodeEpochHeaders(epochHeader.Previous(), data)
		}
		if err != nil {
			return 0, nil, fmt.Errorf("fetching the header of epoch %d: %w", epoch, err)
		}
		c.epochHeaders = append(c.epochHeaders, run...)
	}
}

// pruned reports whether every replica has said that it no longer keeps an epoch. The check then ends for good.
// While one is not heard the check goes on asking, which holds up nothing else.
func (c *checker) pruned(epoch uint64) bool { return epoch < c.look().Newest.OldestKept }

// giveWay returns once the defence has no need of the cores or the link.
func (c *checker) giveWay(ctx context.Context) error {
	blockTime := time.Duration(c.manifest.Constants.BlockTime)
	for c.look().owesAHistory() && wait.For(ctx, blockTime/10) {
	}
	c.yield(ctx, blockTime, func() bool { return false })
	return ctx.Err()
}

// fetch downloads one part. A check never wants more at once, so it takes at most one of the calls to each replica.
// It fails if the replicas have meanwhile pruned the epoch that it needs next.
func (c *checker) fetch(ctx context.Context, id parts.ID) (part []byte, err error) {
	const patience = time.Minute
	for part == nil {
		if err := c.giveWay(ctx); err != nil {
			return nil, err
		}
		if c.pruned(max(id.Epoch, 1)) {
			return nil, errNoOlderState
		}
		waiting, cancel := context.WithTimeout(ctx, patience)
		part, _ = c.downloads.Part(waiting, id) // It fails only once waiting has ended.
		cancel()
		if part == nil && id.Kind == parts.OfEpochHeader {
			return nil, errNoEpochHeader
		}
	}
	return part, nil
}

func (c *checker) fetchFirstState(ctx context.Context, held map[uint64]*state) (*state, error) {
	root := c.manifest.Start
	data, err := c.fetch(ctx, parts.IndexOf(root))
	if err != nil {
		return nil, fmt.Errorf("fetching the first state's index: %w", err)
	}
	index, err := parts.DecodeIndex(root, data)
	if err != nil {
		return nil, fmt.Errorf("reading the first state's index: %w", err)
	}
	got := map[parts.ID][]byte{}
	for _, id := range index.IDs() {
		got[id] = partOf(held, id)
		if got[id] == nil {
			got[id], err = c.fetch(ctx, id)
		}
		if err != nil {
			return nil, fmt.Errorf("fetching the first state: %w", err)
		}
	}
	return c.assemble(ctx, index, got)
}

func (c *checker) assemble(ctx context.Context, index *parts.Index, got map[parts.ID][]byte) (*state, error) {
	if err := c.giveWay(ctx); err != nil {
		return nil, err
	}
	assembled, err := machine.Assemble(index, func(id parts.ID) []byte { return got[id] })
	if err != nil {
		return nil, fmt.Errorf("putting a state together: %w", err)
	}
	return newState(assembled), nil
}

// readState returns nil unless the disk holds all of a state.
func (c *checker) readState(ctx context.Context, epoch uint64, root chain.StateRoot) *state {
	saved, basis := c.readParts(ctx, epoch)
	index, err := parts.DecodeIndex(root, saved[parts.IndexOf(root)])
	if err != nil || slices.ContainsFunc(index.IDs(), func(id parts.ID) bool { return saved[id] == nil }) {
		return nil
	}
	read, err := c.assemble(ctx, index, saved)
	if err != nil {
		return nil
	}
	read.basis = basis
	return read
}

// execute runs a past epoch on one core. It keeps no history, since nobody will ask about one.
func (c *checker) execute(ctx context.Context, start *machine.State, epochHeader parts.EpochHeader) (*machine.State, error) {
	t, err := c.of(ctx, c.Latest.Terms, epochHeader.Inbox.Epoch)
	if err != nil {
		return nil, err
	}
	if c.namesWinner(epochHeader.Inbox.Epoch) {
		return c.hash(ctx, start, epochHeader, t)
	}
	live, err := machine.NewLive(start.Installed(t.Install), t.Program, t.Constants.TraceBits)
	if err != nil {
		return nil, err
	}
	if err := c.fetchInbox(ctx, epochHeader, func(some []chain.Hash) { live.Append(some...) }); err != nil {
		return nil, err
	}
	live.CloseInbox()
	const slice = 1 << 20 // So many steps take a few milliseconds.
	for ended := false; ; ended = live.Run(slice) {
		if err := c.giveWay(ctx); err != nil {
			return nil, err
		}
		if ended {
			return live.End(), nil
		}
	}
}

// fetchInbox passes on a past epoch's messages.
func (c *checker) fetchInbox(ctx context.Context, epochHeader parts.EpochHeader, take func([]chain.Hash)) error {
	if epochHeader.Inbox.Messages > abi.MaxMessages {
		return errors.New("its inbox is too long")
	}
	for _, id := range parts.InboxIDs(epochHeader.Inbox, 0) {
		data, err := c.fetch(ctx, id)
		if err != nil {
			return err
		}
		take(parts.Messages(id, data))
	}
	return nil
}
