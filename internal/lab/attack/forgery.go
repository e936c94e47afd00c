package attack

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// scratchRegister is where a forger hides what makes a leaf or a state unique.
const scratchRegister = 5

// sketch is what makes one false claim different from all others.
type sketch struct {
	kind Kind
	at   uint64 // its first false leaf
	// Claims that go wrong at the same step may even agree on that leaf. Those
	// are told apart by a second one, whose position is set by draw.
	leafSalt uint64
	repeat   bool
	salt     uint64 // unique in the epoch
	draw     uint64 // random

	nest   *nest // nil unless it shares forged frames with other claims
	inNest int   // its number among those
}

// forgery is a false history. It is the true one up to a false leaf, and then
// the true one again, an idle tail or its nest's history, but for a few leaves.
// It implements strategy.History, and is safe for concurrent use.
type forgery struct {
	truth *truth
	sketch
	leaves map[uint64]chain.Span
	tail   *tail   // nil if the true leaves go on
	ending *ending // nil if the end is true, or is no state at all

	span      chain.Span
	spans     map[position]chain.Span // those with a false leaf in them, and their halves
	trueSpans []chain.Span            // those that hold the leaf `at`, by height
}

type position struct {
	start  uint64
	height int
}

func (p position) holds(at uint64) bool { return at>>p.height == p.start>>p.height }

func positionOf(n chain.Node) position { return position{n.Start, n.Height} }

// forge takes a few hundred hashes, and a replay of the stretch around the lie.
func forge(t *truth, s sketch) *forgery {
	last, wrong := t.lastLeaf(), t.wrong[s.kind]
	switch {
	case wrong != nil && wrong.Span(0, t.bits) != t.span:
		s.at = t.parting(wrong)
	case s.kind.atSwitch():
		s.kind, wrong = Steal, nil // In this epoch no other guest gives another history.
	case s.nest != nil && s.kind == OutboxOnly:
		s.kind = Steal // a nest's claims agree up to their forks, so they keep only the end of their kind
	case s.nest != nil && (s.kind == WrongLength || s.kind == Garbage):
		s.kind = HistoryOnly
	case s.kind == OutboxOnly, s.kind == WrongLength && s.at == last:
		s.kind, s.at = OutboxOnly, last
	case s.kind == HistoryOnly:
		s.at = min(s.at, last-1)
	}
	if s.at+1 >= last {
		s.leafSalt, s.repeat = s.salt, false // there is no room for a second leaf
	}
	f := &forgery{truth: t, sketch: s}
	if s.nest != nil {
		f.leaves = s.nest.ownLeaves(s.inNest)
	} else if wrong != nil {
		f.leaves = map[uint64]chain.Span{s.at: wrong.Span(s.at, 0)}
	} else {
		f.leaves = map[uint64]chain.Span{s.at: altered(s.at, t.Span(s.at, 0), s.leafSalt)}
	}
	f.tell()
	if f.ending != nil {
		f.leaves[last] = f.ending.root().Seal()
	}
	if s.repeat {
		second := s.at + 1 + s.draw%(last-s.at-1)
		f.leaves[second] = altered(second, f.underlay(position{second, 0}), s.salt)
	}
	f.buildSpans()
	for height := range t.bits + 1 {
		f.trueSpans = append(f.trueSpans, t.Span(s.at>>height<<height, height))
	}
	return f
}

// tell gives the forgery the ending or the tail of its kind.
func (f *forgery) tell() {
	t := f.truth
	rewrite := func(change func(*chain.Record)) { f.ending = t.ending(f.draw, f.salt, change) }
	switch f.kind {
	case Steal, OutboxOnly:
		rewrite(func(r *chain.Record) { *r = chain.Record{Status: abi.Accepted, To: t.thief, Amount: t.held/2 + 1} })
	case Omit:
		rewrite(func(r *chain.Record) { r.Status = abi.Overdraft })
	case Redirect:
		rewrite(func(r *chain.Record) { r.To = t.thief })
	case WrongAsset:
		rewrite(func(r *chain.Record) { r.To = t.inOtherAsset(r.To) })
	case WrongInput:
		rewrite(func(r *chain.Record) { r.Amount ^= 1 })
	case WrongLength:
		f.haltWrongly()
	case Garbage:
		noise := trace.Effect{PC: uint32(f.draw), Word: scratchRegister, Value: f.leafSalt}
		f.tail = newTail(t.bits, noise, altered(t.lastLeaf(), chain.Span{}, f.salt))
	case HistoryOnly, OldGuest, NewGuest, OldScratch:
	}
}

// haltWrongly stops a running machine where its frame began, or moves a halted
// one past the instruction that stopped it.
func (f *forgery) haltWrongly() {
	t := f.truth
	idle, seal := trace.Effect{PC: t.pcAt(f.at)}, t.sealBefore(f.at)
	if f.at >= t.HaltLeaf() {
		idle.PC += 4
		f.ending = t.ending(0, f.salt, func(*chain.Record) {})
		seal = f.ending.root().Seal()
	}
	f.tail = newTail(t.bits, idle, seal)
	leaf := f.tail.span(position{f.at, 0})
	if leaf != t.Span(f.at, 0) && f.at+1 < t.lastLeaf() {
		f.leaves[f.at] = leaf
	}
}

