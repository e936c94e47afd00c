package game

import (
	"fmt"
	"math/bits"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// These describe proofs/game.pml.
const (
	spinBits     = 3
	spinInfinite = 100
	spinNobody   = 255
)

// TestTheGameAgreesWithSpinsRuns ties proofs/game.pml to the code. After every step of each run, the
// game must allow exactly the moves that the model does, and have the same totals and winner.
func TestTheGameAgreesWithSpinsRuns(t *testing.T) {
	// The variable names a file of runs, and is unset by default because it takes Spin to make one. proofs/check sets it, for about
	// 200 runs; run that after a change to the game. The gain was not measured, and no journal entry covers the replay.
	name := os.Getenv("KESTREL_SPIN_RUNS")
	if name == "" {
		t.Skip("proofs/check runs this")
	}
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	r := spinReplay{seen: map[string]int{}}
	for i, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		if err := r.follow(line); err != nil {
			t.Fatalf("the model and the game disagree at line %d, %q: %v", i+1, line, err)
		}
	}
	t.Log(r.seen)
	for _, what := range []string{"claim", "split", "prove", "full", "lie won", "truth won",
		chain.Late.String(), chain.Duplicate.String(), chain.UnknownNode.String(), chain.Unrivaled.String(), chain.Refuted.String()} {
		if r.seen[what] == 0 {
			t.Errorf("no run has a case of %q", what)
		}
	}
}

type spinReplay struct {
	game    *Game
	stories [3]story // The first is the truth.
	seen    map[string]int
}

// follow takes one line that the model printed: a word, and up to five numbers.
func (r *spinReplay) follow(line string) error {
	var word string
	var n [5]uint64
	_, _ = fmt.Sscan(line, &word, &n[0], &n[1], &n[2], &n[3], &n[4]) // Most lines are shorter.
	r.seen[word]++
	switch word {
	case "game":
		r.game = New(1, chain.StateRoot{}, spinBits, n[0])
		for i, leaves := range []uint64{0, n[1], n[2]} {
			r.stories[i] = make(story, 1<<spinBits)
			for at := range r.stories[i] {
				r.stories[i][at] = leaves >> at & 1
			}
		}
		return nil
	case "claim", "split", "prove":
		if reason := r.game.Play(r.stories[n[0]].spinMove(n[1])); reason != chain.OK {
			return fmt.Errorf("the game refuses it: %w", reason)
		}
		return nil
	case "legal":
		return r.refusesAllBut(n[:3])
	case "block":
		return r.endBlock(n[0] == 1, n[1:4], n[4])
	}
	return fmt.Errorf("%q is no word of the model's", word)
}

// spinMove is the move at a position, which is numbered as in a heap. Position 0 stands for the claim.
func (s story) spinMove(position uint64) chain.Move {
	if position == 0 {
		return s.claimOf(2)
	}
	height := spinBits + 1 - bits.Len64(position)
	node := s.node(position<<height-1<<spinBits, height)
	if height == 0 {
		return chain.Prove{Node: node}
	}
	return s.splitOf(node, 1)
}

// refusesAllBut tries every move of every story. Each story's legal positions are a mask of bits.
func (r *spinReplay) refusesAllBut(legal []uint64) error {
	for i, s := range r.stories {
		for position := range uint64(2 << spinBits) {
			var reason chain.Reason
			switch m := s.spinMove(position).(type) {
			case chain.Claim:
				_, reason = r.game.CheckClaim(m.Span, m.Spans)
			case chain.Split:
				_, reason = r.game.CheckSplit(m)
			case chain.Prove:
				_, reason = r.game.CheckProof(m.Node)
			}
			r.seen[reason.String()]++
			if (reason == chain.OK) != (legal[i]>>position&1 == 1) {
				return fmt.Errorf("the game says %q to history %d at position %d", reason.String(), i, position)
			}
		}
	}
	return nil
}

func (r *spinReplay) endBlock(tick bool, totals []uint64, wantWinner uint64) error {
	r.game.EndBlock(tick)
	winner := uint64(spinNobody)
	for i, s := range r.stories {
		info, _ := r.game.Info(s.node(0, spinBits))
		if min(info.Total, spinInfinite) != totals[i] {
			return fmt.Errorf("history %d has the total %d", i, info.Total)
		}
		if claim, ok := r.game.Winner(); ok && r.game.Claims()[claim].Span == info.Span {
			winner = uint64(i)
		}
	}
	switch {
	case winner != wantWinner:
		return fmt.Errorf("the winner is %d", winner)
	case winner == 0:
		r.seen["truth won"]++
	case winner != spinNobody:
		r.seen["lie won"]++
	case !tick:
		r.seen["full"]++
	}
	return nil
}
