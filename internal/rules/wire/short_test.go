package wire

import "testing"

func TestTwoByteIntegers(t *testing.T) {
	var w Writer
	w.U16(0x0102)
	if r := NewReader(w); string(w) != "\x02\x01" || !r.Holds(2) || r.Holds(3) || r.U16() != 0x0102 || r.Done() != nil {
		t.Errorf("0x0102 was written as %q, or not read back", w)
	}
}
