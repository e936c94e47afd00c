package watcher

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

func withKernel(c *chain.Constants) {
	pipelined(c)
	c.TraceBits, c.BlockSteps, c.CarrySteps, c.MoveFee = 28, 1<<20, 1<<20, 0
	*c = c.WithKernel()
}

// forwarder takes 30 cents from account 0, pays 20 of them to account 1, and emits an event. Then it faults, unless its argument is 0.
func forwarder() []byte {
	var code []appabi.Instruction
	op := func(op uint8, rd, rs1 uint32, constant int32) {
		code = append(code, appbuild.Make(op, rd, rs1, 0, constant))
	}
	system := func(number int32, arguments ...int32) {
		for i, argument := range arguments {
			op(appabi.Add, uint32(10+i), 0, argument)
		}
		op(appabi.Add, 17, 0, number)
		op(appabi.Sys, 0, 0, 0)
	}
	op(appabi.Load+3, 5, 10, 8)
	system(appabi.SysTake, appabi.Dollars, 0, 30)
	system(appabi.SysPay, appabi.Dollars, 1, 20)
	system(appabi.SysEmit, 1, 2, 3, 4)
	op(appabi.Bne, 0, 5, -1)
	system(appabi.SysExit, abi.Accepted, appabi.Constants, 5)
	op(appabi.Trap, 0, 0, 0)
	return appfile.Image{Code: appbuild.Encode(code...), Constants: []byte("hello")}.File()
}

func (w *world) deploy(e *executor, image []byte) chain.AppID {
	w.must(w.feed(e, w.block(alice, chain.Deploy{Image: string(image), Room: chain.Room{MaxFee: 100}})))
	return w.ledger.ApplicationAt(w.ledger.Applications()).ID
}

func TestAWatcherSaysWhatEachCallDidAndRaisesNoAlarm(t *testing.T) {
	w := newWorldOf(t, guest.Kernel(), withKernel)
	e := w.executor(w.block(alice), w.start)
	if w.must(w.feed(e, w.block(alice, chain.Deposit{To: alice, Amount: 1}))); e.traced {
		t.Error("feeds look for applications' payments before there is any application")
	}
	app, loop := w.deploy(e, forwarder()), w.deploy(e, samples.Loop())
	b := w.block(alice,
		chain.Transfer{To: bob, Amount: 5},
		chain.Call{App: app, Allowance: 10_000, Limit: 30},
		chain.Call{App: app, Allowance: 10_000, Limit: 30, Argument: 1},
		chain.Call{App: loop, Allowance: 10_000, Limit: 30},
		selling(67), // That would be covered but for the first call.
		selling(66))
	w.must(w.feed(e, b))

	executed, _ := e.executedEpoch(b.Outcome.Epoch)
	first := b.Outcome.FirstMessage
	want := []byte{abi.Accepted, abi.Accepted, abi.Accepted, abi.Fault, abi.OutOfFuel, abi.Overdraft, abi.Accepted} // The second is the block's.
	if got := executed.verdicts[first:]; !bytes.Equal(got, want) {
		t.Errorf("the verdicts are %v", got)
	}
	for account, want := range []change{{named: true, Delta: tracer.Delta{Loss: 30}}, {account: 1, Delta: tracer.Delta{Gain: 20}}} {
		want.turn, want.height, want.app = first+3, b.Height, 1
		if got := executed.outcome().changesOf(chain.Account(account)); !slices.Equal(got, []change{want}) {
			t.Errorf("account %d has the changes %+v", account, got)
		}
	}
	answerTo := func(message uint32) (words []uint64) {
		for _, c := range executed.outcome().changesOf(resultAccount(message)) {
			words = append(words, c.Gain)
		}
		return words
	}
	if result, report := parseOutcome(answerTo(first + 2)); string(result) != "hello" || len(report.Events) != 1 || report.Events[0].Words[3] != 4 {
		t.Errorf("the first call has the result %q and the report %v", result, report)
	}
	if _, report := parseOutcome(answerTo(first + 3)); len(report.Events) > 0 || !strings.Contains(report.Fault, "jumped") {
		t.Errorf("the second call has the report %v", report)
	}

	// One that starts now executes the same messages in other batches.
	for _, e := range []*executor{e, w.executor(w.block(alice), w.start)} {
		alarm := errors.Join(e.shortfall(), e.anyUnconfirmed(epoch.stop), e.anyUnconfirmed(epoch.depositAlarm))
		if alarm != nil || e.owed != e.escrow || e.applications.holdings.Cents() != 10 || e.holding(0).Balance != 0 || !e.traced {
			t.Errorf("it owes %d of %d, applications hold %d, alice %d, and the alarm is %v", e.owed, e.escrow, e.applications.holdings.Cents(), e.holding(0).Balance, alarm)
		}
	}
}

