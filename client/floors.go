package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// A page of a list that reaches a replica's floor is a true answer, but another replica may keep
// more. So the client then asks each for its floor, which costs a replica little, and puts
// the same request to those that keep more. If none of them answers, the first page stands.
//
// On an old chain most lists reach the floor, so a replica that hangs must not hold up each.
// It is waited for once, and from then on only asked, until it has answered in time again.

const (
	// floorLasts is how long a replica's word on its floor is used.
	floorLasts = 10 * time.Second
	// floorPatience is how long a list waits for that word. A later one serves later lists.
	floorPatience = time.Second
	// shunTime is how long a replica is passed over that named a lower floor, and then gave no page in time.
	shunTime = time.Minute
	// noFloor is that of a replica that has named none, or is not serving.
	noFloor = math.MaxUint64
)

// knownFloor is what one replica last said of its floor. Its zero value knows nothing.
type knownFloor struct {
	mu      sync.Mutex
	height  uint64        // 0 if it named none
	until   time.Time     // It is not asked again before this.
	asked   chan struct{} // It is closed when the question that is under way ends, and nil if there is none.
	overdue bool          // The last question went unanswered for floorPatience.
}

func (k *knownFloor) get() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return cmp.Or(k.height, noFloor)
}

func (k *knownFloor) shun() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.height, k.until = 0, time.Now().Add(shunTime)
}

// byFloor puts first the replicas that are known to keep most.
func byFloor(a, b replica) int { return cmp.Compare(a.floor.get(), b.floor.get()) }

// learnFloor brings r.floor up to date, unless that takes too long.
func (r replica) learnFloor(ctx context.Context) {
	k := r.floor
	k.mu.Lock()
	if k.asked == nil && !time.Now().Before(k.until) {
		k.asked = make(chan struct{})
		go r.askFloor(context.WithoutCancel(ctx))
	}
	asked, overdue := k.asked, k.overdue
	k.mu.Unlock()
	if asked == nil || overdue {
		return
	}
	select {
	case <-asked:
	case <-ctx.Done():
	case <-time.After(floorPatience):
		k.mu.Lock()
		k.overdue = k.overdue || k.asked == asked
		k.mu.Unlock()
	}
}

func (r replica) askFloor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mostPatience)
	defer cancel()
	began := time.Now()
	status, _ := r.Replica(ctx, &api.ReplicaRequest{}) // One that fails is not serving, and the next list asks it again.
	k := r.floor
	k.mu.Lock()
	defer k.mu.Unlock()
	k.height, k.overdue = 0, time.Since(began) >= floorPatience
	if status.GetServing() {
		k.height, k.until = status.GetDisk().GetFloor(), time.Now().Add(floorLasts)
	}
	close(k.asked)
	k.asked = nil
}

type page interface {
	GetHeight() uint64
	GetFloor() uint64
}

// list is query for a page of a list. If the page reaches the floor, it is that of the replica that keeps most.
func list[Request any, Page page](
	ctx context.Context, c *Client, method func(api.LedgerClient, context.Context, Request) (Page, error), request Request, reachesFloor func(Page) bool,
) (Page, error) {
	var best Page
	var giver replica
	call := asking(c, method, request, func(p Page, r replica) {
		if giver.floor == nil || p.GetFloor() < best.GetFloor() {
			best, giver = p, r
		}
		if feed, ok := any(p).(*api.FeedResponse); ok {
			preferResume(feed)
		}
	})
	if err := c.retry(ctx, c.pace()/4, call); err != nil {
		return best, err
	}
	if best.GetFloor() > 1 && reachesFloor(best) && len(c.replicas) > 1 {
		c.askKeepers(ctx, call, func(r replica) bool {
			// A feed's floor lies a little above its replica's, so two replicas are compared by their own words.
			return r.floor != giver.floor && r.floor.get() < min(giver.floor.get(), best.GetFloor())
		})
	}
	return best, nil
}

// askKeepers puts a call to each replica that keeps more than has been found so far, beginning with the one that keeps most.
func (c *Client) askKeepers(ctx context.Context, call func(context.Context, replica) error, keepsMore func(replica) bool) {
	ask := func(r replica) (answered bool) {
		if over(ctx) || !keepsMore(r) {
			return false
		}
		brief, cancel := context.WithTimeout(ctx, max(c.pace(), keeperPatience))
		defer cancel()
		err := call(brief, r)
		if err != nil && over(brief) && !over(ctx) {
			r.floor.shun()
		}
		return err == nil
	}
	heard := make(chan replica, len(c.replicas))
	for _, r := range c.replicas {
		go func() {
			r.learnFloor(ctx)
			heard <- r
		}()
	}
	var pruning []replica
	for range c.replicas {
		r := <-heard
		if r.floor.get() > 1 {
			pruning = append(pruning, r)
		} else if ask(r) {
			return // Nobody can keep more, so nobody else is waited for.
		}
	}
	slices.SortStableFunc(pruning, byFloor)
	for _, r := range pruning {
		ask(r)
	}
}
