package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// A flood goes straight to the replicas, since a proxy would hide its hosts'
// addresses. It runs as kestrel flood, in a process that is held to a quarter
// of the cores, so that it cannot starve the proxies and pass for a censor. Only
// copies stay in this process, which has the true history, and the leeching of the
// seats that hold lies. Those send little but what the leader asks for.

// floodStop is how long that process may take to end. It has far more to do than
// cores to do it on, and on one core it has needed 46 s to notice the signal and report.
const floodStop = 5 * patience

// FloodReport is what one [[flood]] table really did.
type FloodReport struct {
	Epoch     uint64          `json:"epoch"`
	Height    uint64          `json:"height"` // the newest block when it began
	Seconds   float64         `json:"seconds"`
	CPUS      float64         `json:"cpu_s"` // of its own process
	Bystander Bystander       `json:"bystander"`
	Did       []flood.Outcome `json:"did"`
}

// needsOracle reports whether a flood needs the true history of an epoch that no attacker computes.
func (s *stage) needsOracle(epoch uint64) bool {
	return s.Preset != scenario.Continuous && !slices.ContainsFunc(s.Attacks, func(g attack.Group) bool { return g.Epoch == epoch }) &&
		slices.ContainsFunc(s.Floods, func(f scenario.Flood) bool {
			return f.Epoch == epoch && slices.ContainsFunc(f.How, flood.Kind.NeedsTruth)
		})
}

func (s *stage) hireOracle() (err error) {
	if slices.ContainsFunc(s.Floods, func(f scenario.Flood) bool { return s.needsOracle(f.Epoch) }) {
		s.oracle, err = attack.NewOracle(s.Seed, s.genesis, runtime.NumCPU())
	}
	return err
}

func (s *stage) trueHistory(epoch uint64) (attack.Truth, bool) {
	if s.needsOracle(epoch) {
		return s.oracle.TrueHistory(epoch)
	}
	return s.attack.TrueHistory(epoch)
}

// lying is the most seats that attack an epoch from the given one on. They are the first so many.
func (s *stage) lying(from uint64) (most int) {
	if s.Chain.Continuous() && len(s.Attacks) > 0 {
		return s.Validators.Dishonest
	}
	members := map[uint64]int{}
	for _, group := range s.attack.Report() {
		members[group.Epoch] += group.Members
		if group.Epoch >= from {
			most = max(most, members[group.Epoch])
		}
	}
	return most
}

// flooder plays the scenario's floods. The run's lock guards its fields.
type flooder struct {
	*runner
	flooding  int                 // floods that have started and not ended
	floodEnds map[uint64][]func() // of those that last until an epoch is paid
	floods    []FloodReport
	processes []*process.Process // These are all that floods have started.
}

// endEpoch ends the floods that were to last until an epoch was paid. It is called with the lock held.
func (fl *flooder) endEpoch(epoch uint64) {
	for _, end := range fl.floodEnds[epoch] {
		end()
	}
}

// start begins one of the scenario's floods. It is called with the lock held.
func (fl *flooder) start(number int, f scenario.Flood) {
	if f.For == 0 && fl.isPaid(f.Epoch) {
		fl.note("the flood of epoch %d was to start after its last payout, and so to end at once", f.Epoch)
		return
	}
	ctx, end := context.WithCancel(fl.ctx)
	if f.For == 0 {
		fl.floodEnds[f.Epoch] = append(fl.floodEnds[f.Epoch], end)
	}
	fl.flooding++
	place := len(fl.floods)
	fl.floods = append(fl.floods, FloodReport{})
	began := fl.present()
	fl.narrator.say(began.height, attackers, "%d hosts and the dishonest seats flood every port: %s", f.Hosts, kinds(f.How))
	go func() {
		select {
		case <-fl.longPaid:
		case <-ctx.Done():
		}
		end()
	}()
	fl.busy.Go(func() {
		defer end()
		report, err := fl.flood(ctx, number, f)
		report.Height = began.height
		fl.fail(err)
		fl.mu.Lock()
		defer fl.mu.Unlock()
		fl.flooding--
		fl.floods[place] = report
		if len(report.Did) == 0 {
			fl.note("the flood of epoch %d was over before it had begun", f.Epoch)
		}
		for _, o := range report.Did {
			fl.narrator.say(fl.now.height, attackers, "%s", o.Describe())
			if o.Sent == 0 && (o.How != flood.Silent || o.Connections == 0) {
				fl.note("the %s flood of epoch %d sent nothing to the %s port", o.How, f.Epoch, o.Port)
			}
		}
	})
}

