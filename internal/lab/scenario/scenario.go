// Package scenario reads the TOML file that says what a drill is to do: the
// chain, the users' load, the attacks, the censorship and the faults.
// docs/scenarios.md describes every key.
//
// It is strict about meaning and liberal about spelling. An unknown key or
// value is an *Error that names the line. But one value may stand for a list,
// 4e9 for an integer, and the last entry of a list for all later epochs.
package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
)

// Replicas is the size of the ledger in every scenario.
const Replicas = 5

// Scenario is a whole file, with every default filled in.
type Scenario struct {
	Preset     Preset   `toml:"preset"`
	Seed       uint64   `toml:"seed"`
	Accounts   int      `toml:"accounts"`
	Epochs     int      `toml:"epochs"`
	TraceSteps []uint64 `toml:"trace_steps"`
	// ByTicks has the scenario's clock wait for the ledger's ticks, so that a busy machine plays the same story more slowly. It is off by
	// default, since a slow ledger then gets a lighter load. No file can set it. Turn it on where cores are shared. See journal/drills-by-ticks.md.
	ByTicks bool `toml:"-"`

	Chain      chain.Constants `toml:"chain"`
	Ledger     Ledger          `toml:"ledger"`
	Validators Validators      `toml:"validators"`

	// These tables describe what a drill meets and demands. Each is empty by default, so that a scenario plays only what it names;
	// fill one in to test against it. They have no gain to measure, and docs/results.md has the drills' figures. See journal/load.md,
	// journal/attacker.md, journal/drill.md and journal/floods.md.
	Providers Providers         `toml:"providers"`
	Load      load.Config       `toml:"load"`
	StandIns  []attack.StandIns `toml:"seats"`
	Attacks   []attack.Group    `toml:"attack"`
	Censors   []Censor          `toml:"censor"`
	Faults    []Fault           `toml:"fault"`
	Floods    []Flood           `toml:"flood"`
	Amends    []Amend           `toml:"amend"`
	Listings  []Listing         `toml:"listing"`
	Rolls     []Roll            `toml:"roll"`
	Stuffing  Stuffing          `toml:"stuffing"`
	Expect    Expect            `toml:"expect"`

	// Images are the applications that Load.Apps names.
	Images [][]byte

	kernel bool // Its constants are to be the kernel's.

	// Derived says which constants are neither stated nor the reference's, and why.
	Derived []string
	// OtherProgram is the build to which the nodes are rolled. It is not in the file. If it is empty, the drill uses its own.
	OtherProgram string
}

// Ledger is the [ledger] table.
type Ledger struct {
	// LeaderCores are kept for the replica that leads at the start. With 0 it shares the drill's.
	// It keeps the load's own work out of the leader's figures. It is 0 by default because it takes cores from all the rest. Set it to
	// measure the public port, as rush.toml does. The gain was not measured, and no journal entry covers it.
	LeaderCores int `toml:"leader_cores"`

	// PublicCores is each replica's setting of that name, which is its number of turns.
	PublicCores int `toml:"public_cores"`
	// Retention is each replica's setting of that name.
	Retention applied.Retention `toml:"retention"`
}

// Validators is the [validators] table.
type Validators struct {
	Honest      int  `toml:"honest"`
	HonestCores int  `toml:"honest_cores"`
	Dishonest   int  `toml:"dishonest"`
	Watchers    int  `toml:"watchers"` // a drill runs one even if this is 0
	Twins       bool `toml:"twins"`    // the two honest ones share a seat and its key

	RoundTrip chain.Duration `toml:"round_trip_s"` // from every seat to every replica
}

// HonestSeats is how many seats the honest validators have.
func (v Validators) HonestSeats() int {
	if v.Twins {
		return 1
	}
	return v.Honest
}

// Providers is the [providers] table.
type Providers struct {
	Count int `toml:"count"`
	// Hostile is how many more there are, who undercut the others and then void their quotes.
	Hostile int `toml:"hostile"`
	// CapitalShare is each one's balance, as a share of all the valid amounts for sale.
	CapitalShare float64 `toml:"capital_share"`
}

// Bounds on the [providers] table, which keep all the money within a uint64.
const (
	maxProviders    = 64
	maxCapitalShare = 1000
)

// Censor is one [[censor]] table.
type Censor struct {
	Epoch       uint64         `toml:"epoch"`
	On          Trigger        `toml:"on"`
	At          chain.Duration `toml:"at_s"`
	BudgetShare float64        `toml:"budget_share"`
	Pattern     Pattern        `toml:"pattern"`
}

