package validator_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// switchboard puts a validator's calls through to one world at a time.
type switchboard struct {
	mu    sync.Mutex
	to    func(context.Context, string) (net.Conn, error)
	conns []net.Conn
}

func (s *switchboard) dial(ctx context.Context, address string) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to == nil {
		return nil, errors.New("the ledger is down")
	}
	conn, err := s.to(ctx, address)
	if err == nil {
		s.conns = append(s.conns, conn)
	}
	return conn, err
}

// connect ends every call so far, and puts the next through to a world's replicas, or only to some.
func (s *switchboard) connect(w *world, only ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		conn.Close()
	}
	s.to, s.conns = nil, nil
	if w == nil {
		return
	}
	s.to = func(ctx context.Context, address string) (net.Conn, error) {
		if len(only) > 0 && address != only[0] {
			return nil, errors.New("the path is cut")
		}
		return w.Seat(w.secrets[0]).Dial(ctx, address)
	}
}

// restored returns the world after a restore from a backup of the genesis. Its first epoch begins with a message that the old one lacked.
func (w *world) restored() *world {
	next := newWorld(w.T, func(c *chain.Constants) { *c = w.genesis.Constants })
	var err error
	next.Ledger, err = w.Restored(next.genesis)
	w.must(err)
	next.Supply(next.state)
	next.Before = next.step
	next.offer(firstUser+2, chain.Deposit{To: w.key(firstUser), Amount: 77})
	if b := next.block(); len(b.Outcome.Messages) != 1 {
		w.Fatalf("the restored ledger's first block has %d messages", len(b.Outcome.Messages))
	}
	return next
}

func (w *world) blocks(count int) {
	for range count {
		w.block()
	}
}

func TestAValidatorThatKeepsRunningFollowsARestoredLedger(t *testing.T) {
	nothing := func(*world) {}
	for name, c := range map[string]struct {
		before, unseen func(*world) // The validator sees the first on the old ledger, and misses the second on the new one.
		only           []string
	}{
		"it is lower":                 {before: func(w *world) { w.passEpochs(2) }, unseen: nothing},
		"only the leader is in reach": {before: func(w *world) { w.passEpochs(2) }, unseen: nothing, only: []string{"1"}},
		"it is higher, in an older epoch": {
			before: func(w *world) { w.passEpochs(2) }, unseen: func(w *world) { w.passEpochs(1); w.blocks(100) },
		},
		"it is higher, with another recorded state": {
			before: func(w *world) { w.passEpochs(1) }, unseen: func(w *world) { w.passEpochs(1); w.blocks(10) },
		},
		"it is higher, with other open messages": {
			before: func(w *world) { w.traffic(); w.blocks(2) }, unseen: func(w *world) { w.traffic(); w.blocks(3) },
		},
		"it is higher, in another game of the same epoch": {
			before: func(w *world) { w.closeEpoch(); w.block() }, unseen: func(w *world) { w.closeEpoch(); w.blocks(3) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				var board switchboard
				board.connect(w)
				o, _ := w.options()
				o.Seat.Dial = board.dial
				p := w.start(o)
				c.before(w)
				time.Sleep(time.Second)
				board.connect(nil)
				time.Sleep(time.Minute)

				w = w.restored()
				c.unseen(w)
				board.connect(w, c.only...)
				w.blocks(int(w.genesis.Constants.AbsenceBudget))
				if s := w.Standing(); s.Stage == chain.Resting && s.Open.Messages < withdrawals {
					w.traffic()
				}
				w.until(chain.Disputing)
				w.lieEverywhere()
				w.win()
				if s := p.Status(); s.Alarm != "" || !s.Ready {
					w.Errorf("it says %v", s)
				}
			}, func(c *chain.Constants) { c.EpochBlocks = 10 })
		})
	}
}

// Every disk is lost while the validator waits for messages that the restored ledger never had.
func TestADownloadOfAnUndoneInboxIsGivenUp(t *testing.T) {
	play(t, func(w *world) {
		var board switchboard
		board.connect(w)
		o, _ := w.options()
		o.Seat.Dial = board.dial
		w.start(o)
		w.block()
		w.intercept(func(s sparring.Step) {
			if s.Purpose == seatwire.Fetch {
				<-w.over
			}
		})
		w.traffic()
		w.block()

		next := w.restored()
		next.traffic()
		next.blocks(3)
		board.connect(next)
		next.until(chain.Disputing)
		next.blockHoldsTheClaim()
	}, longEpochs)
}