func TestAnOrdinaryCallIsTriedWhileLongTrialsQueue(t *testing.T) { // bug 3123
	w := newWorldOf(t, guest.Kernel(), withKernel)
	e := w.executor(w.block(alice), w.start)
	app, loop := w.deploy(e, forwarder()), w.deploy(e, samples.Loop())
	try := func(id chain.AppID) (apps.Trial, error) {
		known, _ := w.ledger.Application(id)
		d := deployed{view: view{kestrel: e.kestrel}, number: known.Number}
		return d.try(t.Context(), chain.Call{App: id, Allowance: 1 << 20, Limit: 30}, setting{accounts: 2})
	}
	if trial, err := try(loop); err != nil || trial.Status != abi.OutOfFuel || trial.Fuel < 1<<20 {
		t.Errorf("the loop gives %+v, %v", trial, err)
	}
	w.must(longTrials.Do(t.Context(), func() error {
		if trial, err := try(app); err != nil || string(trial.Result) != "hello" {
			t.Errorf("it gives %+v, %v", trial, err)
		}
		return nil
	}))
}

// Each faulty kernel skips one addition or subtraction of registers. A watcher must notice all that change the sum.
func TestAWatcherNoticesEveryCentThatAKernelMakesOrLoses(t *testing.T) {
	noticed := map[string]int{}
	for at := 0; at < len(guest.Kernel()); at += 4 {
		const addOrSubtract, mask = 0x33, 0xbe00_707f
		file := guest.Kernel()
		word := binary.LittleEndian.Uint32(file[at:])
		if word&mask != addOrSubtract {
			continue
		}
		// With x0 as its second operand it does nothing, so the money goes one way only.
		binary.LittleEndian.PutUint32(file[at:], word&^(31<<20))
		w := newWorldOf(t, file, withKernel)
		e := w.executor(w.block(alice), w.start)
		app := w.deploy(e, forwarder())
		w.must(w.feed(e, w.block(alice, chain.Transfer{To: bob, Amount: 5}, chain.Call{App: app, Allowance: 10_000, Limit: 30})))
		alarm := e.anyUnconfirmed(epoch.depositAlarm)
		for verb, is := range map[string]bool{"made": e.held().Cents() > 100, "lost": e.held().Cents() < 100} {
			if is && alarm == nil {
				t.Errorf("the kernel that differs at %#x has %s money unnoticed", at, verb)
			} else if is && strings.Contains(alarm.Error(), verb) {
				noticed[verb]++
			}
		}
	}
	if noticed["made"] == 0 || noticed["lost"] == 0 {
		t.Errorf("the faults that were noticed by their sums are %v", noticed)
	}
}

func TestACallsAnswerIsKeptWhole(t *testing.T) {
	for _, o := range []apps.Outcome{
		{Result: []byte{}},
		{Result: bytes.Repeat([]byte{7}, abi.MaxResult), Report: appabi.Report{Fuel: 1 << 33, PC: 9, Events: 4, Event: [4][4]uint64{3: {3: 5}}}},
		{Result: []byte("odd"), Report: appabi.Report{Cause: appabi.BadAddress, Address: 1 << 40}},
	} {
		if result, report := parseOutcome(outcomeWords(o)); !bytes.Equal(result, o.Result) || !proto.Equal(report, reportOf(o)) {
			t.Errorf("%+v comes back as %q and %v", o, result, report)
		}
		if result, report := parseOutcome(resultWords(o.Result)); !bytes.Equal(result, o.Result) || report != nil {
			t.Errorf("a raw guest's %q comes back as %q and %v", o.Result, result, report)
		}
	}
}
