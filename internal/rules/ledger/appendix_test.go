package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func (w *world) appendix() chain.Entry {
	return chain.Entry{Move: chain.Appendix{Height: w.Height() + 1}}
}

// offered is a vote on the open epoch, as a block with some entries would close it.
func (w *world) offered(s story, entries ...chain.Entry) chain.Vote {
	d := w.Draft(0)
	for _, e := range entries {
		_ = d.Try(e) // The test sees the answers when it makes the block.
	}
	c := d.BuildAndUndo().Outcome.Closed
	inputs := chain.InputsDigest(w.EnactmentOf(c.Epoch).Name(w.ID()), c.Inbox)
	return chain.Vote{First: c.Epoch, Start: w.ConfirmedState(), Epochs: []chain.VotedEpoch{{Inputs: inputs, End: s.end}}}
}

// settleAtOnce makes a block that saves a transfer and settles its epoch.
func (w *world) settleAtOnce(voters ...chain.Account) {
	w.t.Helper()
	transfer, truth := w.transfer(), anyStory('t')
	w.last(chain.OK, transfer, w.appendix(), w.tally(w.offered(truth, transfer), voters...), settles(w.OpenEpoch(), truth))
}

func TestOneBlockSavesAndSettlesAndPays(t *testing.T) {
	w := newWorld(t, voting())
	truth, page := outbox(1, accepted(1, 1))
	request := w.entry(alice, chain.Withdraw{To: bob, Amount: 1})
	b := w.last(chain.Duplicate, request, w.appendix(), w.tally(w.offered(truth, request), honestSeat, liarSeat), settles(1, truth), w.entry(stranger, page), w.entry(stranger, page))
	earlier, own := b.Outcome.SplitPayouts()
	if !b.Tick || !b.Outcome.SettlesOwn() || len(earlier) != 0 || len(own) != 1 || w.balance(bob) != funds+1 || b.Outcome.Progress.Paid != 1 {
		t.Fatalf("bob has %d after %+v", w.balance(bob), b.Outcome)
	}
	if read, err := chain.DecodeBlock(b.Encode()); err != nil || read.Verify() != nil {
		t.Fatalf("the block reads back with %v", err)
	}
}

func TestOneBlockSettlesTheLastEpochAndItsOwn(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	before := []chain.Entry{w.transfer(), w.votes(truth, honestSeat, liarSeat), settles(1, truth)}
	d := w.Draft(0)
	_, _, _ = d.Try(before[0]), d.Lead(before[1].Move), d.Lead(before[2].Move)
	plain := d.BuildAndUndo()
	inputs := chain.InputsDigest(chain.Hash(w.ID()), plain.Outcome.Closed.Inbox)
	vote := chain.Vote{First: 2, Start: truth.end, Epochs: []chain.VotedEpoch{{Inputs: inputs, End: anyStory('u').end}}}
	more := []chain.Entry{w.appendix(), w.tally(vote, honestSeat, liarSeat), settles(2, anyStory('u'))}
	add := func(d *ledger.Draft) {
		for _, e := range more {
			_ = d.Lead(e.Move) // The blocks are compared.
		}
	}
	longer, err := w.Append(plain, add)
	if b := w.last(chain.OK, append(before, more...)...); err != nil || b.Header != longer.Header || w.PaidEpoch() != 2 {
		t.Fatalf("with %v, %d epochs are paid", err, w.PaidEpoch())
	}
	if _, err := w.Append(plain, add); err == nil {
		t.Error("it appends to a block that another has overtaken")
	}
}

func TestAnAppendixTakesOnlyWhatConcernsItsOwnEpoch(t *testing.T) {
	truth := anyStory('t')
	for name, c := range map[string]struct {
		want  chain.Reason
		entry func(*world, chain.Vote) chain.Entry
	}{
		"a rekey":                            {chain.Busy, func(w *world, _ chain.Vote) chain.Entry { return w.entry(honest, chain.Rekey{Key: playing(9)}) }},
		"a message":                          {chain.Busy, func(w *world, _ chain.Vote) chain.Entry { return w.transfer() }},
		"a claim":                            {chain.Busy, func(w *world, _ chain.Vote) chain.Entry { return w.entry(liar, anyStory('x').claim(1)) }},
		"a restore":                          {chain.Busy, func(w *world, _ chain.Vote) chain.Entry { return restored(w) }},
		"another":                            {chain.Busy, func(w *world, _ chain.Vote) chain.Entry { return w.appendix() }},
		"a settlement that lacks an elector": {chain.Early, func(*world, chain.Vote) chain.Entry { return settles(1, truth) }},
		"a vote on a lost offer": {chain.BadProof, func(w *world, _ chain.Vote) chain.Entry {
			return w.tally(w.offered(truth, w.transfer(), w.transfer()), honestSeat)
		}},
		"the last vote": {chain.OK, func(w *world, v chain.Vote) chain.Entry { return w.tally(v, honestSeat) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, voting())
			transfer := w.transfer()
			vote := w.offered(truth, transfer)
			w.last(c.want, transfer, w.appendix(), w.tally(vote, liarSeat), c.entry(w, vote))
		})
	}
}

