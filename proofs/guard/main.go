// Command guard plays the pipeline and the guard of docs/guard.md at the reference constants. It requires that no wait from a
// saving block passes its ticks, that the guard never overflows, and that a state outlasts any download which begins while it is recorded.
//
// Every block is a tick, so full and slow blocks come on top. A seat holds out, and every game stalls while the honest
// seat is cut off. That happens in bursts as long and as frequent as the budget allows, and their phases are tried in turn.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
)

const (
	spacing, window, pathTicks, claimTicks, sendTicks = 30, 300, 10, 2, 4

	mebibyte = 8 << 20       // Weights are in bits.
	most     = 96 * mebibyte // So much may be unrecorded.
	common   = 88 * mebibyte // Beyond so much, a block admits only its reserve.
	burst    = 12 * mebibyte // The bucket holds so much.
	refill   = 64 * mebibyte / window
	target   = 4 * mebibyte // So much that is paid starts a record.
	mostKept = 12
	reserve  = 512

	budget = 210
	bound  = 572 // These are the ticks among the 700 blocks.
	blocks = 10_000

	mix, lightest, heaviest = 74, 48, 122 // the weights of messages
)

type setting struct {
	span     int // The budget is for so many ticks. With 0 the honest seat is always heard.
	load     int // messages offered to each block
	weight   int // of each
	upload   int // The honest seat must be heard for so many ticks to upload a state.
	payTicks int // An epoch's pages follow those of the one before by so many ticks.

	// Each of these takes a rule away.
	atClose  bool // The guard holds up the close, and not admission.
	noBucket bool // Any block may use all the room that is left.
	keepsOne bool // Each record lets go of all states but the one that it supersedes.
	waits    bool // No record is made while a superseded state is kept, as in edition 4.
}

type epoch struct {
	opened, messages int
	// These are readings of the ticks in which the honest seat was heard.
	claimed, paid int
}

// result is the worst that a play has seen.
type result struct {
	wait, weight int
	admitted     int // in one block
	kept         int // the ticks for which a state outlasted the record that superseded it
}

// play is the state of one run.
type play struct {
	setting
	result
	now, heard int

	closed          []epoch // These are unrecorded.
	open, last      epoch
	paid, recording int // These count from the start of closed.

	tokens                         int
	uploaded, closedAt, targetedAt int
	superseded                     []int // when each kept state was
}

func (p *play) weigh(epochs ...epoch) (n int) {
	for _, e := range epochs {
		n += e.messages * p.setting.weight
	}
	return n
}

func (p *play) unrecorded() int { return p.weigh(p.closed...) + p.weigh(p.open) }

func (p *play) admit() {
	each, all := p.setting.weight, p.unrecorded()
	admitted := min(p.load, max((p.tokens+each-1)/each, min(reserve, (most-all)/each)))
	if p.atClose {
		admitted = min(p.load, (most-p.weigh(p.open))/each)
	}
	if p.open.messages == 0 {
		p.open.opened = p.now
	}
	p.open.messages, p.tokens = p.open.messages+admitted, max(p.tokens-admitted*each, 0)
	p.admitted, p.result.weight = min(p.admitted, admitted), max(p.result.weight, p.unrecorded())
}

func (p *play) refill() {
	all := p.unrecorded()
	room := max(common-all, 0)
	if p.tokens = min(max(p.tokens+min(refill, (room+63)/64), burst-all), burst, room); p.noBucket {
		p.tokens = room
	}
}

func (p *play) letGo(states int) {
	for _, at := range p.superseded[:states] {
		p.kept = min(p.kept, p.now-at)
	}
	p.superseded = p.superseded[states:]
}

func (p *play) record() {
	if len(p.superseded) > 0 && p.now-p.superseded[0] >= window {
		p.letGo(1)
	}
	if p.recording == 0 || p.heard < p.uploaded || p.waits && len(p.superseded) > 0 {
		return
	}
	if p.keepsOne {
		p.letGo(len(p.superseded))
	}
	p.closed, p.paid, p.recording, p.superseded = p.closed[p.recording:], p.paid-p.recording, 0, append(p.superseded, p.now)
}

