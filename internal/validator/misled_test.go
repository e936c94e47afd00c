package validator_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
)

// The holder of a replaced key tells a starting validator that a pending epoch is confirmed, with an end that leaves
// out its messages. The first true replica then gets the vote of that moment, and all the other seats sign it too.
func TestAnOldKeysHeadGetsNoVoteThatSettlesAFalseEnd(t *testing.T) { // bug 3180
	play(t, func(w *world) {
		w.othersAgree()
		w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
		closed, lie := w.block().Outcome.Closed, w.genesis.Start
		head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: chain.Standing{State: lie, Open: w.Standing().Open}}
		inbox := chain.Inbox{Epoch: 1, Messages: closed.Messages, Root: closed.Inbox}
		head.Settlement = seatwire.Settlement{
			Confirmed: 1, Paid: 1, Target: 1, TargetEnd: lie, Voting: true,
			Latest: seatwire.Epoch{Inputs: seatwire.Inputs{Start: w.genesis.Start, Inbox: inbox}, End: lie},
		}
		stolen, err := w.Rekey(3)
		w.must(err)
		o, _ := w.options()
		w.oldHolder(&o, stolen, new(atomic.Bool), head)

		// A replica pools the first vote that comes in a round, so any other is held back until the block is made.
		made := make(chan struct{})
		endRound := sync.OnceFunc(func() { close(made) })
		defer endRound()
		release := w.holdHeads(func(s sparring.Step) {
			if b, ok := s.Message.(seatwire.Backing); ok {
				if said, _ := b.Vote.On(1); said.End != lie {
					<-made
				}
			}
		})
		w.start(o)
		time.Sleep(2 * time.Second)
		release()
		time.Sleep(w.timing.Block / 10)
		b, err := w.Commit()
		w.must(err)
		if won := b.Outcome.Confirmed; won != nil {
			w.Fatalf("the ledger has settled %s, and the true end is %s", won.End, w.state.Root())
		}
		endRound()
		if won := w.decide(); won.End != w.state.Root() {
			w.Errorf("the ledger has confirmed %s", won.End)
		}
	}, voting)
}
