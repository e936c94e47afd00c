package hearing

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// comeBack has a validator that owes some moves connect so long before a block, and give each answer in the next sweep.
// It returns how many moves each block then holds, and how many ticks follow the first that has any.
func comeBack(t *testing.T, owed int, before time.Duration) (lanes []int, ticks int) {
	var due []chain.Move
	for i := range owed {
		due = append(due, moveAt(sealOf(i), 18, 0))
	}
	b := leading(t, listOf(due...))
	var line *Line
	for now := 20 * ms; len(due) > 0; now += 20 * ms {
		if now > never {
			t.Fatalf("%d moves are never made", len(due))
		}
		if now == 4*time.Second-before {
			line = b.connect(honest, truth)
		}
		if line != nil {
			for len(line.asked) > 0 {
				b.answer(line)
			}
			b.ask(line)
		}
		if b.pass(20 * ms); b.round.state == done {
			b.reportDone(twoPeers)
		}
		if now%(2*time.Second) != 0 {
			continue
		}
		lane, made := b.Cut(), map[chain.Name]bool{}
		for _, e := range lane.Entries {
			made[chain.NameOf(e.Move)] = true
		}
		if len(due) < owed && lane.Tick {
			ticks++
		}
		if due = slices.DeleteFunc(due, func(m chain.Move) bool { return made[chain.NameOf(m)] }); len(due) < owed {
			lanes = append(lanes, len(made))
		}
		b.Applied(Block{Height: b.lead.next.Height + 1, Tick: lane.Tick, List: listOf(due...)})
	}
	return lanes, ticks
}

// This is what the checker's slow_move asks. A round ends 750 ms before its block.
func TestAValidatorThatComesBackHasAllItsMovesInByTheNextTick(t *testing.T) {
	for _, owed := range []int{500, 1741, 2247, 3184} {
		for before := 40 * ms; before < 2*time.Second; before += 320 * ms {
			if lanes, ticks := comeBack(t, owed, before); ticks > 1 {
				t.Errorf("%d moves, from %v before a block, came in lanes of %v, and took %d more ticks", owed, before, lanes, ticks)
			}
		}
	}
}
