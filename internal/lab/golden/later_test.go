package golden

import (
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

func formatMarker(t *testing.T, store string) string {
	markers, err := filepath.Glob(filepath.Join(store, "marker.format-version.*"))
	if err != nil || len(markers) != 1 {
		t.Fatalf("%s has the markers %v: %v", store, markers, err)
	}
	return markers[0]
}

// If this fails, a release can no longer be taken back.
func TestGoldenStoresAreNotRaisedToANewerFormat(t *testing.T) {
	forEachRelease(t, func(t *testing.T, s Stored) {
		log := s.Path("cluster/replica1/data/log")
		before := formatMarker(t, log)
		db, err := storage.OpenPebble(log, storage.PebbleOptions(vfs.Default, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }))
		must(t, err)
		must(t, db.Close())
		if after := formatMarker(t, log); after != before {
			t.Errorf("%s became %s", before, after)
		}
	})
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(data)
		return err
	}))
	return files
}

func TestGoldenStoresInALaterFormatStopTheStartAndAreLeftAlone(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	program := program(t)
	for i, store := range []string{"log", "archive/index", "log", "archive/index"} {
		diedAtItsStart := i >= 2 // It has raised the marker, and written no options.
		r := open(t, Releases[len(Releases)-1].Unpack(t), program)
		data := r.Replicas[0].Data()
		marker := formatMarker(t, filepath.Join(data, store))
		must(t, os.Rename(marker, strings.TrimSuffix(marker, filepath.Ext(marker))+".099"))
		options, err := filepath.Glob(filepath.Join(data, store, "OPTIONS-*"))
		must(t, err)
		for _, file := range options {
			if diedAtItsStart {
				must(t, os.Remove(file))
				continue
			}
			text, err := os.ReadFile(file)
			must(t, err)
			must(t, os.WriteFile(file, []byte(strings.ReplaceAll(string(text), "format_major_version=24", "format_major_version=99")), 0o644))
		}
		before := contents(t, data)
		said, err := r.command("replica", "--config", "cluster/replica1/config.toml")
		if err == nil || !strings.Contains(said, "has Pebble's format 99") || strings.Contains(said, "damage") {
			t.Errorf("with a later %s, the replica ended with %v, and said:\n%s", store, err, said)
		}
		if !maps.Equal(before, contents(t, data)) {
			t.Errorf("with a later %s, the replica changed its directory", store)
		}
	}
}
