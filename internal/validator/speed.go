package validator

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// worstHashesPerStep is the cost of a leaf of the costliest epoch that the
	// ledger admits, in batched hashes. kestrel bench commit --worst measures 1.6.
	worstHashesPerStep = 2
	// worstStepRatio allows for a guest that misses the caches, as the timed loop does not.
	worstStepRatio = 2
)

// speed is this machine's, in nanoseconds on one core.
type speed struct{ hash, step float64 }

// measureSpeed takes some tens of milliseconds.
func measureSpeed(ctx context.Context) speed {
	const hashes, bits = 1024, 16
	level := make([]merkle.Hash, 2*hashes)
	loop := timedLoop(bits)
	return speed{
		hash: bestTime(func() { batchhash.Pairs(level, level) }) / hashes,
		step: bestTime(func() { _, _, _ = loop.Execute(ctx) }) / (1 << bits), // it fails only if ctx has ended
	}
}

// bestTime takes the best of many rounds, which is safe from a busy moment.
func bestTime(work func()) (nanos float64) {
	best := time.Hour
	for range 32 {
		began := time.Now()
		work()
		best = min(best, time.Since(began))
	}
	return float64(best)
}

// timedLoop is an epoch that counts, stores and loads without end.
func timedLoop(bits int) machine.Epoch {
	var code []byte
	for _, instruction := range []uint32{
		0x00002137, // lui  x2, 2
		0x00108093, // addi x1, x1, 1
		0x00113023, // sd   x1, 0(x2)
		0x00013183, // ld   x3, 0(x2)
		0xff5ff06f, // j    back to the addi
	} {
		code = binary.LittleEndian.AppendUint32(code, instruction)
	}
	start := new(machine.State)
	start.Write(abi.MemoryStart, code)
	program := trace.Program{Entry: abi.MemoryStart, DataStart: abi.MemoryStart + uint64(len(code))}
	return machine.Epoch{Start: start, Program: program, Bits: bits}
}

// What a download takes on the wire, in bytes.
const (
	messageBytes = 24
	nodeBytes    = game.MirrorNodeSize
)

// rebuild is how long each stage of the worst return from an empty disk takes.
// Downloads are from a bare majority of the replicas, while every seat downloads too.
type rebuild struct {
	state, inbox, graph time.Duration // to download this state, the longest inbox and the largest game

	replay  time.Duration // of the costliest epoch, on one core
	history time.Duration // executing the costliest epoch on one core, while all of them hash it
}

// total is for a disk that is lost before the replicas have the newest state, so
// that the epoch before has to be replayed. The second inbox comes during the replay.
// The game can be at its largest too, since it grows in fewer blocks than an upload may take.
func (r rebuild) total() time.Duration {
	return r.graph + r.state + r.inbox + max(r.replay, r.inbox) + r.history
}

func estimateRebuild(c chain.Constants, s speed, cores, replicas, stateParts int) rebuild {
	download := func(bytes uint64, from int) time.Duration {
		share := float64(door.DefaultMbit) * 1e6 / 8 / float64(c.Seats) // bytes a second
		return time.Duration(float64(bytes) / share / float64(from) * float64(time.Second))
	}
	leaves, majority := float64(uint64(1)<<c.TraceBits), replicas/2+1
	execution, hashing := leaves*worstStepRatio*s.step, leaves*worstHashesPerStep*s.hash
	assembly := float64(stateParts) * 2 * (1 << parts.Height) * s.hash // each part is hashed when it comes, and in the state
	nodes := 4 * c.Bounds().MaxClaims * uint64(c.TraceBits)            // each height has 2N that are rivaled, with two children each
	return rebuild{
		state:   download(uint64(stateParts)*parts.Span, majority) + time.Duration(assembly), // as if nothing compressed
		inbox:   download(c.EpochMessages()*messageBytes, majority),
		graph:   download(nodes*nodeBytes, 1),
		replay:  time.Duration(execution),
		history: time.Duration(max(execution, (execution+hashing)/float64(cores))),
	}
}

// watchSpeed says whether this machine could rebuild within the absence budget.
// That depends on the size of the state, so it looks again at each new one, and
// logs it if the answer has changed.
func (v *Validator) watchSpeed(ctx context.Context) {
	c, s := v.Genesis.Constants, measureSpeed(ctx)
	budget := time.Duration(c.AbsenceBudget) * time.Duration(c.BlockTime)
	var state *machine.State
	for v.view.Await(ctx, func(w view) bool { return w.state != nil && w.state != state }) == nil {
		w, _ := v.view.Get()
		if w.state == nil {
			continue
		}
		state = w.state
		r := estimateRebuild(c, s, v.Cores, len(v.States), 1+len(state.Index().Entries))
		if before := time.Duration(v.rebuildTime.Swap(int64(r.total()))); before > 0 && (before > budget) == (r.total() > budget) {
			continue
		}
		log := v.Log.With("cores", v.Cores, "hash_ns", int(s.hash), "step_ns", math.Round(10*s.step)/10,
			"download_state", round(r.state), "download_inbox", round(r.inbox), "download_graph", round(r.graph),
			"replay", round(r.replay), "history", round(r.history), "rebuild", round(r.total()), "absence_budget", budget)
		if r.total() > budget {
			log.Warn("this machine could not rebuild the costliest epoch within the absence budget, while every other seat downloads too; give it faster cores or more, or run a second validator")
		} else {
			log.Info("this machine can rebuild the costliest epoch within the absence budget")
		}
	}
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
