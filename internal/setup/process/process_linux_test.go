package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// TestMain lets the test binary play the child.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "sync":
		if os.Stdout.Sync() != nil {
			os.Exit(1)
		}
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
	const wait = 500 * time.Millisecond
	var delay atomic.Int64
	delay.Store(int64(wait))
	began := time.Now()
	p, _ := start(t, "sync", Options{SyncDelay: &delay})
	if err := p.Err(); err != nil || time.Since(began) < wait {
		t.Errorf("ended with %v after %s", err, time.Since(began))
	}
}
