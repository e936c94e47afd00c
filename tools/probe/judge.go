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
	fmt.Fprintf(&b, "%d calls got no answer; longest wait %d blocks; longest stall %s\n", v.unanswered, v.wait, v.stall.Round(time.Millisecond))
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

func judge(calls []call) *verdict {
	v := &verdict{tested: map[string]int{}, broken: map[string]int{}}
	answered := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.Error != "" })
	v.unanswered = len(calls) - len(answered)
	slices.SortStableFunc(answered, func(a, b call) int { return cmp.Compare(a.Ended, b.Ended) })

	b := v.receipts(answered)
	v.must(len(b) > 0, "0 the record holds withdrawals", len(calls))
	v.settlements(answered, b)
	v.reads(answered, b)
	v.freshness(answered)
	return v
}

// receipts judges the answers to submissions, and returns the requests that were saved.
func (v *verdict) receipts(calls []call) book {
	b := book{}
	for _, c := range calls {
		if c.Method != "Ledger/Submit" && c.Method != "Door/Offer" {
			continue
		}
		reason, height := c.Answer.verdict()
		switch {
		case c.About.Refuse != "":
			put := reason == "busy" || reason == "expired" // it was turned away before it was read
			v.must(height == 0 && (reason == c.About.Refuse || put), "4 refused as "+c.About.Refuse, c)
		case height == 0:
			v.must(reason == "busy" || reason == "expired", "2 a valid move is not refused", c)
		case c.About.Number > len(b[c.About.User]):
			b[c.About.User] = append(b[c.About.User], &request{intent: c.About, saved: height})
		case c.About.User > 0:
			v.must(b[c.About.User][c.About.Number-1].saved == height, "3 all receipts name one block", c)
		}
	}
	return b
}

// settlements judges what became of each request.
func (v *verdict) settlements(calls []call, b book) {
	var bound uint64
	for _, c := range calls {
		switch c.Method {
		case "Ledger/Status":
			bound = c.Answer.Constants.Window + c.Answer.Bound
		case "Ledger/Withdrawal":
			b[c.About.User][c.About.Number-1].last = c.Answer.Withdrawal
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
			}
		}
	}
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
			v.must(w.Sale.Price == 0, "3 never sold without a quote", c)
		case c.Method == "Ledger/Account" && c.About.User > 0:
			paid := sum(requests, func(r *request) bool { return r.settledBy(a.Height) })
			v.must(a.Account.Balance == opening+paid, "3 the recipient is paid once", c)
		case c.Method == "Watcher/Status":
			v.must(a.Alarm == "", "1 no validator raises the alarm", c)
		case c.Method == "Watcher/Balance" && len(requests) > 0 && a.Epoch >= requests[0].last.Epoch:
			taken := sum(requests, func(r *request) bool { return r.last.Epoch <= a.Epoch })
			v.must(a.Balance == funds-taken, "1 the confirmed state holds the right balance", c)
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
		case "Watcher/Status":
			continue
		case "Watcher/Balance":
			v.must(c.Answer.Epoch >= before.epoch, "5 a watcher's balance is of the last confirmed epoch", c)
			continue
		case "Ledger/Status", "Ledger/Account", "Ledger/Withdrawal":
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
