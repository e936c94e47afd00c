package intake

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A follower checks signatures, and keeps one stream open to its leader. Each
// frame that it sends holds a serial number and an envelope. Each frame that comes
// back holds that number and the leader's decision. If the stream breaks, every
// envelope that has no decision yet is sent again.

const (
	forwardPath     = "/forward/3"
	forwardSlack    = 4 << 10 // Either frame may end in so many bytes of sections, which this release skips.
	maxDecisionSize = 8 + 8 + 4 + 9*chain.MaxEnvelopeMoves + forwardSlack
)

// forwarder is the follower's end of one such stream.
type forwarder struct {
	arrivals chan *leader.Pending
	opened   chan struct{} // It is closed once the leader has taken the stream.

	// mu guards waiting, which holds what to do with the decision on each serial number.
	// The leader's pool bounds it, since the leader decides on every envelope that it does not keep.
	mu      sync.Mutex
	waiting map[uint64]func(leader.Decision)
}

func newForwarder() *forwarder {
	return &forwarder{arrivals: make(chan *leader.Pending, leader.MostArrivals), opened: make(chan struct{}), waiting: map[uint64]func(leader.Decision){}}
}

// run carries submissions to the leader at url until ctx ends or the stream breaks.
func (f *forwarder) run(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, up := io.Pipe()
	context.AfterFunc(ctx, func() { body.CloseWithError(ctx.Err()) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+forwardPath, body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	defer cancel() // before Close, which would wait for the request's body
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: it answered %s", errLeaderRefused, response.Status)
	}
	close(f.opened)
	go func() { up.CloseWithError(f.send(ctx, bufio.NewWriterSize(up, 64<<10))) }()
	return f.receive(bufio.NewReaderSize(response.Body, 64<<10))
}

// send flushes whenever no other submission is waiting.
func (f *forwarder) send(ctx context.Context, w *bufio.Writer) error {
	var header wire.Writer
	for serial := uint64(1); ; serial++ {
		var p *leader.Pending
		select {
		case p = <-f.arrivals:
		default:
			if err := w.Flush(); err != nil {
				return err
			}
			select {
			case p = <-f.arrivals:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		f.mu.Lock()
		f.waiting[serial] = p.Done
		f.mu.Unlock()
		header = header[:0]
		header.U64(serial)
		header.Len(len(p.Encoded))
		if err := frame.Write(w, header, p.Encoded); err != nil {
			return err
		}
	}
}

func (f *forwarder) receive(from io.Reader) error {
	for {
		body, err := frame.Read(from, nil, maxDecisionSize)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: it ended the stream", errLeaderRefused)
		}
		if err != nil {
			return err
		}
		r := wire.NewReader(body)
		serial, d := r.U64(), leader.Decision{Height: r.U64()}
		d.Receipts = wire.ReadList(r, 9, func(r *wire.Reader) chain.Receipt {
			return chain.Receipt{Reason: chain.Reason(r.U8()), Height: r.U64()}
		})
		r.SectionsOrSkip(nil)
		if err := r.Done(); err != nil {
			return err
		}
		f.mu.Lock()
		if done := f.waiting[serial]; done != nil {
			delete(f.waiting, serial)
			done(d)
		}
		f.mu.Unlock()
	}
}

// serveForward is the leader's end of a follower's stream.
func (in *Service) serveForward(w http.ResponseWriter, request *http.Request) {
	to, replaced := in.route.Get()
	if !to.leads {
		http.Error(w, "not the leader", http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	out := &replies{wake: make(chan struct{}, 1)}
	go func() {
		defer cancel()
		err := takeForwarded(ctx, bufio.NewReaderSize(request.Body, 64<<10), to, out)
		in.Log.Debug("a follower's stream ended", "error", err)
	}()
	for control := http.NewResponseController(w); control.Flush() == nil; {
		select {
		case <-out.wake:
		case <-replaced:
			return
		case <-ctx.Done():
			return
		}
		if _, err := w.Write(out.take()); err != nil {
			return
		}
	}
}

func takeForwarded(ctx context.Context, from io.Reader, to route, out *replies) error {
	for {
		body, err := frame.Read(from, nil, 8+4+chain.MaxEnvelopeSize+forwardSlack)
		if err != nil {
			return err
		}
		r := wire.NewReader(body)
		serial := r.U64()
		envelope, reason := chain.DecodeEnvelope(r.Bytes())
		if r.SectionsOrSkip(nil); r.Done() != nil || reason != chain.OK {
			return errors.Join(wire.ErrMalformed, reason)
		}
		select {
		case to.arrivals <- leader.NewPending(newSubmission(envelope, nil), func(d leader.Decision) { out.add(serial, d) }):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// replies holds the frames that wait to be sent to a follower. The follower's
// public port bounds them, since each answers one call.
type replies struct {
	wake chan struct{}

	mu     sync.Mutex
	frames wire.Writer
}

func (r *replies) add(serial uint64, d leader.Decision) {
	w := make(wire.Writer, 0, 8+8+4+9*len(d.Receipts))
	w.U64(serial)
	w.U64(d.Height)
	wire.WriteList(&w, d.Receipts, func(r chain.Receipt, w *wire.Writer) { w.U8(uint8(r.Reason)); w.U64(r.Height) })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frames.Bytes(w)
	wait.Wake(r.wake)
}

func (r *replies) take() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	frames := r.frames
	r.frames = nil
	return frames
}
