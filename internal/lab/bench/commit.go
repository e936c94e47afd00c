package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// CommitReport is what it costs to commit to one epoch.
type CommitReport struct {
	Steps           uint64     `json:"steps"`
	Cores           int        `json:"cores"`
	Streamed        bool       `json:"streamed"`           // the format of the frames
	HashNs          float64    `json:"hash_ns"`            // one 64-byte SHA-256 node in a batch, by the library's stock routine
	UsedHashNs      float64    `json:"used_hash_ns"`       // the same by the routine that the history uses, which may be quicker
	ExecNsPerStep   float64    `json:"exec_ns_per_step"`   // interpreting alone, on one core
	CatchUpS        float64    `json:"catch_up_s"`         // executing without a history, as for a confirmed epoch, on all the cores
	CommitNsPerStep float64    `json:"commit_ns_per_step"` // executing and hashing; CPU time over all cores
	WallS           float64    `json:"wall_s"`             // from nothing to the claim's span
	LieMs           float64    `json:"lie_ms"`             // CPU time for every midpoint on one path, and its witness
	KeptMiB         float64    `json:"kept_mib"`           // the memory that the finished history holds
	Span            trace.Span `json:"span"`
}

// Commit executes a workload alone, and then computes its history on some cores.
func Commit(ctx context.Context, w Workload, cores int) (CommitReport, error) {
	if w.Bits < 12 || w.Bits > machine.MaxBits || w.Accounts < 1 || cores < 1 {
		return CommitReport{}, fmt.Errorf("need 2^12 to 2^%d steps, an account and a core", machine.MaxBits)
	}
	epoch, err := w.Epoch(ctx)
	if err != nil {
		return CommitReport{}, err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	var hashes hashTimer
	hashes.sample()

	report := CommitReport{Cores: cores, Streamed: w.streamed()}
	endRoot, err := report.timeExecution(ctx, epoch)
	if err != nil {
		return CommitReport{}, err
	}

	heapBefore := liveMiB()
	h, err := report.timeHistory(ctx, epoch)
	if err != nil {
		return CommitReport{}, err
	}
	hashes.sample()
	report.HashNs, report.UsedHashNs = median(hashes.stock), median(hashes.used)
	report.KeptMiB = liveMiB() - heapBefore
	runtime.KeepAlive(epoch)
	if h.Steps() != report.Steps || h.Span(1<<w.Bits-1, 0) != endRoot.Seal() {
		return CommitReport{}, errors.New("the history does not end as plain execution does")
	}
	return report, report.timeLies(ctx, h, w)
}

// timeExecution returns the root in which the plain interpreter ends.
func (r *CommitReport) timeExecution(ctx context.Context, epoch machine.Epoch) (root trace.StateRoot, err error) {
	cpuBefore := cpuTime()
	plain, err := machine.NewLive(epoch.Start, epoch.Program, epoch.Bits)
	if err != nil {
		return root, err
	}
	plain.Append(epoch.Inbox...)
	plain.CloseInbox()
	for !plain.Run(1 << 20) {
		if err := ctx.Err(); err != nil {
			return root, err
		}
	}
	root, r.Steps = plain.End().Root(), plain.Steps()
	r.ExecNsPerStep = float64(cpuTime()-cpuBefore) / float64(r.Steps)

	began := time.Now()
	end, steps, err := epoch.Execute(ctx)
	r.CatchUpS = time.Since(began).Seconds()
	if err == nil && (steps != r.Steps || end.Root() != root) {
		err = errors.New("catching up does not end as the interpreter does")
	}
	return root, err
}

// timeHistory returns the history finished and closed.
func (r *CommitReport) timeHistory(ctx context.Context, epoch machine.Epoch) (*history.History, error) {
	began, cpuBefore := time.Now(), cpuTime()
	h, err := history.New(epoch.Start, epoch.Program, history.Options{Bits: epoch.Bits, Streamed: r.Streamed, Cores: r.Cores})
	if err != nil {
		return nil, err
	}
	defer h.Close()
	h.Append(epoch.Inbox)
	h.CloseInbox()
	if err := h.Wait(ctx); err != nil {
		return nil, err
	}
	r.Span = h.Span(0, epoch.Bits)
	r.WallS, r.CommitNsPerStep = time.Since(began).Seconds(), float64(cpuTime()-cpuBefore)/float64(r.Steps)
	return h, nil
}

// timeLies answers lies at random leaves, and then has the judge check each answer.
func (r *CommitReport) timeLies(ctx context.Context, h *history.History, w Workload) error {
	random := rand.New(rand.NewPCG(w.Seed, 1))
	lies := make([]uint64, 100)
	began := cpuTime()
	for i := range lies {
		at := random.Uint64N(h.HaltLeaf())
		for height := w.Bits - 1; height >= 0; height-- {
			start := at >> (height + 1) << (height + 1)
			h.Span(start, height)
			h.Span(start+1<<height, height)
		}
		h.Witness(at)
		lies[i] = at
	}
	r.LieMs = (cpuTime() - began).Seconds() * 1000 / float64(len(lies))
	for _, at := range lies {
		if err := h.Prove(ctx, at, at+1); err != nil {
			return err
		}
	}
	return nil
}

func liveMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}
