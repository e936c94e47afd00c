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

	"github.com/kestrel-bridge/kestrel/internal/setup/process"
)

const (
	configFile = "config.toml"
	dataDir    = "data"

	stopGrace = 10 * time.Second
)

// Daemon is a replica, a validator, a watcher or a provider. It is safe for concurrent use.
type Daemon struct {
	Name     string `json:"name"`
	Command  string `json:"command"` // replica, validator, watcher or provider
	API      string `json:"api"`
	Peer     string `json:"peer,omitempty"`      // where the other replicas reach a replica
	SeatPort string `json:"seat_port,omitempty"` // where seats reach a replica
	TLS      bool   `json:"tls,omitempty"`       // of its public port

	// These take effect at the next start; see process.Options.
	Log   string        `json:"-"`
	Cores []int         `json:"-"`
	Disk  *process.Disk `json:"-"`

	dir, program string
	crashes      chan<- error

	mu      sync.Mutex
	running *process.Process // nil while it is down
	spent   process.Usage    // by the processes that have ended
}

// Data is the daemon's data directory: all that it has besides keys and configuration.
func (n *Daemon) Data() string { return filepath.Join(n.dir, dataDir) }

// Environment is this process's, for a child that is another command. A variable
// that was meant for this one would beat the child's own settings.
func Environment() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "KESTREL_") })
}

// Start starts the daemon, unless it is running.
func (n *Daemon) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != nil {
		return nil
	}
	p, err := process.Start(process.Options{
		Argv: []string{n.program, n.Command, "--config", filepath.Join(n.dir, configFile)},
		Env:  Environment(),
		Log:  n.Log, Cores: n.Cores, Disk: n.Disk,
	})
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.running = p
	go n.reportCrash(p)
	return nil
}

func (n *Daemon) reportCrash(p *process.Process) {
	err := cmp.Or(p.Err(), errors.New("exit status 0"))
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != p {
		return
	}
	n.ended()
	select {
	case n.crashes <- fmt.Errorf("%s ended by itself (%w); %s says: %s", n.Name, err, n.Log, lastWords(n.Log)):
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

func (n *Daemon) ended() {
	n.spent, n.running = n.usage(), nil
}

// Kill ends the daemon as a crash would.
func (n *Daemon) Kill() {
	n.ifRunning(func(p *process.Process) {
		p.Kill()
		n.ended()
	})
}

// Stop ends the daemon cleanly.
func (n *Daemon) Stop() (err error) {
	n.ifRunning(func(p *process.Process) {
		if err = p.Stop(stopGrace); err != nil {
			err = fmt.Errorf("%s did not stop cleanly: %w; %s says: %s", n.Name, err, n.Log, lastWords(n.Log))
		}
		n.ended()
	})
	return err
}

// Confine holds the daemon to the given cores, now and whenever it starts again.
func (n *Daemon) Confine(cores []int) (err error) {
	n.ifRunning(func(p *process.Process) { n.Cores, err = cores, p.Confine(cores) })
	return err
}

// Pause freezes the daemon.
func (n *Daemon) Pause() { n.ifRunning((*process.Process).Pause) }

// Resume lets a frozen daemon run on.
func (n *Daemon) Resume() { n.ifRunning((*process.Process).Resume) }

func (n *Daemon) ifRunning(do func(*process.Process)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != nil {
		do(n.running)
	}
}

// Usage is the CPU time of all the daemon's processes so far, and the highest of their peaks.
func (n *Daemon) Usage() process.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.usage()
}

func (n *Daemon) usage() process.Usage {
	if n.running == nil {
		return n.spent
	}
	u := n.running.Usage()
	return process.Usage{CPU: n.spent.CPU + u.CPU, PeakRSS: max(n.spent.PeakRSS, u.PeakRSS)}
}
