// Command settle searches every state of a small model of early confirmation and of pipelined epochs. It requires
// that only the truth is confirmed and that waits keep their bound, and that each planted error breaks one of those.
package main

import (
	"flag"
	"fmt"
	"os"
)

// search returns the first failure, or "".
func search(r rules) (failure string, states int, longest int8) {
	seen, queue := map[state]struct{}{}, []state(nil)
	v := &visitor{
		next: func(s state) {
			if _, ok := seen[s]; !ok {
				seen[s], queue = struct{}{}, append(queue, s)
			}
		},
		fail: func(why string) { failure = why },
	}
	for _, s := range r.starts() {
		v.next(s)
	}
	for len(queue) > 0 && failure == "" {
		s := queue[0]
		queue = queue[1:]
		r.successors(s, v)
	}
	return failure, len(seen), v.longest
}

// sized derives the rest from a window, a spacing and a budget, as the real constants would.
func sized(window, spacing, budget, places int8) rules {
	stall := pathMoves + budget
	catchUp := (budget + spacing - 1) / spacing // a tick for each claim that was missed
	return rules{
		window: window, spacing: spacing, budget: budget, places: places, dormant: window,
		span: window + stall + catchUp, bound: spacing + catchUp + window + stall,
	}
}

func main() {
	window, spacing := flag.Int("window", 4, "in ticks"), flag.Int("spacing", 2, "in ticks")
	budget, places := flag.Int("budget", 1, "in ticks"), flag.Int("places", 2, "the liars' quota")
	flag.Parse()
	base, wrong := sized(int8(*window), int8(*spacing), int8(*budget), int8(*places)), false
	expect := func(holds bool, name string, change func(*rules)) {
		r := base
		if change(&r); r.amended {
			r.places = 1 // An amendment triples the states.
		}
		failure, states, longest := search(r)
		verdict := "ok   "
		if holds != (failure == "") {
			verdict, wrong = "WRONG", true
		}
		if failure == "" {
			failure = fmt.Sprintf("holds, longest wait %d", longest)
		}
		fmt.Printf("%s %-42s bound %2d, %9d states: %s\n", verdict, name, r.bound, states, failure)
	}
	expect(true, "the design", func(*rules) {})
	expect(true, "a seat holds out", func(r *rules) { r.budget, r.places, r.bound = 0, 0, r.spacing+r.window+1 })
	expect(true, "nobody objects", func(r *rules) { r.budget, r.places, r.willing, r.bound = 0, 0, true, 2 })
	twice := 2 * (base.window + pathMoves + base.budget)
	expect(true, "self-clocked", func(r *rules) { r.shape, r.bound = selfClocked, twice })
	expect(true, "dropping later claims", func(r *rules) { r.shape, r.bound = dropLater, twice+r.spacing })
	expect(true, "new fees overlap the old", func(r *rules) { r.amended = true })
	expect(true, "a new game drains, to twice the bound", func(r *rules) { r.amended, r.drains, r.bound = true, true, 2*r.bound })
	expect(true, "hostile terms drain", func(r *rules) { r.amended, r.hostile, r.drains = true, true, true })
	expect(false, "hostile terms overlap the old", func(r *rules) { r.amended, r.hostile, r.bound = true, true, 0 })
	expect(false, "new fees drain", func(r *rules) { r.amended, r.drains = true, true })
	expect(false, "self-clocked, to the design's bound", func(r *rules) { r.shape = selfClocked })
	expect(false, "dropping, to the design's bound", func(r *rules) { r.shape = dropLater })
	expect(false, "presence from reports, and no lost tick", func(r *rules) { r.budget, r.without = 0, "presence from every replica" })
	expect(false, "dormant within the budget", func(r *rules) { r.dormant = r.budget - 1 })
	for _, rule := range []string{
		"waiting for absent seats", "counting only ticks", "counting only in games", "waking in a new term",
		"the parent's check", "moves in later games", "moving the bond", "holding lost places", "a sliding budget",
	} {
		expect(false, "without "+rule, func(r *rules) { r.without = rule })
	}
	if wrong {
		os.Exit(1)
	}
}
