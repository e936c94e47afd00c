package chain

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Tag is what a sender tells its recipient, such as a customer's number, so that one account can serve many. It is public, and empty if there is none.
type Tag string

// MaxTag is the length of the longest tag.
const MaxTag = 64

// No two tags look alike but for their letters, and none means anything to a terminal or a spreadsheet.
const (
	tagAlphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	tagSigns         = "._:/@+-"
)

// Validate says why a text cannot be a tag.
func (t Tag) Validate() error {
	if t == "" || len(t) > MaxTag || strings.Trim(string(t), tagAlphanumerics+tagSigns) != "" || strings.Contains(tagSigns, string(t[:1])) {
		return errors.New("a tag has 1 to 64 ASCII letters, digits or any of . _ : / @ + -, and starts with a letter or a digit")
	}
	return nil
}

// Extras are the fields of a user's move that need Constants.Rules of 1 or more. They are encoded as options.
type Extras struct {
	Tag           Tag
	MaxAccountFee uint64 // A Pay has always had its own, which is not here.
	Data          string
}

// ExtrasOf is zero for a move that any chain takes.
func ExtrasOf(move Move) Extras {
	switch m := move.(type) {
	case Pay:
		return Extras{Tag: m.Tag}
	case Deposit:
		return Extras{Tag: m.Tag, MaxAccountFee: m.MaxAccountFee}
	case Transfer:
		return Extras{Tag: m.Tag, MaxAccountFee: m.MaxAccountFee}
	case Withdraw:
		return Extras{Tag: m.Tag, MaxAccountFee: m.MaxAccountFee}
	case Call:
		return Extras{Data: m.Data, MaxAccountFee: m.MaxAccountFee}
	case Mint:
		return Extras{Tag: m.Tag, MaxAccountFee: m.MaxAccountFee}
	case Burn:
		return Extras{Tag: m.Tag}
	}
	return Extras{}
}

// On returns a move with those of the extras that its kind has.
func (x Extras) On(move Move) Move {
	switch m := move.(type) {
	case Pay:
		m.Tag = x.Tag
		return m
	case Deposit:
		m.Tag, m.MaxAccountFee = x.Tag, x.MaxAccountFee
		return m
	case Transfer:
		m.Tag, m.MaxAccountFee = x.Tag, x.MaxAccountFee
		return m
	case Withdraw:
		m.Tag, m.MaxAccountFee = x.Tag, x.MaxAccountFee
		return m
	case Call:
		if m.Data = x.Data; m.HasPayee() {
			m.MaxAccountFee = x.MaxAccountFee
		}
		return m
	case Mint:
		m.Tag, m.MaxAccountFee = x.Tag, x.MaxAccountFee
		return m
	case Burn:
		m.Tag = x.Tag
		return m
	}
	return move
}

// Validate says why no move can have these extras.
func (x Extras) Validate() error {
	if len(x.Data) > abi.MaxData {
		return fmt.Errorf("a call has at most %d bytes of data, and this has %d", abi.MaxData, len(x.Data))
	}
	if x.Tag == "" {
		return nil
	}
	return x.Tag.Validate()
}

func (x Extras) unpriced() Extras { return Extras{Tag: x.Tag, Data: x.Data} }

// A user move may have options. Its kind's byte then has the bit hasOptions, and its fields are followed by a byte
// with a bit for each option, and by those options in the order of their bits. An option that is zero is left out.
const (
	hasOptions       = 0x80
	optionReference  = 1 << 0
	optionTag        = 1 << 4
	optionAccountFee = 1 << 5
	optionData       = 1 << 6

	blockOptions = optionReference | optionTag | optionAccountFee | optionData
)

type options struct {
	reference  ReferenceHash
	conditions Conditions
	Extras
}

// layout is the byte of options, and how many bytes follow it in a block.
func (o options) layout() (bits uint8, size int) {
	if !o.reference.IsZero() {
		bits, size = optionReference|o.conditions.options(), len(o.reference)
	}
	if o.Tag != "" {
		bits, size = bits|optionTag, size+4+len(o.Tag)
	}
	if o.MaxAccountFee != 0 {
		bits, size = bits|optionAccountFee, size+8
	}
	if o.Data != "" {
		bits, size = bits|optionData, size+4+len(o.Data)
	}
	return bits, size
}

func (o options) sizeInBlock() int {
	bits, size := o.layout()
	return int(min(bits, 1)) + size
}

func (o options) write(w *wire.Writer) {
	bits, _ := o.layout()
	if bits != 0 {
		w.U8(bits)
	}
	if bits&optionReference != 0 {
		w.Raw(o.reference[:])
		o.conditions.write(w)
	}
	if bits&optionTag != 0 {
		w.Bytes([]byte(o.Tag))
	}
	if bits&optionAccountFee != 0 {
		w.U64(o.MaxAccountFee)
	}
	if bits&optionData != 0 {
		w.Bytes([]byte(o.Data))
	}
}

func readOptions(r *wire.Reader, known uint8) (o options) {
	bits := r.U8()
	if bits&^known != 0 {
		r.FailUnknown("a move's options", bits)
	}
	if bits&optionReference != 0 {
		r.Raw(o.reference[:])
		o.conditions = readConditions(r, bits)
	}
	if bits&optionTag != 0 {
		o.Tag = Tag(r.Bytes())
	}
	if bits&optionAccountFee != 0 {
		o.MaxAccountFee = r.U64()
	}
	if bits&optionData != 0 {
		o.Data = string(r.Bytes())
	}
	if want, _ := o.layout(); bits == 0 || bits != want || o.Validate() != nil {
		r.Fail()
	}
	return o
}

// writeWithOptions writes the entry's move as an envelope holds it, or with no conditions as a block does.
func (e Entry) writeWithOptions(w *wire.Writer, c Conditions) {
	kindAt := len(*w)
	writeMove(e.Move, w)
	end := len(*w)
	options{e.Reference, c, ExtrasOf(e.Move)}.write(w)
	if len(*w) > end {
		(*w)[kindAt] |= hasOptions
	}
}

// readWithOptions reads what writeWithOptions wrote. If r has failed afterwards, the move may be nil.
func (e *Entry) readWithOptions(r *wire.Reader, known uint8) {
	first := r.U8()
	e.Move = readFields(r, Kind(first&^hasOptions))
	if first&hasOptions == 0 || e.Move == nil {
		return
	}
	o := readOptions(r, known)
	e.Move, e.Reference, e.Conditions = o.On(e.Move), o.reference, o.conditions
	if ExtrasOf(e.Move) != o.Extras || e.Move.Kind().Game() {
		r.Fail()
	}
}
