// Command witnesses searches every state of a model of witnesses, which end the wait after a power cut.
// docs/witnesses.md has the rules.
//
// It requires that the design holds, and that each planted error does the harm that its rule is there to prevent.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
)

// rule names a part of the design that a search can take out. The table of planted errors says what happens instead.
type rule int

const (
	nothing rule = iota
	committedHeads
	hashes
	writtenAnswers
	newerHeads
	keptDisks
	waitingToSaySafe
	oneBoot
	oneStage
	answeredBoots
	answersAfterAConflict
	doubt
	wholeWait
	noticeAtAConflict
	overlap
	signedBoots
	lateConflicts
	storedConflict
	firmToAuthority
	firmToWitnesses
	filling
	newNotice
	lateFilling
	keptNotice
	movingOn
	firmFirst
	naming
	refills
	refillQuorum
	refillQuorumInAWait
	seededConflict
	seededList
	oldQuorum
	newQuorum
	witnessedChange
	newestList
	learningLists
	fillingAgain
	unknownHeads
	leadership
	wholeFirstList
	firstListInAWait
)

const (
	anyOne = ^set(0)
	onBoth = set(0b0110) // the two of three that a change keeps
)

var (
	basic    = model{n: 3, w: 2, r: 2, images: 1, window: 2, fragile: anyOne, signs: true}
	delaying = model{n: 3, w: 2, r: 2, images: 1, window: 1, fragile: anyOne, late: true}
	changing = model{n: 3, w: 2, r: 2, images: 1, window: 1, change: true}
	founding = model{n: 3, w: 2, r: 2, images: 1, window: 2, fragile: anyOne, first: true}
	growing  = model{n: 3, w: 2, r: 2, images: 1, window: 1, fragile: anyOne, first: true, change: true}
	emptying = model{n: 3, w: 2, r: 2, images: 1, window: 1, fragile: onBoth, change: true}
)

type variant struct {
	name    string
	model   model
	without rule
	want    string
}

func design(with string, m model) variant { return variant{name: "the design, with " + with, model: m} }

// Each planted error is searched for within a size at which the design holds. Its number is that of the rule in journal/witnesses.md.
var usual = []variant{
	design("late heads and a mistaken authority", model{n: 3, w: 2, r: 2, images: 1, window: 2, fragile: anyOne, signs: true, late: true}),
	design("late heads and a window of 1", delaying),
	design("a change of the witnesses", emptying),
	design("no list at first", founding),
	design("two images", model{n: 3, w: 2, r: 2, images: 2, window: 1, fragile: anyOne}),
	design("W = R = 3 of 5", model{n: 5, w: 3, r: 3, images: 1, window: 1, fragile: anyOne}),
	design("W = 2 and R = 1 of 2", model{n: 2, w: 2, r: 1, images: 1, window: 1, fragile: anyOne, late: true}),

	{"1. a head is sent before it is committed", basic, committedHeads, waits},
	{"2. a witness takes any higher head", basic, hashes, unnoticed},
	{"2. an answer stores nothing", delaying, writtenAnswers, theft},
	{"2. a head from after the boot is a conflict", basic, newerHeads, waits},
	{"2. an emptied witness takes itself for a new one", basic, keptDisks, theft},
	{"3. an answer for earlier boots ends the wait", basic, answeredBoots, theft},
	{"3. answers across an outage make a block safe", basic, oneBoot, theft},
	{"3. answers across two stages do", changing, oneStage, theft},
	{"3. answers from before a conflict end a change", changing, answersAfterAConflict, theft},
	{"4. one witness makes a block safe", basic, waitingToSaySafe, theft},
	{"5. an outage begins no wait", basic, doubt, theft},
	{"5. an outage resumes a wait that was running", basic, wholeWait, theft},
	{"5. an outage begins no new notice", basic, newNotice, enacted},
	{"6. R + W = N", basic, overlap, theft},
	{"6. a signature for earlier boots counts", basic, signedBoots, theft},
	{"7. a conflict after the wait is ignored", basic, lateConflicts, theft},
	{"7. an outage forgets a conflict", basic, storedConflict, theft},
	{"7. the authority ends a firm wait", basic, firmToAuthority, theft},
	{"7. the witnesses end a firm wait", basic, firmToWitnesses, theft},
	{"8. a served wait fills no bucket", basic, filling, outvoted},
	{"8. an outage in a firm wait fills no bucket", basic, fillingAgain, outvoted},
	{"8. a conflict begins no new notice", basic, noticeAtAConflict, enacted},
	{"8. every outage fills the buckets", basic, lateFilling, deadSeat},
	{"8. every outage begins a notice again", basic, keptNotice, delayed},
	{"9. a witness never gives up its head", basic, movingOn, stuck},
	{"9. it gives it up before the wait is firm", basic, firmFirst, theft},
	{"9. a replacement does not name what it replaces", delaying, naming, theft},
	{"9. a deposed leader acts on a later answer", delaying, leadership, theft},
	{"10. a head that cannot be looked up is simply replaced", basic, unknownHeads, theft},
	{"10. an empty witness is never refilled", basic, refills, stuck},
	{"10. it is refilled with no quorum", basic, refillQuorum, theft},
	{"10. a firm wait stands in for that quorum", emptying, refillQuorumInAWait, theft},
	{"11. a reseeded witness agrees with the ledger", basic, seededConflict, theft},
	{"11. it is not given the newest list", emptying, seededList, theft},
	{"12. a change does without the old list", changing, oldQuorum, theft},
	{"12. a change does without the new list", changing, newQuorum, theft},
	{"12. a change ends before it is witnessed", changing, witnessedChange, theft},
	{"13. a witness goes back to an older stage", changing, newestList, theft},
	{"13. the leader learns no stage from a witness", changing, learningLists, stuck},
	{"14. a first list ends a wait that was running", founding, firstListInAWait, theft},
}

