// Package collector paces Go's garbage collector, so that a small heap is seldom collected, and a large one grows little.
package collector

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Policy is how a daemon trades memory for collections.
type Policy struct {
	// LeastPercent is by how much a large heap may grow between two collections.
	LeastPercent int
	// LeastGarbage is how many bytes may be allocated between two collections, however small the heap.
	LeastGarbage uint64
	// SmallHeapLimit is the memory within which the process stays while its pace is that for a small heap. The pace is set only some
	// time after each collection. A heap that grows meanwhile, as when a state arrives, could otherwise grow many times over again.
	SmallHeapLimit int64
	// Limit is the operator's, in bytes. If it is not positive, the environment's holds.
	Limit int64
	// AfterEach, if it is set, is told after each collection how many bytes are live. It must not wait.
	AfterEach func(live uint64)
}

// Keep has the process follow the policy for good. Call it only once.
func (p Policy) Keep() {
	if p.Limit <= 0 {
		p.Limit = debug.SetMemoryLimit(-1) // That only reads it.
	}
	p.adjust(pace{})
}

// pace is the collector's settings.
type pace struct {
	percent int
	limit   int64
}

// paceFor takes the bytes that are live. The operator's limit gives way to those, since the collector would otherwise run without a pause.
func (p Policy) paceFor(live uint64) pace {
	const leastHeap = 4 << 20 // The runtime treats any smaller heap as one of this size.
	percent := max(p.LeastPercent, int(100*p.LeastGarbage/max(live, leastHeap)))
	limit := max(p.Limit, int64(live+live/8))
	if percent > p.LeastPercent {
		limit = min(limit, p.SmallHeapLimit)
	}
	return pace{percent, limit}
}

// adjust sets the collector's pace, if that differs from the last, and is called again after the next collection.
func (p Policy) adjust(last pace) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	next := p.paceFor(live[0].Value.Uint64())
	if next.limit != last.limit {
		debug.SetMemoryLimit(next.limit)
	}
	if next.percent != last.percent {
		debug.SetGCPercent(next.percent)
	}
	if p.AfterEach != nil {
		p.AfterEach(live[0].Value.Uint64())
	}
	// An object with a pointer is never packed together with others, which could keep it alive.
	runtime.AddCleanup(new(*byte), p.adjust, next)
}
