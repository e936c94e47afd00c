package wire

import (
	"errors"
	"fmt"
	"testing"
)

func TestTwoByteIntegers(t *testing.T) {
	var w Writer
	w.U16(0x0102)
	if r := NewReader(w); string(w) != "\x02\x01" || !r.Holds(1) || !r.Holds(2) || r.Holds(3) || r.U16() != 0x0102 || r.Done() != nil {
		t.Errorf("0x0102 was written as %q, or not read back", w)
	}
}

func TestAnUnknownVersionIsNamed(t *testing.T) {
	if err := errors.Join(CheckFirstByte("a block", []byte{2, 3}, 2), CheckFirstByte("a block", nil, 2)); err != nil {
		t.Error(err)
	}
	for _, found := range []uint8{1, 3} {
		err := CheckFirstByte("a block", []byte{found}, 2)
		want := fmt.Sprintf("unknown version: a block has format %d, and this release knows only format 2", found)
		if !errors.Is(err, ErrVersion) || !errors.Is(err, errors.ErrUnsupported) || err.Error() != want {
			t.Errorf("version %d: %v", found, err)
		}
	}
}
