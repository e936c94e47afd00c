package validator_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// anyHead mixes what is true with what the old holder can supply, and with what nobody can.
func anyHead(r *rand.Rand, w *world, truth chain.Standing, first chain.StateRoot) seatwire.Head {
	root := func() chain.StateRoot {
		return []chain.StateRoot{truth.State, truth.State, first, w.state.Root(), {1}}[r.IntN(5)]
	}
	inbox := func(epoch uint64) chain.Inbox {
		some := []chain.Inbox{truth.Closed, truth.Closed, truth.Open, falseInbox(0), {Messages: r.Uint32N(300), Root: chain.Hash{1}}}[r.IntN(5)]
		some.Epoch = epoch
		return some
	}
	open := truth.Open.Epoch - 1 + r.Uint64N(3)
	s := chain.Standing{State: root(), Stage: chain.Stage(r.IntN(4)), Open: inbox(open)}
	if s.Stage != chain.Resting {
		s.Closed = inbox(open - 1)
	}
	if s.Stage > chain.Disputing {
		s.End = root()
	}
	h := seatwire.Head{Replica: 3, Leader: 3, Term: r.Uint64N(3), BlockTime: w.timing.Block, Serving: true, Standing: s, Settlement: seatwire.SettlementOf(s)}
	switch recorded := (parts.EpochHeader{Start: root(), Inbox: inbox(s.RecordedEpoch())}); recorded.Inbox.Epoch {
	case 0:
	case h.Settlement.Confirmed:
		h.Settlement.Latest.Inputs = seatwire.Inputs{Start: recorded.Start, Inbox: recorded.Inbox}
	default:
		h.Settlement.Before = recorded.ID().Hash
	}
	return h
}

func TestNoHeadsOfAnOldKeyCostMoreThanOneRebuild(t *testing.T) {
	needs.TimeOrCores(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			play(t, func(w *world) {
				stolen, err := w.Rekey(3)
				w.must(err)
				first := w.state.Root()
				w.passEpochs(1)
				w.closeEpoch()
				r := rand.New(rand.NewPCG(seed, 0))
				var heads []seatwire.Head
				for height := range uint64(8) {
					heads = append(heads, anyHead(r, w, w.Standing(), first))
					heads[height].Height = 1000 + height
				}
				var gone atomic.Bool
				o, _ := w.options()
				w.oldHolder(&o, stolen, &gone, heads...)
				release := w.holdHeads()
				p := w.start(o)
				// The true replicas are let through between two of his heads, and before their first calls time out. So he is not heard again.
				time.Sleep(time.Duration(1+r.IntN(7))*w.timing.Head + w.timing.Head/2)
				if seed%3 == 0 { // The next process never meets him.
					w.must(p.Stop())
					gone.Store(true)
					p = w.start(o)
				}
				before := len(w.wanted(parts.OfInbox, parts.OfIndex))
				release()
				w.block()
				time.Sleep(w.timing.Block)
				w.must(p.Ready())
				w.lieEverywhere()
				w.win()

				// One rebuild asks each replica once for the state's index and the inbox.
				asked := map[parts.ID]int{}
				for _, id := range w.wanted(parts.OfInbox, parts.OfIndex)[before:] {
					asked[id]++
					if isTrue := id.Hash == w.closed.Inbox && id.Epoch == 2 || id == parts.IndexOf(w.closed.Start); isTrue && asked[id] > sparring.Replicas {
						w.Errorf("it asked %d times for %v", asked[id], id)
					}
				}
				if alarm := p.Status().Alarm; alarm != "" {
					w.Errorf("his alarm stands: %s", alarm)
				}
			})
		})
	}
}
