package validator

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// A collection holds up every answer that is being worked out. On crowded cores that can last a whole round,
// since the answers then wait for whichever thread of the collector has no core.
const (
	// leastGCPercent suits a large heap, which is long-lived and almost free of pointers.
	leastGCPercent = 25
	// leastGarbage is how many bytes may be allocated between two collections, however small the heap.
	// A validator that has just started would otherwise collect in each round of its game.
	leastGarbage = 64 << 20
)

// gcPercent is by how much a heap with so many live bytes may grow before the next collection.
func gcPercent(live uint64) int {
	const leastHeap = 4 << 20 // The runtime treats any smaller heap as one of this size.
	return max(leastGCPercent, int(100*leastGarbage/max(live, leastHeap)))
}

// smallHeapLimit is the memory within which it stays while its pace is that for a small heap. The pace is set only some
// time after each collection. A heap that grows meanwhile, as when a state arrives, could otherwise grow sixteenfold again.
const smallHeapLimit = 512 << 20

// memoryLimit is the operator's, in bytes.
var memoryLimit atomic.Int64

// pace is the collector's settings.
type pace struct {
	percent int
	limit   int64
}

// paceFor takes the bytes that are live, and the operator's limit. It gives way when many pending epochs
// need more than that, since the collector would otherwise run without a pause in the middle of their games.
func paceFor(live uint64, limit int64) pace {
	percent, limit := gcPercent(live), max(limit, int64(live+live/8))
	if percent > leastGCPercent {
		limit = min(limit, smallHeapLimit)
	}
	return pace{percent, limit}
}

// paceCollector sets the collector's pace, if that differs from the last, and is called again after the next collection.
func paceCollector(last pace) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	next := paceFor(live[0].Value.Uint64(), memoryLimit.Load())
	if next.limit != last.limit {
		debug.SetMemoryLimit(next.limit)
	}
	if next.percent != last.percent {
		debug.SetGCPercent(next.percent)
	}
	// An object with a pointer is never packed together with others, which could keep it alive.
	runtime.AddCleanup(new(*byte), paceCollector, next)
}
