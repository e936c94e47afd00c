package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// A verdict counts how often each rule was put to the test, and how often it broke.
type verdict struct {
	tested, broken map[string]int
	evidence       []string
	unanswered     int
	wait           uint64        // the most blocks from a close to a settlement
	waitTime       time.Duration // the same by the clock, with the outages
	stall          time.Duration // the longest time in which no new block was seen
}

func (v *verdict) must(held bool, rule string, evidence any) {
	v.tested[rule]++
	if held {
		return
	}
	if v.broken[rule]++; v.broken[rule] <= 3 {
		v.evidence = append(v.evidence, fmt.Sprintf("%s: %+v\n", rule, evidence))
	}
}

func (v *verdict) String() string {
	var b strings.Builder
	for _, rule := range slices.Sorted(maps.Keys(v.tested)) {
		fmt.Fprintf(&b, "%-56s %7d tested %5d broken\n", rule, v.tested[rule], v.broken[rule])
	}
	fmt.Fprintf(&b, "%d calls got no answer; longest wait %d blocks, %s; longest stall %s\n",
		v.unanswered, v.wait, v.waitTime.Round(time.Millisecond), v.stall.Round(time.Millisecond))
	return b.String() + strings.Join(v.evidence, "")
}

// A request is all that the record says of one withdrawal.
type request struct {
	intent
	saved uint64     // by its receipt
	last  withdrawal // by the last read
	valid bool       // by the probe's own sums
}

// A book holds each user's requests, in order.
type book map[int][]*request

func judge(calls []call, outages []outage) *verdict {
	v := &verdict{tested: map[string]int{}, broken: map[string]int{}}
	answered := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.Error != "" })
	v.unanswered = len(calls) - len(answered)
	slices.SortStableFunc(answered, func(a, b call) int { return cmp.Compare(a.Ended, b.Ended) })

	b := v.receipts(answered)
	v.must(len(b) > 0, "0 the record holds withdrawals", len(calls))
	if len(b) == 0 {
		return v
	}
	chain := answered[0].Answer // The probe begins by reading the status.
	v.settlements(answered, b, chain, newTimeline(calls[0].Clock, answered), outages)
	v.reads(answered, b)
	v.feeds(answered, "Ledger/Feed", "7 a feed", func(user int, height uint64) (in, out uint64) {
		return received(b[user], height), 0
	})
	v.feeds(answered, "Watcher/Feed", "7 a watcher's feed", func(user int, height uint64) (in, out uint64) {
		return funds + fees, sum(b[user], func(r *request) bool { return r.saved <= height })
	})
	v.unbonding(answered, chain)
	v.pruning(calls, b, chain)
	v.freshness(answered)
	return v
}

// receipts judges the answers to submissions, and returns the requests that were saved.
func (v *verdict) receipts(calls []call) book {
	b := book{}
	for _, c := range calls {
		if c.Method != "Ledger/Submit" {
			continue
		}
		reason, height := c.Answer.verdict()
		if height > 0 && c.About.ID != "" {
			v.must(c.Answer.Receipts[0].ID == c.About.ID, "3 an id leaves out the price", c)
		}
		switch {
		case c.About.Refuse != "":
			put := reason == "busy" || reason == "expired" // it was turned away before it was read
			v.must(height == 0 && (reason == c.About.Refuse || put), "4 refused as "+c.About.Refuse, c)
		case c.About.Again && reason != "busy":
			v.must(reason == "duplicate" && height == b[c.About.User][c.About.Number-1].saved, "3 a saved order, signed again, is a duplicate", c)
		case height == 0:
			void := c.About.Price > 0 && slices.Contains([]string{"stale_quote", "uncovered", "provider_dry", "bad_quote"}, reason)
			v.must(reason == "busy" || reason == "expired" || void, "2 a valid move is not refused", c)
		case c.About.Number > len(b[c.About.User]):
			b[c.About.User] = append(b[c.About.User], &request{intent: c.About, saved: height})
		case c.About.User > 0:
			v.must(b[c.About.User][c.About.Number-1].saved == height, "3 all receipts name one block", c)
		}
	}
	return b
}

