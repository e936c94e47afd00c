package explorer

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// What a terminal is shown of a game fits 80 columns and one screen.
const (
	columns     = 64
	barColumns  = 30
	claimsShown = 5
	stepsShown  = 2
)

func draw(g Game, steps []*step) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s (block %s)\n%s\n", g.Headline, phrase.Number(g.Height), wrap(g.Story))
	if len(g.Claims) > 0 {
		b.WriteString("\n")
	}
	for _, c := range g.Claims[:min(len(g.Claims), claimsShown)] {
		full := int(c.Total * barColumns / g.Window)
		fmt.Fprintf(&b, "Claim %-5d %s [%s%s] %d of %d, %s\n",
			c.Number, c.Span, strings.Repeat("#", full), strings.Repeat("-", barColumns-full), c.Total, g.Window, c.Fate)
	}
	if rest := g.Claims[min(len(g.Claims), claimsShown):]; len(rest) > 0 {
		best := slices.MaxFunc(rest, func(a, b Claim) int { return cmp.Compare(a.Total, b.Total) })
		fmt.Fprintf(&b, "and %s more, none above %d\n", phrase.Number(len(rest)), best.Total)
	}
	if len(g.Rifts) > 0 {
		fmt.Fprintf(&b, "\nTrace   %s\n", traceLine(g))
		fmt.Fprintf(&b, "Tree    %s, after %s by the ledger and %s\n",
			phrase.Count(g.Nodes, "node"), phrase.Count(g.Bisections, "bisection"), phrase.Count(g.Merges, "merge"))
		fmt.Fprintf(&b, "Moves   %s, %s, %s\n", phrase.Count(len(g.Claims), "claim"), phrase.Count(g.Splits, "split"), phrase.Count(g.Proofs, "proof"))
	}
	fmt.Fprintf(&b, "\nBlocks  |%s|\n        %s; # is no tick, and stops the clock (%s so far)\n",
		blockLine(g), phrase.Count(g.Ticks, "tick"), phrase.Number(g.FullBlocks))
	for _, s := range steps {
		what := "the seal of a frame"
		if s.Instruction != "" {
			what = s.Instruction + ", at " + s.PC
		}
		fmt.Fprintf(&b, "\nStep %s: %s\n", phrase.Number(s.At), what)
		for _, said := range s.Said {
			fmt.Fprintf(&b, "  a liar said    %s\n", said)
		}
		fmt.Fprintf(&b, "  it really did  %s\n", s.Did)
	}
	return b.String()
}

// traceLine draws the least stretch that holds all of several rifts, and in
// each column the least settled of those there.
func traceLine(g Game) string {
	height, first := g.TraceBits, g.Rifts[0]
	if len(g.Rifts) > 1 {
		height = max(first.Height, bits.Len64(first.Start^g.Rifts[len(g.Rifts)-1].Start))
	}
	start, line := first.Start>>height<<height, []byte(strings.Repeat("-", columns))
	for _, rift := range g.Rifts {
		middle := rift.Start + uint64(1)<<rift.Height/2
		if at := &line[(middle-start)*columns>>height]; !rift.Proved {
			*at = '?'
		} else if *at != '?' {
			*at = 'x'
		}
	}
	return fmt.Sprintf("|%s|\n        steps %s to %s; x is a proved lie, ? is not pinned down",
		line, phrase.Number(start), phrase.Number(start+1<<height-1))
}

// blockLine shows in each column the fullest game lane of the blocks there.
func blockLine(g Game) string {
	const shades = "_.:+#"
	levels := make([]int, min(len(g.Blocks), columns))
	for i, b := range g.Blocks {
		level := (b.Game*3 + int(g.LaneMoves) - 1) / int(g.LaneMoves)
		if b.Full {
			level = len(shades) - 1
		}
		at := &levels[i*len(levels)/len(g.Blocks)]
		*at = max(*at, level)
	}
	line := []byte(strings.Repeat(" ", columns))
	for i, level := range levels {
		line[i] = shades[level]
	}
	return string(line)
}

// drawWatcher says in a few lines how a validator or watcher is doing.
func drawWatcher(addr string, s *api.WatcherStatus) string {
	var text string
	switch {
	case s.Alarm != "":
		text = "raises an ALARM: " + s.Alarm + "."
	case !s.Ready:
		text = fmt.Sprintf("is not ready: %s (%d%% done).", s.Why, int(100*s.Rebuild))
	case !s.Agrees:
		text = "sees a false claim AHEAD of the true one."
	case s.Key == "" && !s.Vouches:
		text = fmt.Sprintf("is ready, but does not vouch: %s.", s.Doubt)
	case s.Key == "":
		text = "is ready, and sees no false claim ahead."
	case s.Span == "":
		text = "is ready, and has no claim to defend yet."
	default:
		text = fmt.Sprintf("agrees with the leading claim; it knows %.8s to be true.", s.Span)
	}
	if s.Key == "" {
		return wrap(fmt.Sprintf("Watcher %s %s %s left before a lie could win.", addr, text, phrase.Count(s.TicksLeft, "tick"))) + "\n"
	}
	text = fmt.Sprintf("Validator %s %s %s due, and %s left before a lie could win.",
		addr, text, phrase.Count(s.MovesDue, "move"), phrase.Count(s.TicksLeft, "tick"))
	return wrap(text) + "\n"
}

func wrap(text string) string { return strings.Join(phrase.Wrap(text, 80), "\n") }
