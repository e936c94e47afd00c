package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// reply is a seat's to an offer. A test may change it, or delay it.
type reply struct {
	chain.Vote
	pages []chain.PayPage
}

// newOfferedStream is a voting stream whose seats execute offers.
func newOfferedStream(t *testing.T, change func(ctx context.Context, seat int, r *reply)) votingStream {
	s := newVotingStream(t)
	var mu sync.Mutex
	states := map[chain.StateRoot]*machine.State{s.start.Root(): s.start}
	execute := func(o seatwire.Offer) (r reply) {
		mu.Lock()
		defer mu.Unlock()
		s.mu.Lock()
		for _, end := range s.ends {
			states[end.Root()] = end
		}
		s.mu.Unlock()
		data, err := partclient.UnpackColumns(nil, o.Packed, int(o.Messages))
		if states[o.Start] == nil || err != nil {
			return r
		}
		var inbox []chain.Hash
		for message := range slices.Chunk(data, abi.MessageSize) {
			inbox = append(inbox, chain.Hash(message))
		}
		end, _, _ := machine.Epoch{Start: states[o.Start], Program: s.genesis.Program, Inbox: inbox, Bits: s.genesis.Constants.TraceBits}.Execute(context.Background())
		states[end.Root()] = end
		for _, number := range o.Pages {
			page, path := end.Page(number)
			r.pages = append(r.pages, chain.PayPage{Epoch: o.Epoch, Number: number, Page: &page, Path: path})
		}
		inputs := chain.InputsDigest(chain.Hash(s.genesis.ID()), merkle.Root(inbox, trace.InboxHeight))
		r.Vote = chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: inputs, End: end.Root()}}}
		return r
	}
	s.previews = func(ctx context.Context, seat int, o seatwire.Offer) (chain.Vote, []chain.PayPage) {
		r := execute(o)
		if r.Valid() && change != nil {
			change(ctx, seat, &r)
		}
		return r.Vote, r.pages
	}
	return s
}

// warmUp connects the seats, and returns once they have had some offers.
func (s votingStream) warmUp() {
	s.connect(streamSeats)
	time.Sleep(3 * time.Second)
	s.run(5)
	s.waits = nil
}

// requireTicks runs some blocks, which must all be ticks, and leave every bucket full.
func (s votingStream) requireTicks(count int) []*chain.Block {
	s.t.Helper()
	blocks := s.run(count)
	if i := slices.IndexFunc(blocks, func(b *chain.Block) bool { return !b.Tick }); i >= 0 {
		s.t.Errorf("block %d is no tick", blocks[i].Height)
	}
	for seat := range streamSeats {
		s.requireFullBucket(seat)
	}
	return blocks
}

// waitedSeconds is how long the leader has waited for offers that were missed.
func (s votingStream) waitedSeconds() float64 {
	return s.metric(s.leader, `offer_seconds_sum{result="missed"}`)
}

// The honest seat's only path is to a follower, which must pass it each offer, and pass its vote back.
func TestTheBlockThatSavesAWithdrawalPaysIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newOfferedStream(t, nil)
		s.spreadOut()
		s.link("seat", severed, s.allBut(s.followers[0])...)
		s.warmUp()
		s.requireTicks(20)
		s.requirePaid(19, 0)
	})
}

func TestASeatThatSpoilsOffersCostsABlockAndIsWaitedForOnlyTwice(t *testing.T) {
	for name, spoil := range map[string]func(context.Context, *reply){
		"it passes":            func(_ context.Context, r *reply) { *r = reply{} },
		"it is slow":           func(ctx context.Context, _ *reply) { wait.For(ctx, time.Second) },
		"it hangs":             func(ctx context.Context, _ *reply) { wait.For(ctx, 9*time.Second) },
		"it signs a wrong end": func(_ context.Context, r *reply) { r.Epochs[0].End[0]++ },
		"it signs other input": func(_ context.Context, r *reply) { r.Epochs[0].Inputs[0]++ },
	} {
		simulateCase(t, name, func(t *testing.T) {
			var spoiling atomic.Bool
			s := newOfferedStream(t, func(ctx context.Context, seat int, r *reply) {
				if seat == 1 && spoiling.Load() {
					spoil(ctx, r)
				}
			})
			s.warmUp()
			before := s.waitedSeconds()
			spoiling.Store(true)
			s.requireTicks(20)
			s.requirePaid(18, 1)
			if waited := s.waitedSeconds() - before; waited < 1 || waited > 1.4 {
				t.Errorf("the leader has waited for %.2f s in vain", waited)
			}
			spoiling.Store(false)
			s.run(9)
			s.waits = nil
			s.requireTicks(6)
			s.requirePaid(5, 0)
		})
	}
}

