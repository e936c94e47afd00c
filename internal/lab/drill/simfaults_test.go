package drill

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// simFault is one kind of fault.
type simFault struct {
	name string
	// as is the drills' fault with the same effect on the promises. Those that cut links work through the network's rule.
	as scenario.Action
	// losesData is set if a replica may lose what it has acknowledged. The promises allow that only while the others are whole.
	losesData bool
	// strike begins the fault, and returns what ends it.
	strike func(w *world, n *simNode, random *rand.Rand) (end func())
}

// restart is a fault that stops a node, does something to its disk, and starts it again.
func restart(losesPower bool, change func(n *simNode, random *rand.Rand)) func(*world, *simNode, *rand.Rand) func() {
	return func(_ *world, n *simNode, random *rand.Rand) func() {
		crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}
		if losesPower {
			crash.UnsyncedDataPercent = []int{0, 0, 50}[random.IntN(3)]
		}
		n.kill(crash, losesPower)
		if change != nil {
			change(n, random)
		}
		return n.start
	}
}

func rollBack(n *simNode, _ *rand.Rand) { n.disk = n.older.CrashClone(vfs.CrashCloneCfg{}) }

func damageAFile(n *simNode, random *rand.Rand) {
	if files := storagetest.Files(n.disk, simDataDir); len(files) > 0 {
		harm := []storagetest.Harm{storagetest.Flip, storagetest.Halve, storagetest.Delete}[random.IntN(3)]
		if err := harm.Do(n.disk, files[random.IntN(len(files))]); err != nil {
			n.crashed(err)
		}
	}
}

func pause(_ *world, n *simNode, _ *rand.Rand) func() {
	n.process.SetPaused(true)
	return func() { n.process.SetPaused(false) }
}

func byRule(*world, *simNode, *rand.Rand) func() { return func() {} }

func spoilLinks(w *world, n *simNode, random *rand.Rand) func() {
	set := func(link simnet.Link) {
		for _, other := range w.nodes {
			w.network.SetLinks(n.name, other.name, link)
		}
	}
	set(simnet.Link{Delay: time.Duration(random.IntN(300)) * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: random.Float64() / 10, Rate: 100_000})
	return func() { set(w.usualLink) }
}

var (
	kill        = simFault{"kill", scenario.Kill, false, restart(false, nil)}
	lossOfPower = simFault{"loss of power", scenario.Kill, false, restart(true, nil)}
	wipe        = simFault{"wipe", scenario.Wipe, true, restart(false, func(n *simNode, _ *rand.Rand) { n.wipe() })}
)

var simFaults = []simFault{
	kill,
	lossOfPower,
	wipe,
	{"old disk", scenario.Stale, true, restart(false, rollBack)},
	{"damaged file", scenario.Corrupt, true, restart(true, damageAFile)},
	{"pause", scenario.Pause, false, pause},
	{"cut off", scenario.CutOff, false, byRule},
	{"mute", scenario.Mute, false, byRule},
	{"deaf", scenario.Deaf, false, byRule},
	{"cut from peers", scenario.IsolatePeers, false, byRule},
	{"bad links", scenario.SlowDisk, false, spoilLinks},
}

// mostFaults ends the faults of a run whose epochs are never paid.
const mostFaults = 300

// The honest validator has so many faults in a game, of at most so long. With its recoveries they fit the absence budget.
const honestFaults, longestFault = 4, 5 * time.Second

// storm strikes until every epoch is paid. It comes in spells, so that the promises of speed are judged between them.
func (w *world) storm(random *rand.Rand) {
	var faults sync.WaitGroup
	defer faults.Wait()
	for !w.enough() {
		for range 2 + random.IntN(12) {
			if f, nodes := w.draw(random); len(nodes) > 0 {
				own := rand.New(rand.NewPCG(random.Uint64(), 0))
				h := w.noteHarm(f, nodes)
				faults.Go(func() { w.play(f, nodes, h, own) })
			}
			wait.For(w.ctx, time.Duration(random.Int64N(int64(2*time.Second))))
		}
		faults.Wait()
		if random.IntN(3) == 0 { // The boot gate makes up for a log that lost writes, unless every log did.
			all := w.nodes[:scenario.Replicas]
			w.play(lossOfPower, all, w.noteHarm(lossOfPower, all), random)
		}
		if !wait.For(w.ctx, time.Duration(random.Int64N(int64(10*time.Second)))) {
			return
		}
	}
}

