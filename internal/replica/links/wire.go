package links

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A connection carries frames. Each holds a class, whether it ends a message, and a piece of that class's next message.
// A message is a tag, its fields, and any sections. A reader skips sections, tags, topics and classes that it does not know.

// class is a message's priority. The lowest goes first.
type class uint8

const (
	control class = iota
	statements
	moves
	bulk
	classes
)

const (
	pieceSize = 16 << 10
	// slack is room for a message's other fields, and for sections to come.
	slack = 64 << 10
)

// longest is the length of the longest message of each class.
var longest = [classes]int{control: slack, statements: MaxStatement + slack, moves: MaxMove + slack, bulk: partclient.MaxPacked + slack}

const (
	tagPulse uint8 = 1 + iota
	tagRoster
	tagWant
	tagStatement
	tagMove
	tagPart
)

// message is one of the types below.
type message any

type (
	// pulse has its own number, and that of the newest which its sender has received.
	pulse  struct{ number, answers uint64 }
	roster place.Roster
	want   parts.ID
	// statement says for how long it has been held, by its sender and by those before.
	statement struct {
		place.Statement
		age time.Duration
	}
	move []byte
	// part is empty if its sender lacks it.
	part struct {
		id     parts.ID
		packed []byte
	}
)

// bodies holds the last body of each topic that has gone one way on a connection. A work list is much
// like the one before, so a long body is compressed with the last as its dictionary.
type bodies map[place.Topic][]byte

// leastCompressed is the length below which setting up a dictionary is not worth its time.
const leastCompressed = 8 << 10

// sender is the writing half of a connection.
type sender struct {
	to     *bufio.Writer
	unsent [classes][]byte // This is the rest of each class's message.
	last   bodies
}

// underWay is the most urgent class that has a message under way, or classes if none has.
func (s *sender) underWay() class {
	c := control
	for c < classes && len(s.unsent[c]) == 0 {
		c++
	}
	return c
}

// begin takes a message of a class that has none under way.
func (s *sender) begin(m message) error {
	var w wire.Writer
	of := control
	switch m := m.(type) {
	case pulse:
		w.U8(tagPulse)
		w.U64(m.number)
		w.U64(m.answers)
	case roster:
		w.U8(tagRoster)
		place.Roster(m).Write(&w)
	case want:
		w.U8(tagWant)
		parts.ID(m).Write(&w)
	case statement:
		of = statements
		compressed, err := s.compress(&m.Statement)
		if err != nil {
			return err
		}
		w.U8(tagStatement)
		m.Write(&w)
		w.Bool(compressed)
		w.U32(uint32(min(max(m.age.Milliseconds(), 0), math.MaxUint32)))
	case move:
		of = moves
		w.U8(tagMove)
		w.Bytes(m)
	case part:
		of = bulk
		w.U8(tagPart)
		m.id.Write(&w)
		w.Bytes(m.packed)
	}
	s.unsent[of] = w
	return nil
}

// compress replaces a statement's body if it is long, and so was the last of its topic.
func (s *sender) compress(m *place.Statement) (compressed bool, err error) {
	if s.last == nil {
		s.last = bodies{}
	}
	last := s.last[m.Topic]
	s.last[m.Topic] = m.Body
	if min(len(last), len(m.Body)) < leastCompressed {
		return false, nil
	}
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, last), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return false, fmt.Errorf("compressing a statement: %w", err)
	}
	m.Body = packer.EncodeAll(m.Body, nil)
	return true, nil
}

// sendPiece writes the next piece of the most urgent message that is under way.
func (s *sender) sendPiece() error {
	of := s.underWay()
	piece := s.unsent[of][:min(len(s.unsent[of]), pieceSize)]
	s.unsent[of] = s.unsent[of][len(piece):]
	header := wire.Writer{uint8(of)}
	header.Bool(len(s.unsent[of]) == 0)
	return frame.Write(s.to, header, piece)
}

// receiver is the reading half of a connection.
type receiver struct {
	from   io.Reader
	frame  []byte
	pieces [classes][]byte // This is the start of each class's message.
	last   bodies
}

var errTooLong = errors.New("a message is too long")

// receivePiece reads one frame, and returns its class and its length. It returns a message if the frame ends one that is known.
func (r *receiver) receivePiece() (m message, of class, size int, err error) {
	const headerSize = 2
	r.frame, err = frame.Read(r.from, r.frame, headerSize+pieceSize)
	if err != nil {
		return nil, 0, 0, err
	}
	if len(r.frame) < headerSize {
		return nil, 0, 0, wire.ErrMalformed
	}
	of, ends, size := class(r.frame[0]), r.frame[1] != 0, len(r.frame)
	if of >= classes {
		return nil, of, size, nil
	}
	r.pieces[of] = append(r.pieces[of], r.frame[headerSize:]...)
	if len(r.pieces[of]) > longest[of] {
		return nil, of, size, errTooLong
	}
	if ends {
		m, err = r.decode(r.pieces[of])
		r.pieces[of] = r.pieces[of][:0]
	}
	return m, of, size, err
}

// decode returns a message that shares no memory with its encoding, or nil if it is of a later release.
func (r *receiver) decode(encoded []byte) (m message, err error) {
	in, compressed := wire.NewReader(encoded), false
	switch in.U8() {
	case tagPulse:
		m = pulse{in.U64(), in.U64()}
	case tagRoster:
		m = roster(place.ReadRoster(in))
	case tagWant:
		m = want(parts.ReadID(in))
	case tagStatement:
		s := place.ReadStatement(in)
		compressed = in.Bool()
		m = statement{s, time.Duration(in.U32()) * time.Millisecond}
	case tagMove:
		m = move(in.Bytes())
	case tagPart:
		m = part{parts.ReadID(in), in.Bytes()}
	default:
		return m, err
	}
	in.SectionsOrSkip(nil)
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading a message with tag %d: %w", encoded[0], err)
	}
	if s, ok := m.(statement); ok {
		return r.expand(s, compressed)
	}
	return m, nil
}

// expand is the inverse of compress. It returns nil for a topic of a later release.
func (r *receiver) expand(s statement, compressed bool) (m message, err error) {
	if !knownTopic(s.Topic) {
		return m, err
	}
	if compressed {
		var unpacker *zstd.Decoder
		unpacker, err = zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, r.last[s.Topic]), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxStatement))
		if err == nil {
			s.Body, err = unpacker.DecodeAll(s.Body, nil)
			unpacker.Close()
		}
	}
	if err == nil && len(s.Body) > MaxStatement {
		err = errTooLong
	}
	if err != nil {
		return nil, fmt.Errorf("expanding a statement: %w", err)
	}
	if r.last == nil {
		r.last = bodies{}
	}
	r.last[s.Topic] = s.Body
	return s, nil
}