// The seat replies in time whenever the leader has stopped waiting, so that it waits as often as it can be made to.
func TestTheLongestWaitsForOffersCostNoTick(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newOfferedStream(t, func(ctx context.Context, seat int, r *reply) {
			if seat == 1 && r.First%3 > 0 {
				wait.For(ctx, time.Second)
			}
		})
		s.spreadOut()
		s.warmUp()
		s.requireTicks(30)
		s.requirePaid(28, 1)
	})
}

func TestPagesThatAreWithheldFromAnOfferArePaidInTheNextBlock(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newOfferedStream(t, func(_ context.Context, seat int, r *reply) {
			if len(r.pages) > 0 && seat%2 == 0 {
				r.pages[0].Page[5]++
			} else {
				r.pages = nil
			}
		})
		s.warmUp()
		blocks := s.requireTicks(20)
		if s.requirePaid(18, 1); !blocks[len(blocks)-1].Outcome.SettlesOwn() {
			t.Error("the votes alone settle nothing")
		}
	})
}

// The stream fails at once if a lie is confirmed, or the honest seat's bucket runs low.
func TestLiarsWhoSignATheftOnEveryOfferNeverOutvoteASeatThatHearsNone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newOfferedStream(t, func(_ context.Context, seat int, r *reply) {
			if r.Epochs[0].End = (chain.StateRoot{'x'}); seat == 0 {
				*r = reply{}
			}
		})
		s.warmUp()
		s.requireTicks(3 * votingWindow)
		s.requirePaid(3*votingWindow-2, 1)
	})
}

func TestALeaderThatDiesBetweenAnOfferAndItsCommitPaysNothingTwice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var doomed atomic.Pointer[member]
		offered := make(chan *member, 1)
		s := newOfferedStream(t, func(ctx context.Context, seat int, _ *reply) {
			if m := doomed.Load(); seat == 1 && m != nil && doomed.CompareAndSwap(m, nil) {
				offered <- m
				wait.For(ctx, time.Second)
			}
		})
		s.warmUp()
		var dying sync.WaitGroup
		defer dying.Wait()
		dying.Go(func() {
			m := <-offered
			time.Sleep(300 * time.Millisecond) // It now holds every other seat's vote.
			m.stop()
		})
		doomed.Store(s.leader)
		s.leader = s.followers[0] // The stream reads through this one.
		var saved, paid int
		blocks := s.run(15)
		for _, b := range blocks {
			saved, paid = saved+len(b.Outcome.Messages), paid+len(b.Outcome.Payouts)
		}
		if saved != len(blocks)-1 || paid != saved || !blocks[len(blocks)-1].Outcome.SettlesOwn() {
			t.Errorf("in %d blocks, %d withdrawals were saved and %d paid", len(blocks), saved, paid)
		}
	})
}

// The leader's wait leaves a slow seat less time to vote on the committed epoch. This one never does, and no seat proves an early page.
func TestAVoteThatMissesItsAppendixCountsInTheNextBlock(t *testing.T) { // bug 3920
	simulate(t, func(t *testing.T) {
		var slow atomic.Bool
		s := newOfferedStream(t, func(ctx context.Context, seat int, _ *reply) {
			if seat == 1 && slow.Load() {
				wait.For(ctx, 1500*time.Millisecond)
			}
		})
		s.spreadOut()
		s.warmUp()
		slow.Store(true)
		s.votes = func(seat int) chain.Vote {
			if seat == 1 {
				return chain.Vote{}
			}
			return s.trueVote()
		}
		s.requireTicks(20)
		s.requirePaid(18, 1)
	})
}

// A seat that replies at the last moment makes every block that much later, but each then pays its own withdrawals.
func TestASeatThatRepliesJustInTimeCostsNoBlockAndNoTick(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newOfferedStream(t, func(ctx context.Context, seat int, _ *reply) {
			if seat == 1 {
				wait.For(ctx, 550*time.Millisecond)
			}
		})
		s.warmUp()
		accepted := func() float64 { return s.metric(s.leader, `offer_seconds_sum{result="accepted"}`) }
		before := accepted()
		s.requireTicks(20)
		s.requirePaid(19, 0)
		if waited := accepted() - before; waited < 19*0.55 || waited > 20*0.6 {
			t.Errorf("the leader has waited for %.2f s in 20 blocks", waited)
		}
	})
}
