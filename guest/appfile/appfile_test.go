package appfile_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
)

func TestAnImageIsCutIntoPaddedPieces(t *testing.T) {
	image := appfile.Image{Code: bytes.Repeat([]byte{1}, 32), Constants: []byte("text")}
	if parsed, err := appfile.Parse(image.File()); err != nil || !reflect.DeepEqual(parsed, image) {
		t.Fatalf("it reads back as %v, %v", parsed, err)
	}
	pieces := image.Pieces()
	if len(pieces) != 3 || image.PieceCount() != 3 || image.Cells() != 4 {
		t.Fatalf("it has %d pieces, counts %d, and takes %d cells", len(pieces), image.PieceCount(), image.Cells())
	}
	if want := [abi.MessageSize]byte{0: abi.Code, 4: abi.BasicAllowance, 8: 1, 1, 1, 1, 1, 1, 1, 1}; pieces[1] != want {
		t.Errorf("the last piece of code is %v", pieces[1])
	}
	if want := [abi.MessageSize]byte{0: abi.Constants, 4: abi.BasicAllowance, 8: 't', 'e', 'x', 't'}; pieces[2] != want {
		t.Errorf("the piece of constants is %v", pieces[2])
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	for want, file := range map[string][]byte{
		"not an application": []byte("\x7fELF\x02\x01\x01\x00"),
		"no code":            appfile.Image{Constants: []byte("text")}.File(),
		"cut short":          appfile.Image{Code: make([]byte, 16)}.File()[:20],
		"too large":          appfile.Image{Code: make([]byte, abi.MaxImage)}.File(),
	} {
		if _, err := appfile.Parse(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The ledger sells what Cells says, and the kernel then fills those cells with the pieces.
func FuzzParse(f *testing.F) {
	f.Add(appfile.Image{Code: make([]byte, 32), Constants: []byte("text")}.File())
	f.Fuzz(func(t *testing.T, file []byte) {
		image, err := appfile.Parse(file)
		if err != nil {
			return
		}
		pieces := uint64(len(image.Pieces()))
		if !bytes.Equal(image.File(), file) || pieces != image.PieceCount() || abi.CellSize*(image.Cells()-1) < abi.DataSize*pieces {
			t.Fatalf("it has %d pieces, counts %d, and takes %d cells", pieces, image.PieceCount(), image.Cells())
		}
	})
}
