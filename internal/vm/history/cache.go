package history

import (
	"runtime"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Cache is the memory that finished histories use for replays. It can reach hundreds
// of megabytes, so a validator has one for all its pending epochs. It is safe for concurrent use.
type Cache struct {
	histories atomic.Uint64  // It has numbered so many.
	replayers chan *replayer // These are idle, and belong to no history.
	// recent has the stretches that were last replayed. Callers who ask for one at once share one replay.
	recent *lru.Cache[stretchID, func() *replayed]
}

type stretchID struct {
	history uint64
	number  int
}

// recentStretches take at most 272 MiB. They outnumber the 3,184 lies that can be told at once, so
// a path's last split and its proof find the stretch that the split before them replayed.
const recentStretches = 1 << 12

// NewCache returns a cache for replays on so many cores.
func NewCache(cores int) *Cache {
	c := &Cache{replayers: make(chan *replayer, 2*cores)}               // A witness can need two.
	c.recent, _ = lru.New[stretchID, func() *replayed](recentStretches) // Only a size below 1 is refused.
	return c
}

// admit gives a history a number, under which its stretches are kept for no longer than it is.
func (c *Cache) admit(r *result) uint64 {
	id := c.histories.Add(1)
	runtime.AddCleanup(r, c.forget, id)
	return id
}

func (c *Cache) forget(history uint64) {
	for _, id := range c.recent.Keys() {
		if id.history == history {
			c.recent.Remove(id)
		}
	}
}

// stretch only peeks, since a split asks a hundred times, and every core would wait for the lock.
func (r *result) stretch(number int) *replayed {
	id := stretchID{r.id, number}
	if known, ok := r.Cache.recent.Peek(id); ok {
		return known()
	}
	own := sync.OnceValue(func() *replayed {
		replay := r.replayer()
		defer r.release(replay)
		return replay.stretch(number)
	})
	if other, ok, _ := r.Cache.recent.PeekOrAdd(id, own); ok {
		return other()
	}
	return own()
}

func (r *result) replayer() (replay *replayer) {
	select {
	case replay = <-r.Cache.replayers:
	default:
		replay = &replayer{lead: machine.NewCPU(r.code), cpu: machine.NewCPU(r.code)}
	}
	replay.timeline, replay.messages, replay.hasher.streamed = r.timeline, r.messages, r.Streamed
	replay.setCode(r.code)
	return replay
}

func (r *result) release(replay *replayer) {
	replay.lead.Reset(machine.Start{}) // It may hold all of memory.
	replay.timeline, replay.messages = nil, nil
	replay.setCode(new(machine.Code))
	select {
	case r.Cache.replayers <- replay:
	default:
	}
}
