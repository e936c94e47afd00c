package machine

import (
	"context"
	"encoding/binary"
	"log/slog"
	"runtime"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

const (
	// shortRun is the steps that are not worth sharing among cores: about a tenth of a millisecond.
	shortRun = 1 << 15
	// logSteps is a core's share at a time. The last of each run is checked while the other cores wait.
	logSteps = 1 << 16
	// preExecuteAfter is how many short runs in all, each cut off with more to do, take about as long as copying a large memory.
	preExecuteAfter = 1 << 9
	// leastCores is the fewest on which a pre-executor repays the second pass.
	leastCores = 2
)

// CatchUp runs until there is nothing more to do, or ctx ends.
//
// Once it has had much to do, a translated PreExecutor runs ahead, and the other cores interpret its logs.
// Only a log that has passed both checks changes l. After one that fails, l only interprets.
func (l *Live) CatchUp(ctx context.Context) error {
	for !l.Run(shortRun) {
		if l.cutOff++; l.cutOff == preExecuteAfter && runtime.GOMAXPROCS(0) >= leastCores {
			l.startPreExecutor()
		}
		if l.preExecutor != nil && !l.followPreExecutor(ctx) {
			slog.Error("the first pass over an epoch was wrong, so the interpreter repeats it; test this machine's memory, and report a bug if that is sound",
				"good_steps", l.Steps())
			l.stopPreExecutor()
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Live) startPreExecutor() {
	s := NewPreExecutor(&l.cpu.code, l.start, nil)
	for id, tile := range l.Touched() {
		s.memory.tiles[id] = tile // Translate copies it.
	}
	if s.Translate() == nil {
		l.preExecutor = s
		runtime.AddCleanup(l, (*native).close, s.native) // A Live may be dropped at any time.
	}
}

func (l *Live) stopPreExecutor() {
	if l.preExecutor != nil {
		l.preExecutor.Close()
		l.preExecutor, l.shares = nil, nil
	}
}

// share is a log on its way from the pre-executor, through a Verifier, to the Live.
type share struct {
	from     trace.Registers
	log      Log
	verifier *Verifier
	verified sync.WaitGroup
}

// followPreExecutor runs until the pre-executor stops or ctx ends. It reports false if a log fails a check.
func (l *Live) followPreExecutor(ctx context.Context) (sound bool) {
	if l.shares == nil {
		l.shares = make(chan *share, 32)
		for range cap(l.shares) {
			l.shares <- &share{verifier: NewVerifier(&l.cpu.code)}
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ordered := make(chan *share, cap(l.shares))
	go l.runPreExecutor(ctx, ordered, l.Registers(), trace.Steps(l.bits)-l.Steps())
	sound = true
	for s := range ordered {
		s.verified.Wait()
		arrived := l.closed || s.verifier.MessagesRead() <= len(l.inbox)
		if sound = sound && arrived && s.verifier.Agrees() && l.apply(&s.log); !sound {
			stop()
		}
		l.shares <- s
	}
	return sound
}

// runPreExecutor stops before a halt or a missing message. So only the interpreter decides that there is nothing more to do.
func (l *Live) runPreExecutor(ctx context.Context, out chan<- *share, from trace.Registers, left uint64) {
	defer close(out)
	l.preExecutor.resume(&from, l.inbox, !l.closed)
	for steps := uint64(logSteps); steps == logSteps && ctx.Err() == nil; left -= steps {
		s := <-l.shares
		l.preExecutor.Run(&s.log, min(left, logSteps))
		s.log.Steps = min(s.log.Steps, left, logSteps)
		s.from, from, steps = from, s.log.End, s.log.Steps
		s.verified.Go(func() { s.verify(l.inbox) })
		out <- s
	}
}

func (s *share) verify(inbox []merkle.Hash) {
	s.verifier.Begin(&s.from, &s.log, inbox)
	s.verifier.runTo(s.log.Steps)
}

// apply moves l to the end of a log with which a Verifier agrees. If a load is wrong, it changes nothing and reports false.
func (l *Live) apply(log *Log) bool {
	c := l.cpu
	l.undo = l.undo[:0]
	for _, a := range log.Accesses {
		word := a.Word &^ Stored
		if !word.IsMemory() {
			continue
		}
		place := c.wordAt(word, word == a.Word)
		if old := binary.LittleEndian.Uint64(place); word != a.Word {
			l.undo = append(l.undo, trace.Effect{Word: word, Value: old})
			binary.LittleEndian.PutUint64(place, a.Value)
		} else if old != a.Value {
			for _, e := range slices.Backward(l.undo) {
				binary.LittleEndian.PutUint64(c.wordAt(e.Word, false), e.Value)
			}
			return false
		}
	}
	l.reportBalances(l.undo)
	c.setRegisters(&log.End)
	c.steps += log.Steps
	return true
}

func (c *CPU) wordAt(word trace.Word, isLoad bool) []byte {
	id := TileOf(8 * uint64(word))
	if tile := c.tiles[id]; tile == nil || !isLoad && tile == &zeroTile {
		c.touch(id, isLoad)
	}
	return c.tiles[id][8*word%TileSize:]
}
