// Package wire is the bridge's one binary encoding: fixed-width little-endian
// integers, and byte strings and lists with a 32-bit length. Nothing is
// padded, and only sections are optional, so a value has exactly one encoding.
package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is not the encoding of any value.
var ErrMalformed = errors.New("malformed encoding")

// Writer appends values to itself.
type Writer []byte

// U8 writes one byte.
func (w *Writer) U8(v uint8) { *w = append(*w, v) }

// U16 writes two bytes.
func (w *Writer) U16(v uint16) { *w = binary.LittleEndian.AppendUint16(*w, v) }

// U32 writes four bytes.
func (w *Writer) U32(v uint32) { *w = binary.LittleEndian.AppendUint32(*w, v) }

// U64 writes eight bytes.
func (w *Writer) U64(v uint64) { *w = binary.LittleEndian.AppendUint64(*w, v) }

// B32 writes a hash or a key.
func (w *Writer) B32(v [32]byte) { *w = append(*w, v[:]...) }

// Raw writes bytes whose length the reader knows.
func (w *Writer) Raw(v []byte) { *w = append(*w, v...) }

// Len writes the length of a list.
func (w *Writer) Len(n int) { w.U32(uint32(n)) }

// Bytes writes a byte string.
func (w *Writer) Bytes(v []byte) {
	w.Len(len(v))
	w.Raw(v)
}

// Bool writes 0 or 1.
func (w *Writer) Bool(v bool) {
	if v {
		w.U8(1)
	} else {
		w.U8(0)
	}
}

// Reader takes values off a byte string. After the first failure it yields
// zeros, so a decoder need only check Done.
type Reader struct {
	rest []byte
	err  error // the first failure
}

// NewReader reads from data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.fail(ErrMalformed) }

func (r *Reader) fail(err error) { r.rest, r.err = nil, cmp.Or(r.err, err) }

// Done is nil if everything was read and nothing is left.
func (r *Reader) Done() error {
	if len(r.rest) > 0 {
		return ErrMalformed
	}
	return r.err
}

// Holds reports whether at least n bytes are left.
func (r *Reader) Holds(n int) bool { return len(r.rest) >= n }

// Raw fills v.
func (r *Reader) Raw(v []byte) {
	if len(r.rest) < len(v) {
		r.Fail()
		return
	}
	r.rest = r.rest[copy(v, r.rest):]
}

// U8 reads one byte.
func (r *Reader) U8() uint8 {
	var b [1]byte
	r.Raw(b[:])
	return b[0]
}

// U16 reads two bytes.
func (r *Reader) U16() uint16 {
	var b [2]byte
	r.Raw(b[:])
	return binary.LittleEndian.Uint16(b[:])
}

// U32 reads four bytes.
func (r *Reader) U32() uint32 {
	var b [4]byte
	r.Raw(b[:])
	return binary.LittleEndian.Uint32(b[:])
}

// U64 reads eight bytes.
func (r *Reader) U64() uint64 {
	var b [8]byte
	r.Raw(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// B32 reads a hash or a key.
func (r *Reader) B32() (v [32]byte) {
	r.Raw(v[:])
	return v
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool {
	v := r.U8()
	if v > 1 {
		r.Fail()
	}
	return v == 1
}

// Len reads the length of a list whose items take at least itemSize bytes. It
// refuses a length that the input cannot hold, so the caller may allocate it.
func (r *Reader) Len(itemSize int) int {
	n := uint64(r.U32())
	if n*uint64(itemSize) > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a byte string into memory of its own.
func (r *Reader) Bytes() []byte {
	v := make([]byte, r.Len(1))
	r.Raw(v)
	return v
}

// WriteList writes items with their length.
func WriteList[T any](w *Writer, items []T, write func(T, *Writer)) {
	w.Len(len(items))
	for _, item := range items {
		write(item, w)
	}
}

// ReadList reads what WriteList wrote. Each item takes at least itemSize bytes.
func ReadList[T any](r *Reader, itemSize int, read func(*Reader) T) []T {
	n := r.Len(itemSize)
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = read(r)
	}
	return items
}
