package validator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

func TestObsoleteStates(t *testing.T) {
	for _, c := range []struct {
		position   position
		held, want []uint64
	}{
		{position{confirmed: 5}, []uint64{3, 4, 5, 6}, []uint64{3, 4}},
		{position{confirmed: 5}, []uint64{1, 2, 6}, []uint64{1}}, // 2 is the best start for a replay
		{position{confirmed: 5, unpaid: []uint64{3}}, []uint64{2, 3, 4, 5}, []uint64{2, 4}},
		{position{confirmed: 0}, []uint64{0, 1, 9}, []uint64{9}}, // of some other chain
	} {
		if got := c.position.obsoleteStates(c.held); !slices.Equal(got, c.want) {
			t.Errorf("%+v of %v: got %v, want %v", c.position, c.held, got, c.want)
		}
	}
}

// faulty is a history that is wrong in one way.
type faulty struct {
	strategy.History
	witnessAt, spanAt uint64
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

func TestRehearsalFindsAHistoryThatCannotBeProved(t *testing.T) {
	const bits, nowhere = 12, 1 << 12
	constants := chain.Constants{TraceBits: bits, SplitLevels: 2}
	start, program, err := machine.Genesis(guest.ELF(), []uint64{1})
	if err != nil {
		t.Fatal(err)
	}
	h, err := history.New(start, program, history.Options{Bits: bits})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	h.CloseInbox()
	for name, c := range map[string]struct {
		history faulty
		end     *machine.State
	}{
		"sound":         {faulty{h, nowhere, nowhere}, h.End()},
		"first step":    {faulty{h, 0, nowhere}, h.End()},
		"halt":          {faulty{h, h.HaltLeaf(), nowhere}, h.End()},
		"last seal":     {faulty{h, 1<<bits - 1, nowhere}, h.End()},
		"a midpoint":    {faulty{h, nowhere, 256}, h.End()},
		"the end state": {faulty{h, nowhere, nowhere}, start},
	} {
		truth := &truth{constants: constants, inputs: h.Inputs(), history: c.history, claim: strategy.Claim(constants, 1, h), end: c.end}
		err := truth.rehearse(h.HaltLeaf(), 2)
		if _, unprovable := errors.AsType[*UnprovableError](err); unprovable != (name != "sound") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestHavingCaughtUpOnceIsNotReadinessForALaterGame(t *testing.T) {
	v := &Validator{Options: Options{Genesis: &genesis.Genesis{Constants: chain.Reference()}}}
	w := view{heard: time.Now(), state: new(machine.State), caughtUp: true}
	if err := v.readiness(w); err != nil {
		t.Errorf("between games: %v", err)
	}
	w.gameOpen = true
	if v.readiness(w) == nil {
		t.Error("it is ready in a game whose history it does not know")
	}
}
