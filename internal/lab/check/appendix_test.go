package check

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// drawAppendix follows some entries with votes on the open epoch, as those would close it, and with its settlement and its pages.
func (w *voters) drawAppendix(entries []chain.Entry, accounts []chain.Account) []chain.Entry {
	d := w.ledger.Draft(0)
	for _, e := range entries {
		_ = try(d, e) // The block is offered to both afterwards.
	}
	closed := d.BuildAndUndo().Outcome.Closed
	entries = append(entries, chain.Entry{Move: chain.Appendix{Height: w.model.height + 1 + uint64(w.random.IntN(30)/29)}})
	if closed == nil {
		return entries
	}
	truth, seats := w.outbox(closed.Epoch, 0), w.model.seatsByAccount()
	said := chain.VotedEpoch{Inputs: chain.InputsDigest(w.model.termsName(closed.Epoch), closed.Inbox), End: truth.claim.End}
	vote := chain.Vote{First: closed.Epoch, Start: closed.Start, Epochs: []chain.VotedEpoch{said}}
	for _, account := range accounts {
		if w.moods[account] != silent {
			signer := chain.Signer{Seat: account, Signature: vote.Sign(w.model.id, secret(slices.Index(keys[:], seats[account].playing)))}
			entries = append(entries, chain.Entry{Move: chain.Tally{Vote: vote, Signers: []chain.Signer{signer}}})
		}
	}
	page := truth.pages[0]
	page.Epoch = closed.Epoch
	return append(entries, chain.Entry{Move: chain.Settlement{Epoch: closed.Epoch, End: said.End}}, w.entry(key(bob), page))
}

func TestTheModelAndTheLedgerTakeTheSameAppendices(t *testing.T) {
	seen, seeds := sightings{}, uint64(6)
	if needs.Long() {
		seeds = 120
	}
	for seed := range seeds {
		w := newVoters(t, seed, seed%3 < 2)
		w.appends = true
		for m := w.model; m.height < 400; {
			o := w.offer(w.drawBlock(seed%3 > 0))
			w.compareVoters()
			seen.add("an appendix that settles nothing", m.inAppendix() && !o.SettlesOwn())
			seen.add("a settlement in an appendix", o.SettlesOwn())
			seen.add("an earlier epoch too", o.SettlesOwn() && len(o.AlsoConfirmed) > 0)
			seen.add("a payout in an appendix", m.paid() == o.Epoch && o.Closed.Withdrawals > 0)
		}
	}
	seen.want(t, 3)
}

func TestTheModelFindsPlantedErrorsInAppendices(t *testing.T) {
	w := newVoters(t, 4, true)
	w.appends = true
	for range 200 {
		w.offer(w.drawBlock(false))
	}
	// The random leader leaves out settlements, and a vacated seat may go on splitting.
	if found := w.replayVotes(func(*model, []*chain.Block) {}); slices.ContainsFunc(found, func(v Violation) bool {
		return v.Rule != SlowSettlement && v.Rule != UnbondedMove
	}) {
		t.Fatal(found)
	}
	if !slices.ContainsFunc(w.built, func(b *chain.Block) bool { return b.Outcome.SettlesOwn() }) {
		t.Fatal("no block has settled its own epoch")
	}
	// Each plant edits the blocks that settle their own epochs, and is told where the appendix is.
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(entries []chain.Entry, at int) []chain.Entry
	}{
		"an elector's vote is missing": {WrongSettlement, func(all []chain.Entry, at int) []chain.Entry { return slices.Delete(all, at+1, at+2) }},
		"a user's move follows it": {WrongSettlement, func(all []chain.Entry, at int) []chain.Entry {
			return slices.Insert(all, at+1, chain.Entry{Sender: key(alice), Move: chain.Withdraw{To: key(bob), Amount: 3}})
		}},
		"a block has two":                {WrongSettlement, func(all []chain.Entry, at int) []chain.Entry { return slices.Insert(all, at, all[at]) }},
		"an open epoch is voted on":      {WrongTally, func(all []chain.Entry, at int) []chain.Entry { return slices.Delete(all, at, at+1) }},
		"it was meant for another block": {IllegalMove, func(all []chain.Entry, at int) []chain.Entry { all[at].Move = chain.Appendix{}; return all }},
		"the votes are on another inbox": {WrongTally, func(all []chain.Entry, at int) []chain.Entry {
			transfer := chain.Entry{Sender: key(alice), Expiry: all[at].Move.(chain.Appendix).Height, Move: chain.Transfer{To: key(bob), Amount: 1}}
			return slices.Insert(all, slices.IndexFunc(all, func(e chain.Entry) bool { return e.Move.Kind().Game() }), transfer)
		}},
	} {
		found := w.replayVotes(inBlocks(func(b *chain.Block) {
			if b.Outcome.SettlesOwn() {
				b.Entries = planted.plant(b.Entries, slices.IndexFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindAppendix }))
			}
		}))
		if !hasRule(found, planted.rule) {
			t.Errorf("when %s, it finds %v", name, found)
		}
	}
}