// altered is a leaf that is well formed, and differs from the given one in a
// way that is unique to the salt.
func altered(at uint64, leaf chain.Span, salt uint64) chain.Span {
	if trace.IsSeal(at) {
		var other merkle.Hash
		binary.LittleEndian.PutUint64(other[:], salt)
		return chain.Span(merkle.Pair(merkle.Hash(leaf), other))
	}
	effect, _ := trace.ParseEffect(leaf)
	if effect.Word == trace.NoWord {
		effect.Word = scratchRegister
	}
	effect.Value += salt + 1
	other := effect.Leaf()
	if salt%2 == 0 {
		copy(other[trace.EffectSize:], leaf[trace.EffectSize:]) // Half of the lies keep the mark of a streamed frame.
	}
	return other
}

// buildSpans follows the last change to the forgery's leaves.
func (f *forgery) buildSpans() {
	f.spans = map[position]chain.Span{}
	f.span = f.build(position{0, f.truth.bits}, slices.Collect(maps.Keys(f.leaves)))
}

// build works out and keeps the span at p, given where the false leaves are.
func (f *forgery) build(p position, forged []uint64) (span chain.Span) {
	switch {
	case !slices.ContainsFunc(forged, p.holds):
		span = f.underlay(p)
	case p.height == 0:
		span = f.leaves[p.start]
	default:
		f.build(position{p.start, p.height - 1}, forged)
		f.build(position{p.start + 1<<(p.height-1), p.height - 1}, forged)
		span, _ = trace.Spans(f.Span).Join(p.start, p.height) // A forger's leaves are all well formed.
	}
	f.spans[p] = span
	return span
}

// underlay is a span with none of the forgery's own leaves in it.
func (f *forgery) underlay(p position) chain.Span {
	switch {
	case f.truth.wrong[f.kind] != nil:
		return f.truth.wrong[f.kind].Span(p.start, p.height)
	case f.nest != nil:
		return f.nest.shared().Span(p.start, p.height)
	case f.tail != nil && p.start > f.at:
		return f.tail.span(p)
	}
	return f.truth.Span(p.start, p.height)
}

// Span implements strategy.History.
func (f *forgery) Span(start uint64, height int) chain.Span {
	if span, ok := f.spans[position{start, height}]; ok {
		return span
	}
	return f.underlay(position{start, height})
}

// Witness implements strategy.History. It convinces the judge only of the leaves
// before the first false one, and of the seals of forged frames.
func (f *forgery) Witness(at uint64) []byte {
	if f.nest != nil && slices.Contains(f.nest.forks, at) {
		return f.nest.frame.witness(f, at)
	}
	return f.truth.Witness(at)
}

// onPath picks the half that holds the first false leaf.
func (f *forgery) onPath(left, right chain.Node) chain.Node {
	if f.at < right.Start {
		return left
	}
	return right
}

// trueRival is the true node that answers the same question as n, which must
// hold the first false leaf.
func (f *forgery) trueRival(n chain.Node) chain.Node {
	n.Span = f.trueSpans[n.Height]
	return n
}

// payPage is the move that pays a page once the forgery is confirmed. It reports
// false if the forgery ends in no state that has pages to show.
func (f *forgery) payPage(number uint32) (chain.PayPage, bool) {
	page := f.truth.payPage(number)
	if wrong := f.truth.wrong[f.kind]; wrong != nil {
		*page.Page, page.Path = wrong.End().Page(number)
	}
	if f.ending != nil {
		return f.ending.payPage(page), true
	}
	return page, f.tail == nil
}

// tail is a history in which every frame is one effect over and over, and a seal.
type tail struct {
	effect, seal chain.Span
	frames       []chain.Span // the spans of 2^i frames
}

func newTail(bits int, effect trace.Effect, seal chain.Span) *tail {
	t := &tail{effect: effect.Leaf(), seal: seal}
	for height := trace.FrameBits; height <= bits; height++ {
		t.frames = append(t.frames, join(position{0, height}, t.span))
	}
	return t
}

func (t *tail) span(p position) chain.Span {
	switch {
	case p.height >= trace.FrameBits:
		return t.frames[p.height-trace.FrameBits]
	case p.height > 0:
		return join(p, t.span)
	case trace.IsSeal(p.start):
		return t.seal
	}
	return t.effect
}

// join is the span at p, given a way to find its halves. A forger's leaves are
// all well formed, so they always join.
func join(p position, span func(position) chain.Span) chain.Span {
	half := p.height - 1
	joined, _ := trace.Join(p.start, p.height, span(position{p.start, half}), span(position{p.start + 1<<half, half}))
	return joined
}
