package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Report is the checker's report, with what only the drill can know.
// docs/scenarios.md describes each key.
type Report struct {
	check.Report
	Build     string          `json:"build"` // It names the commit, if the program was built by go build in a checkout.
	Seed      uint64          `json:"seed"`
	Constants chain.Constants `json:"constants"`
	Derived   []string        `json:"derived"` // the constants that are neither stated nor the reference's
	Bounds    chain.Bounds    `json:"bounds"`
	Machine   Machine         `json:"machine"`

	// These are of the honest validator that used most. CPU time is that of the
	// worst epoch, from the last payout of the one before to its own.
	HonestCPUS    float64 `json:"honest_cpu_s"`
	HonestRSSMiB  uint64  `json:"honest_rss_mib"`
	HonestDiskMiB uint64  `json:"honest_disk_mib"`

	ReplicaRSSMiB  uint64 `json:"replica_rss_mib"`  // of the replica that used most
	BystanderMaxMS int64  `json:"bystander_max_ms"` // in the worst flood
	Elections      uint64 `json:"elections"`        // terms of Raft that began after the first leader's
	// UnexplainedElections is how often a new leader was seen with no fault on the old one or on a majority.
	UnexplainedElections uint64 `json:"unexplained_elections"`
	// ReplicaDiskMiB is the most that any replica had on its disk, and DiskGrowth that over the most by half-way.
	ReplicaDiskMiB uint64  `json:"replica_disk_mib"`
	DiskGrowth     float64 `json:"disk_growth"`
	PrunedBlocks   uint64  `json:"pruned_blocks"` // by the replica that had pruned fewest
	// These two are what the users were told; see load.Progress.
	SavedShare float64 `json:"saved_share"`
	SavedPerS  float64 `json:"saved_per_s"`
	load.Sustained
	// OwnConnections counts the requests that had one each, and LateRequests those that the drill sent over 100 ms late.
	OwnConnections int `json:"own_connections"`
	LateRequests   int `json:"late_requests"`
	Costs
	// WaitSPerBlock is the longest wait in seconds over the longest in blocks.
	WaitSPerBlock float64 `json:"wait_s_per_block"`

	RecoveryMoves  int        `json:"recovery_moves"`  // the most that were due at a restart
	RecoveryBlocks uint64     `json:"recovery_blocks"` // of the slowest recovery
	Recoveries     []Recovery `json:"recoveries"`
	// These are the slowest recoveries, in seconds, from a wipe and from a kill.
	WipeRecoveryS float64 `json:"wipe_recovery_s"`
	KillRecoveryS float64 `json:"kill_recovery_s"`
	// ReplayedEpochs is the most confirmed epochs that an honest validator executed again in one recovery.
	ReplayedEpochs uint32 `json:"replayed_epochs"`

	// FreeWaitBlocks is how long one free withdrawal took to be saved behind the
	// sybils, and FullQueues how many of their three kinds of move found a queue of the pool full.
	FreeWaitBlocks uint64                `json:"free_wait_blocks"`
	FullQueues     int                   `json:"full_queues"`
	Sybils         []attack.SybilTraffic `json:"sybils"`
	// PennilessCashBlocks is how long a fast exit took meanwhile, for a user with nothing on the ledger.
	PennilessCashBlocks uint64 `json:"penniless_cash_blocks"`

	DamagedFiles  int      `json:"damaged_files"`
	Damage        []Damage `json:"damage"`
	WholeArchives int      `json:"whole_archives"` // 0 unless they were audited

	// LeaderFrozenS is for how long the first leader that was found frozen was so, by samples.
	LeaderFrozenS float64 `json:"leader_frozen_s"`

	// HangsFelt counts the Hangs that kept some call waiting. DiskCalls are the kinds
	// of call that were made by the nodes that a hang could have hit.
	HangsFelt int      `json:"hangs_felt"`
	Hangs     []Hang   `json:"hangs"`
	DiskCalls []string `json:"disk_calls"`

	// RolledNodes counts the restarts that rolls made, and RolledInDispute those that came while a lie was pending, and before the last phase of the load had ended.
	RolledNodes     int `json:"rolled_nodes"`
	RolledInDispute int `json:"rolled_in_dispute"`

	LieSigners int `json:"lie_signers"` // the most seats that signed one lie

	Waits []check.Waits `json:"waits"` // one for each [[expect.wait]]
	began time.Time     // when the users started

	Attacks []attack.Outcome `json:"attacks"`
	Floods  []FloodReport    `json:"floods"`
	Nodes   []NodeUsage      `json:"nodes"`
	Notes   []string         `json:"notes"`
}

