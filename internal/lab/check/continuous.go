package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// This file holds a continuous chain to what no single block shows: the wait from the
// request, the budgets over sliding spans, and the leader's duty in calling the roll.

// Continuity measures a whole run of a continuous chain.
type Continuity struct {
	AgreedEpochs       int     `json:"agreed_epochs"`   // by an agreement or by votes
	SettledEpochs      int     `json:"settled_epochs"`  // by votes
	CarelessEpochs     int     `json:"careless_epochs"` // of those, without an awaited seat's vote
	PendingEpochsMax   uint64  `json:"pending_epochs_max"`
	Records            int     `json:"records"`
	UnrecordedMiBMax   float64 `json:"unrecorded_mib_max"` // as the guard counts them
	UnrecordedStepsMax uint64  `json:"unrecorded_steps_max"`
	BurntBonds         uint64  `json:"burnt_bonds"`
	FalseParentClaims  int     `json:"false_parent_claims"` // in games that build on a lie
	OutrunEpochs       int     `json:"outrun_epochs"`       // in which a lie was claimed before the truth
	DormantSeatsMax    int     `json:"dormant_seats_max"`
	HonestSilenceMax   uint64  `json:"honest_silence_max"`
	HonestTokensMin    *uint64 `json:"honest_tokens_min,omitempty"` // It is nil if no honest seat had a bucket.
	SeatsJoined        int     `json:"seats_joined"`
	SeatsVacated       int     `json:"seats_vacated"`
	Stipends           uint64  `json:"stipends"` // in cents
	// ImposedTicksMax is the most counted ticks that the run took from the honest side in any one span of the budgets.
	ImposedTicksMax uint64 `json:"imposed_ticks_max"`

	resumption
}

// observe takes in a block, and the model as that block has left it. The seats are those before the block.
func (f *Continuity) observe(b *chain.Block, m *model, seats []chain.Key) {
	if slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindAgreement }) {
		f.AgreedEpochs++
	}
	for _, e := range b.Entries {
		if e.Move.Kind() == chain.KindSettlement {
			f.AgreedEpochs, f.SettledEpochs = f.AgreedEpochs+1, f.SettledEpochs+1
		}
	}
	f.CarelessEpochs += len(m.passed)
	f.resumption.observe(b)
	raise(&f.PendingEpochsMax, m.open.epoch-1-m.confirmed)
	load := m.open.plus(m.unrecorded(m.open.epoch - 1))
	f.UnrecordedMiBMax = max(f.UnrecordedMiBMax, float64(load.bytes+load.weight/8)/(1<<20))
	raise(&f.UnrecordedStepsMax, load.steps)
	f.BurntBonds = m.burntBonds
	for _, s := range b.Outcome.Stipends {
		f.Stipends += s.Amount
	}
	dormant, stayed := 0, 0
	for _, key := range seats {
		s := m.seats[key]
		if s == nil {
			continue
		}
		stayed++
		if m.votes() && m.tokens(s) == 0 || !m.votes() && s.silence > m.played().DormantTicks {
			dormant++
		}
		if m.honest[key] {
			raise(&f.HonestSilenceMax, s.silence)
		}
		if m.honest[key] && m.votes() && (f.HonestTokensMin == nil || m.tokens(s) < *f.HonestTokensMin) {
			f.HonestTokensMin = new(m.tokens(s))
		}
	}
	raise(&f.DormantSeatsMax, dormant)
	f.SeatsJoined += len(m.seats) - stayed
	f.SeatsVacated += len(seats) - stayed
}

// slidingLoss gives, for each height, how many of the last span of counted ticks the run had imposed.
func slidingLoss(counted, imposed heights, last, span uint64) []uint64 {
	lost, sums := make([]uint64, last+1), []uint64{0} // The sums are over the first so many counted ticks.
	for height := uint64(1); height <= last; height++ {
		if sum := sums[len(sums)-1]; counted[height] && imposed[height] {
			sums = append(sums, sum+1)
		} else if counted[height] {
			sums = append(sums, sum)
		}
		ticks := uint64(len(sums) - 1)
		lost[height] = sums[ticks] - sums[ticks-min(ticks, span)]
	}
	return lost
}

