package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// search visits every game that a few tiny histories allow. One adversary
// writes each block, from all the moves of all the histories, the true one too.
// It is bound only as a proposer is: a block that is not full must hold each
// move that the honest strategy has wanted for TicksPerMove ticks, or else costs
// a tick of the budget. So it is every attacker, censor and absence at once.
type search struct {
	tiny
	truth *story
	moves []chain.Move
	index map[chain.Name]int

	seen  map[string]bool
	stack []position
	found findings
}

// tiny is the constants of a search.
type tiny struct {
	bits, levels, lane int
	perMove, spare     uint64 // ticks for each honest move, and in the budgets
	overspend          uint64
	fullBlocksTick     bool
}

func (c tiny) constants() chain.Constants {
	return chain.Constants{TraceBits: c.bits, SplitLevels: c.levels}
}

func (c tiny) stall() uint64  { return c.constants().PathMoves()*c.perMove + c.spare }
func (c tiny) window() uint64 { return c.stall() + 1 }

// position is the state between two blocks.
type position struct {
	game         []byte
	made         uint64 // a bit for each move
	ticks, spent uint64
	waited       []byte // by move: ticks for which the strategy has wanted it
}

type findings struct {
	positions         int
	falseTotal, ticks uint64 // the worst
	broken            map[Rule]bool
}

// explore searches the games of the truth against lies, each given as a set of false leaves.
func explore(c tiny, lies ...uint) findings {
	s := &search{
		tiny: c, truth: blankStory(c.bits, []byte{1}),
		index: map[chain.Name]int{}, seen: map[string]bool{}, found: findings{broken: map[Rule]bool{}},
	}
	g := game.New(1, chain.StateRoot{}, c.bits, c.window())
	for _, leaves := range append([]uint{0}, lies...) {
		told := s.truth
		for at := range uint64(1) << c.bits {
			if leaves>>at&1 == 1 {
				told = told.fork(at, 1)
			}
		}
		s.listAll(told, g.Root(told.Span(0, c.bits)))
	}
	s.reach(g, position{waited: make([]byte, len(s.moves))})
	for len(s.stack) > 0 && !s.found.broken[TruthWins] {
		p := s.stack[len(s.stack)-1]
		s.stack = s.stack[:len(s.stack)-1]
		s.expand(p)
	}
	s.found.positions = len(s.seen)
	return s.found
}

func (s *search) list(move chain.Move) {
	if _, listed := s.index[chain.NameOf(move)]; !listed {
		s.index[chain.NameOf(move)], s.moves = len(s.moves), append(s.moves, move)
	}
}

// listAll lists a story's claim, and every split and proof that could follow it.
func (s *search) listAll(told *story, root chain.Node) {
	s.list(strategy.Claim(s.constants(), 1, told))
	for at := range uint64(1) << s.bits {
		for _, n := range strategy.Path(s.constants(), root, told, at) {
			move := strategy.Answer(s.constants(), n, told)
			if proof, ok := move.(chain.Prove); !ok || s.truth.judge(chain.StateRoot{}, n.Start, n.Base, n.Span, proof.Witness) == nil {
				s.list(move)
			}
		}
	}
	if len(s.moves) > 64 {
		panic("a position has one bit for each move")
	}
}

// expand tries every block that can follow a position. The order of a block's
// moves makes no difference, so each set of moves is tried in one legal order.
func (s *search) expand(p position) {
	var g game.Game
	if err := g.UnmarshalBinary(p.game); err != nil {
		panic(err)
	}
	wanted, tried := s.wanted(&g), map[uint64]bool{}
	var try func(block []chain.Move, made uint64)
	try = func(block []chain.Move, made uint64) {
		g.Begin()
		legal := !slices.ContainsFunc(block, func(move chain.Move) bool { return g.Play(move) != chain.OK })
		if legal {
			tried[made] = true
			s.endBlock(&g, p, made, wanted, len(block) == s.lane)
		}
		g.Rollback()
		for i := 0; legal && len(block) < s.lane && i < len(s.moves); i++ {
			if !tried[made|1<<i] {
				try(append(block, s.moves[i]), made|1<<i)
			}
		}
	}
	try(nil, p.made)
}

// wanted lists the moves on the honest validator's agenda.
func (s *search) wanted(g *game.Game) []int {
	var wanted []int
	for _, move := range strategy.Moves(s.constants(), g, s.truth) {
		wanted = append(wanted, s.index[chain.NameOf(move)])
	}
	return wanted
}

func (s *search) endBlock(g *game.Game, p position, made uint64, wanted []int, full bool) {
	next := position{made: made, ticks: p.ticks, spent: p.spent, waited: make([]byte, len(s.moves))}
	for _, i := range wanted {
		if made>>i&1 == 0 {
			next.waited[i] = p.waited[i]
			switch {
			case full:
			case uint64(next.waited[i])+1 < s.perMove:
				next.waited[i]++
			default:
				next.spent = p.spent + 1
			}
		}
	}
	if next.spent > s.spare+s.overspend {
		return
	}
	tick := !full || s.fullBlocksTick
	if g.EndBlock(tick); tick {
		next.ticks++
	}
	s.reach(g, next)
}

