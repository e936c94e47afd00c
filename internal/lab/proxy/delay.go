package proxy

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// mostOnTheWay is how many reads a direction of a far link holds.
const mostOnTheWay = 256

// farReader gives each byte a while after its sender has. The end of the stream takes as long.
type farReader struct {
	ctx      context.Context
	onTheWay chan inFlight
	arrived  []byte
}

type inFlight struct {
	data []byte
	due  time.Time
}

func delayed(ctx context.Context, sender io.Reader, delay time.Duration) io.Reader {
	if delay == 0 {
		return sender
	}
	r := &farReader{ctx: ctx, onTheWay: make(chan inFlight, mostOnTheWay)}
	go func() {
		defer close(r.onTheWay)
		buffer := make([]byte, 64<<10)
		for err := error(nil); err == nil; {
			var size int
			size, err = sender.Read(buffer)
			select {
			case r.onTheWay <- inFlight{slices.Clone(buffer[:size]), time.Now().Add(delay)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

func (r *farReader) Read(into []byte) (int, error) {
	for len(r.arrived) == 0 {
		next, more := <-r.onTheWay
		if !more || !wait.For(r.ctx, time.Until(next.due)) {
			return 0, io.EOF
		}
		r.arrived = next.data
	}
	size := copy(into, r.arrived)
	r.arrived = r.arrived[size:]
	return size, nil
}