// Fault is one [[fault]] table.
type Fault struct {
	Epoch     uint64         `toml:"epoch"`
	On        Trigger        `toml:"on"`
	At        chain.Duration `toml:"at_s"`
	After     chain.Duration `toml:"after_s"`
	Who       []Who          `toml:"who"`
	Action    Action         `toml:"action"`
	For       chain.Duration `toml:"for_s"`
	ForBudget float64        `toml:"for_budget"`
	Calls     []string       `toml:"calls"` // If any are listed, only these kinds of call hang.
	// Flush is how long each flush of a slow disk waits. If it is 0, that is half a block time.
	Flush chain.Duration `toml:"flush_s"`
	// UntilPaid ends the fault once every epoch is paid. The run fails if its time is up first.
	// It is off by default, and the fault then lasts for its stated time. Turn it on to show that payouts do not wait for the fault to
	// end. No gain was measured, and no journal entry covers it.
	UntilPaid bool `toml:"until_paid"`

	// A fault with Every begins again that often, before Until. With InTurns, each spell falls on the next of Who alone.
	// Once a scenario is read, each spell is a Fault of its own.
	Every   chain.Duration `toml:"every_s"`
	Until   chain.Duration `toml:"until_s"`
	InTurns bool           `toml:"in_turns"`
}

// Lasts is how long the fault lasts. A share of the budget is turned into time
// at one block a tick, since the fault may itself stop the ticks.
func (f Fault) Lasts(c chain.Constants) time.Duration {
	return time.Duration(f.For) + time.Duration(f.ForBudget*float64(c.CensorshipBudget)*float64(c.BlockTime))
}

// HitsHonest reports whether the fault names an honest validator.
func (f Fault) HitsHonest() bool {
	return slices.ContainsFunc(f.Who, func(w Who) bool { return w.Role == Honest })
}

// HitsReplica reports whether the fault names a replica.
func (f Fault) HitsReplica() bool {
	return slices.ContainsFunc(f.Who, func(w Who) bool { return w.Role == Leader || w.Role == Follower })
}

// Flood is one [[flood]] table.
type Flood struct {
	Epoch  uint64         `toml:"epoch"`
	On     Trigger        `toml:"on"`
	Begins chain.Duration `toml:"at_s"`
	For    chain.Duration `toml:"for_s"` // 0 means until the epoch is paid
	// At is the one replica whose public port is flooded, which must be the leader. By default all are.
	At *Who `toml:"at"`
	flood.Plan
}

// Stuffing is the [stuffing] table: traffic that lasts the whole run, while
// nothing is held back.
//
// All of it is off by default, so that a drill meets only what it names. Turn it on to test the users' lane and the game in full
// blocks. It has no gain to measure; journal/drill.md has a run with Blocks and Garbage, and journal/bids.md one with sybils.
type Stuffing struct {
	Blocks  bool `toml:"blocks"`  // fill them with the cheapest legal moves
	Garbage bool `toml:"garbage"` // send junk to the API

	Accounts int    `toml:"accounts"` // of sybils, who stuff the users' lane, park calls and send free overdrafts
	Tip      uint64 `toml:"tip"`      // that stuffers and sybils bid for each unit, in cents
}

// LoadPlan is the users' part of the scenario.
func (s *Scenario) LoadPlan() load.Plan {
	return load.Plan{Seed: s.Seed, Accounts: s.Accounts, Epochs: s.Epochs, TraceSteps: s.TraceSteps, Sybils: s.Stuffing.Accounts > 0, Images: s.Images,
		AwaitsKernel: slices.ContainsFunc(s.Amends, Amend.BringsKernel), Config: s.Load}.InPhases()
}

// AttackPlan is the attackers' part of the scenario.
func (s *Scenario) AttackPlan() attack.Plan {
	groups := slices.Clone(s.Attacks)
	for i, g := range groups {
		if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.On == Games500 && f.Epoch == g.Epoch }) {
			groups[i].Gather = ManyGames
		}
		groups[i].Fill = s.Expect.AtLeast.FullBlocks != nil && uint64(g.Claims) >= s.Chain.LaneMoves
	}
	return attack.Plan{Seed: s.Seed, Dishonest: s.Validators.Dishonest, Groups: groups, StandIns: s.StandIns, Sybils: s.Stuffing.Accounts, Tip: s.Stuffing.Tip}
}

// Guest is what a command's flags say of a scenario's guest.
type Guest struct {
	Given bool     // The command brings a guest that is not the kernel.
	Apps  []string // If there are any, they take the place of those that the file names, as load.ReadApps reads them.
}

// ReadFile reads the scenario in a file.
func ReadFile(path string) (*Scenario, error) { return Read(path, Guest{}) }

// Read is ReadFile for a command whose flags may choose the guest.
func Read(path string, guest Guest) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := parseIn(text, filepath.Dir(path), guest)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads a scenario. A mistake in it is an *Error.
func Parse(text []byte) (*Scenario, error) { return ParseFor(text, Guest{}) }

