package history

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

const victimDir = "KESTREL_TEST_HISTORY_DIR"

// A real process is killed or paused again and again while it computes one
// history on all its cores. A paused one is woken later, to write into the
// same file as its successor.
func TestKilledAndPausedWhileComputing(t *testing.T) {
	bits, rounds := 23, 6
	if needs.Long() {
		bits, rounds = 27, 30
	}
	e := kestrel(t, bits, 1<<bits/500)
	if dir := os.Getenv(victimDir); dir != "" {
		_, f := keptIn(t, dir)
		h := begin(t, e, Options{File: f}, layoutOf(Options{Bits: e.Bits}))
		for i := range 100 {
			h.Append(e.Inbox[i*len(e.Inbox)/100 : (i+1)*len(e.Inbox)/100])
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Minute) // for the kill; it never closes the inbox
		return
	}

	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	var victims []*exec.Cmd
	killAll := func() {
		for _, victim := range victims {
			_ = victim.Process.Kill()
			_ = victim.Wait()
		}
		victims = nil
	}
	defer killAll()
	for round := range rounds {
		victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		victim.Env = append(os.Environ(), victimDir+"="+dir)
		if err := victim.Start(); err != nil {
			t.Fatal(err)
		}
		victims = append(victims, victim)
		awaitSize(t, filepath.Join(dir, fileName), int64(round+1)<<bits/200/int64(rounds))
		_ = victims[0].Process.Signal(syscall.SIGCONT)
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		if round%2 == 0 {
			_ = victim.Process.Signal(syscall.SIGSTOP)
		} else {
			killAll()
		}
	}

	_, f := keptIn(t, dir)
	got, want := whole(t, e, Options{File: f}, layoutOf(Options{Bits: e.Bits})), whole(t, e, Options{}, layoutOf(Options{Bits: e.Bits}))
	if got.Span(0, bits) != want.Span(0, bits) || got.End().Root() != want.End().Root() {
		t.Fatal("the history differs from one that was never interrupted")
	}
	for range 50 {
		at := random.Uint64N(got.HaltLeaf())
		if err := got.Prove(t.Context(), at, at+1); err != nil {
			t.Fatal(err)
		}
	}
}

func awaitSize(t *testing.T, path string, size int64) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if info, err := os.Stat(path); err == nil && info.Size() >= size {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the file never grew to %d bytes", size)
		}
	}
}
