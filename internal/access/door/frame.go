package door

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// Frame is one of the value types below. On the wire it is a byte for its type,
// the 32-bit length of its fields, and the fields.
type Frame interface {
	tag() tag
	write(*wire.Writer)
}

type tag uint8

const (
	tagStatus tag = iota + 1
	tagRefusal
	tagBlock
	tagRequest
	tagReceipts
	tagJoin
	tagSeen
	tagOffer
	tagBody
	tagPass
)

const headerSize = 1 + 4

// The longest fields that each end has to read.
const (
	MaxFromSeat    = 4 + MaxOffers*chain.MaxNameSize
	MaxFromReplica = 64 << 20
)

// Status is a replica's heartbeat. Replicas count from 1.
type Status struct {
	Chain   chain.ID
	Replica uint64
	Leader  uint64 // 0 while it knows none, or is out of touch with it
	Term    uint64
	Head    uint64 // its newest block
	Leading bool   // it takes a Join now
}

// Refusal is the last frame to a key that holds no seat at a height.
type Refusal struct {
	Reason chain.Reason
	Height uint64
}

// Block is the next block, as Follow gives it with game_only, but with only the
// first payout of each page. That is enough to tell which pages are paid, and 800
// copies of the rest could fill the leader's link for a minute.
type Block struct {
	Head    uint64 // the replica's newest block
	Encoded []byte
}

// Request asks for the bodies of some offers.
type Request struct{ Numbers []uint64 }

// Receipts answers the offers numbered from First on. The block at Height
// decided them, is committed, and holds those whose reason is OK.
type Receipts struct {
	Height  uint64
	First   uint64
	Reasons []chain.Reason
}

// Join asks the leader for the blocks from a height on, and for a turn in each
// new one. A From of 0 means the next block to be committed.
type Join struct {
	From        uint64
	HeightsOnly bool // a Status comes in place of each block
}

// Seen says that a block has arrived. Until then the leader allows for the
// block being held up on its own link.
// A height that the leader has not reached breaks the protocol.
type Seen struct{ Height uint64 }

// Offer names moves that the seat is ready to send.
type Offer struct{ Names []chain.Name }

// Body is a move that was requested. With the seat's key it makes a chain.Entry.
type Body struct {
	Number uint64
	Expiry uint64
	Salt   uint64
	Move   chain.Move
}

// Pass asks a follower to pass the connection on to another replica. The
// follower sends it back once it has, and hangs up if it cannot.
type Pass struct{ Replica uint64 }

func (Status) tag() tag   { return tagStatus }
func (Refusal) tag() tag  { return tagRefusal }
func (Block) tag() tag    { return tagBlock }
func (Request) tag() tag  { return tagRequest }
func (Receipts) tag() tag { return tagReceipts }
func (Join) tag() tag     { return tagJoin }
func (Seen) tag() tag     { return tagSeen }
func (Offer) tag() tag    { return tagOffer }
func (Body) tag() tag     { return tagBody }
func (Pass) tag() tag     { return tagPass }

func (f Refusal) write(w *wire.Writer) { w.U8(uint8(f.Reason)); w.U64(f.Height) }
func (f Block) write(w *wire.Writer)   { w.U64(f.Head); w.Raw(f.Encoded) }
func (f Join) write(w *wire.Writer)    { w.U64(f.From); w.Bool(f.HeightsOnly) }
func (f Seen) write(w *wire.Writer)    { w.U64(f.Height) }
func (f Offer) write(w *wire.Writer)   { chain.WriteNames(w, f.Names) }
func (f Pass) write(w *wire.Writer)    { w.U64(f.Replica) }

func (f Status) write(w *wire.Writer) {
	w.B32(f.Chain)
	w.U64(f.Replica)
	w.U64(f.Leader)
	w.U64(f.Term)
	w.U64(f.Head)
	w.Bool(f.Leading)
}

func (f Request) write(w *wire.Writer) {
	wire.WriteList(w, f.Numbers, func(number uint64, w *wire.Writer) { w.U64(number) })
}

func (f Receipts) write(w *wire.Writer) {
	w.U64(f.Height)
	w.U64(f.First)
	wire.WriteList(w, f.Reasons, func(reason chain.Reason, w *wire.Writer) { w.U8(uint8(reason)) })
}

func (f Body) write(w *wire.Writer) {
	w.U64(f.Number)
	w.U64(f.Expiry)
	w.U64(f.Salt)
	*w = chain.AppendMove(*w, f.Move)
}

// Append appends the encoding of a frame.
func Append(b []byte, f Frame) []byte {
	w := wire.Writer(b)
	w.U8(uint8(f.tag()))
	w.U32(0)
	fields := len(w)
	f.write(&w)
	binary.LittleEndian.PutUint32(w[fields-4:], uint32(len(w)-fields))
	return w
}

// BlockHeader is all of a Block frame but its Encoded, which takes size bytes and must follow.
func BlockHeader(head uint64, size int) []byte {
	var w wire.Writer
	w.U8(uint8(tagBlock))
	w.Len(8 + size)
	w.U64(head)
	return w
}

// Write sends frames. It does not copy a block, so one encoding can serve every seat.
func Write(w io.Writer, frames ...Frame) error {
	var pending []byte
	for _, f := range frames {
		block, ok := f.(Block)
		if !ok {
			pending = Append(pending, f)
			continue
		}
		pending = append(pending, BlockHeader(block.Head, len(block.Encoded))...)
		if _, err := w.Write(pending); err != nil {
			return err
		}
		if _, err := w.Write(block.Encoded); err != nil {
			return err
		}
		pending = pending[:0]
	}
	if len(pending) == 0 {
		return nil
	}
	_, err := w.Write(pending)
	return err
}

// Read reads one frame whose fields take at most limit bytes, and nothing after it.
func Read(r io.Reader, limit int) (Frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	fields, err := frame.ReadBody(r, nil, binary.LittleEndian.Uint32(header[1:]), limit)
	if errors.Is(err, frame.ErrTooLarge) {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	} else if err != nil {
		return nil, err
	}
	return decode(tag(header[0]), fields)
}

func decode(t tag, fields []byte) (f Frame, err error) {
	if t == tagBlock && len(fields) >= 8 {
		return Block{binary.LittleEndian.Uint64(fields), fields[8:]}, nil
	}
	r := wire.NewReader(fields)
	switch t {
	case tagStatus:
		f = Status{r.B32(), r.U64(), r.U64(), r.U64(), r.U64(), r.Bool()}
	case tagRefusal:
		f = Refusal{readReason(r), r.U64()}
	case tagRequest:
		f = Request{wire.ReadList(r, 8, (*wire.Reader).U64)}
	case tagReceipts:
		f = Receipts{r.U64(), r.U64(), wire.ReadList(r, 1, readReason)}
	case tagJoin:
		f = Join{r.U64(), r.Bool()}
	case tagSeen:
		f = Seen{r.U64()}
	case tagOffer:
		f = Offer{chain.ReadNames(r, MaxOffers)}
	case tagBody:
		f = Body{r.U64(), r.U64(), r.U64(), chain.ReadMove(r)}
	case tagPass:
		f = Pass{r.U64()}
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a frame of type %d: %w", t, err)
	}
	return f, nil
}

func readReason(r *wire.Reader) chain.Reason { return chain.Reason(r.U8()) }
