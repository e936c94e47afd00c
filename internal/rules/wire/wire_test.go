package wire_test

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func sample() (w wire.Writer) {
	w.U8(1)
	w.U32(2)
	w.U64(3)
	w.Bool(false)
	w.Bytes([]byte{4})
	wire.WriteList(&w, []bool{true, false}, func(v bool, w *wire.Writer) { w.Bool(v) })
	return w
}

func read(data []byte) (string, error) {
	r := wire.NewReader(data)
	return fmt.Sprintf("%d %d %d %t %d %t", r.U8(), r.U32(), r.U64(), r.Bool(), r.Bytes(), wire.ReadList(r, 1, (*wire.Reader).Bool)), r.Done()
}

func TestValuesAreLittleEndianAndReadBack(t *testing.T) {
	if got := hex.EncodeToString(sample()); got != "01"+"02000000"+"0300000000000000"+"00"+"0100000004"+"020000000100" {
		t.Errorf("wrote %s", got)
	}
	if got, err := read(sample()); err != nil || got != "1 2 3 false [4] [true false]" {
		t.Errorf("read %s, %v", got, err)
	}
	w := wire.Writer{}
	w.Bytes([]byte{1, 2, 3})
	if r := wire.NewReader(w); len(r.Bytes()) != 3 || r.Done() != nil {
		t.Error("a string that ends the input was refused")
	}
}

func TestAValueHasNoOtherEncoding(t *testing.T) {
	two := sample()
	two[13] = 2
	others := [][]byte{append(sample(), 0), two}
	for n := range len(sample()) {
		others = append(others, sample()[:n])
	}
	for _, data := range others {
		if got, err := read(data); err == nil {
			t.Errorf("%x was read as %s", data, got)
		}
	}
}

func TestALengthThatTheInputCannotHoldIsNeverAllocated(t *testing.T) {
	data := []byte{3, 0, 0, 0, 9, 9, 9, 9, 9}
	if r := wire.NewReader(data); r.Len(2) != 0 || r.U8() != 0 || r.Done() == nil {
		t.Error("five bytes held three items of two, or reading went on")
	}
	if r := wire.NewReader([]byte{3, 0, 0, 0, 9, 9}); len(r.Bytes()) != 0 {
		t.Error("two bytes held a string of three")
	}
}
