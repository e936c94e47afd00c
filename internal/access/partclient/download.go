// Package partclient is the one way in which states and inboxes are downloaded.
// Validators use it through the seats' port, watchers through the public port, and
// replicas to fill their gaps from each other.
//
// A download asks every replica at once, and checks each part against its id. It
// has no timeout, and needs none: it finishes as long as each part is held by some
// replica that answers, whatever the others do. schedule.go makes the decisions.
package partclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// ErrLacking is a source's answer when its replica does not hold a part.
var ErrLacking = errors.New("the replica lacks the part")

// Source is one replica, reached through any port.
type Source interface {
	// Part returns a part, packed, or ErrLacking. It is not trusted, and may hang for
	// ever. ctx ends when the part is no longer wanted. A source need not return then,
	// but the call is one of its Outstanding until it does.
	Part(ctx context.Context, id parts.ID) (packed []byte, err error)
}

// Downloader runs any number of downloads at once, over the same sources. It is
// safe for concurrent use, and has a goroutine only for each outstanding call.
type Downloader struct {
	sources []Source

	mu       sync.Mutex // It is never held during a call.
	schedule schedule
	waiting  map[*want]waiter // This has the same wants as the schedule.
}

// waiter is how a part reaches the download that wants it.
type waiter struct {
	ctx    context.Context // It ends when the part has arrived, or its download has ended.
	cancel context.CancelFunc
	to     chan<- arrival // It has room for all of the download's parts.
}

type arrival struct {
	id   parts.ID
	data []byte
}

// New returns a downloader. Each source must be given to only one.
func New(sources ...Source) *Downloader { return NewWith(Outstanding, sources...) }

// NewWith is New for sources that take another number of calls than Outstanding.
func NewWith(outstanding int, sources ...Source) *Downloader {
	s := schedule{outstanding: outstanding, sources: make([]sourceState, len(sources))}
	return &Downloader{sources: sources, schedule: s, waiting: map[*want]waiter{}}
}

// State downloads the state with the given root, and returns its index. It leaves
// every part of it in got, and asks for none that is there already, so a download
// that was cut short can be taken up again. Nor does it ask for a part that atHand
// returns. That may be nil, and what it returns is not checked.
func (d *Downloader) State(ctx context.Context, root chain.StateRoot, atHand func(parts.ID) []byte, got map[parts.ID][]byte) (*parts.Index, error) {
	fill := func(ids ...parts.ID) error {
		ids = slices.DeleteFunc(ids, func(id parts.ID) bool {
			if got[id] == nil && atHand != nil {
				if data := atHand(id); data != nil {
					got[id] = data
				}
			}
			return got[id] != nil
		})
		return d.Parts(ctx, ids, func(id parts.ID, data []byte) error {
			got[id] = data
			return nil
		})
	}
	if err := fill(parts.IndexOf(root)); err != nil {
		return nil, fmt.Errorf("downloading the index of state %s: %w", root, err)
	}
	index, err := parts.DecodeIndex(root, got[parts.IndexOf(root)])
	if err != nil {
		return nil, fmt.Errorf("reading the index of state %s: %w", root, err)
	}
	if err := fill(index.IDs()...); err != nil {
		return nil, fmt.Errorf("downloading state %s: %w", root, err)
	}
	return index, nil
}

// Inbox downloads an inbox's messages from the first'th on. It passes them to
// deliver in order, as they arrive, and goes on downloading while deliver works.
func (d *Downloader) Inbox(ctx context.Context, inbox chain.Inbox, first uint32, deliver func([]chain.Hash) error) error {
	return d.inbox(ctx, inbox, first, nil, deliver)
}

// ErrOtherMessages means that an inbox does not begin with the messages that the caller has.
var ErrOtherMessages = errors.New("the inbox begins with other messages")

// RestOfInbox is Inbox for a caller that has some messages already, and no more than the inbox holds. If those
// are not the inbox's first, it delivers nothing and fails with ErrOtherMessages, as soon as one part has shown that.
func (d *Downloader) RestOfInbox(ctx context.Context, inbox, have chain.Inbox, deliver func([]chain.Hash) error) error {
	if have.Messages >= inbox.Messages && have.Root != inbox.Root {
		return ErrOtherMessages
	}
	return d.inbox(ctx, inbox, have.Messages, &have.Root, deliver)
}

