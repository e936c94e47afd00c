package validator

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

const smallBits, nowhere = 12, 1 << 12

// faulty is a history that is wrong in one way.
type faulty struct {
	*history.History
	witnessAt, spanAt uint64
	end               *machine.State
}

func (f faulty) Witness(at uint64) []byte {
	if at == f.witnessAt {
		at ^= 1
	}
	return f.History.Witness(at)
}

func (f faulty) Span(start uint64, height int) chain.Span {
	if start == f.spanAt && height == 8 {
		return chain.Span{1}
	}
	return f.History.Span(start, height)
}

func (f faulty) End() *machine.State { return f.end }

func (f faulty) truth() *truth {
	return newTruth(chain.Constants{TraceBits: smallBits, SplitLevels: 2}, inputs{start: f.Inputs().Start, inbox: chain.Inbox{Epoch: 1}}, f)
}

func hourlyHead(s chain.Standing) seatwire.Head {
	return seatwire.Head{Serving: true, Standing: s, Settlement: seatwire.SettlementOf(s)}
}

func smallHistory(t *testing.T) (*history.History, *machine.State) {
	start, program, err := machine.Genesis(guest.ELF(), []uint64{1})
	if err != nil {
		t.Fatal(err)
	}
	h, err := history.New(start, program, history.Options{Bits: smallBits})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	h.CloseInbox()
	return h, start
}

