package partstore_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestMemoryIsStoredAsZstandardAndServedInColumns(t *testing.T) {
	var balances []byte
	for random := rand.New(rand.NewPCG(1, 1)); len(balances) < parts.Span; {
		balances = binary.LittleEndian.AppendUint64(balances, random.Uint64N(100_000))
	}
	state, disk := new(machine.State), vfs.NewMem()
	state.Write(abi.Balances, balances)
	ids, data := partstoretest.Parts(state)
	id, name := ids[1], "/part-"+ids[1].Hash.String()
	columns := partclient.Pack(id, data[id])
	if partclient.IsStored(id, columns) {
		t.Fatal("the part is not packed in columns, so the test shows nothing")
	}
	check := func(dir, when string) {
		t.Helper()
		file, err := storage.Read(disk, dir+name)
		must(t, err)
		if got, err := zstd.DecodeTo(nil, file[1:]); file[0] != 2 || !bytes.Equal(got, data[id]) {
			t.Errorf("%s, the file has version %d, and Zstandard says %v", when, file[0], err)
		}
	}
	s := partstoretest.Open(t, disk)
	s.Keep(recorded(state))
	partstoretest.Fill(t, s, state)
	check("/states", "once it is saved")
	if served, _ := partstoretest.Open(t, disk).Get(id); !bytes.Equal(served, columns) {
		t.Errorf("after a restart it serves %d bytes, and not %d", len(served), len(columns))
	}

	must(t, storage.Write(disk, "/states"+name, []byte{2}, columns)) // as release 3fddd8af did
	must(t, partstore.NewBackup(disk, "/states", "/backup", "/draft").Add(t.Context(), state.Root()))
	check("/draft", "in a backup")
	s = partstoretest.Open(t, disk)
	s.Keep(recorded(state))
	if s.Scrub(t.Context()); !s.Whole() || s.Damaged() > 0 {
		t.Errorf("it lacks %v, and has found damage %d times", s.Unsaved(), s.Damaged())
	}
}
