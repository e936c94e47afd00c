package main

import "github.com/kestrel-bridge/kestrel/chain"

// odds are the chances, in percent, that each thing happens in a block.
type odds struct {
	traffic, stake, amend, hold          int // users and the council
	claim, lie, answer, agree, pay, mint int // seats; mint is for an epoch that pays more than the escrow has
	topUp, record, noTick, restore       int // the leader, but for the first
	branch, largeCall, nibble            int // a claim that builds on a lie; a call of a whole block; a small unstake
}

var calm = odds{traffic: 80, claim: 90, answer: 90, agree: 80, pay: 90, topUp: 50, record: 90}

// plots are the stories that are played under each edition and mode.
var plots = []struct {
	name string
	play func(*world)
}{
	{"steady", func(w *world) { w.wander(400, 0) }},
	{"amended", func(w *world) { w.wander(400, 8) }},
	{"repair", repair},
	{"roomy-repair", roomyRepair},
	{"held", held},
	{"stuck-repair", stuckRepair},
	{"leap", leap},
	{"branches", branches},
	{"heavy", heavy},
	{"lapse", lapse},
}

// wander changes the odds at random every few windows.
func (w *world) wander(blocks uint64, amend int) {
	for w.Height() < blocks {
		o := calm
		o.amend, o.hold = amend, 2*amend/3
		o.stake, o.lie, o.agree = pick(w, 0, 10, 40), pick(w, 0, 0, 40), pick(w, 0, 30, 90)
		o.record, o.noTick, o.mint, o.restore = pick(w, 0, 90, 90, 90), pick(w, 0, 0, 10, 100), pick(w, 0, 0, 10), pick(w, 0, 0, 2)
		if o.noTick == 100 {
			o.agree, o.lie, o.restore = 100, 0, 0
		}
		w.absent = pick[chain.Account](w, honest, honest, liar, drifter)
		w.play(o, 30)
	}
}

// repair has a guest make money. Epochs then pile up unpaid as far as the rules let them, and the council installs a new guest.
func repair(w *world) {
	o := odds{traffic: 100, claim: 100, answer: 100, agree: 100, pay: 100, mint: 100, record: 100}
	w.play(o, 110)
	w.announce(w.newGuest)
	w.play(o, 40)
	w.play(calm, 40)
}

// roomyRepair is repair where the limit on unpaid epochs comes before that on unrecorded ones.
func roomyRepair(w *world) {
	if w.Constants().RecordEpochs > 0 {
		w.announce(func(t *chain.Terms) { t.Constants.RecordEpochs = 2 * chain.MaxUnpaid })
		w.play(calm, 20)
		repair(w)
	}
	w.play(calm, 1)
}

// held has the leader raise the edition of a pending guest.
func held(w *world) {
	w.announce(w.newGuest)
	w.play(calm, 5)
	w.lead(chain.Hold{Height: w.Height() + 1, Action: chain.UpgradeTerms})
	w.play(calm, 40)
}

// stuckRepair is as repair, but the seats stop claiming, so that games are pending when the new guest is due.
func stuckRepair(w *world) {
	w.play(odds{traffic: 100, claim: 100, agree: 100, pay: 100, mint: 100, record: 100}, 20)
	w.play(odds{traffic: 100, record: 100}, 60)
	w.announce(w.newGuest)
	w.play(odds{traffic: 100, record: 100}, 20)
}

// leap goes to the newest edition and mode in one amendment.
func leap(w *world) {
	w.play(calm, 25)
	w.announce(func(t *chain.Terms) {
		t.Constants.Rules = chain.KnownRules
		t.Constants = inMode(t.Constants, pipelined)
	})
	w.play(calm, 60)
}

// branches has the liar build on its own lies, with a playing key, and so move several bonds into one epoch.
func branches(w *world) {
	w.offer(liar, chain.Rekey{Key: keys[spareKeys+1]})
	w.announce(func(t *chain.Terms) { t.Constants.ClaimQuota = 32 })
	w.play(calm, 25)
	w.play(odds{traffic: 100, claim: 100, lie: 50, branch: 70, answer: 50, pay: 100, record: 100}, 60)
}

// heavy fills epochs with calls, while no state is recorded.
func heavy(w *world) {
	w.announce(func(t *chain.Terms) {
		c := &t.Constants
		if c.BlockSteps = c.EpochSteps() / 8; c.Continuous() {
			c.CarrySteps = c.EpochSteps()
		}
	})
	w.play(calm, 25)
	w.play(odds{traffic: 100, largeCall: 100, claim: 100, agree: 100, pay: 100}, 30)
}

// lapse has a seat stay away until it is vacated, while its owner takes out a little at a time.
func lapse(w *world) {
	w.absent = liar
	w.play(odds{traffic: 100, nibble: 30}, 55)
}