// idle returns a validator that is connected to nothing.
func idle(t *testing.T) *Validator {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	v := New(Options{Seat: seat.Config{Secret: secret}, Disk: cache.Dir(t.TempDir()), Cores: 1, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { v.cache.Flush() })
	return v
}

func TestRehearsalFindsAHistoryThatCannotBeProved(t *testing.T) {
	h, start := smallHistory(t)
	for name, f := range map[string]faulty{
		"sound":         {h, nowhere, nowhere, h.End()},
		"first step":    {h, 0, nowhere, h.End()},
		"halt":          {h, h.HaltLeaf(), nowhere, h.End()},
		"last seal":     {h, 1<<smallBits - 1, nowhere, h.End()},
		"a midpoint":    {h, nowhere, 256, h.End()},
		"the end state": {h, nowhere, nowhere, start},
	} {
		err := f.truth().rehearse(2)
		if _, unprovable := errors.AsType[*UnprovableError](err); unprovable != (name != "sound") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAWrongAnswerIsNotSentAndItsHistoryIsComputedAfreshOnce(t *testing.T) {
	h, _ := smallHistory(t)
	v, wrong := idle(t), faulty{h, 3000, nowhere, h.End()}.truth()
	leaf := strategy.Descend(wrong.root(), h, 3000, 0)
	if move := v.play(t.Context(), wrong, chain.NameOf(chain.Prove{Node: leaf})); move != nil || len(v.doubts) != 1 {
		t.Fatalf("it answered %v, with %d doubts", move, len(v.doubts))
	}
	doubt, f := <-v.doubts, newFollower(t.Context(), v, nil)
	defer f.claimNote.Flush()
	f.executed(result{inputs: wrong.inputs, end: wrong.end, truth: wrong}, basis{})
	if err := f.distrust(doubt); err != nil || len(f.truths) > 0 || len(f.states) > 0 {
		t.Errorf("at the first doubt it kept the history, or gave up: %v", err)
	}
	if err := f.distrust(doubt); !errors.Is(err, doubt) {
		t.Errorf("at the second doubt it went on: %v", err)
	}
}

func TestExecutionWaitsUntilATurnOfQuestionsIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockTime, roundTrip, roundTrips = 2 * time.Second, 100 * time.Millisecond, 7
		h, start := smallHistory(t)
		small := terms.Epoch{Terms: &chain.Terms{Program: h.Inputs().Program, Constants: chain.Constants{TraceBits: smallBits, BlockTime: chain.Duration(blockTime)}}}
		v, sound := idle(t), faulty{h, nowhere, nowhere, h.End()}.truth()
		yielded := func(closed bool) time.Duration {
			began := time.Now()
			r, messages := newRun(2, chain.Enactment{}), make(chan []chain.Hash)
			r.tell(epochNews{closed: closed})
			r.begin(origin{state: start, proves: true})
			close(messages)
			if _, err := v.compute(t.Context(), small, r, messages); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		if took := yielded(false); took > 0 {
			t.Errorf("with no questions it waited %s", took)
		}
		go func() {
			for range roundTrips {
				time.Sleep(roundTrip)
				v.play(t.Context(), sound, chain.NameOf(chain.Split{Node: sound.root()}))
			}
		}()
		time.Sleep(roundTrip + 1)
		if took := yielded(true); took > 0 {
			t.Errorf("a closed epoch waited %s", took)
		}
		if took := yielded(false); took < (roundTrips-1)*roundTrip || took > (roundTrips+1)*roundTrip {
			t.Errorf("through a turn it waited %s", took)
		}
	})
}

func TestItIsNotDefendingUntilTheLeaderShowsItsBackingOfThisGame(t *testing.T) {
	h, start := smallHistory(t)
	now, sound := time.Now(), faulty{h, nowhere, nowhere, h.End()}.truth()
	head := func() seatwire.Head {
		h := hourlyHead(chain.Standing{Stage: chain.Disputing, State: start.Root(), Closed: chain.Inbox{Epoch: 1}})
		h.Backed = true
		return h
	}
	for name, change := range map[string]func(*outlook){
		"sound":                      func(*outlook) {},
		"only a follower shows it":   func(o *outlook) { o.Leader.Backed = false },
		"the leader's game is older": func(o *outlook) { o.Leader.Settlement.Pending[0].Inbox.Epoch-- },
		"the game has other inputs":  func(o *outlook) { o.Newest.Settlement.Pending[0].Inbox.Root[0]++ },
	} {
		o := outlook{News: seat.News{Newest: head(), NewestAt: now, Leader: head(), LeaderAt: now}, holdings: holdings{truths: map[uint64]*truth{1: sound}}, now: now}
		change(&o)
		if err := o.defence(); (err == nil) != (name == "sound") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheTimedLoopRunsToItsEnd(t *testing.T) {
	if _, steps, err := timedLoop(12).Execute(t.Context()); err != nil || steps != 63<<6 {
		t.Errorf("it ran %d steps: %v", steps, err)
	}
}

// Bug 313: the heads show that epoch 1 is confirmed, and its history has yet to be dropped.
func TestTheStatusNeverGivesOneEpochsSpanForTheNext(t *testing.T) {
	h, _ := smallHistory(t)
	sound := faulty{h, nowhere, nowhere, h.End()}.truth()
	sound.claim.Epoch = 1
	v := &Validator{}
	v.options.Seat.Secret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for open, want := range map[uint64]string{1: sound.claim.Span.String(), 2: ""} {
		head := hourlyHead(chain.Standing{Open: chain.Inbox{Epoch: open}})
		status := v.status(outlook{News: seat.News{Newest: head}, holdings: holdings{truths: map[uint64]*truth{1: sound}}})
		if status.Epoch != open || status.Span != want {
			t.Errorf("in epoch %d it gives epoch %d, and the span %q", open, status.Epoch, status.Span)
		}
	}
}

// Bug 1060: the first head comes before the manifest.
func TestTheStatusSaysThatAChainIsATrialFromTheFirstHeadOn(t *testing.T) {
	v := &Validator{}
	v.options.Seat.Secret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	head := hourlyHead(chain.Standing{Open: chain.Inbox{Epoch: 1}})
	for _, head.Trial = range []bool{false, true} {
		if status := v.status(outlook{News: seat.News{Newest: head}}); status.Trial != head.Trial {
			t.Errorf("the head says %v, and the status %v", head.Trial, status.Trial)
		}
	}
}
