package validator_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// offerOf is an offer of the open epoch with one message, and the true vote on it.
func (w *world) offerOf(kind uint32, amount uint64) (o seatwire.Offer, truth chain.Vote) {
	w.Look(func(l *ledger.Ledger) {
		o = seatwire.Offer{Epoch: l.OpenEpoch(), Start: w.state.Root(), Escrow: l.Totals().Escrow, Messages: 1, Pages: []uint32{0}}
	})
	if kind == abi.Deposit {
		o.Escrow += amount
	}
	message := chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: firstUser, To: firstUser, Amount: amount, Seed: o.Epoch}.Chunk()
	o.Packed = partclient.PackColumns(message[:])
	inbox := []chain.Hash{message}
	end, _, err := machine.Epoch{Start: w.state, Program: w.genesis.Program, Inbox: inbox, Bits: bits}.Execute(w.Context())
	w.must(err)
	inputs := chain.InputsDigest(chain.Hash(w.genesis.ID()), merkle.Root(inbox, trace.InboxHeight))
	return o, chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: inputs, End: end.Root()}}}
}

// expectReply shows validator 0 an offer. It must reply with a vote and the page that goes with it, or pass if that vote is zero.
func (w *world) expectReply(o seatwire.Offer, want chain.Vote) {
	w.Helper()
	got, pages, err := w.Show(w.Context(), w.key(0), o)
	w.must(err)
	if v := got.Vote; v.First != want.First || v.Start != want.Start || !slices.Equal(v.Epochs, want.Epochs) {
		w.Fatalf("it votes %+v, and not %+v", v, want)
	}
	if !want.Valid() {
		return
	}
	if !want.Verify(w.genesis.ID(), w.key(0), got.Signers[0].Signature) || len(pages) != 1 || trace.SealWithPage(0, pages[0].Page, &pages[0].Path) != want.Epochs[0].End {
		w.Fatalf("its signature or its %d pages are wrong", len(pages))
	}
}

// calmly plays blocks in which each epoch is settled by the next.
func (w *world) calmly(blocks int, ends map[uint64]chain.StateRoot) {
	for range blocks {
		w.votingBlock(ends)
	}
}

func TestVotesOnAnOfferAndNeedsNoDownloadOnceItIsCommitted(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		w.startAfresh()
		ends := map[uint64]chain.StateRoot{}
		w.calmly(6, ends)
		before := len(w.wanted(parts.OfInbox))
		for range 5 {
			w.expectReply(w.offerOf(abi.Withdraw, 1))
			if b := w.votingBlock(ends); b.Outcome.Confirmed == nil {
				w.Fatalf("block %d settles nothing", b.Height)
			}
		}
		if wanted := w.wanted(parts.OfInbox); len(wanted) > before {
			w.Errorf("it has downloaded %v", wanted[before:])
		}
	}, voting)
}

// A thief with a replica's old key, or a leader that dies before its commit, offers an epoch that never comes.
func TestFalseOffersGetOnlyTrueVotesAndLittleWorkAndChangeNothing(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		p, ends := w.startAfresh(), map[uint64]chain.StateRoot{}
		w.calmly(6, ends)
		for range 10 {
			w.expectReply(w.offerOf(abi.Withdraw, 500))
			w.expectReply(w.offerOf(abi.Withdraw, 600))
			third, _ := w.offerOf(abi.Withdraw, 700)
			w.expectReply(third, chain.Vote{})
			if b := w.votingBlock(ends); b.Outcome.Confirmed == nil {
				w.Fatalf("block %d settles nothing", b.Height)
			}
		}
		for _, spoil := range []func(*seatwire.Offer){
			func(o *seatwire.Offer) { o.Start[0]++ },
			func(o *seatwire.Offer) { o.Epoch++ },
			func(o *seatwire.Offer) { o.Epoch = 0 },
			func(o *seatwire.Offer) { o.Terms = chain.Enactment{Terms: chain.Hash{1}, Since: 1} },
			func(o *seatwire.Offer) { o.Messages = 0 },
			func(o *seatwire.Offer) { o.Messages = seatwire.MaxOfferMessages },
			func(o *seatwire.Offer) { o.Packed = o.Packed[1:] },
		} {
			o, _ := w.offerOf(abi.Withdraw, 1)
			spoil(&o)
			w.expectReply(o, chain.Vote{})
			w.votingBlock(ends)
		}
		if s := p.Status(); s.Alarm != "" || !s.Ready || w.tokens() != 46 {
			w.Errorf("it has %d tokens, and its status is %v", w.tokens(), s)
		}
	}, voting)
}

func TestPassesOffersWhileAHoldoutKeepsEpochsPending(t *testing.T) {
	play(t, func(w *world) {
		w.startAfresh()
		for ends := map[uint64]chain.StateRoot{}; w.progress().open < 3; {
			w.votingBlock(ends)
		}
		o, _ := w.offerOf(abi.Withdraw, 1)
		w.expectReply(o, chain.Vote{})
	}, voting)
}

