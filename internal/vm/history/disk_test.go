package history

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// restart runs n's epoch on a directory whose file holds the given bytes, and
// checks every answer. It returns the file as that leaves it, and the log.
func (n *naive) restart(t *testing.T, file []byte, l layout) (after []byte, log string) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, fileName), file, 0o600); err != nil {
		t.Fatal(err)
	}
	var logged bytes.Buffer
	h := whole(t, n.Epoch, Options{Cores: 3, Dir: dir, Log: slog.New(slog.NewTextHandler(&logged, nil))}, l)
	n.compare(t, h, n.Bits-3)
	if err := h.Prove(t.Context(), n.steps/2, n.steps/2+2); err != nil {
		t.Fatal(err)
	}
	h.Close()
	return readBack(t, dir), logged.String()
}

func readBack(t *testing.T, dir string) []byte {
	t.Helper()
	file, err := os.ReadFile(filepath.Join(dir, fileName))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func records(file []byte) (all []*record) {
	reader := recordReader{from: bytes.NewReader(file), size: int64(len(file))}
	for r, err := reader.next(); err == nil; r, err = reader.next() {
		all = append(all, r)
	}
	return all
}

// sparse is fine with fewer checkpoints, so a file shows which of the two wrote each part.
var sparse = func() layout {
	l := fine
	l.gapStretches, l.gapTiles = 9, 1000
	return l
}()

func TestRestartComputesNothingAgain(t *testing.T) {
	for _, e := range []machine.Epoch{kestrel(t, 15, 50), scribbler(t, 12, 1000, 0xfffff)} {
		n := newNaive(t, e)
		file, _ := n.restart(t, nil, fine)
		other, _ := n.restart(t, nil, sparse)
		after, log := n.restart(t, file, sparse)
		if bytes.Equal(file, other) || !bytes.Equal(after, file) || log != "" {
			t.Fatalf("the file was rewritten: %s", log)
		}
	}
}

func TestDamagedFileIsRepaired(t *testing.T) {
	n := newNaive(t, scribbler(t, 12, 250, 0xfffff))
	good, _ := n.restart(t, nil, fine)
	random := rand.New(rand.NewPCG(1, 0))
	damages := map[string]func(file []byte, at int) []byte{
		"cut short":   func(file []byte, at int) []byte { return file[:at] },
		"a bit flips": func(file []byte, at int) []byte { file[at] ^= 1 << random.IntN(8); return file },
		"a hole":      func(file []byte, at int) []byte { clear(file[at:min(at+4096, len(file))]); return file },
		"garbage":     func(file []byte, at int) []byte { return append(file[:at], bytes.Repeat([]byte{0xff}, len(file))...) },
		"a record is lost": func(file []byte, at int) []byte {
			all := records(file)
			i := at % (len(all) - 1)
			return slices.Delete(file, int(all[i].next.offset), int(all[i+1].next.offset))
		},
	}
	for name, damage := range damages {
		for _, at := range []int{0, 2, len(good) - 1, random.IntN(len(good)), random.IntN(len(good)), random.IntN(len(good))} {
			if after, _ := n.restart(t, damage(slices.Clone(good), at), fine); !bytes.Equal(after, good) {
				t.Fatalf("%s at %d: the file was not made good", name, at)
			}
		}
	}
}

func TestFileWithGoodChecksumsAndAWrongWordIsRefused(t *testing.T) {
	n := newNaive(t, scribbler(t, 12, 250, 0xfffff))
	good, _ := n.restart(t, nil, fine)
	all := records(good)
	all[len(all)-2].words[0].key += 1 << 20
	var forged []byte
	var checksum uint32
	for _, r := range all {
		forged, checksum = appendRecord(forged, &r.segment, r.inputs, checksum)
	}
	if after, log := n.restart(t, forged, fine); !bytes.Equal(after, good) || !strings.Contains(log, errDamaged.Error()) {
		t.Fatalf("the file was not made good: %s", log)
	}
}

func TestFileOfAnotherEpochIsUsedOnlyAsFarAsItAgrees(t *testing.T) {
	original := scribbler(t, 12, 250, 0xfffff)
	file, _ := newNaive(t, original).restart(t, nil, fine)
	for name, test := range map[string]struct {
		change  func(*machine.Epoch)
		keepsIt bool
	}{
		"another start":   {func(e *machine.Epoch) { e.Start.Write(abi.Outbox, []byte{1}) }, false},
		"another entry":   {func(e *machine.Epoch) { e.Program.Entry += 4 }, false},
		"another length":  {func(e *machine.Epoch) { e.Bits++ }, false},
		"first message":   {func(e *machine.Epoch) { e.Inbox[0][31]++ }, false},
		"a later message": {func(e *machine.Epoch) { e.Inbox[200][1]++ }, true},
		"fewer messages":  {func(e *machine.Epoch) { e.Inbox = e.Inbox[:249] }, true},
		"one more":        {func(e *machine.Epoch) { e.Inbox = append(e.Inbox, merkle.Hash{1}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			e := original
			e.Start, e.Inbox = e.Start.Clone(), slices.Clone(e.Inbox)
			test.change(&e)
			after, log := newNaive(t, e).restart(t, file, sparse)
			if kept := bytes.HasPrefix(after, file[:len(file)/2]); kept != test.keepsIt || !strings.Contains(log, errStale.Error()) {
				t.Fatalf("kept the first half: %v; %s", kept, log)
			}
		})
	}
}

func TestRestartsWhileTheInboxArrives(t *testing.T) {
	n, dir := newNaive(t, scribbler(t, 14, 1200, 0xfffff)), t.TempDir()
	saved := 0
	for arrived := 200; arrived < len(n.Inbox); arrived += 200 {
		h := begin(t, n.Epoch, Options{Cores: 3, Dir: dir}, fine)
		h.Append(n.Inbox[:arrived/2])
		h.Append(n.Inbox[arrived/2 : arrived])
		awaitSteps(h, uint64(arrived-100)*13)
		h.Close()
		now := len(records(readBack(t, dir)))
		if now <= saved {
			t.Fatalf("%d records after %d messages, and %d before", now, arrived, saved)
		}
		saved = now
	}
	if _, log := n.restart(t, readBack(t, dir), fine); log != "" {
		t.Fatalf("an unfinished history saved something wrong: %s", log)
	}
}

func TestBrokenDiskCostsOnlyTime(t *testing.T) {
	n := newNaive(t, scribbler(t, 12, 250, 0xfffff))
	for name, breakIt := range map[string]func(dir, file string) error{
		"the directory is a file": func(dir, _ string) error { _ = os.Remove(dir); return os.WriteFile(dir, nil, 0o600) },
		"the file is a directory": func(_, file string) error { return os.Mkdir(file, 0o700) },
		"full":                    func(_, file string) error { return os.Symlink("/dev/full", file) },
		"hung":                    func(_, file string) error { return syscall.Mkfifo(file, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			if err := breakIt(dir, filepath.Join(dir, fileName)); err != nil {
				t.Fatal(err)
			}
			n.compare(t, whole(t, n.Epoch, Options{Dir: dir}, fine), 8)
		})
	}
}

func FuzzRecord(f *testing.F) {
	seed, _ := appendRecord(nil, &segment{spans: make([]merkle.Hash, 2)}, merkle.Hash{}, 0)
	f.Add(seed[4 : len(seed)-4])
	f.Fuzz(func(t *testing.T, contents []byte) {
		records(contents)
		if r, err := parseRecord(contents, position{}); err == nil {
			newArchive(&epoch{start: new(machine.State)}).add(&r.segment)
		}
	})
}
