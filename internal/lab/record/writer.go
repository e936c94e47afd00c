package record

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"net/http/httptrace"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A file of events is a row of frames: a length, the length's checksum, the
// event's checksum, and the event, whose first byte is its kind. The first event
// names the client, after the version of the file.
const (
	version      = 4
	eventsSuffix = ".events"
	frameHeader  = 12
	usualFrame   = 256 // bytes, which hold a withdrawal
)

const (
	kindClient uint8 = iota + 1
	kindSent
	kindAnswered
	kindRead
	kindServed
	kindBlock
	kindNote
	kindGiven
	kindFastExit
	// These are from version 4, and are compressed. The first two hold a batch's frames of kindSent and kindAnswered.
	kindBatchSent
	kindBatchAnswered
	kindPackedBlock
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Writer adds one client's events to a record. It is safe for concurrent use,
// and a nil Writer discards everything. Close reports the first failure.
type Writer struct {
	submissions atomic.Uint64

	mu   sync.Mutex
	file *os.File
	err  error
}

// Open adds a file for the named client to the record in dir.
func Open(dir, name string) (*Writer, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, name+"-*"+eventsSuffix)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, err: file.Chmod(0o644)}
	w.write(kindClient, func(e *wire.Writer) {
		e.U8(version)
		e.Bytes([]byte(name))
		e.Bytes([]byte(host))
	})
	return w, nil
}

// Submit is c.SubmitRaw, with the envelope and the answer written down.
func (w *Writer) Submit(ctx context.Context, c *client.Client, envelope []byte) ([]chain.Receipt, error) {
	var asked attempts
	return w.submission(envelope, time.Now(), &asked, func() ([]chain.Receipt, error) { return c.SubmitRaw(asked.trace(ctx), envelope) })
}

// SubmitOnce writes down an envelope that send takes to one replica, and the answer. Its time counts from when it was due.
func (w *Writer) SubmitOnce(replica string, envelope []byte, due time.Time, send func() ([]chain.Receipt, error)) ([]chain.Receipt, error) {
	return w.submission(envelope, due, &attempts{count: 1, last: replica}, send)
}

func (w *Writer) submission(envelope []byte, due time.Time, asked *attempts, send func() ([]chain.Receipt, error)) ([]chain.Receipt, error) {
	if w == nil {
		return send()
	}
	number := w.submissions.Add(1)
	w.write(kindSent, sent(number, due, envelope))
	receipts, err := send()
	var refusal chain.Reason
	if err != nil && !errors.As(err, &refusal) {
		return nil, err
	}
	w.write(kindAnswered, answered(number, asked, refusal, receipts))
	return receipts, err
}

// Batcher sends a batch, and tells of each answer as client.Client.SubmitEach does.
type Batcher func(context.Context, []chain.Envelope, func(int, chain.Receipt)) error

// SubmitEach calls send, with each envelope written down as a submission that was made when it was due.
// Each answer keeps its own time, though all are written together at the end.
func (w *Writer) SubmitEach(ctx context.Context, send Batcher, envelopes []chain.Envelope, due []time.Time, tell func(int, chain.Receipt)) error {
	first := w.submissions.Add(uint64(len(envelopes))) - uint64(len(envelopes)) + 1
	frames := make(wire.Writer, 0, usualFrame*len(envelopes))
	for i, e := range envelopes {
		appendFrame(&frames, kindSent, sent(first+uint64(i), due[i], e.Encode()))
	}
	w.writeBatch(kindBatchSent, first, frames)
	var asked attempts
	frames = frames[:0]
	err := send(asked.trace(ctx), envelopes, func(i int, r chain.Receipt) {
		appendFrame(&frames, kindAnswered, answered(first+uint64(i), &asked, chain.OK, []chain.Receipt{r}))
		tell(i, r)
	})
	w.writeBatch(kindBatchAnswered, first, frames)
	return err
}

// writeBatch names a batch by the number of its first submission.
func (w *Writer) writeBatch(kind uint8, first uint64, frames []byte) {
	w.write(kind, func(e *wire.Writer) {
		e.U64(first)
		e.Bytes(snappy.Encode(nil, frames))
	})
}

