package setup

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
)

// contents has the text of every file under dir.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestAnInitReplacesNothingOfAClusterWhoseListIsMissing(t *testing.T) { // bug 2820
	layout := Layout{Replicas: []string{"10.0.0.1:7401"}, Watchers: []string{"10.0.0.3:7901"}, WithoutUplink: true}
	for _, gone := range [][]string{
		{DaemonsFile},
		{DaemonsFile, GenesisDir},
		{DaemonsFile, "replica1", "watcher1", TreasuryKey, AuthorityKey, string(IssuedBy(AuthorityKey))},
		{DaemonsFile, GenesisDir, "replica1", "watcher1/genesis"},
		{DaemonsFile, GenesisDir, "replica1", "watcher1/genesis", "watcher1/config.toml"},
	} {
		dir := t.TempDir()
		if _, _, err := Init(dir, testPlan(), layout); err != nil {
			t.Fatal(err)
		}
		for _, name := range gone {
			if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
				t.Fatal(err)
			}
		}
		before := contents(t, dir)
		_, _, err := Init(dir, testPlan(), layout)
		if same := maps.Equal(contents(t, dir), before); err == nil || !same {
			t.Errorf("without %v, that the files are the same is %t, and the error is: %v", gone, same, err)
		}
	}
}

// unlock drops this process's lock on a directory, as if its file system had none.
func unlock(dir string) {
	var want, open syscall.Stat_t
	_ = syscall.Stat(dir, &want)
	for fd := range 1024 {
		if syscall.Fstat(fd, &open) == nil && open.Dev == want.Dev && open.Ino == want.Ino {
			_ = syscall.Flock(fd, syscall.LOCK_UN)
		}
	}
}

func TestASecondInitIsRefusedThoughTheDirectoryIsNotLocked(t *testing.T) { // bug 2821
	dir := t.TempDir()
	second := Layout{Replicas: []string{"10.0.0.1:7401"}, Validators: []string{"10.0.0.3:7601"}, WithoutUplink: true}
	first := second
	var refusal error
	first.Route = func(_, _ Listing, addr string) (string, error) { // The first is half way.
		unlock(dir)
		_, _, refusal = Init(dir, testPlan(), second)
		return addr, nil
	}
	g, _, err := Init(dir, testPlan(), first)
	if err != nil || refusal == nil {
		t.Fatalf("the first says %v, and the second %v", err, refusal)
	}
	if must(genesisdir.Read(filepath.Join(dir, GenesisDir))).ID() != g.ID() {
		t.Error("the genesis is the second's")
	}
}

func TestAFailedInitLeavesNothingInADirectoryThatWasThereBefore(t *testing.T) { // bug 2826
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "validator1"), 0o755); err != nil {
		t.Fatal(err)
	}
	layout := Layout{Replicas: []string{"10.0.0.1:7401"}, Validators: []string{"10.0.0.3:7601"}, WithoutUplink: true}
	failing := layout
	failing.Route = func(_, _ Listing, addr string) (string, error) {
		return addr, os.MkdirAll(filepath.Join(dir, DaemonsFile, "in-the-way"), 0o755) // So the last write fails.
	}
	if _, _, err := Init(dir, testPlan(), failing); err == nil {
		t.Fatal("the first try succeeds")
	}
	if _, _, err := Init(dir, testPlan(), layout); err != nil {
		t.Errorf("the retry fails: %v", err)
	}
}
