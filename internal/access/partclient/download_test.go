package partclient_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const roundTrip = 100 * time.Millisecond

var (
	state     = partstoretest.Noise(1, 40)
	ids, data = partstoretest.Parts(state)

	// The inbox of epoch 7 has 300 parts.
	inboxes, messages = func() (*partstore.Inboxes, []chain.Hash) {
		x, list, chunks := new(partstore.Inboxes), make([]chain.Message, 300*parts.PartMessages-5), []chain.Hash{}
		for i := range list {
			list[i] = chain.Message{Kind: abi.Withdraw, From: chain.Account(rand.N(1 << 20)), Amount: rand.N[uint64](1e5)}
			chunks = append(chunks, list[i].Chunk())
		}
		x.Extend(7, 0, list)
		return x, chunks
	}()
	inbox = inboxOf(len(messages))
)

func inboxOf(count int) chain.Inbox {
	return chain.Inbox{Epoch: 7, Messages: uint32(count), Root: merkle.Root(messages[:count], trace.InboxHeight)}
}

// fake is a replica a round trip away. Its kind says whether it has All the parts,
// the Even or the Odd ones, or None; or whether it Hangs, is Gone, Lies or is Slow.
type fake struct {
	t    *testing.T
	kind atomic.Int32
	over chan struct{}

	calls, outstanding, sent atomic.Int64
}

func (f *fake) Part(_ context.Context, id parts.ID) ([]byte, error) {
	f.calls.Add(1)
	defer f.outstanding.Add(-1)
	if f.outstanding.Add(1) > partclient.Outstanding {
		f.t.Error("a source has too many calls outstanding")
	}
	kind, delay := f.kind.Load(), roundTrip
	switch kind {
	case 'H':
		delay = 1000 * time.Hour
	case 'S':
		delay = 20 * time.Second
	}
	select {
	case <-time.After(delay):
	case <-f.over:
	}
	odd := (uint32(id.Hash[0])+id.First/parts.PartMessages)%2 == 1
	packed, _ := inboxes.Get(id, false)
	if id.Kind != parts.OfInbox && data[id] != nil {
		packed = partclient.Pack(id, data[id])
	}
	switch {
	case kind == 'G':
		return nil, errors.New("connection refused")
	case kind == 'N', kind == 'E' && odd, kind == 'O' && !odd, len(packed) == 0:
		return nil, partclient.ErrLacking
	case kind == 'L':
		packed = slices.Clone(packed)
		packed[len(packed)/2] ^= 1
	}
	f.sent.Add(int64(len(packed)))
	return packed, nil
}

// among runs a test against one fake for each letter, with an hour of simulated time.
func among(t *testing.T, kinds string, test func(context.Context, *testing.T, *partclient.Downloader, []*fake)) {
	t.Run(kinds, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			var fakes []*fake
			var sources []partclient.Source
			over := make(chan struct{})
			defer close(over)
			for _, kind := range kinds {
				f := &fake{t: t, over: over}
				f.kind.Store(kind)
				fakes, sources = append(fakes, f), append(sources, f)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			test(ctx, t, partclient.New(sources...), fakes)
		})
	})
}

func wantMessages(ctx context.Context, t *testing.T, d *partclient.Downloader, inbox chain.Inbox, first uint32) {
	var got []chain.Hash
	err := d.Inbox(ctx, inbox, first, func(more []chain.Hash) error {
		got = append(got, more...)
		return nil
	})
	if err != nil || !slices.Equal(got, messages[first:inbox.Messages]) {
		t.Errorf("got %d messages of %d, or the wrong ones: %v", len(got), inbox.Messages-first, err)
	}
}

func wantState(ctx context.Context, t *testing.T, d *partclient.Downloader) {
	got := map[parts.ID][]byte{}
	if _, err := d.State(ctx, state.Root(), nil, got); err != nil || !maps.EqualFunc(got, data, bytes.Equal) {
		t.Errorf("got %d parts of %d, or the wrong ones: %v", len(got), len(data), err)
	}
}

