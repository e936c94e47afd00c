package trace_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestACountOfSiblingsThatAreNotThereCostsNothing(t *testing.T) {
	witness := new(trace.Witness).Bytes()
	witness[len(witness)-2], witness[len(witness)-1] = 0xff, 0xff
	witness = append(witness, make([]byte, 100_000)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := trace.ParseWitness(0, witness)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Fatalf("it took %d bytes: %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}

// FuzzParseWitness checks that a witness, and a leaf, each have one encoding.
func FuzzParseWitness(f *testing.F) {
	f.Add(uint32(0), new(trace.Witness).Bytes())
	f.Add(uint32(2), (&trace.Witness{Effects: []trace.Effect{{PC: 4}, {PC: 8, Word: 1, Value: 2}}}).Bytes())
	f.Fuzz(func(t *testing.T, at uint32, encoded []byte) {
		if w, err := trace.ParseWitness(uint64(at), encoded); err == nil && !bytes.Equal(w.Bytes(), encoded) {
			t.Errorf("%x was read as %x", encoded, w.Bytes())
		}
		var leaf trace.Span
		copy(leaf[:], encoded)
		if e, ok := trace.ParseEffect(leaf); ok && e.Leaf() != leaf {
			t.Errorf("%s was read as %s", leaf, e.Leaf())
		}
	})
}