// ParseFor is Parse for a command whose flags may choose the guest.
func ParseFor(text []byte, guest Guest) (*Scenario, error) { return parseIn(text, ".", guest) }

func parseIn(text []byte, dir string, guest Guest) (s *Scenario, err error) {
	images, err := load.ReadApps(guest.Apps, ".")
	if err != nil {
		return nil, err
	}
	d, err := readDocument(text)
	if err != nil {
		return nil, err
	}
	var passedOver []string
	for _, k := range chainsFor(d, guest) {
		if s, err = parseFor(k, d, dir, images); err == nil {
			s.Derived = append(s.Derived, passedOver...)
			break
		}
		passedOver = append(passedOver, fmt.Sprintf("not %s, because of %v", k, err))
	}
	return s, err
}

func parseFor(k chainKind, d *document, dir string, images [][]byte) (*Scenario, error) {
	s := &Scenario{Accounts: 1000, Chain: chain.Reference(), Validators: Validators{Honest: 1, HonestCores: 8}, kernel: k.kernel}
	if d.root["preset"] == "continuous" {
		s.Chain = chain.ReferenceContinuousOf(k.rules)
	}
	if err := d.decode("", d.root, reflect.ValueOf(s).Elem()); err != nil {
		return nil, err
	}
	s.fillIn(d)
	if err := s.readApps(d, dir, images); err != nil {
		return nil, err
	}
	for _, step := range []func(*document) error{
		s.checkPreset, s.setClocks, s.checkMarket, s.checkLoad, s.checkAttacks, s.checkCensors, s.checkFaults, s.repeatFaults, s.checkFloods, s.settleConstants,
		func(d *document) error { return s.settleAmends(d, dir) }, s.checkEdition,
	} {
		if err := step(d); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// fillIn supplies the defaults that depend on other keys.
func (s *Scenario) fillIn(d *document) {
	if s.Chain.Continuous() && !d.has(member("chain", "move_lifetime")) {
		s.Chain.MoveLifetime = s.Chain.UsualLifetime()
	}
	needed := uint64(max(1, len(s.TraceSteps), len(s.Load.Withdrawals), len(s.Load.SmallCalls)))
	defaultEpoch := func(list string, i int, epoch *uint64) {
		if !d.has(member(item(list, i), "epoch")) {
			*epoch = 1
		}
		needed = max(needed, *epoch)
	}
	for i := range s.Attacks {
		defaultEpoch("attack", i, &s.Attacks[i].Epoch)
	}
	for i := range s.Censors {
		defaultEpoch("censor", i, &s.Censors[i].Epoch)
		if on := s.Censors[i].On; on == LoadHalf || on == LoadStart { // no move of the epoch's game can be held back sooner
			s.Censors[i].On = Close
		}
	}
	for i := range s.Faults {
		defaultEpoch("fault", i, &s.Faults[i].Epoch)
	}
	for i := range s.Floods {
		defaultEpoch("flood", i, &s.Floods[i].Epoch)
		if !d.has(member(item("flood", i), "hosts")) {
			s.Floods[i].Hosts = 16
		}
	}
	if !d.has("epochs") {
		s.Epochs = int(needed)
	}
	if v := &s.Validators; !d.has("validators.dishonest") && len(s.Attacks)+len(s.Floods) > 0 {
		v.Dishonest = max(1, int(min(s.Chain.Seats, chain.Reference().Seats))-v.HonestSeats()-s.standIns())
	}
	s.fillInMarket(d)
	s.TraceSteps, s.Load.Withdrawals = repeatLast(s.TraceSteps, s.Epochs), repeatLast(s.Load.Withdrawals, s.Epochs)
	s.Load.SmallCalls = repeatLast(s.Load.SmallCalls, s.Epochs)
}

func (s *Scenario) standIns() (count int) {
	for _, table := range s.StandIns {
		count += table.Count
	}
	return count
}

func (s *Scenario) fillInMarket(d *document) {
	if d.has("providers") && !d.has("providers.count") {
		s.Providers.Count = 1
	}
	if !d.has("providers.capital_share") {
		s.Providers.CapitalShare = 1
	}
	if !d.has("load.tip") && (s.Stuffing.Tip > 0 || s.Stuffing.Accounts > 0) {
		s.Load.Tip = min(s.Stuffing.Tip+1, load.MaxTip)
		s.Derived = append(s.Derived, fmt.Sprintf("load.tip = %d, the going rate against the stuffers", s.Load.Tip))
	}
}

func repeatLast[T any](list []T, n int) []T {
	for len(list) > 0 && len(list) < min(n, load.MaxEpochs) {
		list = append(list, list[len(list)-1])
	}
	return list
}
