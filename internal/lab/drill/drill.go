// Package drill plays a scenario against a real cluster, and has the checker
// judge what happened.
//
// The replicas and the honest validators are separate processes, started by
// their ordinary commands, with no fault code in them. The users and the
// attackers run in this process, and use only the replicas' two ports. The links
// between them go through proxies only if a fault cuts links, and an honest
// validator's go through a tap only if its answers must be held back.
//
// A supervisor starts the cluster, and decides when the run is over
// (supervise.go). A director follows the blocks, and mirrors each epoch's game to
// fire the triggers (director.go). A trigger starts censors (censorship.go),
// faults (faults.go) or floods (flood.go), and the taps ask whether an honest answer
// may pass (gate.go). What these parts decide is pure: how far a dispute has
// come (dispute.go), when a censor holds (censor.go), who can reach whom
// (outage.go), how long a recovery took (recovery.go), and what the checker may excuse
// (hindrance.go, starvation.go). A continuous chain is followed as a whole
// (continuous.go), and most of what befalls it goes by the clock (timetable.go),
// as do amendments (amend.go) and rolling upgrades (roll.go).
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
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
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
	sv := &supervisor{director: newDirector(ctx, st)}
	narrator.introduce(s)
	if err := sv.prepare(guest); err != nil {
		sv.close()
		return nil, err
	}
	failures := sv.perform()
	narrator.show(0, "")
	sv.close()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("interrupted: %w", context.Cause(ctx))
	}
	report := sv.report()
	narrator.say(sv.now.height, checker, "replaying the record with a model of its own")
	debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(check.GCPercent))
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