// settlements judges what became of each request.
func (v *verdict) settlements(calls []call, b book, chain answer, seen timeline, outages []outage) {
	bound, block := chain.allowedWait(), time.Duration(chain.Constants.BlockTime)
	for _, c := range calls {
		if c.Method != "Ledger/Withdrawal" {
			continue
		}
		if r := b[c.About.User][c.About.Number-1]; r.last.Settled.Height == 0 {
			r.last = c.Answer.Withdrawal
		}
	}
	for _, requests := range b {
		left := uint64(funds)
		for _, r := range requests {
			want := "STAGE_REJECTED"
			if r.valid = r.Amount <= left; r.valid {
				left -= r.Amount
				want = "STAGE_PAID"
			}
			settled := r.last.Settled.Height
			v.must(settled > 0 && settled <= r.last.Closed.Height+bound, "2 settled within the window and the bound", *r)
			if settled > 0 {
				v.must(r.last.Stage == want, "1 paid if, and only if, the balance covers it", *r)
				v.wait = max(v.wait, settled-r.last.Closed.Height)
				from, until := seen.lastWithout(r.last.Closed.Height), seen.firstWith(settled)
				v.must(until.Sub(from)-lost(outages, from, until) <= time.Duration(bound)*block+block/2, "2 settled in time by the clock", *r)
				v.waitTime = max(v.waitTime, until.Sub(from))
			}
			if sale := r.last.Sale; sale.Price > 0 {
				cost := sale.Price - sale.Arrived - chain.Constants.Fee
				v.must(sale.Price == r.Price && cost <= maxTip, "6 a seller gets the quote, less the fee and the tip", *r)
				v.must(r.valid, "6 no overdraft is bought", *r)
			}
		}
	}
}

// A timeline brackets the moment of each block by the probe's own clock, since a leader's may be wrong.
type timeline struct {
	start time.Time
	// For each height, asked is when the last status that gave it was asked for, and heard is when the first answer at that height came.
	asked, heard map[uint64]time.Duration
}

// newTimeline takes the calls in the order of their answers.
func newTimeline(start time.Time, calls []call) timeline {
	t := timeline{start, map[uint64]time.Duration{}, map[uint64]time.Duration{}}
	var top uint64
	for _, c := range calls {
		for ; top < c.Answer.Height; top++ {
			t.heard[top+1] = c.Ended
		}
		if c.Method == "Ledger/Status" {
			t.asked[c.Answer.Height] = max(t.asked[c.Answer.Height], c.Began)
		}
	}
	return t
}

// lastWithout is a time at which a block was not yet committed.
func (t timeline) lastWithout(height uint64) time.Time {
	for height > 0 && t.asked[height-1] == 0 {
		height--
	}
	return t.start.Add(t.asked[height-1])
}

// firstWith is a time by which a block was committed.
func (t timeline) firstWith(height uint64) time.Time { return t.start.Add(t.heard[height]) }

// lost is how much of a wait lay within outages.
func lost(outages []outage, from, until time.Time) (total time.Duration) {
	for _, o := range outages {
		total += max(0, min(o.until.Sub(from), until.Sub(from))-max(o.from.Sub(from), 0))
	}
	return total
}

// reads compares each answer with what the requests give at the height or epoch that it names.
func (v *verdict) reads(calls []call, b book) {
	heads := map[uint64]string{}
	for _, c := range calls {
		a, requests := c.Answer, b[c.About.User]
		switch {
		case c.Method == "Ledger/Status":
			heads[a.Height] = cmp.Or(heads[a.Height], a.Head)
			v.must(heads[a.Height] == a.Head, "3 one block at each height", c)
		case c.Method == "Ledger/Withdrawal":
			r, w := requests[c.About.Number-1], a.Withdrawal
			v.must(w.Saved.Height == r.saved && w.Amount == r.Amount, "3 a saved withdrawal is found ever after", c)
			v.must((w.Settled.Height > 0) == r.settledBy(a.Height), "3 once settled, always settled", c)
			v.must(w.Sale == r.last.Sale, "6 a sale is in the block that saves it, for good", c)
		case c.Method == "Ledger/Account" && c.About.User > 0:
			v.must(a.Account.Balance == received(requests, a.Height), "3 the recipient is paid once", c)
		case c.Method == "Ledger/Move":
			v.must(a.Move.Message != nil, "3 a saved withdrawal is found ever after", c)
		case c.Method == "Watcher/Verdict":
			v.must(a.Accepted == requests[c.About.Number-1].valid, "7 a verdict accepts what the balance covers, and no more", c)
		case c.Method == "Watcher/Status":
			v.must(a.Alarm == "", "1 no watcher raises the alarm", c)
		case c.Method == "Watcher/Balance" && len(requests) > 0 && a.Epoch >= requests[0].last.Epoch:
			taken := sum(requests, func(r *request) bool { return r.last.Epoch <= a.Epoch })
			v.must(a.Balance == funds-taken, "1 the confirmed state holds the right balance", c)
			if now := a.Unconfirmed; now.Height >= requests[0].saved {
				taken = sum(requests, func(r *request) bool { return r.saved <= now.Height })
				v.must(now.Balance == funds-taken, "7 a watcher's balance counts every saved move", c)
			}
		}
	}
}

