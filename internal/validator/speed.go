package validator

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// measureHardware times this machine, which takes some tens of milliseconds, and assumes the replicas' links.
func (v *Validator) measureHardware(ctx context.Context) params.Hardware {
	const hashes, bits = 1024, 16
	level := make([]merkle.Hash, 2*hashes)
	loop := timedLoop(bits)
	return params.Hardware{
		Replicas: len(v.seat.Sources()), LinkMbit: seatwire.DefaultMbit, Cores: v.Cores(),
		HashNs: bestTime(func() { batchhash.Pairs(level, level) }) / hashes,
		StepNs: bestTime(func() { _, _, _ = loop.Execute(ctx) }) / (1 << bits), // it fails only if ctx has ended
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

// watchSpeed says whether this machine could come back from an empty disk within the absence budget.
// That depends on the size of the state, so it follows that, and logs the answer whenever it changes.
func (v *Validator) watchSpeed(ctx context.Context) {
	hardware := v.measureHardware(ctx)
	var before params.Recovery
	for ctx.Err() == nil {
		held, changed := v.held.Get()
		var size uint64
		for _, s := range held.states {
			size = max(size, uint64(1+len(s.places))*parts.Span)
		}
		if size > 0 {
			r := params.WorstRecovery(*held.constants, hardware, size)
			v.recoveryTime.Store(int64(r.Total()))
			if before.Total() == 0 || r.Fits() != before.Fits() {
				v.logRecovery(hardware, r)
			}
			before = r
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (v *Validator) logRecovery(h params.Hardware, r params.Recovery) {
	log := v.log.With("cores", h.Cores, "hash_ns", int(h.HashNs), "step_ns", math.Round(10*h.StepNs)/10,
		"download_state", round(r.State), "download_inbox", round(r.Inbox), "history", round(r.History),
		"rebuild", round(r.Total()), "absence_budget", r.Budget)
	if r.Fits() {
		log.Info("this machine can rebuild the costliest epoch within the absence budget")
	} else {
		log.Warn("this machine could not rebuild the costliest epoch within the absence budget, while every other seat downloads too; give it faster cores or more, or run a second validator")
	}
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
