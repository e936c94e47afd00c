package watcher

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestDamageToTheLogOfEndsCostsOnlyItsOwnRecord(t *testing.T) {
	const epochs = 9
	for damaged := range uint64(epochs) {
		w, log := &world{T: t}, endLog{verdictFiles{dir: t.TempDir()}}
		for epoch := range uint64(epochs) {
			w.must(log.add([]endRecord{{epoch: epoch, end: chain.StateRoot{1, byte(epoch)}}}))
		}
		data, err := os.ReadFile(log.path())
		w.must(err)
		data[damaged*endRecordSize+9*damaged]++
		w.must(os.WriteFile(log.path(), append(data, "a torn record"...), 0o600))
		w.must(log.add([]endRecord{{epoch: epochs, end: chain.StateRoot{1, epochs}}}))
		for epoch := range uint64(epochs + 1) {
			end, err := log.endOf(epoch)
			if lost := epoch == damaged; errors.Is(err, fs.ErrNotExist) != lost || !lost && end != (chain.StateRoot{1, byte(epoch)}) {
				t.Errorf("record %d is damaged, and epoch %d ends in %s: %v", damaged, epoch, end, err)
			}
		}
	}
}
