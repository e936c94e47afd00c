package seat

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// inTroubledGame has the direct link to the leader end in a game, and be replaced. It returns the direct links, and the spares.
func inTroubledGame(t *testing.T) (e *exchange, links, spares []*link) {
	e, links = newExchange(t)
	e.after(1000, links)
	e.spares.stake.shown = true
	e.forget(links[0])
	e.after(0, links[1:], direct(0), through(1), through(2))
	links[0] = e.succeed(direct(0))
	spares = []*link{e.succeed(through(1)), e.succeed(through(2))}
	e.after(0, append(spares, links...))
	return e, links, spares
}

func TestTheSearchForAWayPromotesOneSpareAtATime(t *testing.T) {
	e, links, spares := inTroubledGame(t)
	if !spares[0].spare || !spares[1].spare {
		t.Fatal("a spare is promoted before the search has come to it")
	}
	e.after(250, append(spares, links...))
	if spares[0].spare || !spares[1].spare || !e.standsBy(spares[0], e.now) {
		t.Fatal("the search does not take the first follower's spare alone, or that does not stand by")
	}
	e.giveUp(links[0])
	if e.standsBy(spares[0], e.now) || !e.standsBy(spares[1], e.now) {
		t.Error("the promoted one does not back, or the spare does")
	}
}

func TestSparesAreReplacedOnceABlockWhileTicksAreAtStakeAndThenHungUp(t *testing.T) {
	e, links, spares := inTroubledGame(t)
	all := append(spares[:2:2], links...)
	e.after(250, all)
	e.after(750, all)
	e.giveUp(spares[1])
	e.after(0, all)
	e.height++
	e.after(0, all, through(2))
	hungUp := false
	e.succeed(through(2)).hangUp = func() { hungUp = true }
	spares[0].hangUp = func() { t.Error("the search's own relay is hung up") }
	e.spares.stake.shown = false
	e.after(0, all)
	if !hungUp {
		t.Error("a spare outlasts its game")
	}
}

func TestARepeatedQuestionIsWorkedOutOnceUnlessThatIsCutShort(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var w answers
			var calls atomic.Int32
			ready := make(chan struct{})
			oracle := func(ctx context.Context, _ seatwire.Question) seatwire.Answer {
				calls.Add(1)
				select {
				case <-ready:
					return seatwire.Answer{1}
				case <-ctx.Done():
					return nil
				}
			}
			held, end := context.WithCancel(t.Context())
			defer end()
			go w.renew(held, oracle, seatwire.Question{}, 1)
			synctest.Wait()
			answer := make(chan seatwire.Answer)
			go func() { answer <- w.get(t.Context(), oracle, seatwire.Question{}, 2) }()
			synctest.Wait()
			if cutShort {
				end()
				synctest.Wait()
			}
			close(ready)
			got := <-answer
			synctest.Wait()
			w.get(t.Context(), func(context.Context, seatwire.Question) seatwire.Answer { return nil }, seatwire.Question{}, 3)
			if len(got) == 0 || (calls.Load() == 2) != cutShort || len(w.jobs) > 0 {
				t.Errorf("it is answered %v after %d calls, and %d jobs are left", got, calls.Load(), len(w.jobs))
			}
		})
	}
}
