package history

import (
	"bytes"
	"encoding/binary"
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
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const fileName = "history"

// keptIn opens a directory as a process that has just started would.
func keptIn(t testing.TB, dir string) (*cache.Cache, *cache.File) {
	c := cache.Open(cache.Dir(dir), "a test", slog.New(slog.DiscardHandler))
	t.Cleanup(func() { c.Flush() })
	return c, c.File(fileName)
}

// restart runs n's epoch on a directory whose file holds the given bytes, and
// checks every answer. It returns the file as that leaves it, and the log.
func (n *naive) restart(t *testing.T, file []byte, l layout) (after []byte, log string) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, fileName), file, 0o600); err != nil {
		t.Fatal(err)
	}
	var logged bytes.Buffer
	kept, f := keptIn(t, dir)
	h := whole(t, n.Epoch, Options{Cores: 3, File: f, Log: slog.New(slog.NewTextHandler(&logged, nil))}, l)
	n.compare(t, h, n.Bits-3)
	if err := h.Prove(t.Context(), n.steps/2, n.steps/2+2); err != nil {
		t.Fatal(err)
	}
	h.Close()
	kept.Flush()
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

// records returns the contents of each whole record, and where the next begins.
func records(file []byte) (contents [][]byte, ends []int) {
	for at := 0; at+8 <= len(file); {
		end := at + 8 + int(binary.LittleEndian.Uint32(file[at:]))
		if end > len(file) {
			break
		}
		contents, ends, at = append(contents, file[at+4:end-4]), append(ends, end), end
	}
	return contents, ends
}

// sparse is fine with fewer checkpoints, so a file shows which of the two wrote each part.
var sparse = func() layout {
	l := fine
	l.gapStretches, l.gapRoots = 9, 1000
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
			_, ends := records(file)
			i := at % (len(ends) - 1)
			return slices.Delete(file, ends[i], ends[i+1])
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
	all, _ := records(good)
	r, err := parseRecord(all[len(all)-2])
	if err != nil {
		t.Fatal(err)
	}
	r.words[0].key += 1 << 20
	all[len(all)-2] = appendRecord(nil, &r.segment, r.inputs)
	dir := t.TempDir()
	kept, f := keptIn(t, dir)
	f.Save(slices.Values(all))
	kept.Flush()
	forged := readBack(t, dir)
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
		kept, f := keptIn(t, dir)
		h := begin(t, n.Epoch, Options{Cores: 3, File: f}, fine)
		h.Append(n.Inbox[:arrived/2])
		h.Append(n.Inbox[arrived/2 : arrived])
		awaitSteps(h, uint64(arrived-100)*13)
		h.Close()
		kept.Flush()
		all, _ := records(readBack(t, dir))
		now := len(all)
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
			_, f := keptIn(t, dir)
			n.compare(t, whole(t, n.Epoch, Options{File: f}, fine), 8)
		})
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(appendRecord(nil, &segment{spans: make([]merkle.Hash, 2)}, merkle.Hash{}))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if r, err := parseRecord(contents); err == nil {
			newTimeline(&epoch{start: new(machine.State), layout: fine}).add(&r.segment)
		}
	})
}
