package pool_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// It counts only the blocks, which are stored as they are encoded. Their index comes on top.
func TestTheRunbooksDiskHoldsARetentionOfHostileBlocks(t *testing.T) {
	runbook, err := os.ReadFile("../../../docs/runbook/retention.md")
	advice := regexp.MustCompile(`(?s)Give each replica (\d+) GB.*retention = "(\d+)d"`).FindSubmatch(runbook)
	if advice == nil {
		t.Fatal("the runbook names no size of disk, or no retention:", err)
	}
	disk, _ := strconv.Atoi(string(advice[1]))
	days, _ := strconv.Atoi(string(advice[2]))

	// A block has as many withdrawals as every block of an epoch can have, each with the most quotes. Payments fill the rest.
	c := chain.Reference()
	m := newMarket(t, c, 0)
	m.block() // A quote must name a block.
	sales := c.EpochMessages() / c.EpochBlocks
	for i := range c.BlockMoves {
		seller := 1 + int(i%90)
		if i >= sales {
			m.bid("payment", seller, 0, pay)
			continue
		}
		sale := m.sale(seller)
		for len(sale.Quotes) < chain.MaxQuotes {
			quote := sale.Quotes[0]
			quote.Provider = userKey(99 - len(sale.Quotes))
			sale.Quotes = append(sale.Quotes, quote)
		}
		m.bid("sale", seller, 0, sale)
	}
	b, _ := m.pool.Build(m.ledger, 0)
	if err := m.ledger.Apply(b); err != nil || uint64(len(b.Entries)) != c.BlockMoves {
		t.Fatalf("the block has %d moves: %v", len(b.Entries), err)
	}
	blocks := int64(time.Duration(days) * 24 * time.Hour / time.Duration(c.BlockTime))
	if need := blocks * int64(len(b.Encode())) / 1e9; need > int64(disk) {
		t.Errorf("%d days of blocks with %d sales, at %d cents each block, take %d GB of %d", days, sales, m.ledger.Totals().Fees, need, disk)
	}
}
