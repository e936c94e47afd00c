package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

const stopGrace = 10 * time.Second

// Daemon is a replica, a validator, a watcher or a provider. It is safe for concurrent use.
type Daemon struct {
	setup.Listing

	// These take effect at the next start; see process.Options.
	Program string        `json:"-"`
	Log     string        `json:"-"`
	Cores   []int         `json:"-"`
	Disk    *process.Disk `json:"-"`
	Group   uint32        `json:"-"`

	dir     string
	crashes chan<- error

	mu      sync.Mutex
	running *process.Process // nil while it is down
	spent   process.Usage    // by the processes that have ended
}

// Data is the daemon's data directory: all that it has besides keys and configuration.
func (d *Daemon) Data() string { return filepath.Join(d.dir, setup.DataDir) }

// Environment is this process's, for a child that is another command. A variable
// that was meant for this one would beat the child's own settings.
func Environment() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "KESTREL_")
	})
}

// Start starts the daemon, unless it is running.
func (d *Daemon) Start() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running != nil {
		return nil
	}
	p, err := process.Start(process.Options{
		Argv: []string{d.Program, d.Command, "--config", filepath.Join(d.dir, setup.ConfigFile)},
		Env:  Environment(),
		Log:  d.Log, Cores: d.Cores, Disk: d.Disk, Group: d.Group,
	})
	if err != nil {
		return fmt.Errorf("starting %s: %w", d.Name, err)
	}
	d.running = p
	go d.reportCrash(p)
	return nil
}

func (d *Daemon) reportCrash(p *process.Process) {
	err := cmp.Or(p.Err(), errors.New("exit status 0"))
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running != p {
		return
	}
	d.ended()
	select {
	case d.crashes <- fmt.Errorf("%s ended by itself (%w); %s says: %s", d.Name, err, d.Log, lastWords(d.Log)):
	default: // an earlier crash is still unread
	}
}

// lastWords finds the last panic in a log, or else its last line.
func lastWords(log string) string {
	text, _ := os.ReadFile(log)
	words := "\n" + strings.TrimSpace(string(text))
	at := max(strings.LastIndex(words, "\npanic: "), strings.LastIndex(words, "\nfatal error: "))
	if at < 0 {
		at = strings.LastIndex(words, "\n")
	}
	line, _, _ := strings.Cut(words[at+1:], "\n")
	return line
}

func (d *Daemon) ended() {
	d.spent, d.running = d.usage(), nil
}

// Kill ends the daemon as a crash would.
func (d *Daemon) Kill() {
	d.ifRunning(func(p *process.Process) {
		p.Kill()
		d.ended()
	})
}

// Stop ends the daemon cleanly.
func (d *Daemon) Stop() (err error) {
	d.ifRunning(func(p *process.Process) {
		if err = p.Stop(stopGrace); err != nil {
			err = fmt.Errorf("%s did not stop cleanly: %w; %s says: %s", d.Name, err, d.Log, lastWords(d.Log))
		}
		d.ended()
	})
	return err
}

// Confine holds the daemon to the given cores, now and whenever it starts again.
func (d *Daemon) Confine(cores []int) (err error) {
	d.ifRunning(func(p *process.Process) { d.Cores, err = cores, p.Confine(cores) })
	return err
}

// PID is the number of the daemon's process, or 0 while it is down.
func (d *Daemon) PID() (pid int) {
	d.ifRunning(func(p *process.Process) { pid = p.PID() })
	return pid
}

// Pause freezes the daemon.
func (d *Daemon) Pause() { d.ifRunning((*process.Process).Pause) }

// Resume lets a frozen daemon run on.
func (d *Daemon) Resume() { d.ifRunning((*process.Process).Resume) }

func (d *Daemon) ifRunning(do func(*process.Process)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running != nil {
		do(d.running)
	}
}

// Usage is the CPU time of all the daemon's processes so far, and the highest of their peaks.
func (d *Daemon) Usage() process.Usage {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usage()
}

func (d *Daemon) usage() process.Usage {
	if d.running == nil {
		return d.spent
	}
	u := d.running.Usage()
	return process.Usage{CPU: d.spent.CPU + u.CPU, PeakRSS: max(d.spent.PeakRSS, u.PeakRSS), Written: d.spent.Written + u.Written}
}
