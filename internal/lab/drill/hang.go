package drill

import (
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// Hang is what one fault that hangs calls did to one node.
type Hang struct {
	Epoch  uint64   `json:"epoch"`
	Node   string   `json:"node"`
	Action string   `json:"action"`
	Held   []string `json:"held"` // These are the kinds of call that were kept waiting.
}

// faultyDisk holds up a node's calls for as long as faults say so. It outlasts
// the node's processes, as a disk does. It is safe for concurrent use.
type faultyDisk struct {
	syncDelay time.Duration // This is how long a flush takes while the disk is slow, unless the fault says.

	mu     sync.Mutex
	faults []*diskFault    // These have begun, in order. Some may have ended.
	seen   map[string]bool // These are the kinds of call that have been made to the data directory.
}

type diskFault struct {
	scenario.Fault
	ended chan struct{}
	held  map[string]bool // The disk's lock guards this set of kinds.
}

// begin starts a fault, and returns the function that ends it.
func (d *faultyDisk) begin(f scenario.Fault) (end func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fault := &diskFault{f, make(chan struct{}), map[string]bool{}}
	d.faults = append(d.faults, fault)
	return sync.OnceFunc(func() { close(fault.ended) })
}

// hold implements process.Disk.
func (d *faultyDisk) hold(call process.Call) {
	if f := d.meet(call, func(a scenario.Action) bool { return a == scenario.SlowDisk }); f != nil {
		time.Sleep(cmp.Or(time.Duration(f.Flush), d.syncDelay))
	}
	for f := d.meet(call, scenario.Action.Hangs); f != nil; f = d.meet(call, scenario.Action.Hangs) {
		<-f.ended
	}
}

// meet returns a fault in progress, of some actions, that holds up a call. It is nil if there is none.
func (d *faultyDisk) meet(call process.Call, of func(scenario.Action) bool) (met *diskFault) {
	kind := kindOfCall(call)
	d.mu.Lock()
	defer d.mu.Unlock()
	if call.Effect != process.Logs {
		d.seen[kind] = true
	}
	for _, f := range d.faults {
		select {
		case <-f.ended:
		default:
			named := len(f.Calls) == 0 || slices.Contains(f.Calls, kind) || slices.Contains(f.Calls, call.Name)
			if named && of(f.Action) && affects(f.Action, call.Effect) {
				f.held[kind], met = true, f
			}
		}
	}
	return met
}

func affects(action scenario.Action, effect process.Effect) bool {
	switch action {
	case scenario.SlowDisk:
		return effect == process.Flushes
	case scenario.HangReads:
		return effect == process.Reads
	case scenario.HangDisk:
		return effect != process.Logs
	default:
		return action == scenario.HangLog && effect == process.Logs
	}
}

var serialNumbers = regexp.MustCompile(`[0-9a-f]{64}|[0-9]+|\b[ab]\b`)

// kindOfCall names a system call and the sort of file that it concerns, as in
// "pread64 archive/blocks/#.blocks". It knows nothing of any node's files.
func kindOfCall(call process.Call) string {
	if call.Effect == process.Logs {
		return "log"
	}
	return call.Name + " " + serialNumbers.ReplaceAllString(path.Clean(call.Path), "#")
}

// report lists the hangs of a node's disk, and all the kinds of call that were made to it.
func (d *faultyDisk) report(node string) (hangs []Hang, kinds []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.faults {
		if f.Action.Hangs() {
			hangs = append(hangs, Hang{f.Epoch, node, f.Action.String(), append([]string{}, slices.Sorted(maps.Keys(f.held))...)})
		}
	}
	return hangs, slices.Sorted(maps.Keys(d.seen))
}
