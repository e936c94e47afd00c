package watcher

import (
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func FuzzADamagedFileGivesNoWrongVerdict(f *testing.F) {
	const messages = 2*sectionStatuses + 5
	f.Add(uint16(0), byte(3), uint16(0))
	f.Add(uint16(sectionSize+7), byte(3), uint16(0))
	f.Add(uint16(0), byte(0), uint16(40))
	f.Add(uint16(0), byte(0), uint16(0))
	f.Fuzz(func(t *testing.T, at uint16, flip byte, cut uint16) {
		files, statuses := verdictFiles{dir: t.TempDir()}, make([]byte, messages)
		for i := range statuses {
			statuses[i] = byte(1 + i%3)
		}
		if err := files.write(7, statuses); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(files.path(7))
		_ = os.WriteFile(files.path(8), data, 0o600)
		data[int(at)%len(data)] ^= flip
		_ = os.WriteFile(files.path(7), data[:len(data)-int(cut)%len(data)], 0o600)
		for i, want := range statuses {
			if got, err := files.read(7, uint32(i)); err == nil && got != want || err != nil && flip == 0 && cut == 0 {
				t.Fatalf("message %d has the status %d, %v; want %d", i, got, err, want)
			}
		}
		_, otherEpoch := files.read(8, 0)
		_, otherChain := verdictFiles{dir: files.dir, chain: chain.ID{1}}.read(7, 0)
		if otherEpoch == nil || otherChain == nil {
			t.Fatalf("the file passes for that of another epoch (%v) or chain (%v)", otherEpoch, otherChain)
		}
	})
}
