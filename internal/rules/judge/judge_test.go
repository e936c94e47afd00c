package judge_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// accumulate adds the inbox's first word to the first word of data, for ever.
func accumulate(t testing.TB) *judgetest.Epoch {
	state, p, err := machine.Load(image([]uint32{
		lui(1, abi.Inbox), lui(2, dataStart),
		load(double, 3, 1, 0), load(double, 4, 2, 0), typeR(0x33, 0, 0, 4, 4, 3), store(double, 4, 2, 0), jal(0, -16),
	}, make([]byte, 8)))
	if err != nil {
		t.Fatal(err)
	}
	return judgetest.Run(t, state, p, 9, []merkle.Hash{{7}})
}

// Some leaves of accumulate, most of them in its fourth frame.
const (
	firstLeaf     = 0
	inboxLoadLeaf = 200
	loadLeaf      = 201
	storeLeaf     = 203
	sealLeaf      = 255
)

func TestAHistoryThatNeverHaltsIsProvedToItsLastLeaf(t *testing.T) {
	e := accumulate(t)
	e.ProveAll(t)
	if e.Span(511, 0) != e.End().Root().Seal() {
		t.Error("the last leaf is not the end state")
	}
}

func TestASecondEpochStartsAtTheEntryWithTheOldRegistersAndMemory(t *testing.T) {
	first := run(t, image([]uint32{
		addi(1, 1, 1), load(double, 3, 2, -8), addi(3, 3, 10), store(double, 3, 2, -8), ebreak,
	}, nil), 8)
	second := judgetest.Run(t, first.End(), first.EpochInputs.Program, 8, nil)
	if got, want := effectAt(second, 0), (trace.Effect{PC: codeStart + 4, Word: 1, Value: 2}); got != want {
		t.Errorf("the first step is %+v, want %+v", got, want)
	}
	if got := effectAt(second, 3).Value; got != 20 {
		t.Errorf("stored %d, want 20", got)
	}
	second.ProveAll(t)
}

func TestHaltedFramesAreProvedAtEveryHeightOfAFullHistory(t *testing.T) {
	e := run(t, image([]uint32{addi(1, 0, 1), ebreak}, nil), 32)
	for height := range 32 {
		for _, at := range []uint64{1<<height - 1, 1 << height, 1<<height + 63, 1<<32 - 1<<height} {
			e.ProveLeaf(t, at)
		}
	}
}

// A frame that does nothing but store, to chunks as far apart as 31 registers allow.
func TestASealOfScatteredStoresIsProved(t *testing.T) {
	code := slices.Repeat([]uint32{nop}, trace.FrameSteps)
	for i := range uint32(31) {
		code[i] = lui(i+1, (i+1)<<23)
	}
	for i := range trace.FrameSteps {
		code = append(code, store(double, 1, uint32(i%31+1), []int{0, -8, 2040}[i/31]))
	}
	e := run(t, image(code, nil), 8)
	w, err := trace.ParseWitness(127, e.Witness(127))
	if err != nil || len(w.Memory.Chunks) != trace.FrameSteps {
		t.Fatalf("the seal does not show a chunk for each step: %v", err)
	}
	e.ProveAll(t)
}

// No witness is larger than that of a seal with the longest path, whose frame
// wrote to chunks that share as little of the tree as 63 chunks can.
func TestTheLargestWitnessIsAcceptedAndFitsAMove(t *testing.T) {
	const frame, at = 1 << 31, 1<<31 + trace.FrameSteps
	e := run(t, image([]uint32{ebreak}, nil), 32)
	e.ProveLeaf(t, at)

	// No program can store so widely in one frame, so the frame is made up,
	// and follows a history in which the machine stood still.
	var state machine.State
	zeros := func(height int, _ uint64) merkle.Hash { return merkle.Zero(height) }
	src := trace.Source{Span: e.Span, Memory: zeros, Inbox: zeros}
	for i := range uint64(trace.FrameSteps) {
		address := (i + 1) * abi.MemoryEnd / trace.FrameLeaves
		src.Effects = append(src.Effects, trace.Effect{Word: trace.Word(address / 8), Value: 1})
		state.Write(address, []byte{1})
	}
	w := trace.NewWitness(e.EpochInputs, at, src)
	span, _ := trace.SpanEndingWith(0, new(machine.State).Root(), w.Path)
	base, start := trace.RightBase(e.EpochInputs.Start.Base(), span), uint64(frame)
	for height := trace.FrameBits - 1; height >= 0; height-- {
		base = trace.RightBase(base, spanOf(start, height, src.Effects[start-frame:]))
		start += 1 << height
	}
	witness := w.Bytes()
	if err := judge.Check(e.EpochInputs, at, base, state.Root().Seal(), witness); err != nil {
		t.Error(err)
	}
	if len(witness) != trace.MaxWitnessSize || len(witness) > chain.MaxProofSize-1024 {
		t.Errorf("the largest witness has %d bytes; trace.MaxWitnessSize is %d", len(witness), trace.MaxWitnessSize)
	}
}

