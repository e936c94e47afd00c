// Command votes searches every state of a small model of docs/votes.md. An honest seat within its budget must never
// run dry, a slow one must never be outvoted while the window would protect it, and the buckets must keep a bad one
// to its share of delay. Each planted error must break one of those.
//
// The bucket's arithmetic and its size are package chain's own. Each bucket is the smallest that Validate would allow.
package main

import (
	"flag"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
)

// sizes are a model's constants, in ticks, and at most one planted error.
type sizes struct {
	budget, span   int8 // The honest seat may lose the first in any run of the second.
	move           int8
	grace, spacing int8
	pending        int8 // the most epochs that are pending at once
	idleTicksCount bool // The budget is over all ticks. Otherwise it is over the counted ones, and any idle tick may be lost.
	// openEntry has a game that a lie began last a grace from the true claim on. Otherwise it may end at once, which is harsher
	// and has fewer states. A real one lasts a window from the lie, and Validate makes that the cover and two graces.
	openEntry bool
	without   string

	bucket chain.WaitBucket
}

func (z sizes) period() int8 { return max(z.grace, z.spacing) }

// sized derives the span and the bucket. The allowance is about 3/8 of the span, as at the reference constants.
func (z sizes) sized() sizes {
	allowance := chain.MostLate(uint64(z.budget), uint64(z.move), uint64(z.period()))
	z.span = int8(allowance * 8 / 3)
	if z.without == "allowing for closes in an outage" {
		allowance = uint64(z.budget)
	}
	with := func(tokens uint64) chain.WaitBucket {
		return chain.NewWaitBucket(tokens, allowance, uint64(z.span), uint64(z.grace), uint64(z.move))
	}
	z.bucket = with(with(0).SafeTokens())
	return z
}

type variant struct {
	who   string
	check func(sizes) result
	sizes
}

func usual() (all []variant) {
	small := sizes{budget: 2, move: 2, grace: 4, spacing: 4, pending: 2}
	plant := func(who string, check func(sizes) result, z sizes, errors ...string) {
		for _, z.without = range append([]string{""}, errors...) {
			all = append(all, variant{who, check, z})
		}
	}
	plant("honest", checkHonest, small,
		"allowing for closes in an outage", "dropping votes at a rekey", "filling at a restore", "the wait after a restore",
		"waiting for a successor's bucket", "a newcomer's veto on closed epochs", "a resigned seat's veto",
		"sparing ticks with rivals", "sparing the ticks after a dispute",
		"excusing a rekey", "excusing replaced votes", "excusing a newcomer", "emptying no bucket during a wait",
		"filling when the wait runs out", "waiting until the next seat is timely", "filling at an amendment", "a slot apart for unchecked votes",
		"refusing an appendix during a wait", "naming the inbox in a vote on an offer", "charging nothing for an offer")
	plant("honest", checkHonest, sizes{budget: 2, move: 1, grace: 3, spacing: 2, pending: 3}, "time to contest a lie", "two slots for votes")
	plant("honest", checkHonest, sizes{budget: 2, move: 1, grace: 2, spacing: 2, pending: 2}, "refilling in a dispute")
	idle := sizes{budget: 4, move: 1, grace: 2, spacing: 6, pending: 1, idleTicksCount: true}
	plant("honest", checkHonest, idle, "refilling when idle")
	plant("hostile", hostile.check, small, "owing a vote on every pending epoch", "keeping the bucket at a rekey", "an empty bucket for unbonding money")
	plant("dead", dead.check, small, "owing votes on confirmed epochs", "asking for a vote when idle", "serving the wait before a filling", "emptying at a game's end")
	plant("mistaken", mistaken.check, small, "checking a vote's end", "holding an empty seat to a new claim", "emptying at a game's end")
	plant("joining", joining.check, small, "an empty bucket for a newcomer")
	plant("two slow", checkAwaiting, sizes{budget: 2, move: 2, grace: 4, spacing: 4, pending: 3}, "a veto for an empty bucket",
		"a way back for a seat that was passed over", "awaiting a seat that is excused", "asking again before an appendix", exitOverAll, exitOverSilent)
	return all
}

// sweep checks the formula at every small size that Validate allows.
func sweep(mostBudget, pending int8, openEntry bool) (all []variant) {
	for move := int8(1); move <= 3; move++ {
		for _, spacing := range []int8{2 * move, 2*move + 2} {
			least := 2 * move
			for _, grace := range []int8{least, spacing + 1} {
				for budget := int8(1); budget <= mostBudget; budget++ {
					z := sizes{budget: budget, move: move, grace: grace, spacing: spacing, pending: pending, openEntry: openEntry}
					all = append(all, variant{"honest", checkHonest, z})
				}
			}
		}
	}
	return all
}

func main() {
	budget := flag.Int("sweep", 0, "check the formula at every small size, up to this budget")
	pending := flag.Int("pending", 2, "the most epochs that are pending in a sweep, up to 4")
	openEntry := flag.Bool("open-entry", false, "in a sweep, let no dispute end at once; four pending epochs need this")
	only := flag.Int("only", -1, "run only the search with this number, from 0")
	flag.Parse()
	variants := usual()
	if *budget > 0 {
		variants = sweep(int8(*budget), int8(min(*pending, mostPending)), *openEntry)
	}
	if *only >= 0 {
		variants = variants[*only:][:1]
	}
	var wrong atomic.Bool
	var searches errgroup.Group
	searches.SetLimit(4)
	for _, v := range variants {
		searches.Go(func() error {
			z := v.sized()
			r, verdict := v.check(z), "ok   "
			if (r.failure == "") != (z.without == "") {
				verdict = "WRONG"
				wrong.Store(true)
				fmt.Print(r.steps)
			}
			if r.failure == "" {
				r.failure = "holds"
			}
			if z.without != "" {
				r.failure = "without " + z.without + ", " + r.failure
			}
			fmt.Printf("%s %-8s budget %d in %2d, move %d, grace %d, spacing %d: %9d states, %4.1f tokens of %2d: %s\n",
				verdict, v.who, z.budget, z.span, z.move, z.grace, z.spacing, r.states, float64(r.most)/float64(z.bucket.Token), z.bucket.Cover, r.failure)
			return nil
		})
	}
	if _ = searches.Wait(); wrong.Load() { // No search returns an error.
		os.Exit(1)
	}
}