// Machine is where a drill ran.
type Machine struct {
	Cores     int    `json:"cores"`
	Processor string `json:"processor"`
	// HonestCores is how many each honest validator really had, and Exclusive
	// whether the rest of the drill kept off them.
	HonestCores int  `json:"honest_cores"`
	Exclusive   bool `json:"exclusive"`
	// LagP99MS is how late the drill's own process woke. The proxies live in
	// it, so more than a small part of a block means that it disturbed the run.
	LagP99MS int64 `json:"lag_p99_ms"`
	// These are how long the leader and the honest validators waited for cores that other programs had.
	StarvedLeaderMS int64 `json:"starved_leader_ms"`
	StarvedHonestMS int64 `json:"starved_honest_ms"`
}

func thisMachine() Machine { return Machine{Cores: runtime.NumCPU(), Processor: process.Processor()} }

// Recovery is one restart of an honest validator.
type Recovery struct {
	Epoch    uint64  `json:"epoch"`
	Node     string  `json:"node"`
	Height   uint64  `json:"height"` // the newest block at the restart
	MovesDue int     `json:"moves_due"`
	Blocks   uint64  `json:"blocks"`
	Seconds  float64 `json:"seconds"`
}

// NodeUsage is what a node consumed over the whole run.
type NodeUsage struct {
	Name   string  `json:"name"`
	CPUS   float64 `json:"cpu_s"`
	RSSMiB uint64  `json:"rss_mib"`
}

func mebibytes(size uint64) uint64 { return (size + 1<<20 - 1) >> 20 }

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

