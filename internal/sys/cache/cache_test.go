package cache

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func open(d Disk) *Cache { return Open(d, "a test", slog.New(slog.DiscardHandler)) }

func read(t *testing.T, f *File) (all []string) {
	for record := range f.Records(t.Context()) {
		all = append(all, string(record))
	}
	return all
}

func write(t *testing.T, d Disk, records ...string) {
	c := open(d)
	f := c.File("f")
	for _, record := range records {
		f.Append([]byte(record))
	}
	if !c.Flush() {
		t.Fatal("the disk did not take the records")
	}
}

func TestDamageAnywhereLeavesThePrefixBeforeItAndIsMendedByAppending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, records := t.TempDir(), []string{"one", "", "three", "four"}
		write(t, Dir(dir), records...)
		path := filepath.Join(dir, "f")
		good, _ := os.ReadFile(path)
		for at := range good {
			flipped := bytes.Clone(good)
			flipped[at] ^= 0x10
			for _, bad := range [][]byte{flipped, good[:at], append(bytes.Clone(good[:at]), make([]byte, 100)...)} {
				if err := os.WriteFile(path, bad, 0o600); err != nil {
					t.Fatal(err)
				}
				c := open(Dir(dir))
				f := c.File("f")
				got := read(t, f)
				if len(got) == len(records) || !slices.Equal(got, records[:len(got)]) {
					t.Fatalf("damage at %d gave %q", at, got)
				}
				for _, record := range records[len(got):] {
					f.Append([]byte(record))
				}
				c.Flush()
				if after, _ := os.ReadFile(path); !bytes.Equal(after, good) {
					t.Fatalf("damage at %d was not mended", at)
				}
			}
		}
	})
}

func TestAFileIsGoodOnlyUnderItsOwnNameAndOwner(t *testing.T) {
	dir := Dir(t.TempDir())
	write(t, dir, "one")
	if got := read(t, Open(dir, "another", slog.New(slog.DiscardHandler)).File("f")); got != nil {
		t.Errorf("another owner read %q", got)
	}
	if err := os.Rename(dir.path("f"), dir.path("g")); err != nil {
		t.Fatal(err)
	}
	if got := read(t, open(dir).File("g")); got != nil {
		t.Errorf("under another name it holds %q", got)
	}
}

func TestAFileThatIsPrunedIsNotReadEvenIfTheDiskKeepsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &slow{Dir: Dir(t.TempDir()), remove: time.Hour}
		write(t, d.Dir, "one")
		c := open(d)
		synctest.Wait()
		c.Prune(func(string) bool { return true })
		if got := read(t, c.File("f")); got != nil {
			t.Errorf("it read %q", got)
		}
		time.Sleep(2 * time.Hour)
	})
}

// slow is a disk whose calls each take some time.
type slow struct {
	Dir
	list, read, write, remove time.Duration
	written                   atomic.Int64
}

func (s *slow) List() ([]string, error) {
	time.Sleep(s.list)
	return s.Dir.List()
}

func (s *slow) Read(name string, offset int64, buf []byte) (int, error) {
	time.Sleep(s.read)
	return s.Dir.Read(name, offset, buf)
}

func (s *slow) Write(_ string, _ int64, data []byte) error {
	time.Sleep(s.write)
	s.written.Add(int64(len(data)))
	return nil
}

func (s *slow) Remove(name string) error {
	time.Sleep(s.remove)
	return s.Dir.Remove(name)
}

func TestAReaderWaitsOnlyForADiskThatKeepsUp(t *testing.T) {
	dir := Dir(t.TempDir())
	write(t, dir, slices.Repeat([]string{strings.Repeat("x", readSize-8)}, 40)...)
	for name, row := range map[string]struct {
		list, read time.Duration
		whole      bool
		within     time.Duration
	}{
		"it keeps up for longer than the patience":  {read: readTime * 9 / 10, whole: true, within: 2 * patience},
		"each read is in time, but it falls behind": {read: patience / 2, within: 2 * patience},
		"a read hangs":      {read: time.Hour, within: patience},
		"the listing hangs": {list: time.Hour, within: patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := read(t, open(&slow{Dir: dir, list: row.list, read: row.read}).File("f"))
			if took := time.Since(began); (len(got) == 40) != row.whole || took > row.within {
				t.Errorf("%s: %d records in %s", name, len(got), took)
			}
			time.Sleep(2 * time.Hour)
		})
	}
}

func TestWritesToADiskThatHangsAreDroppedBeyondTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &slow{Dir: Dir(t.TempDir()), write: time.Hour}
		c, began := open(d), time.Now()
		f := c.File("f")
		for range 2 * maxBacklog / readSize {
			f.Append(make([]byte, readSize))
		}
		if time.Since(began) > 0 || c.Flush() || time.Since(began) > patience {
			t.Errorf("it waited for %s", time.Since(began))
		}
		time.Sleep(1000 * time.Hour)
		f.Append([]byte("this would follow a hole"))
		c.File("g").Append([]byte("."))
		time.Sleep(1000 * time.Hour)
		if n := d.written.Load(); n > maxBacklog || n < maxBacklog/2 || n%(readSize+8) != 9 {
			t.Errorf("%d bytes were written", n)
		}
	})
}

// FuzzFile checks that a file gives only what was written to it, whatever has become of it.
func FuzzFile(f *testing.F) {
	dir, records := f.TempDir(), []string{"one", "", "three"}
	file := open(Dir(dir)).File("f")
	var good []byte
	for _, record := range records {
		good = file.appendRecord(good, []byte(record))
	}
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(filepath.Join(dir, "f"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		got := read(t, open(Dir(dir)).File("f"))
		if len(got) > len(records) || !slices.Equal(got, records[:len(got)]) {
			t.Fatalf("it gave %q", got)
		}
	})
}