func TestAnAppendixLeavesOlderEpochsAlone(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	w.last(chain.Early, w.appendix(), w.votes(truth, honestSeat, liarSeat))
	w.last(chain.Early, w.votes(truth, honestSeat, liarSeat), w.appendix(), settles(1, truth))

	w = newWorld(t, beforeVotes())
	w.last(chain.Malformed, w.transfer(), w.appendix())
}

func TestAnAppendixGoesByTheKeysOfItsBlocksEnd(t *testing.T) {
	w := newWorld(t, voting())
	transfer := w.transfer()
	w.last(chain.BadSignature, transfer, w.entry(honest, chain.Rekey{Key: playing(9)}), w.appendix(), w.tally(w.offered(anyStory('t'), transfer), honestSeat))
}

func TestNoAppendixComesInTheWaitAfterARestore(t *testing.T) {
	w := pending(t, voting(), 1)
	w.last(chain.Early, restored(w), w.transfer(), w.appendix())
	for w.WaryTicks() > 0 {
		w.last(chain.Early, w.transfer(), w.appendix())
	}
	w.last(chain.OK, w.transfer(), w.appendix())
}

func TestAPageThatWouldBeADebtWaitsForTheNextBlock(t *testing.T) {
	w := newWorld(t, voting())
	truth, page := outbox(1, accepted(1, 2*supply))
	request := w.entry(alice, chain.Withdraw{To: bob, Amount: 1})
	w.last(chain.Early, request, w.appendix(), w.tally(w.offered(truth, request), honestSeat, liarSeat), settles(1, truth), w.entry(stranger, page))
	if w.expect(chain.OK, honest, page); !w.InDebt() {
		t.Fatal("the page is no debt")
	}
	transfer := w.transfer()
	w.last(chain.Early, transfer, w.appendix(), w.tally(w.offered(truth, transfer), honestSeat))
}

func TestPagesInAnAppendixNeverFillTheLane(t *testing.T) {
	c := voting()
	c.LaneMoves = 4
	w := pending(t, c, 1)
	truth := anyStory('t')
	claim := w.entry(honest, truth.claim(1))
	d := w.Draft(0)
	_, _ = d.Try(claim), d.Lead(w.appendix().Move)
	d.UseLane(2)
	if _, page := outbox(1); d.Try(w.entry(stranger, page)) != chain.Busy {
		t.Error("a page may take the lane's last place")
	}
	d.BuildAndUndo()
}

// No tick begins with an unpaid epoch, and yet a seat that leaves must be vacated, and a dead one must lapse.
func TestTicksCountThoughEachBlockPaysItsOwnEpoch(t *testing.T) {
	w := drained(t, voting(), honestSeat)
	w.settleAtOnce(honestSeat)
	before := w.voter(liar).Absent
	for range 5 {
		if w.settleAtOnce(honestSeat); worklist.Of(w.Ledger).Idle() {
			t.Fatal("the replicas would not listen, though the next tick counts")
		}
	}
	if absent := w.voter(liar).Absent; absent != before+5 || w.tokens(honest) != w.Played().WaitBucket().Tokens(0) {
		t.Errorf("the dead seat's absence went from %d to %d, and the other has %d tokens", before, absent, w.tokens(honest))
	}
	if w.try(); !worklist.Of(w.Ledger).Idle() {
		t.Error("an idle chain's ticks count")
	}
}

func TestRecordsFollowAppendicesThoughNoBlockIsATick(t *testing.T) {
	w := newWorld(t, voting())
	w.noTicks = true
	for range 2*w.Constants().RecordEpochs + 5 {
		w.settleAtOnce(honestSeat, liarSeat)
	}
	if w.RecordedEpoch() <= w.Constants().RecordEpochs {
		t.Fatalf("%d epochs are paid, and %d recorded", w.PaidEpoch(), w.RecordedEpoch())
	}
}
