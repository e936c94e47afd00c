package watcher

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// No later start can work out an old epoch's verdicts, so a disk that fails for a moment must not lose them.
func TestVerdictsOutlastAWriteThatFails(t *testing.T) {
	needs.RealClock(t)
	dir := filepath.Join(t.TempDir(), verdictsDir)
	p := &process{
		genesis: &genesis.Genesis{}, verdicts: verdictFiles{dir: dir}, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs},
	}
	p.genesis.Constants.BlockTime = chain.Duration(20 * time.Millisecond)
	if err := os.WriteFile(dir, nil, 0o600); err != nil { // It stands for a full disk.
		t.Fatal(err)
	}
	p.keepVerdicts(7, epochVerdicts{end: chain.StateRoot{}, statuses: []byte{1}})
	time.Sleep(200 * time.Millisecond)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if _, err := p.verdicts.read(7, 0); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the disk is sound again, and the verdicts are lost: %v", err)
		}
	}
}

func TestVerdictsThatWereWrittenSurviveAPowerCut(t *testing.T) {
	disk, files := vfs.NewCrashableMem(), verdictFiles{dir: "/" + verdictsDir}
	if err := files.writeTo(disk, 7, []byte{1, 2}); err != nil {
		t.Fatal(err)
	}
	file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open(files.path(7))
	if err != nil {
		t.Fatalf("after the cut: %v", err)
	}
	defer file.Close()
	if got, _ := io.ReadAll(file); !bytes.Equal(got, files.section(7, 0, []byte{1, 2})) {
		t.Errorf("after the cut the file has %d bytes, and not its section", len(got))
	}
}

func TestAWatcherAnswersForEveryEpochOfALongFaultOfItsDiskAndThenWritesThemAll(t *testing.T) {
	const epochs = 50
	dir := filepath.Join(t.TempDir(), verdictsDir)
	p := &process{
		genesis: &genesis.Genesis{}, verdicts: verdictFiles{dir: dir}, log: slog.New(slog.DiscardHandler), unwritten: wait.Backlog{Limit: unwrittenEpochs},
	}
	p.genesis.Constants.BlockTime = chain.Duration(20 * time.Millisecond)
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		for range 100 { // Each new session hands over its newest epoch again.
			p.keepVerdicts(epoch, epochVerdicts{end: chain.StateRoot{}, statuses: []byte{byte(epoch)}})
		}
	}
	askAll := func(when string) {
		for epoch := uint64(1); epoch <= epochs; epoch++ {
			got, err := watcher{process: p}.findVerdict(view{}, &api.MessageID{Epoch: epoch}, chain.StateRoot{})
			if err != nil || got != byte(epoch) {
				t.Fatalf("%s, epoch %d has the verdict %d, %v", when, epoch, got, err)
			}
		}
	}
	askAll("while the disk fails")

	// "Not found" is final, so a disk that cannot be read just now must not pass for one that lacks the file.
	_, err := watcher{process: p}.findVerdict(view{}, &api.MessageID{Epoch: epochs + 1}, chain.StateRoot{})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a read that fails is answered %v", err)
	}

	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	if !p.unwritten.Flush(time.Minute) || len(p.held.epochs) > 0 {
		t.Fatal("the disk is sound again, and verdicts still wait for it")
	}
	askAll("afterwards")
}