func spanOf(start uint64, height int, effects []trace.Effect) trace.Span {
	if height == 0 {
		return effects[0].Leaf()
	}
	half := uint64(1) << (height - 1)
	span, _ := trace.Join(start, height, spanOf(start, height-1, effects), spanOf(start+half, height-1, effects[half:]))
	return span
}

func TestBadWitnessesAreRefused(t *testing.T) {
	type witness = trace.Witness
	e := accumulate(t)
	parse := func(at uint64) *witness {
		w, err := trace.ParseWitness(at, e.Witness(at))
		if err != nil {
			t.Fatal(err)
		}
		return w
	}
	for name, c := range map[string]struct {
		at    uint64
		spoil func(w *witness)
		want  error
	}{
		"false register at the start":       {firstLeaf, func(w *witness) { w.Registers[1]++ }, judge.ErrBase},
		"false pc at the start":             {firstLeaf, func(w *witness) { w.Registers[0] += 4 }, judge.ErrBase},
		"false register in the first frame": {5, func(w *witness) { w.Registers[9]++ }, judge.ErrBase},
		"inbox padded with a sibling":       {loadLeaf, func(w *witness) { w.Inbox.Siblings = append(w.Inbox.Siblings, merkle.Hash{}) }, judge.ErrInbox},
		"false register":                    {storeLeaf, func(w *witness) { w.Registers[2] += 8 }, judge.ErrBase},
		"false instruction":                 {storeLeaf, func(w *witness) { w.Memory.Chunks[0][22] ^= 0x10 }, judge.ErrBase},
		"false word of memory":              {loadLeaf, func(w *witness) { w.Memory.Chunks[1][0]++ }, judge.ErrBase},
		"false neighbour under a seal":      {sealLeaf, func(w *witness) { w.Memory.Chunks[0][31]++ }, judge.ErrBase},
		"false sibling under a seal":        {sealLeaf, func(w *witness) { w.Memory.Siblings[0][0]++ }, judge.ErrBase},
		"false earlier leaf":                {storeLeaf, func(w *witness) { w.Effects[10].Value++ }, judge.ErrBase},
		"earlier leaves out of order":       {storeLeaf, func(w *witness) { w.Effects[0], w.Effects[5] = w.Effects[5], w.Effects[0] }, judge.ErrBase},
		"earlier store left out":            {loadLeaf, func(w *witness) { w.Effects[6] = trace.Effect{PC: w.Effects[6].PC} }, judge.ErrBase},
		"false path":                        {storeLeaf, func(w *witness) { w.Path[3][0]++ }, judge.ErrBase},
		"false outer base":                  {storeLeaf, func(w *witness) { w.Base[0]++ }, judge.ErrBase},
		"sibling missing":                   {loadLeaf, func(w *witness) { w.Memory.Siblings = w.Memory.Siblings[1:] }, judge.ErrBase},
		"padded with a sibling":             {loadLeaf, func(w *witness) { w.Memory.Siblings = append(w.Memory.Siblings, merkle.Hash{}) }, judge.ErrBase},
		"an older seal":                     {sealLeaf, func(w *witness) { *w = *parse(sealLeaf - 128) }, judge.ErrBase},
		"false message":                     {inboxLoadLeaf, func(w *witness) { w.Inbox.Chunks[0][0]++ }, judge.ErrInbox},
		"another message":                   {inboxLoadLeaf, func(w *witness) { w.Inbox.Indexes[0]++ }, judge.ErrChunks},
		"message hidden":                    {inboxLoadLeaf, func(w *witness) { w.Inbox = parse(loadLeaf).Inbox }, judge.ErrChunks},
		"padded with a message":             {loadLeaf, func(w *witness) { w.Inbox = parse(inboxLoadLeaf).Inbox }, judge.ErrChunks},
		"data hidden":                       {loadLeaf, func(w *witness) { w.Memory = parse(inboxLoadLeaf).Memory }, judge.ErrChunks},
		"instruction hidden":                {loadLeaf, func(w *witness) { w.Memory = parse(sealLeaf).Memory }, judge.ErrChunks},
		"padded with a chunk":               {sealLeaf, func(w *witness) { w.Memory = parse(loadLeaf).Memory }, judge.ErrChunks},
		"store hidden from a seal":          {sealLeaf, func(w *witness) { w.Memory = parse(inboxLoadLeaf).Memory }, judge.ErrChunks},
		"path too short":                    {storeLeaf, func(w *witness) { w.Path = w.Path[1:] }, judge.ErrEncoding},
		"one leaf too few":                  {storeLeaf, func(w *witness) { w.Effects = w.Effects[1:] }, judge.ErrEncoding},
		"write to no such word":             {storeLeaf, func(w *witness) { w.Effects[0].Word = 32 }, judge.ErrEncoding},
		"value without a write":             {storeLeaf, func(w *witness) { w.Effects[0].Word = trace.NoWord }, judge.ErrEncoding},
	} {
		w := parse(c.at)
		c.spoil(w)
		if err := judge.Check(e.EpochInputs, c.at, e.Base(c.at), e.Span(c.at, 0), w.Bytes()); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestNoByteOfAWitnessCanChange(t *testing.T) {
	e := accumulate(t)
	for _, at := range []uint64{firstLeaf, 5, 63, 64, inboxLoadLeaf, storeLeaf, sealLeaf} {
		base, leaf, witness := e.Base(at), e.Span(at, 0), e.Witness(at)
		for i := range witness {
			altered := bytes.Clone(witness)
			altered[i] ^= 1 << (i % 7)
			if judge.Check(e.EpochInputs, at, base, leaf, altered) == nil {
				t.Errorf("leaf %d: accepted with byte %d altered", at, i)
			}
			if err := judge.Check(e.EpochInputs, at, base, leaf, witness[:i]); !errors.Is(err, judge.ErrEncoding) {
				t.Errorf("leaf %d, cut to %d bytes: got %v", at, i, err)
			}
		}
		if err := judge.Check(e.EpochInputs, at, base, leaf, append(witness, 0)); !errors.Is(err, judge.ErrEncoding) {
			t.Errorf("leaf %d, padded: got %v", at, err)
		}
	}
}

func TestAProofHoldsOnlyInItsOwnContext(t *testing.T) {
	e := accumulate(t)
	for name, c := range map[string]struct {
		spoil func(ctx *trace.EpochInputs)
		want  error
	}{
		"another start state": {func(ctx *trace.EpochInputs) { ctx.Start[0]++ }, judge.ErrBase},
		"another inbox":       {func(ctx *trace.EpochInputs) { ctx.Inbox[0]++ }, judge.ErrInbox},
		"another entry point": {func(ctx *trace.EpochInputs) { ctx.Program.Entry += 4 }, judge.ErrLeaf},
	} {
		ctx := e.EpochInputs
		c.spoil(&ctx)
		if err := judge.Check(ctx, 0, e.Base(0), e.Span(0, 0), e.Witness(0)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	const at = storeLeaf
	if err := judge.Check(e.EpochInputs, at+1<<e.EpochInputs.Bits, e.Base(at), e.Span(at, 0), e.Witness(at)); !errors.Is(err, judge.ErrPosition) {
		t.Errorf("past the history's end: got %v", err)
	}
}

// FuzzCheck looks for a panic, or for a second witness or leaf under a true
// base. Describe checks no hash, so it stands for the judge under a false base,
// where a liar can make the hashes fit anything.
func FuzzCheck(f *testing.F) {
	e := accumulate(f)
	for _, at := range []uint16{firstLeaf, 5, 63, 64, inboxLoadLeaf, loadLeaf, storeLeaf, sealLeaf} {
		f.Add(at, e.Witness(uint64(at)))
	}
	f.Fuzz(func(t *testing.T, position uint16, witness []byte) {
		at := uint64(position) % (1 << e.EpochInputs.Bits)
		if w, err := trace.ParseWitness(at, witness); err == nil && !bytes.Equal(w.Bytes(), witness) {
			t.Fatal("a witness has two encodings")
		}
		d, _ := judge.Describe(e.EpochInputs.Program, at, witness)
		accepted := judge.Check(e.EpochInputs, at, e.Base(at), d.Leaf, witness) == nil
		if genuine := d.Leaf == e.Span(at, 0) && bytes.Equal(witness, e.Witness(at)); accepted != genuine {
			t.Fatalf("accepted is %v, but genuine is %v", accepted, genuine)
		}
	})
}