func TestDownloadsNeedEachPartOnOneReplicaAndWaitForNoOther(t *testing.T) {
	// One replica alone sends the 91 parts in 23 round trips, after the index.
	for kinds, trips := range map[string]time.Duration{"AAAAA": 6, "HHHHA": 26, "AHHHH": 26, "LLLLA": 28, "GGNNA": 28, "SSSSA": 26, "EHOGN": 60} {
		among(t, kinds, func(ctx context.Context, t *testing.T, d *partclient.Downloader, _ []*fake) {
			start := time.Now()
			var downloads sync.WaitGroup
			downloads.Go(func() { wantState(ctx, t, d) })
			downloads.Go(func() { wantMessages(ctx, t, d, inboxOf(50*parts.PartMessages-1), 77) })
			downloads.Wait()
			if took := time.Since(start); took > trips*roundTrip {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestANodeThatIsUpToDateFetchesLittleMoreThanWhatItMissedInOneRoundTrip(t *testing.T) {
	among(t, "HA", func(ctx context.Context, t *testing.T, d *partclient.Downloader, fakes []*fake) {
		start := time.Now()
		wantMessages(ctx, t, d, inboxOf(4100), 4090) // the replica has many more by now
		if took, sent := time.Since(start), fakes[1].sent.Load(); took != roundTrip || sent > 10*32+600 {
			t.Errorf("it took %v and %d bytes", took, sent)
		}
	})
}

func TestMessagesAreDeliveredWhileTheyArriveThoughAReplicaHangsWithTheFirst(t *testing.T) {
	among(t, "HAA", func(ctx context.Context, t *testing.T, d *partclient.Downloader, fakes []*fake) {
		var first time.Duration
		start := time.Now()
		err := d.Inbox(ctx, inbox, 0, func([]chain.Hash) error {
			if first == 0 {
				first = time.Since(start)
			}
			return nil
		})
		if err != nil || first > time.Since(start)/2 {
			t.Errorf("the first came after %v, and the last after %v: %v", first, time.Since(start), err)
		}
		if calls, sent := fakes[1].calls.Load()+fakes[2].calls.Load(), fakes[1].sent.Load()+fakes[2].sent.Load(); calls > 310 || sent > int64(32*len(messages)/3) {
			t.Errorf("300 parts took %d calls and %d bytes", calls, sent)
		}
	})
}

func TestAStateGoesBeforeAnInbox(t *testing.T) {
	among(t, "A", func(ctx context.Context, t *testing.T, d *partclient.Downloader, _ []*fake) {
		go func() { _ = d.Inbox(ctx, inbox, 0, func([]chain.Hash) error { return nil }) }() // the test's end cuts it short
		synctest.Wait()
		start := time.Now()
		wantState(ctx, t, d)
		if took := time.Since(start); took > 14*roundTrip {
			t.Errorf("it took %v", took)
		}
	})
}

// Bug 5452. No earlier epoch can be replayed without it.
func TestAnEpochHeaderGoesBeforeOlderInboxes(t *testing.T) {
	among(t, "A", func(ctx context.Context, t *testing.T, d *partclient.Downloader, _ []*fake) {
		go func() { _ = d.Inbox(ctx, inbox, 0, func([]chain.Hash) error { return nil }) }() // the test's end cuts it short
		synctest.Wait()
		header := parts.ID{Kind: parts.OfEpochHeader, Epoch: inbox.Epoch + 1}
		go func() { _, _ = d.Part(ctx, header) }()
		time.Sleep(2*roundTrip + roundTrip/2)
		if d.Lacking(header) == 0 {
			t.Error("it has not been asked for")
		}
	})
}

func TestAReplicaThatLacksOrFailsIsAskedAgainButNotWithoutPause(t *testing.T) {
	for _, kinds := range []string{"N", "G", "L"} {
		among(t, kinds, func(ctx context.Context, t *testing.T, d *partclient.Downloader, fakes []*fake) {
			time.AfterFunc(time.Minute, func() {
				if calls, lacking := fakes[0].calls.Load(), d.Lacking(ids[0]); calls > 301 || (lacking == 1) != (kinds == "N") {
					t.Errorf("it was asked %d times in a minute, and %d are said to lack the index", calls, lacking)
				}
				fakes[0].kind.Store('A')
			})
			wantState(ctx, t, d)
		})
	}
}

func TestPartsThatNobodyHasCrowdOutNoOthers(t *testing.T) {
	among(t, "A", func(ctx context.Context, t *testing.T, d *partclient.Downloader, _ []*fake) {
		lost := make([]parts.ID, 200)
		for i := range lost {
			lost[i].Hash[0] = byte(i)
		}
		go func() { _ = d.Parts(ctx, lost, nil) }() // the test's end cuts it short
		synctest.Wait()
		wantMessages(ctx, t, d, inboxOf(5000), 0)
	})
}

func TestAStateIsTakenUpAgainAndWhatIsAtHandIsNotAskedFor(t *testing.T) {
	among(t, "A", func(ctx context.Context, t *testing.T, d *partclient.Downloader, fakes []*fake) {
		got, atHand := map[parts.ID][]byte{}, func(id parts.ID) []byte {
			if slices.Contains(ids[21:], id) {
				return data[id]
			}
			return nil
		}
		short, cancel := context.WithTimeout(ctx, 3*roundTrip+1)
		defer cancel()
		if _, err := d.State(short, state.Root(), atHand, got); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		if _, err := d.State(ctx, state.Root(), atHand, got); err != nil || len(got) != len(ids) || fakes[0].calls.Load() > 21+partclient.Outstanding {
			t.Errorf("got %d parts in %d calls: %v", len(got), fakes[0].calls.Load(), err)
		}
	})
}

func TestADownloadFailsIfAPartCannotBeKept(t *testing.T) {
	among(t, "A", func(ctx context.Context, t *testing.T, d *partclient.Downloader, _ []*fake) {
		full := errors.New("the disk is full")
		if err := d.Parts(ctx, ids, func(parts.ID, []byte) error { return full }); !errors.Is(err, full) {
			t.Errorf("got %v", err)
		}
	})
}

func TestNoPackedPartIsLargerThanTheLimit(t *testing.T) {
	for _, id := range ids {
		if size := len(partclient.Pack(id, data[id])); size > partclient.MaxPacked {
			t.Errorf("%s takes %d bytes", id, size)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	small := new(machine.State)
	small.Write(abi.Balances, []byte("a short part"))
	ids, data := partstoretest.Parts(small)
	f.Add(partclient.Pack(ids[1], data[ids[1]]))
	f.Add(partclient.Pack(ids[1], make([]byte, 64<<20)))
	for _, id := range parts.InboxIDs(inboxOf(2050), 0) {
		packed, _ := inboxes.Get(id, false)
		f.Add(packed)
		packed, _ = inboxes.Get(id, true)
		f.Add(packed)
		data[id], _ = partclient.Unpack(id, packed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		for id, want := range data {
			if got, err := partclient.Unpack(id, packed); err == nil && !bytes.Equal(got, want) {
				t.Errorf("it took %q for %s", got, id)
			}
		}
	})
}