func (r *request) settledBy(height uint64) bool {
	return r.last.Settled.Height > 0 && r.last.Settled.Height <= height
}

// sum adds up the valid requests that count.
func sum(requests []*request, counts func(*request) bool) (total uint64) {
	for _, r := range requests {
		if r.valid && counts(r) {
			total += r.Amount
		}
	}
	return total
}

// received is all that a user's recipient should have been paid by the end of a block.
func received(requests []*request, height uint64) uint64 {
	total := opening + sum(requests, func(r *request) bool { return r.last.Sale.Price == 0 && r.settledBy(height) })
	for _, r := range requests {
		if r.saved <= height {
			total += r.last.Sale.Arrived
		}
	}
	return total
}

// feeds checks that the pages of each user's feed add up to all that the account has received and sent.
func (v *verdict) feeds(calls []call, method, name string, totals func(user int, height uint64) (in, out uint64)) {
	credited, debited, listed := map[int]uint64{}, map[int]uint64{}, map[int]map[string]bool{}
	for _, c := range calls {
		if c.Method != method {
			continue
		}
		u := c.About.User
		if listed[u] == nil {
			listed[u] = map[string]bool{}
		}
		for _, e := range c.Answer.Events {
			v.must(!listed[u][e.Cursor], name+" lists nothing twice", c)
			listed[u][e.Cursor] = true
			credited[u] += e.Received
			debited[u] += e.Sent
		}
		if !c.Answer.More {
			in, out := totals(u, c.Answer.Height)
			v.must(credited[u] == in && debited[u] == out, name+" leaves nothing out", c)
		}
	}
}

// unbonding checks that the owner's bond comes back in the promised block, and in no other.
func (v *verdict) unbonding(calls []call, chain answer) {
	const tolerance = 2 * maxTip // The probe does not learn which of its tips were charged.
	var due uint64
	all := chain.Constants.Bond + fees - 2*chain.Constants.Fee
	for _, c := range calls {
		_, height := c.Answer.verdict()
		switch a := c.Answer.Account; {
		case !c.About.Owner:
		case height > 0:
			due = height + chain.Constants.Unbond
		case c.Method == "Ledger/Account":
			waiting := c.Answer.Height < due
			v.must((a.Unbonding > 0) == waiting && (a.Balance <= fees) == waiting && all-a.Balance-a.Unbonding <= tolerance, "8 a bond returns whole, when it is due", c)
		}
	}
}

// pruning checks that nothing is called pruned before it is settled, and too old to be sent again.
func (v *verdict) pruning(calls []call, b book, chain answer) {
	var height uint64
	for _, c := range calls {
		height = max(height, c.Answer.Height)
		if c.Answer.Pruned && c.About.Number > 0 && c.About.Number <= len(b[c.About.User]) {
			r := b[c.About.User][c.About.Number-1]
			v.must(r.settledBy(height) && r.saved+chain.Constants.Lifetime < height, "9 only what is settled and old is pruned", c)
		}
	}
}

// freshness checks that no query is older than an answer which came before it began.
func (v *verdict) freshness(calls []call) {
	type news struct {
		at            time.Duration
		height, epoch uint64
	}
	known := []news{{at: -1}}
	for _, c := range calls {
		before := known[sort.Search(len(known), func(i int) bool { return known[i].at >= c.Began })-1]
		switch c.Method {
		case "Watcher/Status", "Watcher/Feed", "Provider/Quote":
			continue
		case "Watcher/Balance":
			v.must(c.Answer.Epoch >= before.epoch, "5 a watcher's balance is of the last confirmed epoch", c)
			continue
		case "Ledger/Status", "Ledger/Account", "Ledger/Withdrawal", "Ledger/Move", "Ledger/Feed":
			v.must(c.Answer.Height >= before.height, "5 a query reflects every block seen before it", c)
		}
		last := known[len(known)-1]
		if c.Answer.Height > last.height {
			if last.height > 0 {
				v.stall = max(v.stall, c.Ended-last.at)
			}
			known = append(known, news{c.Ended, c.Answer.Height, max(last.epoch, c.Answer.Confirmed)})
		}
	}
}
