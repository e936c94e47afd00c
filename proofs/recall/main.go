// Command recall searches every timing of cuts and restarts at one replica. It requires that no round counts there unless an honest
// seat had a sound connection for its whole turn, and that rounds soon count again. Each planted error must break the first.
//
// That is what worklist.pml assumes of a round. The times of the rule come from the product.
package main

import (
	"fmt"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
)

const step, block = 50 * time.Millisecond, 2 * time.Second

func product() rules {
	port, rounds := seatwire.TimingOf(block), hearing.TimingOf(chain.Constants{BlockTime: chain.Duration(block)})
	callGap := (seatwire.SpareCallGap + wake*step - 1) / (wake * step) * wake
	return rules{round: int8(rounds.Round / step), wait: int8(rounds.Recall / step), silence: int8(port.Redial / step), callGap: int8(callGap)}
}

// search returns the states that it has seen, and whether a round can count without the seat.
func (r rules) search() (seen map[state]bool, unheard bool) {
	first := state{conn: good, sinceCall: r.callGap}
	seen = map[state]bool{first: true}
	for queue := []state{first}; len(queue) > 0; queue = queue[1:] {
		next, unheard := r.next(queue[0])
		if unheard {
			return seen, true
		}
		for _, s := range next {
			if !seen[s] {
				seen[s], queue = true, append(queue, s)
			}
		}
	}
	return seen, false
}

// untilCounted is the most steps from a state to a round that counts, if no more faults come. It gives up at limit.
func (r rules) untilCounted(s state, limit int) (most int) {
	if s.cut == burst && s.unnoticed == 0 {
		s.unnoticed = noticeEnd
	}
	s.cut = 0
	for live := map[state]bool{s: true}; len(live) > 0 && most < limit; most++ {
		next := map[state]bool{}
		for s := range live {
			for _, s := range r.notice(s) {
				if s, counted := r.hear(s); !counted {
					if s.clock == r.round {
						s = s.newRound()
					}
					next[s.replica()] = true
				}
			}
		}
		live = next
	}
	return most
}

// replica leaves out all that no round's end depends on.
func (s state) replica() state {
	return state{cut: s.cut, unnoticed: s.unnoticed, waiting: s.waiting, clock: s.clock}
}

// recovers checks the time from the end of a burst that began outside a wait to the end of a round that counts.
func (r rules) recovers(seen map[state]bool) bool {
	bound, starts, most := int(noticeEnd+r.wait+r.round), map[state]bool{}, 0
	for s := range seen {
		if s.cut == burst && s.waiting == 0 {
			starts[s.replica()] = true
		}
	}
	for s := range starts {
		most = max(most, r.untilCounted(s, 2*bound))
	}
	return report(most > 0 && most <= bound, "a round counts after a burst", fmt.Sprint("within ", time.Duration(most)*step))
}

func report(expected bool, name, result string) bool {
	fmt.Printf("%s %-36s %s\n", map[bool]string{true: "ok   ", false: "WRONG"}[expected], name, result)
	return expected
}

func expect(holds bool, name string, r rules) (map[state]bool, bool) {
	seen, unheard := r.search()
	result := map[bool]string{false: "holds", true: "a round counts without the seat"}[unheard]
	return seen, report(holds != unheard, name, fmt.Sprintf("%7d states: %s", len(seen), result))
}

func main() {
	seen, ok := expect(true, "the product", product())
	ok = product().recovers(seen) && ok

	planted := func(name string, r rules) {
		_, caught := expect(false, name, r)
		ok = ok && caught
	}
	for _, rule := range []string{"the hang-up", "a clean wait", "a fresh round", "a free call", "calls that overlap", "a clock that stands"} {
		r := product()
		r.without = rule
		planted("without "+rule, r)
	}
	r := product()
	r.wait -= 2
	planted("with a wait of 100 ms less", r)
	if !ok {
		os.Exit(1)
	}
}
