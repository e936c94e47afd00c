package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// run is the execution of one epoch. It can start before the state that it begins in is
// known, so that the inbox and that state are downloaded at once.
type run struct {
	epoch    uint64
	repeated bool                // An earlier run of the epoch failed a check.
	start    chan *machine.State // It is given one state.

	// Only the loop uses these two.
	from *machine.State // It is nil until the run has been given its state.
	stop context.CancelFunc

	closed   atomic.Pointer[chain.Inbox]     // It is set once a head has said that the epoch is closed.
	history  atomic.Pointer[history.History] // It is set while the history is unfinished.
	done     atomic.Bool
	computed bool // The disk lacked some of the history. The loop reads this once the run has ended.
}

func newRun(epoch uint64) *run { return &run{epoch: epoch, start: make(chan *machine.State, 1)} }

// begin gives the run its state, unless it has one.
func (r *run) begin(start *machine.State) {
	if r.from == nil {
		r.from = start
		r.start <- start
	}
}

func (r *run) progress() float64 {
	if h := r.history.Load(); h != nil {
		return h.Progress()
	}
	if r.done.Load() {
		return 1
	}
	return 0
}

// queuedParts holds the longest inbox, so that it is downloaded and saved while its state is still to come.
const queuedParts = abi.MaxMessages / parts.PartMessages

// errOtherInbox may be the fault of the disk, or of a thief's heads. So it is never a reason to give up.
var errOtherInbox = errors.New("its messages do not have the inbox's root")

// execute returns once the epoch is closed and hashed, and a sample of its moves has been checked.
func (v *Validator) execute(ctx context.Context, manifest *genesis.Genesis, r *run) (*truth, error) {
	var closed chain.Inbox
	var closedAt time.Time
	var h *history.History
	messages := make(chan []chain.Hash, queuedParts)
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		closed, err = v.gather(running, r, messages)
		if err == nil {
			closedAt = time.Now()
			close(messages)
		}
		return err
	})
	tasks.Go(func() (err error) {
		h, err = v.compute(running, manifest, r, messages)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, fmt.Errorf("executing epoch %d: %w", r.epoch, err)
	}
	if h.Inputs().Inbox != closed.Root {
		if r.repeated {
			wait.For(ctx, time.Duration(manifest.Constants.BlockTime)) // The next attempt needs another head.
		}
		return nil, &UnprovableError{Epoch: r.epoch, Err: errOtherInbox}
	}
	t := newTruth(manifest.Constants, closed, h)
	if err := t.rehearse(v.Cores()); err != nil {
		return nil, err
	}
	r.computed = h.Computed()
	r.done.Store(true)
	v.log.Info("executed an epoch", "epoch", r.epoch, "messages", closed.Messages, "steps", h.Steps(), "span", t.claim.Span, "after_inbox", since(closedAt))
	return t, nil
}

// compute waits for the run's state, and then gives a history the messages until there are no more.
func (v *Validator) compute(ctx context.Context, manifest *genesis.Genesis, r *run, messages <-chan []chain.Hash) (*history.History, error) {
	var start *machine.State
	select {
	case start = <-r.start:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	h, err := history.New(start, manifest.Program, history.Options{
		Bits: manifest.Constants.TraceBits, SplitLevels: manifest.Constants.SplitLevels,
		Cores: v.Cores(), File: v.file(r.epoch, historyFile), Log: v.log,
		Yield: func() { v.yield(ctx, time.Duration(manifest.Constants.BlockTime)) },
	})
	if err != nil {
		return nil, err
	}
	defer h.Close()
	r.history.Store(h)
	defer r.history.Store(nil)
	for {
		select {
		case some, more := <-messages:
			if !more {
				h.CloseInbox()
				return h, h.Wait(ctx)
			}
			h.Append(some)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// gather sends an epoch's messages in order: those that the disk holds, and then those that
// each head adds. It returns the inbox once that is closed and all of it has been sent.
func (v *Validator) gather(ctx context.Context, r *run, to chan<- []chain.Hash) (chain.Inbox, error) {
	file := v.file(r.epoch, inboxFile)
	saved := readMessages(ctx, file)
	count := uint32(len(saved))
	to <- saved // There is room for these, so the download starts before the state is there.
	keep := func(messages []chain.Hash) error {
		record := make([]byte, 0, 32*len(messages))
		for _, message := range messages {
			record = append(record, message[:]...)
		}
		file.Append(record)
		count += uint32(len(messages))
		select {
		case to <- messages:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for {
		news, heard := v.seat.News()
		s := news.Newest.Standing
		switch r.epoch {
		case s.Closed.Epoch:
			r.closed.Store(&s.Closed)
			if v.downloadInbox(ctx, news, s.Closed, count, keep) {
				return s.Closed, nil
			}
		case s.Open.Epoch:
			v.downloadInbox(ctx, news, s.Open, count, keep)
		}
		select {
		case <-heard:
		case <-ctx.Done():
			return chain.Inbox{}, ctx.Err()
		}
	}
}

// downloadInbox reports whether it got an inbox that some news named, and that news still stands.
// It gives up when the news is retracted, since nobody has the parts of a thief's inbox.
func (v *Validator) downloadInbox(ctx context.Context, named seat.News, inbox chain.Inbox, first uint32, keep func([]chain.Hash) error) bool {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		for news, heard := v.seat.News(); news.Retractions == named.Retractions; news, heard = v.seat.News() {
			select {
			case <-heard:
			case <-ctx.Done():
				return
			}
		}
	}()
	err := v.downloads.Inbox(ctx, inbox, first, keep) // It fails only when a context ends.
	news, _ := v.seat.News()
	return err == nil && news.Retractions == named.Retractions
}

// readMessages relies on the file's checksums. The inbox's root is checked when the epoch closes.
func readMessages(ctx context.Context, file *cache.File) (messages []chain.Hash) {
	for record := range file.Records(ctx) {
		if len(record)%32 != 0 || len(messages)+len(record)/32 > abi.MaxMessages {
			break
		}
		for message := range slices.Chunk(record, 32) {
			messages = append(messages, chain.Hash(message))
		}
	}
	return messages
}
