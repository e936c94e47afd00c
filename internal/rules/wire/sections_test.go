package wire

import (
	"bytes"
	"errors"
	"testing"
)

// grown has one frozen field and two that came later.
type grown struct {
	old  uint32
	n    uint64
	name string
}

func (g grown) encode() []byte {
	var w Writer
	w.U32(g.old)
	w.Section(1, func(w *Writer) {
		if g.n != 0 {
			w.U64(g.n)
		}
	})
	w.Section(4, func(w *Writer) { w.Raw([]byte(g.name)) })
	return w
}

func decodeGrown(data []byte, sections func(*Reader, Sections)) (g grown, err error) {
	r := NewReader(data)
	g.old = r.U32()
	sections(r, Sections{
		1: func(r *Reader) { g.n = r.U64() },
		4: func(r *Reader) {
			for r.Holds(1) {
				g.name += string(rune(r.U8()))
			}
		},
	})
	return g, r.Done()
}

func TestAValueThatUsesNothingNewKeepsItsBytes(t *testing.T) {
	if got := (grown{old: 7}).encode(); !bytes.Equal(got, []byte{7, 0, 0, 0}) {
		t.Errorf("it is % x", got)
	}
}

func TestSectionsAreReadBack(t *testing.T) {
	for _, want := range []grown{{}, {old: 1, n: 2}, {name: "abc"}, {1, 2, "abc"}} {
		if got, err := decodeGrown(want.encode(), (*Reader).Sections); got != want || err != nil {
			t.Errorf("%v came back as %v, %v", want, got, err)
		}
	}
}

func TestBadSectionsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		tail           []byte
		stored, socket error
	}{
		"unknown":        {[]byte{2, 1, 0, 0, 0, 9, 4, 1, 0, 0, 0, 'a'}, ErrVersion, nil},
		"empty":          {[]byte{4, 0, 0, 0, 0}, ErrMalformed, ErrMalformed},
		"repeated":       {[]byte{4, 1, 0, 0, 0, 'a', 4, 1, 0, 0, 0, 'b'}, ErrMalformed, ErrMalformed},
		"out of order":   {[]byte{4, 1, 0, 0, 0, 'a', 1, 8, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}, ErrMalformed, ErrMalformed},
		"cut short":      {[]byte{4, 2, 0, 0, 0, 'a'}, ErrMalformed, ErrMalformed},
		"no length":      {[]byte{4}, ErrMalformed, ErrMalformed},
		"too short":      {[]byte{1, 1, 0, 0, 0, 1}, ErrMalformed, ErrMalformed},
		"not read whole": {[]byte{1, 9, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0}, ErrMalformed, ErrMalformed},
	} {
		data := append([]byte{7, 0, 0, 0}, c.tail...)
		if _, err := decodeGrown(data, (*Reader).Sections); !errors.Is(err, c.stored) {
			t.Errorf("%s, stored: %v, want %v", name, err, c.stored)
		}
		g, err := decodeGrown(data, (*Reader).SectionsOrSkip)
		if !errors.Is(err, c.socket) || err == nil && g.name != "a" {
			t.Errorf("%s, on a socket: %v and %v, want %v", name, g, err, c.socket)
		}
	}
}

func TestTheFirstFailureIsKept(t *testing.T) {
	r := NewReader(nil)
	r.FailUnknown("move kind", r.U8())
	if err := r.Done(); !errors.Is(err, ErrMalformed) {
		t.Errorf("input that was cut short gives %v", err)
	}
}
