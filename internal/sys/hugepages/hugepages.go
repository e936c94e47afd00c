// Package hugepages asks Linux to keep a large heap in pages of 2 MiB, which many systems do only if asked. That suits a
// daemon that reads large tables at random, since each read would otherwise also miss in the page tables. See journal/pipeline.md.
package hugepages

// leastLive is the heap below which they would add more to the memory than they gain.
const leastLive = 96 << 20

// Ask is to be called after each collection, with the bytes that are live. It does not wait.
func Ask(live uint64) {
	if live >= leastLive {
		go advise()
	}
}