// The disk holds a false message of the open epoch, which is found out only once the game about the closed one is under way.
func TestAFalseMessageOfTheOpenEpochDoesNotEndTheDefenceOfTheClosedOne(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		w.closeEpoch()
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
		head.Standing.Open = falseInbox(2)
		o, _ := w.options()
		w.oldHolder(&o, stolen, new(atomic.Bool), head)
		release := w.holdHeads()
		w.start(o)
		time.Sleep(10 * time.Second)
		release()
		time.Sleep(time.Second)
		before := len(w.wanted(parts.OfInbox))
		w.blockHoldsTheClaim()
		w.lieEverywhere()
		w.win()
		for _, id := range w.wanted(parts.OfInbox)[before:] {
			if id.Epoch == 1 {
				w.Fatalf("it fetched the disputed epoch again: %v", id)
			}
		}
	})
}

// letALieWin has a false state confirmed and recorded while the validator's answers are lost. Then another epoch passes.
func (w *world) letALieWin() {
	healed := make(chan struct{})
	w.intercept(func(s sparring.Step) {
		if _, ok := s.Message.(seatwire.Answer); ok {
			<-healed
		}
	})
	w.closeEpoch()
	w.state = w.state.Clone()
	w.state.Write(abi.Balances, []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	w.offer(firstLiar, overlay.BlankClaim(w.genesis.Constants, 1, w.state.Root()))
	w.decide()
	w.payAsAStranger()
	w.Supply(w.state)
	w.until(chain.Resting)
	close(healed)
	w.passEpochs(1)
}

func TestATrueAlarmOutlastsRestartsAndReplacedKeys(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		first := w.Standing()
		o, dir := w.options()
		p := w.start(o)
		w.letALieWin()
		expect := func(alarm bool, when string) {
			w.Helper()
			time.Sleep(5 * time.Second)
			if s := p.Status(); (s.Alarm != "") != alarm || s.Ready == alarm {
				w.Fatalf("%s it says %v", when, s)
			}
		}
		expect(true, "after the lie")
		w.must(p.Stop())
		p = w.start(o)
		expect(true, "after a restart")

		// The old holder says that no epoch has been confirmed yet.
		w.must(p.Stop())
		met := o
		w.oldHolder(&met, stolen, new(atomic.Bool), seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: first})
		release := w.holdHeads()
		p = w.start(met)
		time.Sleep(2 * time.Second)
		release()
		expect(true, "after a replaced key has denied it")

		w.must(p.Stop())
		w.must(os.Remove(filepath.Join(dir, "alarm")))
		p = w.start(o)
		expect(false, "after the operator has cleared it")
	})
}

func TestAnAlarmThatAnOldKeyRaisedDoesNotOutliveARestart(t *testing.T) {
	play(t, func(w *world) {
		stolen, err := w.Rekey(3)
		w.must(err)
		w.closeEpoch()
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing()}
		head.Standing.Stage, head.Standing.End = chain.Paying, chain.StateRoot{1}
		var gone atomic.Bool
		o, _ := w.options()
		w.oldHolder(&o, stolen, &gone, head)
		release := w.holdHeads()
		p := w.start(o)
		time.Sleep(10 * time.Second)
		if !errors.Is(p.Ready(), validator.ErrFalseConfirmed) {
			w.Fatalf("the old holder raised no alarm: %v", p.Ready())
		}
		w.must(p.Stop())
		gone.Store(true)
		release()
		w.claimAsAStranger()
		w.confirmTruth()
		w.payAsAStranger()
		w.Supply(w.state)
		w.block()
		w.passEpochs(1)

		p = w.start(o)
		time.Sleep(5 * time.Second)
		w.must(p.Ready())
	})
}

func TestARestoreToBeforeALieClearsItsAlarm(t *testing.T) {
	play(t, func(w *world) {
		var board switchboard
		board.connect(w)
		o, _ := w.options()
		o.Seat.Dial = board.dial
		p := w.start(o)
		w.letALieWin()
		board.connect(nil)
		time.Sleep(time.Minute)
		w = w.restored()
		board.connect(w)
		w.closeEpoch()
		w.blocks(6)
		w.confirmTruth()
		w.until(chain.Resting)
		w.passEpochs(2)
		w.must(p.Ready())
	})
}

func TestItIsNotReadyWhileItsMovesAreKeptOut(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		w.closeEpoch()
		w.blockHoldsTheClaim()
		healed := make(chan struct{})
		w.intercept(func(s sparring.Step) {
			if _, ok := s.Message.(seatwire.Answer); ok {
				<-healed
			}
		})
		w.lieEverywhere()
		w.blocks(20)
		if s := p.Status(); s.Ready || s.Agrees || s.TicksLeft > w.genesis.Constants.Window-18 {
			w.Errorf("after 20 ticks without its moves it says %v", s)
		}
		close(healed)
		w.blocks(10)
		if s := p.Status(); !s.Ready || !s.Agrees {
			w.Errorf("once its moves land again it says %v", s)
		}
	}, func(c *chain.Constants) { c.Window, c.CensorshipBudget, c.AbsenceBudget = 300, 90, 120 })
}
