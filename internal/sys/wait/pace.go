package wait

import "time"

// Work in the background rests for paceRest after each paceBytes. Reading and hashing that
// much takes about a millisecond, so the work has a sixth of a core, and moves at some 170 MB a second.
const (
	paceBytes = 1 << 20
	paceRest  = 5 * time.Millisecond
)

// Pace spreads out work that nobody is waiting for, so that it never takes a core from those who are.
// It counts bytes and not time, so a slow disk does not lengthen the rests. The zero Pace is ready for one goroutine.
type Pace struct{ unrested int }

// Did counts some bytes that have been dealt with, and takes the rests that are due.
func (p *Pace) Did(bytes int) {
	p.unrested += bytes
	rests := p.unrested / paceBytes
	p.unrested %= paceBytes
	if rests > 0 {
		time.Sleep(time.Duration(rests) * paceRest)
	}
}

// Write counts the bytes and drops them, so that a Pace can be put beside another writer.
func (p *Pace) Write(data []byte) (int, error) {
	p.Did(len(data))
	return len(data), nil
}
