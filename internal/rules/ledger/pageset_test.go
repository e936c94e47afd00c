package ledger

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func allPages(n uint32) pageSet { return pageSetOf(chain.PagesOf(n*abi.PageRecords, 0)) }

func TestASetOfPagesGainsOrLosesOnlyThePageThatIsNamed(t *testing.T) {
	const pages = 27
	for named := range uint32(pages) {
		gained, lost := pageSet("").with(3).with(named), allPages(pages).without(named)
		for page := range uint32(2 * pages) {
			if gained.has(page) != (page == named || page == 3) || lost.has(page) != (page != named && page < pages) {
				t.Fatalf("with page %d gained or lost, page %d is in the sets: %t and %t", named, page, gained.has(page), lost.has(page))
			}
		}
	}
}

func TestASetOfPagesTakesABitForEach(t *testing.T) {
	for pages := range uint32(70) {
		if all, last := allPages(pages+1), pageSet("").with(pages); len(all) != int(pages/8+1) || len(last) != len(all) || last.with(0).without(0) != last.without(0) {
			t.Fatalf("with %d pages the sets are %x and %x", pages+1, all, last)
		}
	}
}

func TestTheLastPageOfWithdrawalsIsNotOneOfDeposits(t *testing.T) {
	full := Epoch{Withdrawals: chain.MaxEpochMessages}
	if !full.hasPage(chain.FirstDepositPage-1) || full.hasPage(chain.FirstDepositPage) {
		t.Error("an epoch that is full of withdrawals has the wrong pages")
	}
}
