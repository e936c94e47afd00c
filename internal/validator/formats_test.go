package validator

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestANewerDataDirectoryIsRefusedAndLeftAsItIs(t *testing.T) {
	d := disk(t.TempDir())
	if err := errors.Join(d.save(1, new(machine.State)), d.checkFormat(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(d.path(formatName, diskFormat+1), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	c := Config{Genesis: t.TempDir(), DataDir: string(d), Replicas: []string{"127.0.0.1:1"}}
	if _, err := Open(t.Context(), c, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "has format 2") {
		t.Errorf("it opened with %v", err)
	}
	if files, _ := os.ReadDir(string(d)); len(files) != 2 {
		t.Errorf("the directory now holds %v", files)
	}
}
