package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// TestMain lets the test binary play the child.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "sync":
		if os.Stdout.Sync() != nil {
			os.Exit(1)
		}
	case "files":
		if err := useFiles(os.Getenv("DATA")); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		fmt.Println("done")
	case "cores":
		fmt.Println(Cores())
	case "parent":
		p, err := Start(Options{Argv: []string{"sleep", "60"}, Log: os.DevNull})
		if err != nil {
			os.Exit(1)
		}
		fmt.Println(p.cmd.Process.Pid)
		<-p.done
	default:
		m.Run()
	}
}

func start(t *testing.T, role string, o Options) (p *Process, output func() string) {
	t.Helper()
	o.Argv, o.Log = []string{os.Args[0], role}, filepath.Join(t.TempDir(), "log")
	p, err := Start(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p, func() string {
		text, _ := os.ReadFile(o.Log)
		return strings.TrimSpace(string(text))
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestAChildDiesWithAKilledParent(t *testing.T) {
	needs.RealClock(t)
	parent, output := start(t, "parent", Options{})
	eventually(t, "the child starts", func() bool { return output() != "" })
	state := func() string { return procField("/proc/"+output()+"/status", "State") }
	if state() == "" {
		t.Fatal("the child is not running")
	}
	parent.Kill()
	eventually(t, "the child dies", func() bool { return state() == "" || state()[0] == 'Z' })
	if parent.Usage().PeakRSS == 0 {
		t.Error("the parent's peak memory was lost when it was killed")
	}
}

func TestAChildKeepsToItsCores(t *testing.T) {
	needs.RealClock(t)
	cores, err := Cores()
	if err != nil {
		t.Fatal(err)
	}
	last := cores[len(cores)-1:]
	p, output := start(t, "cores", Options{Cores: last})
	if err, want := p.Err(), fmt.Sprint(last, nil); err != nil || output() != want {
		t.Errorf("got %q, %v; want %q", output(), err, want)
	}
	if after, _ := Cores(); len(after) != len(cores) {
		t.Errorf("the parent's cores went from %v to %v", cores, after)
	}
}

func TestAFlushWaitsForTheDelayAndThenWorks(t *testing.T) {
	needs.RealClock(t)
	const wait = 500 * time.Millisecond
	began := time.Now()
	p, _ := start(t, "sync", Options{Disk: &Disk{Hold: func(Call) { time.Sleep(wait) }}})
	if err := p.Err(); err != nil || time.Since(began) < wait {
		t.Errorf("ended with %v after %s", err, time.Since(began))
	}
}

// useFiles makes the usual calls in a directory, and some to a file and a pipe that are not in it.
func useFiles(dir string) error {
	old, path := filepath.Join(dir, "a", "old"), filepath.Join(dir, "a", "new")
	if _, err := os.Open(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("opening a file that does not exist: %w", err)
	}
	_, pipe, err := os.Pipe()
	_, piping := pipe.WriteString("elsewhere")
	err = errors.Join(err, piping, os.WriteFile(dir+"-beside", nil, 0o600),
		os.Mkdir(filepath.Dir(old), 0o700), os.WriteFile(old, []byte("kept"), 0o600), os.Rename(old, path))
	if text, reading := os.ReadFile(path); string(text) != "kept" {
		return errors.Join(err, reading, fmt.Errorf("read %q", text))
	}
	return errors.Join(err, os.RemoveAll(filepath.Dir(path)))
}

func TestADiskSeesEveryCallToItsDirectoryAndNoOther(t *testing.T) {
	needs.RealClock(t)
	var mu sync.Mutex
	var calls []Call
	dir := t.TempDir()
	p, output := start(t, "files", Options{Env: []string{"DATA=" + dir}, Disk: &Disk{dir, func(c Call) {
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, c)
	}}})
	if err := p.Err(); err != nil {
		t.Fatal(err, output())
	}
	mu.Lock()
	defer mu.Unlock()
	for _, want := range []Call{
		{"mkdirat", Anything, "a"}, {"openat", Anything, "a/old"}, {"write", Anything, "a/old"}, {"close", Anything, "a/old"},
		{"renameat", Anything, "a/old"}, {"read", Reads, "a/new"}, {"getdents64", Reads, "a"}, {"unlinkat", Anything, "a/new"}, {"write", Logs, ""},
	} {
		if !slices.Contains(calls, want) {
			t.Errorf("%v is not among %v", want, calls)
		}
	}
	writes := slices.DeleteFunc(calls, func(c Call) bool { return c.Name != "write" })
	if len(writes) != 2 {
		t.Errorf("it wrote once to its data and once to its log, but the disk saw %v", writes)
	}
}

func TestAChildWhoseReadHangsGetsNoFurtherAndCanBeKilled(t *testing.T) {
	needs.RealClock(t)
	var hung atomic.Bool
	dir := t.TempDir()
	p, output := start(t, "files", Options{Env: []string{"DATA=" + dir}, Disk: &Disk{dir, func(c Call) {
		if c.Effect == Reads {
			hung.Store(true)
			<-t.Context().Done()
		}
	}}})
	eventually(t, "it reads", hung.Load)
	time.Sleep(100 * time.Millisecond)
	p.Kill()
	if output() != "" {
		t.Errorf("it said %q", output())
	}
}