// report holds all but the checker's part.
func (s *supervisor) report() *Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &Report{
		Build: daemon.Version(), Seed: s.Seed, Constants: s.Chain, Bounds: s.Chain.Bounds(), Machine: s.machine,
		ReplayedEpochs: s.recoveries.replayed, HonestDiskMiB: mebibytes(s.diskPeak), Attacks: s.attack.Report(),
		DamagedFiles: len(s.injector.damaged), Damage: append([]Damage{}, s.injector.damaged...), WholeArchives: s.wholeArchives,
		Floods:     append([]FloodReport{}, s.flooder.floods...),
		Recoveries: []Recovery{}, Notes: []string{}, Derived: append([]string{}, s.Derived...),
	}
	r.Machine.StarvedLeaderMS, r.Machine.StarvedHonestMS = s.starvedLeader.total(), s.starvedHonest.total()
	r.LeaderFrozenS = s.frozenLeader.total.Round(pollTime).Seconds()
	slices.Sort(s.lags)
	if len(s.lags) > 0 {
		r.Machine.LagP99MS = s.lags[len(s.lags)*99/100].Milliseconds()
	}
	if len(s.disks) > 0 {
		r.ReplicaDiskMiB, r.PrunedBlocks = mebibytes(slices.Max(s.disks)), max(slices.Min(s.floors), 1)-1
	}
	r.RolledNodes, r.RolledInDispute = s.roller.nodes, s.roller.inDispute
	r.DiskGrowth = s.disks.ratio()
	users := s.load.Progress()
	r.UnexplainedElections = s.injector.hindrances.unexplained
	r.Elections, r.SavedShare, r.SavedPerS = s.lastTerm-s.firstTerm, users.SavedShare, users.SavedPerS
	r.OwnConnections, r.LateRequests, r.Sustained, r.Costs = users.Connected, users.Late, users.Sustained, s.costs.each()
	if users.Diverted > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d requests went through gateways, since the drill may open too few files to give each a connection", users.Diverted))
	}
	r.FreeWaitBlocks, r.PennilessCashBlocks, r.Sybils = s.freeWait, s.pennilessCash, []attack.SybilTraffic{}
	if s.sybils != nil {
		r.Sybils, r.Notes = s.sybils.Traffic(), append(r.Notes, s.sybils.Note())
	}
	for _, traffic := range r.Sybils {
		r.FullQueues += min(traffic.Busy, 1)
	}
	for _, a := range r.Attacks {
		r.Notes = append(r.Notes, a.Notes...)
	}
	r.Notes, r.began, r.LieSigners = append(r.Notes, s.notes...), s.clock.Began(), mostSigners(r.Attacks)
	for _, v := range s.cluster.Daemons() {
		u := v.Usage()
		r.Nodes = append(r.Nodes, NodeUsage{v.Name, seconds(u.CPU), mebibytes(u.PeakRSS)})
	}
	r.addHangs(slices.Concat(s.replicas, s.honest, s.providers))
	for _, f := range s.flooder.floods {
		r.BystanderMaxMS = max(r.BystanderMaxMS, f.Bystander.MaxMS)
	}
	for _, v := range s.replicas {
		r.ReplicaRSSMiB = max(r.ReplicaRSSMiB, mebibytes(v.Usage().PeakRSS))
	}
	for i, v := range s.honest {
		var before time.Duration
		for _, cpu := range s.cpu {
			r.HonestCPUS, before = max(r.HonestCPUS, seconds(cpu[i]-before)), cpu[i]
		}
		r.HonestRSSMiB = max(r.HonestRSSMiB, mebibytes(v.Usage().PeakRSS))
	}
	for _, recovery := range s.recoveries.all {
		blocks, elapsed := recovery.took(s.now)
		r.Recoveries = append(r.Recoveries,
			Recovery{recovery.epoch, recovery.who, recovery.from.height, recovery.due, blocks, seconds(elapsed)})
		r.RecoveryBlocks, r.RecoveryMoves = max(r.RecoveryBlocks, blocks), max(r.RecoveryMoves, recovery.due)
		if slices.Contains(recovery.after, scenario.Wipe) {
			r.WipeRecoveryS = max(r.WipeRecoveryS, seconds(elapsed))
		} else if slices.Contains(recovery.after, scenario.Kill) {
			r.KillRecoveryS = max(r.KillRecoveryS, seconds(elapsed))
		}
	}
	return r
}

func mostSigners(attacks []attack.Outcome) (most int) {
	for _, a := range attacks {
		most = max(most, a.Signers)
	}
	return most
}

func (r *Report) addHangs(victims []*victim) {
	r.Hangs, r.DiskCalls = []Hang{}, []string{}
	for _, v := range victims {
		if v.disk != nil && v.Disk.Dir != "" {
			hangs, kinds := v.disk.report(v.Name)
			r.Hangs, r.DiskCalls = append(r.Hangs, hangs...), append(r.DiskCalls, kinds...)
		}
	}
	slices.Sort(r.DiskCalls)
	r.DiskCalls = slices.Compact(r.DiskCalls)
	for _, h := range r.Hangs {
		r.HangsFelt += min(len(h.Held), 1)
	}
}

// conclude adds the checker's verdict, the run's own failures and the missed limits.
func (r *Report) conclude(verdict *check.Report, failures []error, expect scenario.Expect) error {
	r.Report = *verdict
	r.WaitSPerBlock = r.WaitMaxS / float64(max(r.WaitMax, 1))
	for _, err := range failures {
		r.Violations = append(r.Violations, check.Violation{Rule: "drill", Evidence: err.Error()})
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var figures map[string]any
	if err := json.Unmarshal(text, &figures); err != nil {
		return err
	}
	for _, missed := range append(expect.Missed(figures), r.measureWaits(expect.Waits)...) {
		r.Violations = append(r.Violations, check.Violation{Rule: "expect", Evidence: missed})
	}
	r.OK = len(r.Violations) == 0
	return nil
}

func (r *Report) write(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
