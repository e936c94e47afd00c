package explorer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Game is an epoch's game as people are shown it.
type Game struct {
	Epoch    uint64  `json:"epoch"`
	Height   uint64  `json:"height"`
	Replayed float64 `json:"replayed"` // below 1, this is how the game stood at some time in the past
	Decided  bool    `json:"decided"`

	Headline string `json:"headline"`
	Story    string `json:"story"`

	TraceBits int `json:"trace_bits"`
	// MoveHeights are the heights at which rivals must move: the claim's, each
	// split's, and 0 for the proof. In between, the ledger bisects by itself.
	MoveHeights []int  `json:"move_heights"`
	Window      uint64 `json:"window"`
	Ticks       uint64 `json:"ticks"`

	Claims []Claim `json:"claims"` // the winner, then those that stand, then the refuted; the highest total first
	Rifts  []Rift  `json:"marks"`  // from left to right

	Nodes      int `json:"nodes"`
	Splits     int `json:"splits"`
	Bisections int `json:"bisections"`
	Merges     int `json:"merges"` // how often a bisection named a half that was there already
	Proofs     int `json:"proofs"`

	Blocks     []Traffic `json:"blocks"` // the last is at Height
	FullBlocks int       `json:"full_blocks"`
	BlockMoves uint64    `json:"block_moves"`
	LaneMoves  uint64    `json:"lane_moves"`
}

// Claim is a claim and its timer.
type Claim struct {
	Number   int       `json:"number"` // in the order of their making, from 1
	Span     string    `json:"span"`   // its first digits
	Claimant chain.Key `json:"claimant"`
	Total    uint64    `json:"total"` // at most the window
	Fate     Fate      `json:"verdict"`
}

// Fate is what has become of a claim.
type Fate string

// A claim stands until it is refuted or the game is decided.
const (
	Confirmed Fate = "confirmed"
	Standing  Fate = "standing"
	Lost      Fate = "lost" // without being refuted
	Refuted   Fate = "refuted"
)

// Rift is a place where rivals disagree, so that one of them lies: the
// 2^Height leaves from Start, which is as far as they have narrowed it down.
type Rift struct {
	Start  uint64 `json:"start"`
	Height int    `json:"height"`
	Proved bool   `json:"proved"`
}

// Traffic counts a block's moves by lane.
type Traffic struct {
	Game  int  `json:"game"`
	Users int  `json:"users"`
	Full  bool `json:"full"` // It was no tick: its lane was full, or the leader withheld that.
}

func (m *mirror) describe() Game {
	c := m.constants
	g := Game{
		Epoch: m.epoch, Height: m.height, Replayed: m.share(), Decided: m.decided(),
		TraceBits: c.TraceBits, MoveHeights: moveHeights(c), Window: c.Window, Ticks: m.game.Ticks(), Claims: m.claims(), Rifts: m.rifts(),
		Nodes: m.game.Len(), Splits: m.splits, Bisections: m.bisections, Proofs: len(m.proofs),
		Merges: len(m.claimants) + 2*m.bisections - m.game.Len(),
		Blocks: append([]Traffic{}, m.blocks...), FullBlocks: m.fullBlocks, BlockMoves: c.BlockMoves, LaneMoves: c.LaneMoves,
	}
	g.Headline, g.Story = m.tell(g.Claims)
	if m.early && len(g.Claims) > 0 {
		g.Story += fmt.Sprintf(" This game builds on a claim about epoch %d, which must be confirmed first.", m.epoch-1)
		if len(m.branches) > 1 {
			g.Story += fmt.Sprintf(" That claim's rivals have had %s built on them.", phrase.Count(len(m.branches)-1, "game"))
		}
	}
	return g
}

func moveHeights(c chain.Constants) (heights []int) {
	for height := c.TraceBits; height > 0; height -= c.SplitWidth(height) {
		heights = append(heights, height)
	}
	return append(heights, 0)
}

