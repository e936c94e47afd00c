package validator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/history"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
)

// TestAgendaSendsAgainOnlyWhatWasLost follows one page through each fate.
func TestAgendaSendsAgainOnlyWhatWasLost(t *testing.T) {
	const early, late = 2 * time.Second, 100 * time.Millisecond // before the block
	pages := []chain.Move{chain.PayPage{Epoch: 1, Page: new(chain.Page)}}
	left := time.Unix(0, 0)
	block := func(a *flights) { a.plan(pages) }
	tick := func(after time.Duration) func(*flights, *flight) {
		return func(a *flights, _ *flight) { block(a); a.tick(left.Add(after)) }
	}
	full := func(a *flights, _ *flight) { block(a) }
	answer := func(r chain.Reason) func(*flights, *flight) {
		return func(a *flights, f *flight) { a.land(f, []chain.Receipt{{Reason: r}}) }
	}
	type script []func(*flights, *flight)
	for name, c := range map[string]struct {
		script script
		again  bool
	}{
		"a full block passes":                 {script{full, full}, false},
		"a tick passes":                       {script{tick(early)}, true},
		"a tick passes just after it left":    {script{tick(late)}, false},
		"and then another":                    {script{tick(late), tick(early)}, true},
		"applied in a block yet to be seen":   {script{answer(chain.OK), tick(early)}, false},
		"made by another, yet to be seen":     {script{answer(chain.Duplicate), tick(early)}, false},
		"refused at once":                     {script{answer(chain.Busy)}, false},
		"refused at once, and a block passes": {script{answer(chain.Busy), full}, true},
		"refused by a block already seen":     {script{full, answer(chain.Busy)}, true},
		"missed, and then refused":            {script{tick(early), answer(chain.Busy)}, true},
		"paid by another while it was lost": {script{func(a *flights, _ *flight) {
			a.plan(nil)
			a.tick(left.Add(early))
		}}, false},
	} {
		a := &flights{blockTime: 2 * time.Second}
		block(a)
		f, _ := a.launch(left)
		for _, step := range c.script {
			step(a, f)
		}
		if next, again := a.launch(left); again != c.again || again && len(next.errands) != 1 {
			t.Errorf("%s: sent again: %v, want %v and once", name, again, c.again)
		}
	}
}

func TestEveryFlightFitsAnEnvelope(t *testing.T) {
	pages := make([]chain.Move, 5000)
	for i := range pages {
		pages[i] = chain.PayPage{Number: uint32(i), Page: new(chain.Page)}
	}
	a, sent := &flights{blockTime: 2 * time.Second}, 0
	a.plan(pages)
	for f, ok := a.launch(time.Time{}); ok; f, ok = a.launch(time.Time{}) {
		if _, reason := chain.DecodeEnvelope(chain.Envelope{Moves: f.moves()}.Encode()); reason != chain.OK {
			t.Fatal(reason)
		}
		sent += len(f.errands)
	}
	if want := len(pages); sent != want {
		t.Fatalf("sent %d pages, want %d", sent, want)
	}
}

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

func (f faulty) Span(start uint64, height int) chain.Hash {
	if start == f.spanAt && height == 8 {
		return chain.Hash{1}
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
		truth := &truth{constants: constants, context: h.Context(), history: c.history, claim: strategy.Claim(constants, 1, h), end: c.end}
		err := truth.rehearse(h.HaltLeaf(), 2)
		if _, unprovable := errors.AsType[*UnprovableError](err); unprovable != (name != "sound") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
