package machine

import (
	"os"
	"testing"
)

// A jump to anything else leaves the translated code, which made the first pass over a hostile application three times as slow.
func TestEachOfTheKernelsHandlersStartsABlock(t *testing.T) {
	file, err := os.ReadFile("../../../guest/kernel.elf")
	if err != nil {
		t.Fatal(err)
	}
	state, program, err := Genesis(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	live, err := NewLive(state, program, 32)
	if err != nil {
		t.Fatal(err)
	}
	const handlers, size = 64, 128 / 4
	_, blocks := translate(&live.cpu.code)
	for first := range len(blocks) - handlers*size {
		started := 0
		for started < handlers && blocks[first+started*size] != 0 {
			started++
		}
		if started == handlers {
			return
		}
	}
	t.Errorf("no %d blocks start %d instructions apart", handlers, size)
}
