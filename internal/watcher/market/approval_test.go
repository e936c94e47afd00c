package market

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func TestBuysOnlyUnderGuestsThatAreApproved(t *testing.T) {
	first, approved, other, pending := chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{4}
	g, p := &genesis.Genesis{GuestDigest: first}, Policy{Guests: []string{approved.String()}}
	soon, later := chain.Amended{Pending: pending, NoticeLeft: chain.QuoteBlocks}, chain.Amended{Pending: pending, NoticeLeft: chain.QuoteBlocks + 1}
	for name, c := range map[string]struct {
		open chain.Hash
		next Announcement
		buys bool
	}{
		"the first":             {first, Announcement{}, true},
		"an approved one":       {approved, Announcement{soon, &chain.Terms{Guest: approved}, pending}, true},
		"another":               {other, Announcement{}, false},
		"another, much later":   {first, Announcement{later, &chain.Terms{Guest: other}, pending}, true},
		"another, soon":         {first, Announcement{soon, &chain.Terms{Guest: other}, pending}, false},
		"terms that are unread": {first, Announcement{soon, &chain.Terms{Guest: approved}, other}, false},
	} {
		if err := p.Unapproved(g, &chain.Terms{Guest: c.open}, c.next); (err == nil) != c.buys {
			t.Errorf("%s: %v", name, err)
		}
	}
}
