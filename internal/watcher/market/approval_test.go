package market

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestBuysOnlyUnderGuestsThatAreApproved(t *testing.T) {
	first, approved, other, pending := chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{4}
	g, p := &genesis.Genesis{GuestDigest: first}, Policy{Guests: []string{approved.String()}}
	soon, later := uint64(chain.QuoteBlocks), uint64(chain.QuoteBlocks+1)
	announced := func(notice uint64, guest, read chain.Hash) Announcement {
		return Announcement{Amended: chain.Amended{Pending: pending, NoticeLeft: notice}, Sure: notice, Terms: &chain.Terms{Guest: guest}, Of: read}
	}
	for name, c := range map[string]struct {
		open chain.Hash
		next Announcement
		buys bool
	}{
		"the first":             {first, Announcement{}, true},
		"an approved one":       {approved, announced(soon, approved, pending), true},
		"another":               {other, Announcement{}, false},
		"another, much later":   {first, announced(later, other, pending), true},
		"another, soon":         {first, announced(soon, other, pending), false},
		"terms that are unread": {first, announced(soon, approved, other), false},
	} {
		if err := p.Unapproved(g, &chain.Terms{Guest: c.open}, c.next); (err == nil) != c.buys {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// An outage begins a notice again, and a resume takes that back at once (bug 5301).
func TestANoticeThatMayBeCutShortGivesNoTimeToBuy(t *testing.T) {
	const whole = 10 * chain.QuoteBlocks
	g, next := &genesis.Genesis{GuestDigest: chain.Hash{1}}, &chain.Terms{Guest: chain.Hash{2}}
	left := func(blocks uint64) chain.Amended {
		return chain.Amended{Serial: 1, Pending: next.Hash(), NoticeLeft: blocks}
	}
	running, restarted := &Announcement{Terms: next, Of: next.Hash()}, &Announcement{Terms: next, Of: next.Hash()}
	expect := func(when string, a *Announcement, buys bool) {
		t.Helper()
		if err := (Policy{}).Unapproved(g, &chain.Terms{Guest: g.GuestDigest}, *a); (err == nil) != buys {
			t.Errorf("%s it says %v", when, err)
		}
	}
	running.Begin(new(chain.Outcome))
	for blocks := uint64(whole); blocks > 5; blocks-- {
		running.Follow(&chain.Outcome{Amended: left(blocks)})
		expect("during the notice", running, blocks > chain.QuoteBlocks)
	}
	running.Follow(&chain.Outcome{Amended: left(whole)})
	restarted.Begin(&chain.Outcome{Amended: left(whole)})
	for _, a := range []*Announcement{running, restarted} {
		expect("after an outage", a, false)
		a.Confirm(left(4))
		expect("when the ledger has resumed, in a block that it has yet to see,", a, false)
		a.Confirm(left(whole - 1))
		expect("when the wait has run out", a, true)
	}
}