// enough is also true once the ledger has long stood still. Only a calm can then show whether it is stuck.
func (w *world) enough() bool {
	select {
	case <-w.paid:
		return true
	default:
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.now.time) > patience/2 || w.struck > mostFaults
}

// draw picks a fault and its victims, within what the promises allow. There may be none.
func (w *world) draw(random *rand.Rand) (simFault, []*simNode) {
	f, replicas := simFaults[random.IntN(len(simFaults))], slices.Clone(w.nodes[:scenario.Replicas])
	random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	var nodes []*simNode
	switch kind := random.IntN(10); {
	case kind < 3:
		nodes = []*simNode{w.nodes[w.leading()]}
	case kind < 5:
		nodes = replicas[:1]
	case kind < 7:
		nodes = replicas[:2+random.IntN(len(replicas)-1)]
	default:
		nodes = []*simNode{w.nodes[scenario.Replicas+random.IntN(len(w.nodes)-scenario.Replicas)]}
	}
	o := w.injector.currentOutage()
	nodes = slices.DeleteFunc(nodes, func(n *simNode) bool { return len(o.harmsOf(n.name)) > 0 })
	switch {
	case len(nodes) == 0:
	case nodes[0].command == "replica" && f.losesData:
		if slices.ContainsFunc(w.injector.survey(), func(r *api.ReplicaResponse) bool { return !r.GetServing() || r.Disk.GetLost() }) {
			return f, nil
		}
		return f, nodes[:1]
	case nodes[0].command != "validator":
	case f.losesData && f.as != scenario.Wipe: // Its disk is not simulated.
		return f, nil
	case w.flow != nil:
		// A sliding span of the budgets overlaps two fixed ones.
		span := int(w.height() / (3 * w.Chain.Window))
		if w.honestFaults[span]++; w.honestFaults[span] > honestFaults/2 {
			return f, nil
		}
	default:
		if w.honestFaults[w.games()]++; w.honestFaults[w.games()] > honestFaults {
			return f, nil
		}
	}
	return f, nodes
}

// games counts the epochs that have closed.
func (w *world) games() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.disputes)
}

// noteHarm tells the drill's own accounts of a fault, so that the checker excuses no more than it would in a drill.
func (w *world) noteHarm(f simFault, nodes []*simNode) *harm {
	h := &harm{action: f.as}
	for _, n := range nodes {
		h.nodes = append(h.nodes, n.name)
	}
	w.changeHarms(func(harms []*harm) []*harm { return append(harms, h) })
	w.struck++
	w.narrator.say(w.height(), setting, "%s: %v", f.name, h.nodes)
	return h
}

func (w *world) changeHarms(change func([]*harm) []*harm) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.injector.setHarms(change(slices.Clone(w.injector.outage.harms)))
	w.injector.calm = w.present()
	o := w.injector.outage
	w.network.SetRule(func(from, to string) bool { return from == onlooker || to == onlooker || o.passes(from, to) })
}

func (w *world) play(f simFault, nodes []*simNode, h *harm, random *rand.Rand) {
	w.playFor(time.Duration(random.Int64N(int64(longestFault))), f, nodes, h, random)
}

func (w *world) playFor(lasts time.Duration, f simFault, nodes []*simNode, h *harm, random *rand.Rand) {
	var all sync.WaitGroup
	for _, n := range nodes {
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		all.Go(func() {
			end := f.strike(w, n, own)
			if n.command == "validator" {
				w.attack.Fault()
			}
			time.Sleep(lasts)
			if !f.losesData && own.IntN(3) == 0 {
				n.older = n.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			end()
		})
	}
	all.Wait()
	w.changeHarms(func(harms []*harm) []*harm {
		return slices.DeleteFunc(harms, func(other *harm) bool { return other == h })
	})
	w.narrator.say(w.height(), setting, "the end of %s: %v", f.name, h.nodes)
	w.load.AskAgain()
}