func TestTheBrakeHoldsForAnOfferInWhichTheGuestMakesMoney(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, guesttest.Minting(), voting)
		w.othersAgree()
		w.startAfresh()
		w.blocks(3)
		o, truth := w.offerOf(abi.Deposit, 1)
		w.expectReply(o, chain.Vote{})
		o.Escrow += 1000
		w.expectReply(o, truth)
	})
}

// stallingLog holds up whoever logs a message, until a channel is closed.
type stallingLog struct {
	slog.Handler
	message string
	until   <-chan struct{}
}

func (stallingLog) Enabled(context.Context, slog.Level) bool { return true }

func (l stallingLog) Handle(_ context.Context, r slog.Record) error {
	if r.Message == l.message {
		<-l.until
	}
	return nil
}

func TestVotesOnACommittedEpochBeforeItHasTheHistory(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		o, _ := w.options()
		finish, ends := make(chan struct{}), map[uint64]chain.StateRoot{}
		defer close(finish)
		o.Log = slog.New(stallingLog{slog.DiscardHandler, "executed an epoch", finish})
		w.start(o)
		w.blocks(3)
		w.votingBlock(ends)
		if b := w.votingBlock(ends); b.Outcome.Confirmed == nil {
			w.Error("the epoch is not settled")
		}
	}, voting)
}

// The leader asks for pages as soon as it has the votes, and a seat that passes is not asked again until the next block.
func TestProvesThePagesOfAnEpochBeforeItHasTheHistory(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		o, _ := w.options()
		finish, ends := make(chan struct{}), map[uint64]chain.StateRoot{}
		defer close(finish)
		o.Log = slog.New(stallingLog{slog.DiscardHandler, "executed an epoch", finish})
		w.start(o)
		w.blocks(3)
		w.votingBlock(ends)
		first := w.closed.Epoch
		proves := func(epoch uint64) bool {
			synctest.Wait()
			answer := w.Put(w.Context(), seatwire.Question{Move: chain.NameOf(chain.PayPage{Epoch: epoch})})[0]
			if len(answer) == 0 {
				return false
			}
			page, ok := chain.ReadMove(wire.NewReader(answer)).(chain.PayPage)
			if !ok || trace.SealWithPage(0, page.Page, &page.Path) != ends[epoch] {
				w.Fatalf("its page of epoch %d is wrong", epoch)
			}
			return true
		}
		if !proves(first) || proves(first+1) {
			w.Error("it passes the pending epoch's page, or proves one of the open epoch")
		}
		if b := w.votingBlock(ends); b.Outcome.Confirmed == nil || !proves(first) {
			w.Error("the epoch is not settled, or it then passes the page")
		}
	}, voting)
}

// A leader that has stopped waiting commits at once, and its head may come first by another replica. It would never wait again if the seat then passed.
func TestVotesOnAnOfferThatItsHeadHasOvertaken(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		w.startAfresh()
		ends := map[uint64]chain.StateRoot{}
		w.calmly(6, ends)
		o, truth := w.offerOf(abi.Withdraw, 1)
		w.votingBlock(ends)
		w.expectReply(o, truth)
	}, voting)
}

// stuckHistories has every history stand still at its end, until its epoch's run is stopped or the test is over.
type stuckHistories struct {
	slog.Handler
	until <-chan struct{}
	stuck *atomic.Bool
}

func (stuckHistories) Enabled(context.Context, slog.Level) bool { return true }

func (l stuckHistories) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == "executed an epoch" && l.stuck.Load() {
		select {
		case <-l.until:
		case <-ctx.Done():
		}
	}
	return nil
}

// Its histories take longer than a block, as on a machine with few cores under a heavy load.
func TestNoVoteWaitsForTheHistoryOfASettledEpoch(t *testing.T) { // bug 3921
	play(t, func(w *world) {
		w.othersAgree()
		o, _ := w.options()
		finish, ends := make(chan struct{}), map[uint64]chain.StateRoot{}
		var stuck atomic.Bool
		o.Log = slog.New(stuckHistories{slog.DiscardHandler, finish, &stuck})
		p := w.start(o)
		w.blocks(3)
		w.calmly(3, ends)
		stuck.Store(true)
		defer close(finish)
		for range 100 {
			if b := w.votingBlock(ends); b.Outcome.Confirmed == nil {
				w.Fatalf("block %d settles nothing", b.Height)
			}
		}
		if s := p.Status(); s.Alarm != "" || s.ReplayedEpochs > 0 || w.tokens() != 46 {
			w.Errorf("it has %d tokens, and its status is %v", w.tokens(), s)
		}
	}, voting)
}