// checkRequests holds each withdrawal of a pipelined chain to the bound, from the block that saved it. What the run
// imposed beyond the budgets, within the wait or in any span that ends in it, is outside the promise and adds to it.
// So does the time for which an epoch that is drained was held open, up to the stated number.
func (c *checker) checkRequests(e *epoch, withdrawals []settlement, lost []uint64, held uint64) {
	constants := e.terms.Constants
	budgets := constants.CensorshipBudget + constants.AbsenceBudget
	for number, s := range withdrawals {
		if number > 0 && s.saved == withdrawals[number-1].saved && s.settled == withdrawals[number-1].settled {
			continue
		}
		end := cmp.Or(s.settled, c.height())
		_, imposed := c.imposed(s.saved, end)
		imposed = max(imposed, slices.Max(lost[s.saved:end+1]))
		lostBlocks, lostMillis := c.lostTo(s.saved, end)
		promised := requestBound(constants) + c.furtherBlocks(s.saved) + imposed - min(imposed, budgets)
		if held > s.saved {
			promised += min(held-s.saved, c.mostHeld(e))
		}
		deadline := s.saved + promised + lostBlocks
		took, allowed := c.block(end).Time-c.block(s.saved).Time, c.blockMillis(promised)+c.blockMillis(1)/2

		const which = "withdrawal %d of epoch %d, saved in block %d, "
		switch {
		case s.settled == 0 && (e.number <= c.Note.Epochs || end >= deadline):
			c.report(Deadline, end, which+"was due by block %d, and is still not settled", number, e.number, s.saved, deadline)
		case end > deadline:
			c.report(Deadline, end, which+"was due by block %d", number, e.number, s.saved, deadline)
		case c.Note.Complete && took-lostMillis > allowed:
			c.report(Deadline, end, which+"waited %d ms, of which the leader was hindered or starved for %d; it was promised %d",
				number, e.number, s.saved, took, lostMillis, allowed)
		}
	}
}

// pooledBlocks is for how long after a fault a block may still take a move that was given before it.
const pooledBlocks = 3

// checkRolls finds the rolls that list an honest seat while it was connected. A seat is known to
// be so from a block that holds one of its moves, until the next fault that troubles the honest side.
func (c *checker) checkRolls() {
	if !c.Note.Complete {
		return
	}
	faulted, moved := heightsOf(c.Note.Faulted), map[chain.Key]uint64{}
	var unsureThrough uint64
	for _, b := range c.blocks {
		if faulted[b.Height] || c.lostBefore(b, c.Note.Hindered) > 0 {
			clear(moved)
			unsureThrough = b.Height + pooledBlocks
		}
		for _, e := range b.Entries {
			if c.honest[e.Sender] && e.Move.Kind().Game() && b.Height > unsureThrough {
				moved[e.Sender] = b.Height
			}
			roll, _ := e.Move.(chain.Roll)
			for _, account := range roll.Absent {
				if key := c.keyOf(account); moved[key] > 0 {
					c.report(WrongRoll, b.Height, "it lists the honest seat %s, which moved in block %d and has had no fault since", key, moved[key])
				}
			}
		}
	}
}

// measureRequests takes the waits from the request, over the whole run. It leaves out withdrawals that were bought.
func (c *checker) measureRequests(r *Report, settled settlements, t traffic, firstDormant uint64) {
	var all, later []float64
	var atOnce int
	for epoch, withdrawals := range settled {
		for number, s := range withdrawals {
			asked, timed := t.requests[epoch][uint32(number)]
			if !timed || s.sold > 0 || s.settled == 0 {
				continue
			}
			wait := float64(c.seen(asked.host, s.settled).Sub(asked.sent).Milliseconds()) / 1000
			all, r.requests = append(all, wait), append(r.requests, requestWait{asked.sent, wait})
			if firstDormant > 0 && s.saved > firstDormant {
				later = append(later, wait)
			}
			if raise(&r.RequestWaitMax, s.settled-s.saved); s.settled == s.saved {
				atOnce++
			}
		}
	}
	r.SameBlockShare = float64(atOnce) / float64(max(len(all), 1))
	r.RequestWaitP50S, r.RequestWaitP99S, r.DormantWaitP50S = percentile(all, 50), percentile(all, 99), percentile(later, 50)
}

// requestWait is when a withdrawal was requested, and how many seconds it then waited.
type requestWait struct {
	sent    time.Time
	seconds float64
}

// Waits are from the request to the payout.
type Waits struct {
	Requests int     `json:"requests"`
	P50S     float64 `json:"p50_s"`
	P99S     float64 `json:"p99_s"`
	MaxS     float64 `json:"max_s"`
}

// WaitsOf measures the withdrawals whose times of request are chosen.
func (r *Report) WaitsOf(chosen func(sent time.Time) bool) Waits {
	var waits []float64
	for _, w := range r.requests {
		if chosen(w.sent) {
			waits = append(waits, w.seconds)
		}
	}
	return Waits{len(waits), percentile(waits, 50), percentile(waits, 99), percentile(waits, 100)}
}

// addUp counts the work of a continuous chain over all its epochs, since one of them says little.
func (r *Report) addUp() {
	r.StepsExecuted, r.FalseClaims, r.GameMoves, r.Proofs, r.HonestMoves = 0, r.FalseParentClaims, 0, 0, 0
	for _, e := range r.Epochs {
		r.StepsExecuted += e.StepsExecuted
		r.FalseClaims += e.FalseClaims
		r.GameMoves += e.GameMoves
		r.Proofs += e.Proofs
		r.HonestMoves += e.HonestMoves
	}
}
