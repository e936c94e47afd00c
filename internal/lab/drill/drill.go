// Package drill plays a scenario against a real cluster, and has the checker
// judge what happened.
//
// The replicas and the honest validators are separate processes, started by
// their ordinary commands, with no fault code in them. The users and the
// attackers run in this process, and use only the replicas' two ports. Every link
// between any two of them goes through a proxy, and each honest validator's
// links to the seats' ports go through a tap as well.
//
// A director follows the blocks, and mirrors each epoch's game to fire the
// triggers (director.go). What it decides is pure: how far a dispute has come
// (dispute.go), when a censor holds (censor.go), who can reach whom
// (outage.go), and how long a recovery took (recovery.go).
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/setup/cluster"
)

// Besides the record, a drill's directory holds these.
const (
	ReportFile = "report.json"
	logsDir    = "logs"
	scratchDir = "drill-nodes" // deleted at the end
)

// bootTime is how long the nodes may take to read the genesis and elect a leader.
const bootTime = 5 * time.Minute

var errOver = errors.New("the run is over")

// Run plays a scenario on a chain that runs guest, and leaves the report, the
// record and the nodes' logs in out. Whatever went wrong in the run is among
// the report's violations. An error means that there was no run to judge.
func Run(ctx context.Context, s *scenario.Scenario, guest []byte, out string, narrator *Narrator) (*Report, error) {
	st := &stage{Scenario: s, out: out, scratch: filepath.Join(out, scratchDir), narrator: narrator}
	d := newDirector(ctx, st)
	narrator.introduce(s)
	if err := d.prepare(guest); err != nil {
		d.close()
		return nil, err
	}
	failures := d.perform()
	narrator.show(0, "")
	d.close()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("interrupted: %w", context.Cause(ctx))
	}
	report := d.report()
	narrator.say(d.now.height, checker, "replaying the record with a model of its own")
	debug.FreeOSMemory()
	verdict, err := check.Dir(ctx, out)
	if err != nil {
		verdict, failures = new(check.Report), append(failures, fmt.Errorf("the record could not be checked: %w", err))
	}
	if err := report.conclude(verdict, failures, s.Expect); err != nil {
		return nil, err
	}
	narrator.conclude(report)
	return report, report.write(filepath.Join(out, ReportFile))
}

func newDirector(ctx context.Context, s *stage) *director {
	d := &director{
		stage: s, fired: map[cue]bool{}, full: map[uint64]bool{}, changed: make(chan struct{}),
		paid: make(chan struct{}), longPaid: make(chan struct{}),
		casts: map[uint64]func() ([]*victim, error){}, oldDisks: map[uint64]chan struct{}{}, floodEnds: map[uint64][]func(){},
	}
	d.ctx, d.stop = context.WithCancelCause(ctx)
	s.onClose(func() { d.stop(errOver) })
	for _, f := range s.Faults {
		d.casts[f.Epoch], d.oldDisks[f.Epoch] = sync.OnceValues(d.castReplicas), make(chan struct{})
	}
	return d
}

// prepare does all that can be done before the first node starts.
func (d *director) prepare(guest []byte) error {
	if err := os.MkdirAll(filepath.Join(d.out, logsDir), 0o755); err != nil {
		return err
	}
	if err := d.lockOut(); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(d.scratch), os.RemoveAll(filepath.Join(d.out, ReportFile))); err != nil {
		return err
	}
	d.onClose(func() { os.RemoveAll(d.scratch) })
	if err := d.found(guest); err != nil {
		return err
	}
	if err := d.layOut(d); err != nil {
		return err
	}
	d.outage = outage{replicas: names(d.replicas), honest: names(d.honest)}
	if err := errors.Join(d.equip(), d.shareCores()); err != nil {
		return err
	}
	return errors.Join(d.hire(), d.hireOracle())
}

// lockOut keeps a second drill out of the directory, whose nodes' files it would replace.
func (d *director) lockOut() error {
	dir, err := os.Open(d.out)
	if err != nil {
		return err
	}
	d.onClose(func() { dir.Close() })
	if errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return fmt.Errorf("another drill is running in %s; name another directory", d.out)
	}
	return nil
}

