package daemon

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// taskBytes is about what a waiting task holds, most of which is its stack.
const taskBytes = 8 << 10

// task is one of the goroutines of Together. Only one of them runs at a time, and only while their call holds a turn.
type task struct {
	ready  chan<- *task // It has room for every task.
	resume chan bool    // The value is false once the caller is out.
	paused chan<- bool  // The value is true once the task has ended.
}

func (t *task) awaitTurn() error {
	t.ready <- t
	if !<-t.resume {
		return errPutOut
	}
	return nil
}

func (t *task) aside(wait func() error) error {
	t.paused <- false
	err := wait()
	if out := t.awaitTurn(); out != nil {
		return out
	}
	return err
}

// Together calls work for each number below n, and returns the first error, which also ends the others' context. They wait
// side by side, in Aside. In a stranger's call they work one at a time in that call's turns, and take places for their
// memory, so a batch gets no more of the port than its parts would.
func Together(ctx context.Context, n int, work func(ctx context.Context, i int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	c, ok := ctx.Value(connectionKey{}).(*connection)
	if !ok || c.turnBegan.IsZero() {
		for i := range n {
			tasks.Go(func() error { return work(ctx, i) })
		}
		return tasks.Wait()
	}
	c.port.update(func(s *schedule, now time.Duration) { s.hold(now, &c.caller, n*taskBytes) })
	defer c.port.update(func(s *schedule, _ time.Duration) { s.sent(&c.caller) })

	ready, paused := make(chan *task, n), make(chan bool)
	for i := range n {
		t := &task{ready, make(chan bool), paused}
		tasks.Go(func() error {
			defer func() { paused <- true }()
			if err := t.awaitTurn(); err != nil {
				return err
			}
			return work(context.WithValue(ctx, connectionKey{}, t), i)
		})
	}
	for in, left := true, n; left > 0; {
		if len(ready) == 0 {
			c.rest(aside)
		}
		t := <-ready
		in = in && c.run()
		t.resume <- in
		if ended := <-paused; ended {
			left--
		}
	}
	return tasks.Wait()
}
