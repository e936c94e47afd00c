package guest_test

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Whatever a compiler makes, the converter must refuse it or give an image that can be deployed.
func FuzzConvert(f *testing.F) {
	needs.Program(f, appbuild.Compiler)
	source := filepath.Join(f.TempDir(), "app.c")
	if err := os.WriteFile(source, []byte(inCall("static int n = 1;", `return n++ ? reject("no") : ACCEPTED;`)), 0o600); err != nil {
		f.Fatal(err)
	}
	linked, err := appbuild.Compile(f.Context(), appbuild.Compiler, []string{source}, io.Discard)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(linked)
	// The first values of the global variables lie first before their place, and then far beyond it.
	for _, address := range []uint64{0, 1 << 40} {
		f.Add(withDataAt(f, linked, address))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if image, err := appbuild.Convert(file); err == nil {
			if _, err := appfile.Parse(image.File()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func withDataAt(t testing.TB, linked []byte, address uint64) []byte {
	f, err := elf.NewFile(bytes.NewReader(linked))
	if err != nil {
		t.Fatal(err)
	}
	data, le := f.Section(".data"), binary.LittleEndian
	return bytes.Replace(linked, le.AppendUint64(le.AppendUint64(nil, data.Addr), data.Offset), le.AppendUint64(le.AppendUint64(nil, address), data.Offset), 1)
}