func (d *Downloader) inbox(ctx context.Context, inbox chain.Inbox, first uint32, before *chain.Hash, deliver func([]chain.Hash) error) error {
	ids, early := parts.InboxIDs(inbox, first), map[parts.ID][]byte{}
	err := d.Parts(ctx, ids, func(id parts.ID, data []byte) error {
		if before != nil && id.First == first && parts.RootBefore(id, data) != *before {
			return ErrOtherMessages
		}
		early[id] = data
		for ; len(ids) > 0 && early[ids[0]] != nil; ids = ids[1:] {
			if err := deliver(parts.Messages(ids[0], early[ids[0]])); err != nil {
				return err
			}
			delete(early, ids[0])
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("downloading the inbox of epoch %d: %w", inbox.Epoch, err)
	}
	return nil
}

// Parts downloads some parts, the first of which is the most needed. It passes each
// to keep once it has been checked, on the caller's goroutine. Parts wait in memory
// for a keep that is slow. It fails only when keep does, or when ctx ends.
func (d *Downloader) Parts(ctx context.Context, ids []parts.ID, keep func(id parts.ID, data []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := make(chan arrival, len(ids))
	d.start(ctx, ids, arrivals)
	defer d.stop(arrivals)
	for range ids {
		select {
		case a := <-arrivals:
			if err := keep(a.id, a.data); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Part downloads one part. It fails only when ctx ends.
func (d *Downloader) Part(ctx context.Context, id parts.ID) (part []byte, err error) {
	err = d.Parts(ctx, []parts.ID{id}, func(_ parts.ID, data []byte) error {
		part = data
		return nil
	})
	return part, err
}

// Lacking counts the sources that said, when last asked, that they lack a part
// which is being downloaded.
func (d *Downloader) Lacking(id parts.ID) (sources int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.schedule.wants {
		if w.id == id {
			sources = max(sources, w.lacking())
		}
	}
	return sources
}

// Backlog counts the wanted parts of states, and of the epochs up to one. It also reports whether some source lacked one of them when last asked.
func (d *Downloader) Backlog(last uint64) (wanted int, lacked bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.schedule.wants {
		if w.id.Epoch <= last {
			wanted, lacked = wanted+1, lacked || w.lacking() > 0
		}
	}
	return wanted, lacked
}

// Progress counts the parts that have ever arrived, and reports whether any more are wanted.
func (d *Downloader) Progress() (arrived uint64, wanting bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.schedule.arrived, len(d.schedule.wants) > 0
}

func (d *Downloader) start(ctx context.Context, ids []parts.ID, to chan<- arrival) {
	defer d.dispatch()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range d.schedule.add(ids) {
		ctx, cancel := context.WithCancel(ctx)
		d.waiting[w] = waiter{ctx, cancel, to}
	}
}

func (d *Downloader) stop(to chan<- arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.schedule.drop(func(w *want) bool {
		ours := d.waiting[w].to == to
		if ours {
			delete(d.waiting, w)
		}
		return ours
	})
}

// dispatch makes every call that the schedule allows. The sources take turns, so
// that the first few parts are asked of different ones.
func (d *Downloader) dispatch() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for asked, now := true, time.Now(); asked; {
		asked = false
		for source := range d.sources {
			if w, ok := d.schedule.ask(source, now); ok {
				asked = true
				go d.call(d.waiting[w].ctx, source, w)
			}
		}
	}
}

func (d *Downloader) call(ctx context.Context, source int, w *want) {
	data, how := fetch(ctx, d.sources[source], w.id)
	defer d.dispatch()
	d.mu.Lock()
	defer d.mu.Unlock()
	waiter, wanted := d.waiting[w]
	if !wanted {
		d.schedule.abandoned(source)
		return
	}
	pause := d.schedule.answered(source, w, how, time.Now())
	if how != supplied {
		time.AfterFunc(pause, d.dispatch)
		return
	}
	delete(d.waiting, w)
	waiter.cancel()
	waiter.to <- arrival{w.id, data}
}

func fetch(ctx context.Context, source Source, id parts.ID) ([]byte, reply) {
	packed, err := source.Part(ctx, id)
	switch {
	case errors.Is(err, ErrLacking):
		return nil, lacked
	case err != nil, ctx.Err() != nil:
		return nil, failed
	}
	data, err := Unpack(id, packed)
	if err != nil {
		return nil, lied
	}
	return data, supplied
}