// reach audits a position, and keeps it for expanding if it is new.
func (s *search) reach(g *game.Game, p position) {
	key := s.key(g, p)
	if s.seen[key] {
		return
	}
	s.seen[key] = true
	f, span, claims := &s.found, s.truth.Span(0, s.bits), g.Claims()
	winner, decided := g.Winner()
	for _, claim := range claims {
		if claim.Span != span {
			f.falseTotal = max(f.falseTotal, claim.Total)
		}
		f.note(NeverRefuted, claim.Span == span && claim.Refuted)
	}
	f.ticks = max(f.ticks, p.ticks)
	late := p.ticks > s.window()+s.stall()
	f.note(TruthWins, decided && claims[winner].Span != span)
	f.note(FalseTotal, f.falseTotal > s.stall())
	f.note(TickBound, late)
	f.note(MoveBound, len(claims) > 0 && uint64(bits.OnesCount64(p.made)) > moveBound(s.constants(), len(claims)))
	if !decided && !late {
		p.game, _ = g.AppendBinary(nil)
		s.stack = append(s.stack, p)
	}
}

func (f *findings) note(rule Rule, broken bool) {
	if broken {
		f.broken[rule] = true
	}
}

// key is the same for positions that differ only in the order of their nodes.
// That decides ties and nothing else, and a tie would be a FalseTotal.
func (s *search) key(g *game.Game, p position) string {
	key := binary.LittleEndian.AppendUint64(nil, p.made)
	key = append(append(key, byte(p.ticks), byte(p.spent), byte(g.Ticks())), p.waited...)
	for height := range s.bits + 1 {
		nodes := slices.SortedFunc(g.Nodes(height), func(a, b game.Info) int {
			return cmp.Or(cmp.Compare(a.Start, b.Start), bytes.Compare(a.Base[:], b.Base[:]), bytes.Compare(a.Span[:], b.Span[:]))
		})
		for _, n := range nodes {
			key = append(key, byte(n.Local))
		}
	}
	return string(key)
}

// lieSets lists every set of so many lies about a history of 2^bits leaves, each
// of which is true or false.
func lieSets(bits, lies int) [][]uint {
	if lies == 0 {
		return [][]uint{nil}
	}
	var sets [][]uint
	for _, set := range lieSets(bits, lies-1) {
		for lie := uint(1); lie < 1<<(1<<bits); lie++ {
			if len(set) == 0 || lie > set[len(set)-1] {
				sets = append(sets, append(slices.Clone(set), lie))
			}
		}
	}
	return sets
}

func TestEverySmallGameBreaksNoRule(t *testing.T) {
	for _, c := range []struct {
		tiny
		lies  int
		long  bool
		oneIn int // of the sets of lies
	}{
		{tiny{bits: 1, levels: 1, lane: 2, perMove: 2, spare: 1}, 2, false, 1},
		{tiny{bits: 1, levels: 1, lane: 3, perMove: 1, spare: 1}, 3, false, 1},
		{tiny{bits: 2, levels: 1, lane: 3, perMove: 1, spare: 1}, 1, false, 1},
		{tiny{bits: 2, levels: 1, lane: 4, perMove: 2, spare: 2}, 1, false, 1},
		{tiny{bits: 2, levels: 2, lane: 2, perMove: 1, spare: 1}, 2, false, 1},
		{tiny{bits: 3, levels: 2, lane: 3, perMove: 1, spare: 1}, 1, false, 1},
		{tiny{bits: 3, levels: 1, lane: 3, perMove: 1, spare: 1}, 1, false, 31}, // a split below a split
		{tiny{bits: 4, levels: 2, lane: 3, perMove: 1, spare: 1}, 1, false, 1021},
		{tiny{bits: 2, levels: 1, lane: 2, perMove: 1, spare: 1}, 2, true, 1},
		{tiny{bits: 3, levels: 1, lane: 4, perMove: 2, spare: 2}, 1, true, 127},
		{tiny{bits: 2, levels: 2, lane: 2, perMove: 1, spare: 1}, 3, true, 8},
		{tiny{bits: 3, levels: 2, lane: 2, perMove: 1, spare: 1}, 2, true, 509},
	} {
		if c.long && !needs.Long() {
			continue
		}
		for i, lies := range lieSets(c.bits, c.lies) {
			if i%c.oneIn != 0 {
				continue
			}
			t.Run(fmt.Sprint(c.tiny, lies), func(t *testing.T) {
				t.Parallel()
				f := explore(c.tiny, lies...)
				t.Logf("%d positions; false total %d of %d; %d ticks of %d", f.positions, f.falseTotal, c.stall(), f.ticks, c.window()+c.stall())
				if len(f.broken) > 0 {
					t.Errorf("broken: %v", f.broken)
				}
			})
		}
	}
}

func TestTheSearchFindsAWinningLieWith(t *testing.T) {
	for name, c := range map[string]tiny{
		"an overspent budget":   {bits: 2, levels: 1, lane: 3, perMove: 1, spare: 1, overspend: 3},
		"wide splits overspent": {bits: 3, levels: 2, lane: 3, perMove: 1, spare: 1, overspend: 3},
		"full blocks that tick": {bits: 2, levels: 1, lane: 1, perMove: 1, spare: 1, fullBlocksTick: true},
	} {
		t.Run(name, func(t *testing.T) {
			if f := explore(c, 0b0001, 0b0101); !f.broken[TruthWins] {
				t.Errorf("no lie won in %d positions", f.positions)
			}
		})
	}
}
