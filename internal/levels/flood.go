package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/bench"
	"github.com/kestrel-bridge/kestrel/internal/game"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// design is the rules of one game, and how to play it.
type design interface {
	// commit computes the true history from an empty disk.
	commit(ctx context.Context, cores int) (player, error)

	play(chain.Move) error
	endBlock(tick bool)
	exists(chain.Node) bool
	due(span chain.Hash) []game.Due // weakest path first
	width(chain.Node) uint64        // in leaves
	claims() []game.Claim
	winner() (claim int, ok bool)
}

// player knows the true history.
type player interface {
	claim() chain.Claim
	answer(chain.Node) chain.Move
	// lie lists the moves of a liar whose history goes wrong at a position.
	lie(at uint64) []ploy
}

// ploy is a liar's move, which it makes once the true rival of its node exists.
type ploy struct {
	move  chain.Move
	after *chain.Node
}

const liarSeats = 150

type flood struct {
	lies, cores, wipeGames int
	wipeWidth              uint64

	design
	constants chain.Constants
	defender  player
	span      chain.Hash
	scripts   [][]ploy
	queues    [][]queued   // by seat; the defender's is last
	waiting   map[any]bool // liars by number, and the defender's nodes
	turn      int
	away      int // blocks until the defender has rebuilt
	recovery  map[chain.Node]bool
	report
}

type queued struct {
	move chain.Move
	key  any
}

type report struct {
	Levels int `json:"levels"`

	CommitCPU  float64 `json:"commit_cpu_s"`
	CommitWall float64 `json:"commit_wall_s"`
	KeptMiB    float64 `json:"kept_mib"`
	RebuildCPU float64 `json:"rebuild_cpu_s"`
	AnswerCPU  float64 `json:"answer_cpu_s"`

	// From the wipe until every move that was then due has been worked out.
	RecoveryWall  float64 `json:"recovery_wall_s"`
	RecoveryCPU   float64 `json:"recovery_cpu_s"`
	RecoveryMoves int     `json:"recovery_moves"`

	HonestBonds  int    `json:"honest_bonds"`
	HonestMoves  int    `json:"honest_moves"`
	Moves        int    `json:"moves"`
	LargestProof int    `json:"largest_proof"`
	FullBlocks   int    `json:"full_blocks"`
	AwayBlocks   int    `json:"away_blocks"`
	Blocks       int    `json:"blocks"`
	BlocksByTime int    `json:"blocks_by_time"` // without elimination
	FalseTotal   uint64 `json:"false_total"`
}

func (f *flood) run(ctx context.Context, w bench.Workload, levels int) (report, error) {
	epoch, err := w.Epoch()
	if err != nil {
		return report{}, err
	}
	f.Levels, f.constants = levels, chain.Reference()
	judged := trace.Context{Program: epoch.Program, Start: epoch.Start.Root(), Inbox: merkle.Root(epoch.Inbox, trace.InboxHeight), Bits: w.Bits}
	if f.design = newOneLevel(epoch, judged, f.constants.Window); levels == 2 {
		f.design = newTwoLevels(epoch, judged, f.constants.Window)
	}
	if err := f.prepare(ctx, w); err != nil {
		return report{}, err
	}
	for !f.decided() {
		if err := errors.Join(f.defend(ctx), f.block()); err != nil {
			return report{}, err
		}
	}
	i, _ := f.winner()
	won := f.claims()[i]
	if won.Span != f.span {
		return f.report, errors.New("a lie won")
	}
	f.BlocksByTime = f.Blocks + int(f.constants.Window-min(won.Total, f.constants.Window))
	return f.report, nil
}

func (f *flood) decided() bool {
	_, ok := f.winner()
	return ok
}

// prepare gives the liars their moves and the defender its history. They get
// one each, or the liars would fill the defender's caches.
func (f *flood) prepare(ctx context.Context, w bench.Workload) error {
	liars, err := f.commit(ctx, f.cores)
	if err != nil {
		return err
	}
	f.scripts, f.queues, f.waiting = make([][]ploy, f.lies), make([][]queued, liarSeats+1), map[any]bool{}
	f.parallel(f.lies, time.Hour, func(i int) {
		f.scripts[i] = liars.lie(rand.New(rand.NewPCG(w.Seed, uint64(i))).Uint64N(1 << w.Bits))
	})
	heap := liveMiB()
	f.CommitWall, f.CommitCPU = measure(func() { f.defender, err = f.commit(ctx, f.cores) })
	if err != nil {
		return err
	}
	f.KeptMiB = liveMiB() - heap
	claim := f.defender.claim()
	f.span, f.queues[liarSeats] = claim.Span, []queued{{claim, nil}}
	return nil
}

