// Command guard plays the pipeline at the reference constants, and requires that no wait from a saving block passes its ticks.
//
// Every block is a tick, so full and slow blocks come on top. A seat holds out, and every game stalls while the honest
// seat is cut off. That happens in bursts as long and as frequent as the budget allows, and their phases are tried in turn.
package main

import (
	"flag"
	"fmt"
	"os"
)

const (
	spacing, window, pathTicks, claimTicks, sendTicks = 30, 300, 10, 2, 4

	budget   = 210
	most     = 64 << 20     // So many packed bytes may be unrecorded.
	target   = most / 4     // So many that are paid start a record.
	throttle = most / 4 * 3 // Beyond so many, a block admits only its reserve.
	reserve  = 512
	bound    = 572 // These are the ticks among the 700 blocks.
	blocks   = 10_000
)

type setting struct {
	span        int // The budget is for so many ticks.
	load        int // messages offered to each block
	size        int // the packed bytes of each
	exodus      int // If it is positive, only so many are offered, and the honest seat is always heard.
	upload      int // The honest seat must be heard for so many ticks to upload a state.
	payTicks    int // An epoch's pages follow those of the one before by so many ticks.
	atAdmission bool
}

type epoch struct {
	opened, messages int
	// These are readings of the ticks in which the honest seat was heard.
	claimed, paid int
}

func (s setting) bytes(epochs ...epoch) (n int) {
	for _, e := range epochs {
		n += e.messages * s.size
	}
	return n
}

// play returns the longest wait, and the fewest messages that a block admitted. The attack begins at a block.
func (s setting) play(begin int) (longest, fewest int) {
	var closed []epoch // These are unrecorded.
	var open, last epoch
	var heard, paid, recording, uploaded, closedAt, recordedAt int // paid and recording count from the start of closed.
	fewest = s.load
	for now := 1; now < blocks; now++ {
		if s.exodus > 0 || now < begin || (now-begin)%s.span >= budget {
			heard++
		}
		offered, all := s.load, s.bytes(closed...)+s.bytes(open)
		if s.exodus > 0 && (now-1)*s.load >= s.exodus {
			offered = 0
		}
		admitted := min(offered, (most-s.bytes(open))/s.size)
		if s.atAdmission {
			admitted = min(admitted, max((throttle-all)/s.size, min(reserve, (most-all)/s.size)))
		}
		if offered > 0 {
			fewest = min(fewest, admitted)
		}
		if open.messages == 0 {
			open.opened = now
		}
		open.messages += admitted
		for ; paid < len(closed) && closed[paid].paid <= heard; paid++ {
			longest = max(longest, now-closed[paid].opened)
		}
		// The rules also keep the previous state for a window, and make no record meanwhile.
		if recording > 0 && heard >= uploaded && (!s.atAdmission || now-recordedAt >= window) {
			closed, paid, recording, recordedAt = closed[recording:], paid-recording, 0, now
		}
		due := now-closedAt >= spacing && open.messages > 0
		blocked := due && s.bytes(closed...)+s.bytes(open) > most
		if recording == 0 && paid > 0 && (blocked || s.bytes(closed[:paid]...) >= target) {
			recording, uploaded = paid, heard+s.upload
		}
		if due && !blocked {
			open.claimed = max(heard, last.claimed) + claimTicks
			open.paid = max(open.claimed+window+pathTicks+sendTicks, last.paid+s.payTicks)
			closed, last, open, closedAt = append(closed, open), open, epoch{}, now
		}
	}
	return longest, fewest
}

func main() {
	step := flag.Int("step", 30, "the ticks between the phases that are tried")
	flag.Parse()
	wrong := false
	// A setting holds if no wait passes the bound, and every block admits so many messages.
	expect := func(holds bool, name string, least int, s setting) {
		longest, fewest := 0, s.load
		for begin := 2000; begin < 2600; begin += *step {
			l, f := s.play(begin)
			longest, fewest = max(longest, l), min(fewest, f)
		}
		verdict := "ok   "
		if holds != (longest <= bound && fewest >= least) {
			verdict, wrong = "WRONG", true
		}
		fmt.Printf("%s %-46s longest wait %4d ticks, fewest admitted %5d\n", verdict, name, longest, fewest)
	}
	for _, upload := range []int{30, 120, 240} {
		full := setting{span: 600, load: 2048, size: 32, upload: upload, payTicks: 2, atAdmission: true}
		expect(true, fmt.Sprint("full blocks, and uploads of ", upload, " ticks"), reserve, full)
	}
	expect(false, "the same, with the guard at the close", 0, setting{span: 600, load: 2048, size: 32, upload: 240, payTicks: 2})
	expect(true, "pages that take 3 ticks", 22, setting{span: 600, load: 22, size: 32, upload: 60, payTicks: 3, atAdmission: true})
	expect(false, "the same, with a budget for 540 ticks", 0, setting{span: 540, load: 22, size: 32, upload: 60, payTicks: 3, atAdmission: true})
	exodus := setting{span: 600, load: 20_000, size: 16, exodus: 3_000_000, upload: 120, payTicks: 2, atAdmission: true}
	expect(true, "3 million leave beside a holdout", exodus.load, exodus)
	exodus.size = 32
	expect(false, "the same, with withdrawals that are not packed", exodus.load, exodus)
	if wrong {
		os.Exit(1)
	}
}