// prepare does all that can be done before the first node starts.
func (s *supervisor) prepare(guest []byte) error {
	if err := os.MkdirAll(filepath.Join(s.out, logsDir), 0o755); err != nil {
		return err
	}
	if err := s.lockOut(); err != nil {
		return err
	}
	logs, _ := filepath.Glob(filepath.Join(s.out, logsDir, "*.log")) // A name that is no pattern matches nothing.
	for _, replaced := range append(logs, filepath.Join(s.out, ReportFile)) {
		if err := client.CheckOutput(replaced); err != nil {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(s.scratch), os.RemoveAll(filepath.Join(s.out, ReportFile))); err != nil {
		return err
	}
	s.onClose(func() { os.RemoveAll(s.scratch) })
	if err := s.found(guest); err != nil {
		return err
	}
	if err := s.layOut(gate{s.director}); err != nil {
		return err
	}
	s.injector.outage = outage{replicas: names(s.replicas), honest: names(s.honest)}
	if err := errors.Join(s.equip(), s.prepareDrops(), s.shareCores()); err != nil {
		return err
	}
	return errors.Join(s.hire(s.observeGames), s.hireOracle())
}

// perform runs the cluster from its start to its stop, and lists what went wrong.
func (s *supervisor) perform() (failures []error) {
	failed := func(err error) {
		if err != nil {
			failures = append(failures, err)
		}
	}
	var head *api.StatusResponse // set if the archives are to be audited
	defer func() {
		failed(s.cluster.Stop())
		if head != nil {
			failures = append(failures, s.auditArchives(head)...)
		}
	}()
	observer, err := record.Observe(s.out, s.apis)
	if err != nil {
		return []error{err}
	}
	var running sync.WaitGroup
	err = s.boot()
	if err == nil {
		err = s.act(&running)
	}
	if err == nil && s.auditsArchives() {
		head, err = s.awaitMending()
	}
	failed(err)
	if err == nil {
		if !s.hasEnacted(uint64(len(s.Amends))) {
			failed(errors.New("the run ended before every amendment was in force"))
		}
		cues := s.cues()
		for i, c := range cues {
			if s.awaited(c) && slices.Index(cues, c) == i {
				failed(fmt.Errorf("the trigger %s never fired in epoch %d", c.trigger, c.epoch))
			}
		}
	}
	s.mu.Lock() // so that no fault starts from here on
	s.stop(errOver)
	s.mu.Unlock()
	running.Wait()
	s.busy.Wait()
	failed(s.closeRecord(observer))
	return failures
}

// boot starts the other daemons before the replicas, so that they are there when block 1 is.
func (s *supervisor) boot() error {
	ctx, cancel := context.WithTimeout(s.ctx, bootTime)
	defer cancel()
	for _, v := range slices.Concat(s.cluster.Witnesses, s.cluster.Validators, s.cluster.Watchers, s.cluster.Providers) {
		if err := v.Start(); err != nil {
			return err
		}
	}
	if err := s.cluster.Start(ctx, s.cluster.Replicas); err != nil {
		return err
	}
	if err := s.seatLeader(ctx); err != nil {
		return err
	}
	// A provider starts from the first block, and users who came sooner would meet no honest one.
	if err := s.cluster.AwaitReady(ctx, s.cluster.Providers); err != nil {
		return err
	}
	s.narrator.say(0, setting, "watch it in the explorer, at %s", s.cluster.Watchers[0].URL())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now.time = time.Now()
	s.injector.keepOldDisks(1)
	return nil
}

// seatLeader moves the first leader to the cores that are kept for it, and aims
// any users who have connections of their own at it. No proxy stands in their way.
func (s *supervisor) seatLeader(ctx context.Context) error {
	for !s.injector.noteLeader(s.injector.survey()) {
		if !wait.For(ctx, pollTime) {
			return fmt.Errorf("waiting for a leader: %w", context.Cause(ctx))
		}
	}
	first := s.leading()
	s.load.Aim(slices.Concat(s.apis[first:], s.apis[:first]))
	if len(s.leaderCores) == 0 {
		return nil
	}
	return s.replicas[first].Confine(s.leaderCores)
}

const theUsers, theAttackers, theTimetable = "the users", "the attackers", "the timed actions"

// act sets the clients going, and returns when the scenario is played out.
func (s *supervisor) act(running *sync.WaitGroup) error {
	s.acting = []string{theUsers, theAttackers, theTimetable}
	if s.sybils != nil {
		s.acting = append(s.acting, freeUser)
	}
	sellsWithNothing := s.sybils != nil && s.Providers.Count > 0
	if sellsWithNothing {
		s.acting = append(s.acting, fastUser)
	}
	if s.Robbed() >= 0 {
		s.acting = append(s.acting, theThieves)
	}
	start := func(who string, run func() error) {
		running.Go(func() {
			if err := run(); err != nil {
				s.fail(fmt.Errorf("%s: %w", who, err))
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.acting = slices.DeleteFunc(s.acting, func(other string) bool { return other == who })
		})
	}
	for i := range s.replicas {
		start("following the ledger", func() error { return s.watch(i) })
	}
	for _, v := range s.honest {
		start("asking a validator", func() error { return s.recoveries.watchReplays(v) })
	}
	start("measuring starvation", s.watchStarvation)
	start("asking a watcher", func() error { return s.askWatcher() })
	if s.oracle != nil {
		start("working out the truth for a flood", func() error { return s.oracle.Run(s.ctx, s.public, s.needsOracle) })
	}
	s.stuffer.Garbage(s.Stuffing.Garbage)
	stuffing, stop := context.WithCancel(s.ctx)
	s.stopStuffing = stop
	start("the stuffers", func() error { return s.stuffer.Run(stuffing, s.public, client.AsExempt()) })
	if s.sybils != nil {
		start("the sybils", func() error { return s.sybils.Run(stuffing, s.public, client.AsExempt()) })
		start(freeUser, func() error { return s.behindSybils(s.withdrawForFree) })
	}
	if sellsWithNothing {
		start(fastUser, func() error { return s.behindSybils(s.sellWithNothing) })
	}
	for i := range s.hostile {
		start("a "+hostileProvider, func() error { return s.undercut(i) })
	}
	if s.Robbed() >= 0 {
		start(theThieves, s.robAndCover)
	}
	start(theTimetable, s.keepTime)
	start(theUsers, func() error { return s.load.Run(s.ctx, s.public, s.out, client.AsExempt()) })
	start(theAttackers, func() error { return s.attack.Run(s.ctx, s.public) })
	return cmp.Or(s.supervise(), context.Cause(s.ctx))
}

// closeRecord waits until the record holds every block that a client can have seen.
func (s *supervisor) closeRecord(observer *record.Observer) error {
	epochs := uint64(s.Epochs)
	if s.flow != nil {
		epochs = s.flow.paidEpoch
	}
	s.record.Note(record.Note{
		Honest: s.honestOwners(), Providers: keysOf(s.buyers), Complete: true, FaultyGuest: s.Robbed() >= 0, Epochs: epochs, Imposed: s.censorship.imposed,
		Faulted: s.injector.faulted, Hindered: s.injector.hindrances.end(time.Now()), StarvedLeader: s.starvedLeader.lapses, StarvedHonest: s.starvedHonest.lapses,
		UpgradedThrough: s.roller.ownThrough,
	})
	ctx, cancel := context.WithTimeout(context.Background(), patience/2)
	defer cancel()
	head := s.now.height
	if status, err := s.direct.Status(ctx); err == nil {
		head = status.Height
	}
	return errors.Join(s.record.Close(), observer.Stop(ctx, head))
}
