package watcher

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A download would pack these balances by columns. See bug 2170.
func TestACheckpointHoldsMemoryInTheFormThatEveryReleaseReads(t *testing.T) {
	var balances []byte
	for random := rand.New(rand.NewPCG(1, 1)); len(balances) < parts.Span; {
		balances = binary.LittleEndian.AppendUint64(balances, random.Uint64N(100_000))
	}
	state, file := new(machine.State), checkpointFile{path: filepath.Join(t.TempDir(), checkpointName)}
	state.Write(abi.Balances, balances)
	if err := file.write(progress{cursor: audit.Cursor{Epoch: 1, End: state}}, 0); err != nil {
		t.Fatal(err)
	}
	part := state.Index().Entries[0]
	written, err := os.ReadFile(file.path)
	if err != nil || !bytes.Contains(written, partclient.PackStored(part.ID(), state.Part(part.Place))) {
		t.Errorf("the file lacks the part as Zstandard, with error %v", err)
	}
}