// perform runs the cluster from its start to its stop, and lists what went wrong.
func (d *director) perform() (failures []error) {
	failed := func(err error) {
		if err != nil {
			failures = append(failures, err)
		}
	}
	var head *api.StatusResponse // set if the archives are to be audited
	defer func() {
		if failed(d.cluster.Stop()); head != nil {
			failures = append(failures, d.auditArchives(head)...)
		}
	}()
	observer, err := record.Observe(d.out, cluster.Addrs(d.cluster.Replicas))
	if err != nil {
		return []error{err}
	}
	var running sync.WaitGroup
	if err = d.boot(); err == nil {
		err = d.act(&running)
	}
	if err == nil && d.auditsArchives() {
		head, err = d.awaitMending()
	}
	if failed(err); err == nil {
		cues := d.cues()
		for i, c := range cues {
			if d.awaited(c) && slices.Index(cues, c) == i {
				failed(fmt.Errorf("the trigger %s never fired in epoch %d", c.trigger, c.epoch))
			}
		}
	}
	d.mu.Lock() // so that no fault starts from here on
	d.stop(errOver)
	d.mu.Unlock()
	running.Wait()
	d.busy.Wait()
	failed(d.closeRecord(observer))
	return failures
}

// boot starts the validators and the providers first, so that they are there when block 1 is.
func (d *director) boot() error {
	ctx, cancel := context.WithTimeout(d.ctx, bootTime)
	defer cancel()
	for _, v := range slices.Concat(d.cluster.Validators, d.cluster.Providers) {
		if err := v.Start(); err != nil {
			return err
		}
	}
	if err := d.cluster.Start(ctx, d.cluster.Replicas); err != nil {
		return err
	}
	nodes := slices.Concat(d.cluster.Replicas, d.cluster.Validators)
	d.narrator.say(0, setting, "watch it in the explorer, at %s", client.URL(nodes[len(nodes)-1].API))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.now.time = time.Now()
	d.keepOldDisks(1)
	return nil
}

// act sets the clients going, and returns when the scenario is played out.
func (d *director) act(running *sync.WaitGroup) error {
	const users, attackers = "the users", "the attackers"
	d.acting = []string{users, attackers}
	if d.sybils != nil {
		d.acting = append(d.acting, freeUser)
	}
	start := func(who string, run func() error) {
		running.Go(func() {
			if err := run(); err != nil {
				d.fail(fmt.Errorf("%s: %w", who, err))
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			d.acting = slices.DeleteFunc(d.acting, func(other string) bool { return other == who })
		})
	}
	for i := range d.replicas {
		start("following the ledger", func() error { return d.watch(i) })
	}
	for _, v := range d.honest {
		start("asking a validator", func() error { return d.watchReplays(v) })
	}
	if d.oracle != nil {
		start("working out the truth for a flood", func() error { return d.oracle.Run(d.ctx, d.public, d.needsOracle) })
	}
	d.stuffer.Garbage(d.Stuffing.Garbage)
	stuffing, stop := context.WithCancel(d.ctx)
	d.stopStuffing = stop
	start("the stuffers", func() error { return d.stuffer.Run(stuffing, d.public) })
	if d.sybils != nil {
		start("the sybils", func() error { return d.sybils.Run(stuffing, d.public) })
		start(freeUser, d.withdrawForFree)
	}
	start(users, func() error { return d.load.Run(d.ctx, d.public, d.out) })
	start(attackers, func() error { return d.attack.Run(d.ctx, d.public) })
	return cmp.Or(d.supervise(), context.Cause(d.ctx))
}

// closeRecord waits until the record holds every block that a client can have seen.
func (d *director) closeRecord(observer *record.Observer) error {
	d.record.Note(record.Note{
		Honest: keysOf(d.keys), Providers: keysOf(d.layout.ProviderKeys), Complete: true, Epochs: uint64(d.Epochs), Imposed: d.imposed,
	})
	ctx, cancel := context.WithTimeout(context.Background(), patience/2)
	defer cancel()
	head := d.now.height
	if status, err := d.direct.Status(ctx); err == nil {
		head = status.Height
	}
	return errors.Join(d.record.Close(), observer.Stop(ctx, head))
}