func (p *play) block() {
	p.admit()
	for ; p.paid < len(p.closed) && p.closed[p.paid].paid <= p.heard; p.paid++ {
		p.wait = max(p.wait, p.now-p.closed[p.paid].opened)
	}
	p.record()
	due := p.now-p.closedAt >= spacing && p.open.messages > 0
	blocked := due && p.atClose && p.unrecorded() > most
	mayTarget := p.recording == 0 && p.paid > 0 && p.now-p.targetedAt >= window/10 && len(p.superseded) < mostKept
	if mayTarget && (blocked || p.weigh(p.closed[:p.paid]...) >= target) {
		p.recording, p.uploaded, p.targetedAt = p.paid, p.heard+p.upload, p.now
	}
	if due && !blocked {
		p.open.claimed = max(p.heard, p.last.claimed) + claimTicks
		p.open.paid = max(p.open.claimed+window+pathTicks+sendTicks, p.last.paid+p.payTicks)
		p.closed, p.last, p.open, p.closedAt = append(p.closed, p.open), p.open, epoch{}, p.now
	}
	p.refill()
}

// worst tries the attack from each step'th block on.
func (s setting) worst(step int) result {
	r := result{admitted: s.load, kept: window}
	for begin := 2000; begin < 2600; begin += step {
		p := play{setting: s, result: r, tokens: burst}
		for p.now = 1; p.now < blocks; p.now++ {
			if s.span == 0 || p.now < begin || (p.now-begin)%s.span >= budget {
				p.heard++
			}
			p.block()
		}
		r = p.result
	}
	return r
}

func main() {
	step := flag.Int("step", 30, "the ticks between the phases that are tried")
	flag.Parse()
	var verdicts []string
	// A setting holds if it keeps the three promises, and every block admits so many messages.
	expect := func(holds bool, name string, least int, s setting) {
		r, verdict := s.worst(*step), "ok   "
		if holds != (r.wait <= bound && r.weight <= most && r.kept >= window && r.admitted >= least) {
			verdict = "WRONG"
		}
		verdicts = append(verdicts, verdict)
		fmt.Printf("%s %-54s longest wait %4d ticks, fewest admitted %5d, most unrecorded %3d MiB, states kept %3d ticks\n",
			verdict, name, r.wait, r.admitted, r.weight/mebibyte, r.kept)
	}
	for _, upload := range []int{30, 120, 240} {
		full := setting{span: 600, load: 49_152, weight: heaviest, upload: upload, payTicks: 2}
		expect(true, fmt.Sprint("full blocks, and uploads of ", upload, " ticks"), reserve, full)
	}
	expect(false, "the same, with the guard at the close", 0, setting{span: 600, load: 49_152, weight: heaviest, upload: 240, payTicks: 2, atClose: true})
	expect(true, "pages that take 3 ticks", 22, setting{span: 600, load: 22, weight: mix, upload: 60, payTicks: 3})
	expect(false, "the same, with a budget for 540 ticks", 0, setting{span: 540, load: 22, weight: mix, upload: 60, payTicks: 3})

	steady := setting{load: 20_000, weight: mix, upload: 30, payTicks: 2}
	waiting, forgetful, exodus, flood := steady, steady, steady, steady
	waiting.waits, forgetful.keepsOne, exodus.weight, exodus.upload, flood.load = true, true, lightest, 120, 49_152
	expect(true, "10,000 a second beside a holdout", steady.load, steady)
	expect(false, "the same, with records a window apart", steady.load, waiting)
	expect(false, "the same, with only one older state kept", steady.load, forgetful)
	expect(true, "10,000 withdrawals a second, and uploads of 120 ticks", exodus.load, exodus)
	expect(true, "too many are slowed, and not stopped", 5000, flood)
	flood.noBucket = true
	expect(false, "the same, with no bucket", 5000, flood)
	if slices.Contains(verdicts, "WRONG") {
		os.Exit(1)
	}
}