func sent(number uint64, at time.Time, envelope []byte) func(*wire.Writer) {
	return func(e *wire.Writer) {
		e.U64(number)
		e.U64(uint64(at.UnixNano()))
		e.Bytes(envelope)
	}
}

func answered(number uint64, asked *attempts, refusal chain.Reason, receipts []chain.Receipt) func(*wire.Writer) {
	return func(e *wire.Writer) {
		e.U64(number)
		writeNow(e)
		asked.write(e)
		e.U8(uint8(refusal))
		wire.WriteList(e, receipts, writeReceipt)
		if len(receipts) == 1 && receipts[0].Salt != 0 { // Only a user move has a reference, and it travels alone.
			e.U64(receipts[0].Salt)
		}
	}
}

// attempts watches the requests that a client makes for one call, since it
// asks again by itself when a replica fails.
type attempts struct {
	mu    sync.Mutex
	count uint32
	last  string
}

func (a *attempts) trace(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.count, a.last = a.count+1, info.Conn.RemoteAddr().String()
	}})
}

func (a *attempts) write(e *wire.Writer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	e.U32(a.count)
	e.Bytes([]byte(a.last))
}

// Sent records an envelope whose answer its sender will not write down.
func (w *Writer) Sent(envelope []byte) {
	if w != nil {
		w.write(kindSent, sent(w.submissions.Add(1), time.Now(), envelope))
	}
}

// Answer records a move that a seat is about to give at the seats' port, which sends no receipts.
func (w *Writer) Answer(seat chain.Key, m chain.Move) {
	w.write(kindGiven, func(e *wire.Writer) {
		given := GivenBy(seat, m)
		e.B32(given.Seat)
		e.B32(given.Move)
	})
}

// Read records an answered query.
func (w *Writer) Read(r Read) { w.writeJSON(kindRead, r) }

// FastExit records a sale that was tried, whatever came of it.
func (w *Writer) FastExit(x FastExit) { w.writeJSON(kindFastExit, x) }

// Note records what the checker could not otherwise know. Notes add up.
func (w *Writer) Note(n Note) { w.writeJSON(kindNote, n) }

// Served records that a replica has just served the block with this header.
func (w *Writer) Served(replica string, h chain.Header) {
	w.write(kindServed, func(e *wire.Writer) {
		e.Bytes([]byte(replica))
		writeNow(e)
		e.U64(h.Height)
		e.B32(h.Hash())
	})
}

// Block records a block's contents, which is needed only once.
func (w *Writer) Block(b *chain.Block) {
	w.write(kindPackedBlock, func(e *wire.Writer) { e.Bytes(snappy.Encode(nil, b.Encode())) })
}

// Close ends the file. It fails if any event could not be written.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

func (w *Writer) writeJSON(kind uint8, v any) {
	w.write(kind, func(e *wire.Writer) {
		text, err := json.Marshal(v)
		if err != nil {
			panic(err) // no field can fail to marshal
		}
		e.Bytes(text)
	})
}

func (w *Writer) write(kind uint8, fields func(*wire.Writer)) {
	if w != nil {
		frame := make(wire.Writer, 0, usualFrame)
		appendFrame(&frame, kind, fields)
		w.flush(frame)
	}
}

func appendFrame(frames *wire.Writer, kind uint8, fields func(*wire.Writer)) {
	start := len(*frames)
	*frames = append(*frames, make([]byte, frameHeader)...)
	frames.U8(kind)
	fields(frames)
	header, event := (*frames)[start:start], (*frames)[start+frameHeader:]
	header.Len(len(event))
	header.U32(checksum(header))
	header.U32(checksum(event))
}

// flush does not buffer, so that what it wrote outlives the process.
func (w *Writer) flush(frames []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		_, w.err = w.file.Write(frames)
	}
}

func writeNow(e *wire.Writer) { e.U64(uint64(time.Now().UnixNano())) }

func writeReceipt(r chain.Receipt, e *wire.Writer) {
	e.B32(r.ID)
	e.U8(uint8(r.Reason))
	e.U64(r.Height)
}
