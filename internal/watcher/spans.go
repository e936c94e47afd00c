package watcher

import (
	"context"
	"iter"
	"maps"
	"sync"
	"weak"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Any epoch may have an adjustment for any account, and an epoch can close every few seconds. So that a feed need not read them all,
// epochs are grouped into spans of several lengths, and the last epoch of a span lists the accounts that have an adjustment in it.
// A list is kept among that epoch's changes, as results are. It may be missing, and a feed then goes by the shorter spans.

// spanLengths are in epochs, from the longest down. The first span of each length begins with epoch 1.
var spanLengths = [...]uint64{1 << 16, 1 << 12, 1 << 8, 1 << 4}

const (
	mostListed = 1 << 16 // A span with more accounts than this has no list.
	feedSpans  = 256     // One answer reads at most so many lists.

	// wholeList is in every list, and so tells one that is empty from one that is missing.
	wholeList = abi.MaxAccounts
)

// listEntry is beyond every real account, and every result's.
func listEntry(level int, account chain.Account) chain.Account {
	if isAppAccount(account) {
		return account + chain.Account(level+1)*(abi.MaxApplications+1)
	}
	return droppedResults + 1 + chain.Account(level)*(wholeList+1) + account
}

// spanLists has the accounts so far of the spans that are not over, by level. A span has nil unless all its epochs have been seen.
type spanLists [len(spanLengths)]map[chain.Account]bool

// add takes each epoch in turn as it ends, and gives it the lists of the spans that end with it.
func (s *spanLists) add(e *epoch, lastTurn uint32) {
	changes := e.changes
	for level, length := range spanLengths {
		if e.number%length == 1 {
			s[level] = map[chain.Account]bool{}
		}
		for _, c := range changes {
			if len(s[level]) > mostListed {
				s[level] = nil
			} else if s[level] != nil && !c.named {
				s[level][c.account] = true
			}
		}
		if s[level] == nil || e.number%length != 0 || !e.traced {
			continue
		}
		for account := range s[level] {
			e.changes = append(e.changes, change{account: listEntry(level, account), turn: lastTurn, named: true})
		}
		// This one is not named, so it gets the time of its block, which ties the list to one history.
		e.changes = append(e.changes, change{account: listEntry(level, wholeList), turn: lastTurn})
	}
}

// carriedLists hands the lists on from the executor of one old epoch to that of the next, which starts from its end.
// The auditor and the mender may both be under way. It is safe for concurrent use.
type carriedLists struct {
	mu    sync.Mutex
	byEnd map[weak.Pointer[machine.State]]spanLists
}

func (c *carriedLists) put(end *machine.State, lists spanLists) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byEnd == nil {
		c.byEnd = map[weak.Pointer[machine.State]]spanLists{}
	}
	maps.DeleteFunc(c.byEnd, func(end weak.Pointer[machine.State], _ spanLists) bool { return end.Value() == nil })
	c.byEnd[weak.Make(end)] = lists
}

// take gives the lists to one executor at most, since it changes them in place.
func (c *carriedLists) take(start *machine.State) spanLists {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(c.byEnd, weak.Make(start))
	return c.byEnd[weak.Make(start)]
}

// epochsToRead yields the epochs from first to last, in a direction of 1 or -1. It leaves out those that
// are known to have no adjustment for an account, unless they have a message among some events.
func (w watcher) epochsToRead(ctx context.Context, v view, account chain.Account, events []*api.Event, first, last uint64, direction int) iter.Seq[uint64] {
	var own []int
	for _, e := range events {
		if m := e.GetMove().GetMessage(); m != nil && !e.Settles() {
			own = append(own, int(m.Epoch))
		}
	}
	type span struct {
		level int
		end   uint64
	}
	quiet := map[span]bool{}
	// pastQuietSpan is the first epoch beyond the longest quiet span that holds an epoch, or that epoch itself.
	pastQuietSpan := func(n int) int {
		for level, length := range spanLengths {
			s := span{level, (uint64(n) + length - 1) / length * length}
			if _, asked := quiet[s]; !asked && len(quiet) < feedSpans {
				quiet[s] = w.isQuiet(ctx, v, account, level, s.end)
			}
			if quiet[s] && direction > 0 {
				return int(s.end) + 1
			} else if quiet[s] {
				return int(s.end - length)
			}
		}
		return n
	}
	return func(yield func(uint64) bool) {
		for n := int(first); direction*(int(last)-n) >= 0; {
			next := pastQuietSpan(n)
			for _, epoch := range own {
				if direction*(epoch-n) >= 0 && direction*(next-epoch) > 0 {
					next = epoch
				}
			}
			if next != n {
				n = next
			} else if n += direction; !yield(uint64(next)) {
				return
			}
		}
	}
}

// isQuiet reports whether a span is known to have no adjustment for an account.
func (w watcher) isQuiet(ctx context.Context, v view, account chain.Account, level int, end uint64) bool {
	if end >= v.open.number {
		return false
	}
	if t, err := w.rulebook().Of(ctx, v.inForce, end); err == nil && isPlain(t.Terms) {
		return t.Enactment.Since <= end-spanLengths[level]+1
	}
	whole, err := w.changesIn(ctx, v, end, listEntry(level, wholeList))
	if err != nil || len(whole) == 0 || w.checkTime(ctx, v, whole[0]) != nil {
		return false
	}
	listed, err := w.changesIn(ctx, v, end, listEntry(level, account))
	return err == nil && len(listed) == 0
}
