package drill

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/blackhole"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// victim is a node, and what faults are doing to its process and its disk.
// Faults may overlap: it runs again when the last that holds it down has ended.
type victim struct {
	*cluster.Daemon
	honest bool
	disk   *faultyDisk     // It is nil unless some fault may slow or hang it.
	host   *blackhole.Host // It is nil unless some fault may drop its packets.

	mu                   sync.Mutex
	downs, pauses, drops int
	downIn               []uint64 // the epochs of the faults that have ended since it last started
	gone                 bool     // destroyed, and not replaced
	// downBy lists the faults that have taken it down since takeFaults was last called.
	downBy []scenario.Action
}

func (v *victim) takeFaults() []scenario.Action {
	v.mu.Lock()
	defer v.mu.Unlock()
	faults := v.downBy
	v.downBy = nil
	return faults
}

// harm starts a fault. A stale disk comes from oldDisk.
func (v *victim) harm(action scenario.Action, oldDisk string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch action {
	case scenario.Pause:
		v.pauses++
		v.Pause()
	case scenario.Drop:
		v.drops++
		return v.host.Drop()
	case scenario.Kill, scenario.Corrupt, scenario.Truncate:
		v.downs++
		v.Kill()
	case scenario.Wipe, scenario.Destroy, scenario.Stale, scenario.Rekey, scenario.RekeyLive:
		if !v.gone || action != scenario.Destroy {
			v.downs++
		}
		v.gone = v.gone || action == scenario.Destroy
		v.Kill()
		if err := os.RemoveAll(v.Data()); err != nil || action != scenario.Stale {
			return err
		}
		return (&backup{from: oldDisk, to: v.Data()}).refresh()
	default: // the network's rule, the faulty disk or the director does the rest
	}
	return nil
}

// stopFor stops the node cleanly. It runs another program once it is healed as if of a kill.
func (v *victim) stopFor(program string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.downs++
	v.Program = program
	return v.Stop()
}

// starve freezes the node again and again. Each freeze is too short to cause an election.
func (v *victim) starve(ctx context.Context) {
	const running, frozen = 10 * time.Millisecond, 150 * time.Millisecond
	for wait.For(ctx, running) {
		_ = v.harm(scenario.Pause, "") // a pause cannot fail
		wait.For(ctx, frozen)
		_, _ = v.heal(scenario.Pause, 0)
	}
}

// heal ends a fault. If that starts the node again, it returns the epochs whose faults had it down.
func (v *victim) heal(action scenario.Action, epoch uint64) (restarted []uint64, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case action == scenario.Pause:
		v.pauses--
		if v.pauses == 0 {
			v.Resume()
		}
	case action == scenario.Drop:
		v.drops--
		if v.drops == 0 {
			return nil, v.host.Restore()
		}
	case action.Restarts():
		v.downIn, v.downBy = append(v.downIn, epoch), append(v.downBy, action)
		return v.raise()
	}
	return nil, nil
}

// replace puts an empty node in the place of a destroyed one, and reports
// whether there was one.
func (v *victim) replace() (bool, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.gone {
		return false, nil
	}
	v.gone = false
	_, err := v.raise()
	return true, err
}

func (v *victim) raise() (restarted []uint64, err error) {
	v.downs--
	if v.downs > 0 {
		return nil, nil
	}
	restarted, v.downIn = v.downIn, nil
	err = v.Start()
	if v.pauses > 0 {
		v.Pause()
	}
	return restarted, err
}

// copyDisk keeps the node's disk as it stands at one instant. Most of it is
// copied while the node runs; the node is frozen only to copy what changed.
func (v *victim) copyDisk(to string) error {
	b := &backup{from: v.Data(), to: to}
	if err := b.refresh(); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Pause()
	if v.pauses == 0 {
		defer v.Resume()
	}
	return errors.Join(b.refresh(), b.refresh()) // again, for a write that was under way
}