var large = []variant{
	design("no list at first, and a change", growing),
	{"14. some of a first list are filled before all have answered", growing, wholeFirstList, theft},
	design("no list at first, and late heads", model{n: 3, w: 2, r: 2, images: 1, window: 1, fragile: anyOne, first: true, late: true}),
	design("a change, and any witness emptied", model{n: 3, w: 2, r: 2, images: 1, window: 1, fragile: anyOne, change: true}),
	design("a change and late heads, in lists of 2", model{n: 2, w: 2, r: 1, images: 1, window: 1, late: true, change: true}),
	design("a change and two images, in lists of 2", model{n: 2, w: 2, r: 1, images: 2, window: 1, change: true}),
	design("a change and a mistaken authority", model{n: 3, w: 2, r: 2, images: 1, window: 2, signs: true, change: true}),
	design("two images and late heads", model{n: 3, w: 2, r: 2, images: 2, window: 1, fragile: anyOne, late: true}),
	design("late heads, and W = R = 3 of 5", model{n: 5, w: 3, r: 3, images: 1, window: 1, fragile: anyOne, late: true}),
	design("late heads, and W = 3 and R = 2 of 4", model{n: 4, w: 3, r: 2, images: 1, window: 1, fragile: anyOne, late: true}),
	design("late heads, and W = 2 and R = 3 of 4", model{n: 4, w: 2, r: 3, images: 1, window: 1, fragile: anyOne, late: true}),
}

func main() {
	larger := flag.Bool("large", false, "run the larger searches instead")
	only := flag.String("only", "", "run just the variants whose names have this text, and print their counterexamples")
	flag.Parse()
	variants, surprised := usual, false
	if *larger {
		variants = large
	}
	for _, v := range variants {
		if !strings.Contains(v.name, *only) {
			continue
		}
		v.model.without = v.without
		got, verdict := v.model.run(v.want), "ok   "
		if got.failure != v.want {
			verdict, surprised = "WRONG", true
		}
		fmt.Printf("%s %-56s %8d states: %s\n", verdict, v.name, got.states, cmp.Or(got.failure, "holds"))
		if *only != "" || got.failure != v.want {
			for _, step := range got.trace {
				fmt.Println("        ", step)
			}
		}
	}
	if surprised {
		os.Exit(1)
	}
}