func (m *mirror) claims() []Claim {
	winner, decided := m.winner()
	claims := make([]Claim, len(m.claimants))
	for i, c := range m.game.Claims() {
		fate := Standing
		switch {
		case decided && i == winner && m.early: // It stands or falls with its parent.
		case decided && i == winner:
			fate = Confirmed
		case c.Refuted:
			fate = Refuted
		case decided:
			fate = Lost
		}
		claims[i] = Claim{i + 1, fmt.Sprintf("%.8s", c.Span), m.claimants[i], min(c.Total, m.constants.Window), fate}
	}
	order := []Fate{Confirmed, Standing, Lost, Refuted}
	slices.SortStableFunc(claims, func(a, b Claim) int {
		return cmp.Or(slices.Index(order, a.Fate)-slices.Index(order, b.Fate), cmp.Compare(b.Total, a.Total))
	})
	return claims
}

// rifts finds where each disagreement has got to. Rivals that are both bisected
// have rival halves, so a disagreement ends only at a proof or at a due node.
func (m *mirror) rifts() []Rift {
	rifts := []Rift{}
	for height := range m.constants.TraceBits + 1 {
		proved := map[uint64]bool{}
		for n := range m.game.Nodes(height) {
			if n.Rivaled && !n.Bisected {
				proved[n.Start] = proved[n.Start] || n.Proved
			}
		}
		for start := range proved {
			rifts = append(rifts, Rift{start, height, proved[start]})
		}
	}
	slices.SortFunc(rifts, func(a, b Rift) int { return cmp.Or(cmp.Compare(a.Start, b.Start), b.Height-a.Height) })
	return rifts
}

// tell says how the game stands, given its claims in order.
func (m *mirror) tell(claims []Claim) (headline, story string) {
	epoch, window := m.epoch, m.constants.Window
	_, won := m.winner()
	sooner := ""
	if m.constants.Continuous() {
		sooner = ", or sooner if every seat signs it"
	}
	switch {
	case m.settled():
		return fmt.Sprintf("Epoch %d is confirmed.", epoch), fmt.Sprintf("Every seat that is waited for voted for its result, so it was settled %s after it closed.", phrase.Count(m.height-m.closed, "block"))
	case len(claims) == 0:
		return fmt.Sprintf("Epoch %d waits for a claim.", epoch), "It has closed, and validators are working out its result."
	case claims[0].Fate == Confirmed:
		return m.tellDecided(claims[0], claims[1:])
	case won:
		return fmt.Sprintf("Epoch %d waits for epoch %d.", epoch, epoch-1), fmt.Sprintf("Claim %d has won.", claims[0].Number)
	case len(claims) == 1:
		return fmt.Sprintf("Epoch %d has one claim, and nobody disputes it.", epoch),
			fmt.Sprintf("Unless a rival comes, it is confirmed in %s%s.", phrase.Count(window-claims[0].Total, "more tick"), sooner)
	}
	standing := 0
	for standing < len(claims) && claims[standing].Fate == Standing {
		standing++
	}
	story = fmt.Sprintf("%s disagree, and at most one is true. ", phrase.Count(len(claims), "claim"))
	switch ticks := m.game.Ticks(); {
	case standing == 1 && ticks < window:
		story += fmt.Sprintf("Proofs have refuted all but claim %d. Unless a new rival comes, it is confirmed in %s%s.",
			claims[0].Number, phrase.Count(window-ticks, "more tick"), sooner)
	case standing == len(claims):
		story += "They are being split into ever smaller parts, until the ledger can check a single step."
	default:
		story += fmt.Sprintf("Proofs have refuted %s so far.", phrase.Number(len(claims)-standing))
	}
	return fmt.Sprintf("Epoch %d is disputed.", epoch), story
}

func (m *mirror) tellDecided(winner Claim, losers []Claim) (headline, story string) {
	headline = fmt.Sprintf("Epoch %d is confirmed.", m.epoch)
	if _, byTimers := m.game.Winner(); !byTimers {
		story = "Every seat that was awake signed the result. "
	}
	took := phrase.Count(m.height-m.closed, "block")
	if len(losers) == 0 {
		return headline, story + fmt.Sprintf("Nobody disputed its one claim, which was confirmed %s after the epoch closed.", took)
	}
	closest := slices.MaxFunc(losers, func(a, b Claim) int { return cmp.Compare(a.Total, b.Total) })
	return headline, story + fmt.Sprintf("Claim %d beat %s in %s, and %s in bonds was burnt. No rival gained more than %d of the %d ticks that it needed.",
		winner.Number, phrase.Count(len(losers), "rival"), took, phrase.Dollars(uint64(len(losers))*m.constants.Bond), closest.Total, m.constants.Window)
}
