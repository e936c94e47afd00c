package explorer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
)

// maxRivals is how many rivals a close-up shows.
const maxRivals = 5

// closeup is one bisection of the tree: some rivals, and their halves.
type closeup struct {
	Start  uint64 `json:"start"`
	Height int    `json:"height"`
	All    int    `json:"all"` // rivals, shown or not
	// Replaying says that this is how the game stood at some time in the past.
	Replaying bool `json:"replaying"`

	Rivals []rival   `json:"rivals"`
	Halves [2][]half `json:"halves"` // left and right
	Step   *step     `json:"step"`   // if the leaf that was asked about is proved
}

type rival struct {
	State  string `json:"state"`
	Halves []int  `json:"halves"` // its places in the two lists, if it is bisected
}

type half struct {
	State  string `json:"state"`
	Timer  uint64 `json:"timer"`
	Shared int    `json:"shared"` // by how many other rivals, shown or not
	node   chain.Node
}

// step is a proved leaf, in words.
type step struct {
	At          uint64   `json:"at"`
	Instruction string   `json:"instruction"` // empty for a seal
	PC          string   `json:"pc"`
	Did         string   `json:"did"`
	Said        []string `json:"said"` // by at most maxRivals of its rivals
}

// closeup looks at the nodes of a height that hold the leaf at a position.
func (m *mirror) closeup(at uint64, height int) closeup {
	c := closeup{Start: at >> height << height, Height: height, Replaying: m.replaying(), Rivals: []rival{}, Halves: [2][]half{{}, {}}, Step: m.step(at)}
	rivals := m.rivalsAt(c.Start, height)
	c.All = len(rivals)
	for _, n := range sample(rivals) {
		r := rival{State: state(n)}
		if n.Bisected {
			left, right := n.Children()
			r.Halves = []int{m.place(&c.Halves[0], left), m.place(&c.Halves[1], right)}
		}
		c.Rivals = append(c.Rivals, r)
	}
	// Only left halves merge: rivals with the same base and span on the right would be one node.
	parents := map[chain.Span]int{}
	for _, n := range rivals {
		if n.Bisected {
			parents[n.Left]++
		}
	}
	for i, left := range c.Halves[0] {
		c.Halves[0][i].Shared = parents[left.node.Span] - 1
	}
	return c
}

// sample picks the rivals to show: the first, then those that merge with it as
// far as they leave room for two that do not.
func sample(rivals []game.Info) []game.Info {
	var merged, apart []game.Info
	for _, n := range rivals {
		if n.Left == rivals[0].Left {
			merged = append(merged, n)
		} else {
			apart = append(apart, n)
		}
	}
	shown := append(merged[:min(len(merged), maxRivals-min(len(apart), 2))], apart...)
	return shown[:min(len(shown), maxRivals)]
}

// place finds a node in a list of halves, to which it adds it if need be.
func (m *mirror) place(halves *[]half, n chain.Node) int {
	i := slices.IndexFunc(*halves, func(h half) bool { return h.node == n })
	if i < 0 {
		info, _ := m.game.Info(n)
		i, *halves = len(*halves), append(*halves, half{State: state(info), Timer: min(info.Local, m.constants.Window), node: n})
	}
	return i
}

// rivalsAt lists the nodes over a stretch, those that are not refuted first.
// Where earlier lies have left it several bases, it takes the most contested.
func (m *mirror) rivalsAt(start uint64, height int) []game.Info {
	var most []game.Info
	byBase := map[chain.Base][]game.Info{}
	for n := range m.game.Nodes(height) {
		if n.Start != start {
			continue
		}
		byBase[n.Base] = append(byBase[n.Base], n)
		if len(byBase[n.Base]) > len(most) {
			most = byBase[n.Base]
		}
	}
	rank := func(n game.Info) int {
		return slices.Index([]string{"proved", "unrivaled", "bisected", "due", "refuted"}, state(n))
	}
	slices.SortStableFunc(most, func(a, b game.Info) int { return cmp.Compare(rank(a), rank(b)) })
	return most
}

func state(n game.Info) string {
	switch {
	case n.Refuted:
		return "refuted"
	case n.Proved:
		return "proved"
	case n.Bisected:
		return "bisected"
	case n.Rivaled:
		return "due"
	}
	return "unrivaled"
}

// step describes the first leaf that was made at a position and is proved.
func (m *mirror) step(at uint64) *step {
	for n := range m.game.Nodes(0) {
		if n.Start != at || !n.Proved {
			continue
		}
		s := &step{At: at, Did: leaf(at, n.Span)}
		if ran := m.proofs[n.Node]; !trace.IsSeal(at) {
			s.Instruction, s.PC = disasm.Instruction(ran.pc, ran.word), fmt.Sprintf("%#x", ran.pc)
		}
		for lie := range m.game.Rivals(n.Node) {
			s.Said = append(s.Said, leaf(at, lie.Span))
			if len(s.Said) == maxRivals {
				break
			}
		}
		return s
	}
	return nil
}

// leaf puts a leaf into words. A seal is given whole, since a false one may
// differ from the true one in a single digit.
func leaf(at uint64, h chain.Span) string {
	if trace.IsSeal(at) {
		return "root = " + h.String()
	}
	if effect, ok := trace.ParseEffect(h); ok {
		return disasm.Effect(effect)
	}
	return "something that no step can do: " + h.String()
}