// defend does one block time of the defender's work.
func (f *flood) defend(ctx context.Context) error {
	if f.away > 0 {
		f.away--
		return nil
	}
	due := f.due(f.span)
	games := slices.DeleteFunc(slices.Clone(due), func(d game.Due) bool { return f.width(d.Node) > f.wipeWidth })
	if f.AwayBlocks == 0 && len(games) >= f.wipeGames {
		return f.wipe(ctx)
	}
	due = slices.DeleteFunc(due, func(d game.Due) bool { return f.waiting[d.Node] })
	if f.AwayBlocks > 0 && f.recovery == nil {
		f.recovery, f.RecoveryMoves = map[chain.Node]bool{}, len(due)
		for _, d := range due {
			f.recovery[d.Node] = true
		}
	}
	moves := make([]chain.Move, len(due))
	wall, cpu := measure(func() {
		f.parallel(len(due), time.Duration(f.constants.BlockTime), func(i int) { moves[i] = f.defender.answer(due[i].Node) })
	})
	if f.AnswerCPU += cpu; len(f.recovery) > 0 {
		f.RecoveryWall, f.RecoveryCPU = f.RecoveryWall+wall, f.RecoveryCPU+cpu
	}
	for i, move := range moves {
		if n := due[i].Node; move != nil {
			f.queues[liarSeats], f.waiting[n] = append(f.queues[liarSeats], queued{move, n}), true
			delete(f.recovery, n)
		}
	}
	return nil
}

// wipe loses the history, and the memory of what waits in the pool.
func (f *flood) wipe(ctx context.Context) (err error) {
	for _, q := range f.queues[liarSeats] {
		delete(f.waiting, q.key)
	}
	f.defender, f.queues[liarSeats] = nil, nil
	runtime.GC()
	f.RecoveryWall, f.RebuildCPU = measure(func() { f.defender, err = f.commit(ctx, f.cores) })
	f.RecoveryCPU = f.RebuildCPU
	f.away = int(f.RecoveryWall / time.Duration(f.constants.BlockTime).Seconds())
	f.AwayBlocks = f.away + 1
	return err
}

// block has the liars send what they can, and gives the seats turns at the lane.
func (f *flood) block() error {
	for i, script := range f.scripts {
		if len(script) > 0 && !f.waiting[i] && (script[0].after == nil || f.exists(*script[0].after)) {
			f.queues[i%liarSeats] = append(f.queues[i%liarSeats], queued{script[0].move, i})
			f.scripts[i], f.waiting[i] = script[1:], true
		}
	}
	var moves, bytes uint64
	for idle := 0; idle < len(f.queues) && !f.constants.LaneFull(moves, bytes); f.turn = (f.turn + 1) % len(f.queues) {
		if idle++; len(f.queues[f.turn]) == 0 {
			continue
		}
		q := f.queues[f.turn][0]
		f.queues[f.turn], idle = f.queues[f.turn][1:], 0
		delete(f.waiting, q.key)
		if err := f.play(q.move); errors.Is(err, chain.Duplicate) && f.turn != liarSeats {
			continue
		} else if err != nil {
			return fmt.Errorf("block %d refuses a %s of seat %d: %w", f.Blocks+1, q.move.Kind(), f.turn, err)
		}
		moves, bytes = moves+1, bytes+uint64(chain.Size(q.move))
		f.count(q.move, f.turn == liarSeats)
	}
	full := f.constants.LaneFull(moves, bytes)
	if f.endBlock(!full); full {
		f.FullBlocks++
	}
	f.Blocks++
	for _, c := range f.claims() {
		if c.Span != f.span {
			f.FalseTotal = max(f.FalseTotal, c.Total)
		}
	}
	return nil
}

func (r *report) count(move chain.Move, honest bool) {
	if r.Moves++; !honest {
		return
	}
	r.HonestMoves++
	switch move.Kind() {
	case chain.KindClaim:
		r.HonestBonds++
	case chain.KindProve:
		r.LargestProof = max(r.LargestProof, chain.Size(move))
	}
}

// parallel does jobs in order on the defender's cores, and starts none after the limit.
func (f *flood) parallel(jobs int, limit time.Duration, do func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	began := time.Now()
	for range f.cores {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < jobs && time.Since(began) < limit; i = int(next.Add(1) - 1) {
				do(i)
			}
		})
	}
	workers.Wait()
}

func measure(work func()) (wall, cpu float64) {
	used := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	began, before := time.Now(), used()
	work()
	return time.Since(began).Seconds(), used() - before
}

func liveMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}
