package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// Defence describes a dispute about a workload.
type Defence struct {
	Workload
	Lies  int // at distinct leaves, drawn uniformly
	Cores int
	Cold  bool // the validator loses its disk when it is stopped
}

// DefendReport is what it costs a validator to come back in mid-game and win.
type DefendReport struct {
	Lies     int    `json:"lies"`
	Cores    int    `json:"cores"`
	Messages uint32 `json:"messages"`
	Steps    uint64 `json:"steps"`

	ReadyS float64 `json:"ready_s"` // from its start until it has answered every due move
	Due    uint32  `json:"due"`     // how many those were

	// From then on, counting only the time for which a block waited for it.
	MovesPerS float64 `json:"moves_per_s"`
	LieCPUMs  float64 `json:"lie_cpu_ms"`

	HonestMoves uint64 `json:"honest_moves"` // in the whole game
	Proofs      int    `json:"proofs"`

	// The peak of the whole process while the validator ran, and how much of that
	// the ledger and the liars held before it started.
	RSSMiB     float64 `json:"rss_mib"`
	HarnessMiB float64 `json:"harness_mib"`
}

// Defend has a validator play the upper half of a game, and stops it with a
// node due on every path. It then times another that takes over. The ledger's
// rules check every move, and the game is played to its last payout.
func Defend(ctx context.Context, d Defence) (DefendReport, error) {
	c := chain.Reference()
	if most := int((c.Seats - 1) * c.ClaimQuota); d.Lies < 1 || d.Lies > most || d.Bits < 16 || d.Bits > 32 || d.Cores < 1 || d.Accounts < int(c.Seats) {
		return DefendReport{}, fmt.Errorf("need 1 to %d lies, 2^16 to 2^32 steps, %d accounts and a core", most, c.Seats)
	}
	dir, err := os.MkdirTemp("", "kestrel-bench-")
	if err != nil {
		return DefendReport{}, err
	}
	defer os.RemoveAll(dir)
	a, err := newArena(ctx, d, dir)
	if err != nil {
		return DefendReport{}, err
	}
	r := DefendReport{Lies: d.Lies, Cores: d.Cores, Messages: a.closed.Messages, Steps: a.steps}
	if err := r.openGame(ctx, a, d.Bits*3/5); err != nil {
		return DefendReport{}, err
	}
	if d.Cold {
		if err := os.RemoveAll(a.dataDir); err != nil {
			return DefendReport{}, err
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	validator.LimitProcess(d.Cores, 0)
	debug.FreeOSMemory()
	r.HarnessMiB = residentMiB()
	peak := watchResident()
	err = r.finishGame(ctx, a)
	r.RSSMiB = peak()
	return r, errors.Join(err, r.check(a))
}

// openGame plays until the validator has split a node of at most some height, and
// the liars have nothing left to do.
func (r *DefendReport) openGame(ctx context.Context, a *arena, height int) error {
	p := sparring.Start(ctx, a.options)
	defer p.Stop() //nolint:errcheck // it matters only where it is returned
	if err := a.awaitBacking(ctx, p); err != nil {
		return err
	}
	for a.constants.Continuous() && a.playing < len(a.liars) { // Every lie is told before the honest seat begins to split.
		if _, err := r.playBlock(a); err != nil {
			return err
		}
	}
	for lowest := a.constants.TraceBits; lowest > height; {
		if _, err := a.ledger.Ask(ctx); err != nil {
			return err
		}
		b, err := r.playBlock(a)
		if err != nil {
			return err
		}
		for _, e := range b.Entries {
			if split, ok := e.Move.(chain.Split); ok && e.Sender == keyOf(0) {
				lowest = min(lowest, split.Node.Height)
			}
		}
	}
	if err := p.Stop(); err != nil {
		return err
	}
	for {
		if b, err := r.playBlock(a); err != nil || len(b.Entries) == 0 {
			return err
		}
	}
}

func (r *DefendReport) finishGame(ctx context.Context, a *arena) error {
	began := time.Now()
	p := sparring.Start(ctx, a.options)
	defer p.Stop() //nolint:errcheck // it matters only where it is returned
	if err := a.awaitBacking(ctx, p); err != nil {
		return err
	}
	due, err := a.ledger.Ask(ctx)
	if err != nil {
		return err
	}
	r.ReadyS, r.Due = time.Since(began).Seconds(), uint32(due)

	var busy, cpu time.Duration
	untimed := r.HonestMoves + uint64(r.Due)
	for !a.paid() {
		if _, err := r.playBlock(a); err != nil {
			return err
		}
		began, cpuBefore := time.Now(), cpuTime()
		if _, err := a.ledger.Ask(ctx); err != nil {
			return err
		}
		if r.Proofs < r.Lies {
			busy, cpu = busy+time.Since(began), cpu+cpuTime()-cpuBefore
		}
	}
	r.MovesPerS, r.LieCPUMs = float64(r.HonestMoves-untimed)/busy.Seconds(), cpu.Seconds()*1000/float64(r.Lies)
	return p.Stop()
}

func (r *DefendReport) playBlock(a *arena) (*chain.Block, error) {
	// On a continuous chain a seat makes only one claim in a block.
	if a.playing = min(a.playing+int(a.constants.Seats-1), len(a.liars)); !a.constants.Continuous() {
		a.playing = len(a.liars)
	}
	a.ledger.Play(a.liars[:a.playing])
	b, err := a.ledger.Commit()
	if err != nil {
		return nil, err
	}
	for _, e := range b.Entries {
		if kind := e.Move.Kind(); e.Sender == keyOf(0) && kind != chain.KindPayPage {
			r.HonestMoves++
			if kind == chain.KindProve {
				r.Proofs++
			}
		}
	}
	if c := a.constants; b.Height > a.closed.Epoch*c.EpochBlocks+c.Window+c.Bounds().DrillBound {
		return nil, errors.New("the epoch was not paid within the bound")
	}
	return b, nil
}

// awaitBacking returns once a validator could answer any question on the disputed epoch.
func (a *arena) awaitBacking(ctx context.Context, p *sparring.Player) error {
	err := p.AwaitReady(ctx)
	for err == nil && a.constants.Continuous() && a.ledger.BackedTo() < a.closed.Epoch {
		wait.For(ctx, 10*time.Millisecond)
		err = ctx.Err()
	}
	return err
}

func (a *arena) paid() (paid bool) {
	a.ledger.Look(func(l *ledger.Ledger) {
		paid = l.ConfirmedEpoch() >= a.closed.Epoch && len(l.UnpaidPages(a.closed.Epoch)) == 0
	})
	return paid
}

func (r *DefendReport) check(a *arena) error {
	var confirmed ledger.Epoch
	a.ledger.Look(func(l *ledger.Ledger) { confirmed, _ = l.Epoch(a.closed.Epoch) })
	switch {
	case confirmed.Span != a.span || confirmed.End != a.end:
		return errors.New("a false claim was confirmed")
	case r.Proofs != r.Lies:
		return fmt.Errorf("%d lies were met with %d proofs", r.Lies, r.Proofs)
	}
	return nil
}

// watchResident samples the process's memory until peak is called.
func watchResident() (peak func() float64) {
	stop, highest := make(chan struct{}), make(chan float64)
	go func() {
		var most float64
		for ticks := time.Tick(10 * time.Millisecond); ; {
			most = max(most, residentMiB())
			select {
			case <-ticks:
			case <-stop:
				highest <- most
				return
			}
		}
	}()
	return func() float64 {
		close(stop)
		return <-highest
	}
}

// residentMiB is the process's resident memory, or where the system does not
// say, what the Go runtime has not given back.
func residentMiB() float64 {
	var size, resident int
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		if _, err := fmt.Sscan(string(text), &size, &resident); err == nil {
			return float64(resident*os.Getpagesize()) / (1 << 20)
		}
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.Sys-stats.HeapReleased) / (1 << 20)
}
