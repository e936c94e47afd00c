package check

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The witnesses of these tests are some of the people from firstWitness on.
const firstWitness, witnessKeys = 10, 6

// drawVouchers are for the present incarnation, but for one now and then.
func (w *voters) drawVouchers(signers []chain.Key) (vouchers []chain.Approval) {
	var present chain.Incarnation
	if at := w.model.incarnatedAt; at > 0 {
		present = chain.Incarnation(w.model.headers[at-1])
	}
	signers = slices.Clone(signers)
	if w.random.IntN(20) > 0 {
		slices.SortFunc(signers, func(a, b chain.Key) int { return slices.Compare(a[:], b[:]) })
		signers = slices.Compact(signers)
	}
	for _, signer := range signers {
		if incarnation := present; w.random.IntN(4) > 0 {
			incarnation[0] += byte(w.random.IntN(30) / 29)
			vouchers = append(vouchers, incarnation.Vouch(secret(slices.Index(keys[:], signer)), w.model.id))
		}
	}
	return vouchers
}

func (w *voters) drawRelist() chain.Relist {
	now := w.model.list
	list := chain.WitnessList{Serial: pick(w.twins, now.Serial+1, now.Serial+1, w.near(now.Serial+1)), Previous: now.Keys}
	for _, i := range w.random.Perm(witnessKeys)[:1+w.random.IntN(4)] {
		list.Keys = append(list.Keys, key(firstWitness+i))
	}
	if w.random.IntN(10) == 0 {
		list.Previous = list.Keys
	}
	stage := chain.WitnessStage{List: list.Sign(secret(alice+w.random.IntN(15)/14), w.model.id), Joint: (list.Serial > 1) != (w.random.IntN(8) == 0)}
	if w.model.joint && w.random.IntN(3) > 0 {
		stage = chain.WitnessStage{List: now}
	}
	return chain.Relist{Stage: stage, Vouchers: w.drawVouchers(slices.Concat(stage.List.Keys, stage.List.Previous))}
}

// drawWitnessed puts the entries of docs/witnesses.md before a block's others, in a legal order or not.
func (w *voters) drawWitnessed(amending bool) []chain.Entry {
	m := w.model
	restored, outage := chain.Roll{Height: m.height + 1, Restored: true}, chain.Outage{Nonce: chain.Hash{byte(m.height)}}
	resume := chain.Resume{Vouchers: w.drawVouchers(slices.Concat(m.list.Keys, m.list.Previous, []chain.Key{key(pick(w.twins, alice, bob, bob, bob, bob, bob))}))}
	var moves []chain.Move
	switch n := w.random.IntN(120); {
	case n < 1:
		moves = []chain.Move{restored, pick[chain.Move](w.twins, outage, resume, w.drawRelist(), chain.Relist{Stage: w.drawRelist().Stage}, chain.Relist{Stage: w.drawRelist().Stage})}
	case n < 5:
		moves = []chain.Move{outage, pick[chain.Move](w.twins, restored, resume, outage)}
	case n < 20:
		moves = []chain.Move{resume}
	case n < 35:
		moves = []chain.Move{w.drawRelist()}
	case n < 37:
		moves = []chain.Move{chain.Hold{Height: m.height + 1, Action: pick(w.twins, chain.PauseNotice, chain.RestartNotice)}, outage}
	}
	var entries []chain.Entry
	for _, move := range moves {
		entries = append(entries, chain.Entry{Move: move})
	}
	return append(entries, w.drawBlock(amending)...)
}

func holds[M chain.Move](b *chain.Block) bool {
	return slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { _, ok := e.Move.(M); return ok })
}

func TestTheModelAndTheLedgerWaitForTheSameWitnesses(t *testing.T) {
	seen, seeds := sightings{}, uint64(5)
	if needs.Long() {
		seeds = 36
	}
	for seed := range seeds {
		w := newVoters(t, seed, seed%3 < 2)
		for m := w.model; m.height < 400; {
			before, wary, notice := m.witnesses, m.wary, m.notice
			w.offer(w.drawWitnessed(seed%3 > 0))
			w.compareVoters()
			b := w.built[len(w.built)-1]
			seen.add("a first list", before.list.Serial == 0 && m.list.Serial == 1)
			seen.add("the start of a change", !before.joint && m.joint)
			seen.add("the end of a change", before.joint && !m.joint)
			seen.add("a list after a restore", holds[chain.Relist](b) && holds[chain.Roll](b))
			seen.add("a resume", holds[chain.Resume](b))
			seen.add("a resume in a joint stage", holds[chain.Resume](b) && m.joint)
			seen.add("a resume that shortens a notice", holds[chain.Resume](b) && m.notice+1 < notice)
			seen.add("an outage in a firm wait", holds[chain.Outage](b) && wary > 0 && before.firm)
			seen.add("an open wait that runs out", wary == 1 && m.wary == 0 && !before.firm && !holds[chain.Resume](b))
		}
	}
	seen.want(t, 1)
}

func TestTheModelFindsPlantedErrorsInTheWait(t *testing.T) {
	var chains []*voters
	for seed := range uint64(3) {
		w := newVoters(t, seed, true)
		for range 200 {
			w.offer(w.drawWitnessed(false))
		}
		if found := w.replayVotes(func(*model, []*chain.Block) {}); hasRule(found, WrongRoll) || hasRule(found, WrongSettlement) {
			t.Fatalf("chain %d: %v", seed, found)
		}
		chains = append(chains, w)
	}
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"nobody vouches":       {WrongRoll, inEach(func(chain.Resume) chain.Move { return chain.Resume{} })},
		"a list is not signed": {WrongRoll, inEach(func(m chain.Relist) chain.Move { m.Stage.List.Signature[0]++; return m })},
		"a firm wait is ended": {WrongRoll, inBlocks(func(b *chain.Block) {
			if holds[chain.Resume](b) {
				b.Entries = slices.Insert(b.Entries, 0, chain.Entry{Move: chain.Roll{Height: b.Height, Restored: true}})
			}
		})},
		"the vouchers are from before the outage": {WrongRoll, inEach(func(chain.Resume) chain.Move {
			return chain.Resume{Vouchers: []chain.Approval{chain.Incarnation{}.Vouch(secret(alice), chains[0].model.id)}}
		})},
		"an epoch is settled in the wait": {WrongSettlement, inBlocks(func(b *chain.Block) {
			b.Entries = slices.DeleteFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindResume })
		})},
	} {
		if !slices.ContainsFunc(chains, func(w *voters) bool { return hasRule(w.replayVotes(planted.plant), planted.rule) }) {
			t.Errorf("%s, and no chain shows %s", name, planted.rule)
		}
	}
}