func kinds(how []flood.Kind) string {
	var words []string
	for _, kind := range how {
		words = append(words, kind.String())
	}
	return strings.Join(words, ",")
}

// flood plays one table until its time is up or ctx ends.
func (fl *flooder) flood(ctx context.Context, number int, f scenario.Flood) (FloodReport, error) {
	report, began := FloodReport{Epoch: f.Epoch}, time.Now()
	here := slices.DeleteFunc(slices.Clone(f.How), func(k flood.Kind) bool { return !k.NeedsTruth() })
	apart := slices.DeleteFunc(slices.Clone(f.How), flood.Kind.NeedsTruth)
	at := 0
	if f.At != nil {
		at = 1 + fl.leading()
	}
	if slices.Contains(f.How, flood.Leech) && f.Port != flood.Public {
		fl.attack.Leech(true)
		defer fl.attack.Leech(false)
	}
	var didHere, didApart []flood.Outcome
	parts, ctx := errgroup.WithContext(ctx) // which ends once both parts have
	if len(here) > 0 {
		parts.Go(func() (err error) {
			o := flood.Options{
				Genesis: fl.genesis, Seed: fl.Seed, Replicas: fl.apis, SeatPorts: fl.layout.SeatPorts, Truth: fl.trueHistory,
				Record: fl.record, For: time.Duration(f.For), Lying: fl.lying(f.Epoch), Except: apart, At: at,
			}
			if fl.Preset == scenario.Continuous {
				o.Pending = fl.attack.ListPending
			}
			didHere, err = flood.Run(ctx, f.Plan, o)
			return err
		})
	}
	if len(apart) > 0 {
		parts.Go(func() (err error) {
			didApart, report.CPUS, err = fl.floodApart(ctx, number, f, here, at)
			return err
		})
	}
	flooded := make(chan error, 1)
	go func() { flooded <- parts.Wait() }()
	bystander, err := fl.standBy(ctx)
	report.Bystander, report.Seconds = bystander, seconds(time.Since(began))
	if err := errors.Join(err, <-flooded); err != nil {
		return report, fmt.Errorf("the flood of epoch %d: %w", f.Epoch, err)
	}
	report.Did = slices.Concat(didHere, didApart)
	flood.Sort(report.Did)
	return report, nil
}

// floodApart runs kestrel flood, and reads its report.
func (fl *flooder) floodApart(ctx context.Context, number int, f scenario.Flood, except []flood.Kind, at int) (did []flood.Outcome, cpu float64, _ error) {
	program, err := os.Executable()
	log := filepath.Join(fl.out, logsDir, fmt.Sprintf("flood%d.log", number+1))
	if err := errors.Join(err, os.RemoveAll(log)); err != nil {
		return nil, 0, err
	}
	o := process.Options{Log: log, Env: cluster.Environment(), Argv: []string{
		program, "flood", "--json", "--genesis", filepath.Join(fl.scratch, setup.GenesisDir), "--seed", fmt.Sprint(fl.Seed),
		"--replicas", strings.Join(fl.apis, ","), "--seat-ports", strings.Join(fl.layout.SeatPorts, ","), "--for", time.Duration(f.For).String(),
		"--hosts", fmt.Sprint(f.Hosts), "--how", kinds(f.How), "--lying", fmt.Sprint(fl.lying(f.Epoch)), "--record", fl.out,
		"--at", fmt.Sprint(at),
	}}
	if f.Port != "" {
		o.Argv = append(o.Argv, "--port", string(f.Port))
	}
	if len(except) > 0 {
		o.Argv = append(o.Argv, "--except", kinds(except))
	}
	if cores, err := process.Cores(); err == nil {
		o.Cores = cores[:max(len(cores)/4, 1)]
		if len(fl.leaderCores) > 0 { // so that it can fill the leader's turns on a small machine too
			o.Cores = cores[:max(len(cores)/2, 1)]
		}
	}
	p, err := process.Start(o)
	if err != nil {
		return nil, 0, err
	}
	fl.mu.Lock()
	fl.processes = append(fl.processes, p)
	fl.mu.Unlock()
	defer context.AfterFunc(ctx, func() { _ = p.Stop(floodStop) })() // Err says how it ended
	err = p.Err()
	text, _ := os.ReadFile(log)
	text = bytes.TrimSpace(text)
	if len(text) == 0 && ctx.Err() != nil {
		return nil, 0, nil // it was stopped before it could catch the signal
	}
	if last := text[bytes.LastIndexByte(text, '\n')+1:]; err != nil || json.Unmarshal(last, &did) != nil {
		return nil, 0, errors.Join(err, fmt.Errorf("%s says: %s", log, last))
	}
	return did, seconds(p.Usage().CPU), nil
}
