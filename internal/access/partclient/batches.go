package partclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	batchParts = 16 // up to 2 MiB for each round trip
	retryPause = 250 * time.Millisecond
	checkPause = 50 * time.Millisecond // between looks at how long the replicas have been silent
	// batchPatience ends a call that brings nothing, so that it can be made afresh.
	batchPatience = 10 * time.Second
)

var (
	// ErrMajorityLacks reports that a majority of the replicas lacks some parts, and no other is sending them.
	ErrMajorityLacks = errors.New("the replicas lack some parts")
	// ErrSilent reports that no part has come for a long time, and too few replicas have said why.
	ErrSilent = errors.New("too few replicas answer")
)

// Patience says when a download is stuck, and what it does then.
type Patience struct {
	// Lacking is how long no part may come once a majority lacks those that are
	// left, and Silent is how long no part may come in any case.
	Lacking, Silent time.Duration
	// Stuck, if set, is given ErrMajorityLacks or ErrSilent once, and the download goes
	// on, in case the parts are only slow. Otherwise it ends with that error.
	Stuck func(error)
}

// Download asks all the replicas at once for different parts, and passes each
// part to keep, once, when it has been checked. Calls of keep may overlap.
//
// It never waits on one replica. When all that is left has been asked of
// somebody, a replica that is free is asked for it too.
func Download(ctx context.Context, replicas []api.StatesClient, ids []parts.ID, patience Patience, keep func(parts.ID, []byte) error) error {
	d := &batches{keep: keep, asked: map[parts.ID]int{}, said: make([]answer, len(replicas)), arrived: time.Now(), changed: make(chan struct{}, 1)}
	for _, id := range ids {
		d.asked[id] = 0
	}
	d.unkept = len(d.asked)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i, replica := range replicas {
		workers.Go(func() { d.work(ctx, i, replica) })
	}
	for told := false; ; {
		if over, err := d.finished(); over {
			return err
		}
		if err := d.stuck(patience); err != nil && patience.Stuck == nil {
			return err
		} else if err != nil && !told {
			told = true
			patience.Stuck(err)
		}
		select {
		case <-d.changed:
		case <-time.After(checkPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// answer is the last thing learnt of a replica.
type answer int

const (
	undecided answer = iota // it is sending, or has yet to say
	lacksAll                // of the parts that are left
	unreachable
)

// batches is shared by one goroutine for each replica.
type batches struct {
	keep    func(parts.ID, []byte) error
	changed chan struct{}

	mu      sync.Mutex
	asked   map[parts.ID]int // for each part that is left, of how many replicas just now
	unkept  int              // those that are left, and those that keep is busy with
	said    []answer
	arrived time.Time // the last part
	err     error     // of keep
	failure error     // the last of a call
}

func (d *batches) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

func (d *batches) finished() (over bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.err != nil || d.unkept == 0, d.err
}

func (d *batches) stuck(patience Patience) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	count := map[answer]int{}
	for _, a := range d.said {
		count[a]++
	}
	switch silence := time.Since(d.arrived); {
	case d.unkept == 0, d.unkept > len(d.asked): // keep is done, or is the slow one
		return nil
	case len(d.said) == 0, count[lacksAll] > len(d.said)/2 && (count[undecided] == 0 || silence > patience.Lacking):
		return ErrMajorityLacks
	case silence > patience.Silent:
		return errors.Join(ErrSilent, d.failure)
	}
	return nil
}

// work asks one replica for batches of parts until ctx ends.
func (d *batches) work(ctx context.Context, i int, replica api.StatesClient) {
	lacks := map[parts.ID]bool{}
	for ctx.Err() == nil {
		batch := d.pick(lacks)
		if len(batch) == 0 {
			d.update(func() { d.said[i] = lacksAll })
			wait.For(ctx, retryPause)
			clear(lacks) // it may have been given some since
			continue
		}
		err := ask(ctx, replica, batch, func(id parts.ID, data []byte) error {
			if len(data) == 0 {
				lacks[id] = true
				return nil
			}
			return d.take(i, id, data)
		})
		d.update(func() {
			d.count(batch, -1)
			if err != nil {
				d.said[i], d.failure = unreachable, err
			}
		})
		if err != nil {
			wait.For(ctx, retryPause)
		}
	}
}

// pick draws a batch from the parts that have been asked of the fewest replicas.
func (d *batches) pick(lacks map[parts.ID]bool) (batch []parts.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id := range d.asked {
		if !lacks[id] {
			batch = append(batch, id)
		}
	}
	rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	slices.SortStableFunc(batch, func(a, b parts.ID) int { return cmp.Compare(d.asked[a], d.asked[b]) })
	batch = batch[:min(len(batch), batchParts)]
	d.count(batch, +1)
	return batch
}

func (d *batches) count(batch []parts.ID, change int) {
	for _, id := range batch {
		if _, left := d.asked[id]; left {
			d.asked[id] += change
		}
	}
}

// take checks a part from the i'th replica, and keeps it unless another was quicker.
func (d *batches) take(i int, id parts.ID, packed []byte) error {
	data, err := Unpack(id, packed)
	if err != nil {
		return err
	}
	var first bool
	d.update(func() {
		_, first = d.asked[id]
		delete(d.asked, id)
		d.said[i], d.arrived = undecided, time.Now()
	})
	if first {
		err := d.keep(id, data)
		d.update(func() { d.unkept, d.err, d.arrived = d.unkept-1, cmp.Or(d.err, err), time.Now() })
	}
	return nil
}

// ask makes one call, and passes on the answer for each part: its data, or none.
func ask(ctx context.Context, replica api.StatesClient, ids []parts.ID, got func(parts.ID, []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(batchPatience, cancel)
	defer silence.Stop()
	request := new(api.DownloadRequest)
	for _, id := range ids {
		request.Ids = append(request.Ids, api.NewPartID(id))
	}
	stream, err := replica.Download(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // before Close, which would wait for the stream's end
	for _, id := range ids {
		if !stream.Receive() {
			return cmp.Or(stream.Err(), errors.New("the replica ended its answer early"))
		}
		if err := got(id, stream.Msg().Data); err != nil {
			return err
		}
		silence.Reset(batchPatience)
	}
	return nil
}
