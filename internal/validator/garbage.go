package validator

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

// paceCollector sets the collector's pace, if that differs from the last, and is called again after the next collection.
func paceCollector(last int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := gcPercent(live[0].Value.Uint64())
	if percent != last {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer is never packed together with others, which could keep it alive.
	runtime.AddCleanup(new(*byte), paceCollector, percent)
}
