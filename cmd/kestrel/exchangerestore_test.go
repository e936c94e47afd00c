package main

import (
	"fmt"
	"maps"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The replicas are not told of the restore, so only the cursors show it (bug 2020). Ann's address is then swept (bug 2028).
func TestTheExampleExchangeComesThroughARestoreAndASweep(t *testing.T) {
	x := startExchangeTrial(t)
	x.withdraw("ann")
	x.expectBooks()
	restore, credited := x.backUp(), maps.Clone(x.credited)
	for range 7 {
		x.deposit("ann")
	}
	x.withdraw("bob")
	x.expectBooks()
	x.awaitBlocks(70) // Later orders are dated further ahead than the restored ledger allows.
	x.withdraw("cyd")
	x.expectBooks()
	restore()
	x.client, x.credited = x.ledger(), credited
	for range 7 {
		x.deposit("bob")
	}
	x.expectBooks()

	x.send(chain.Transfer{To: x.requests.Addresses["ann"], Amount: 500_00})
	x.credited["ann"] += 500_00
	x.run(fmt.Sprintf("kestrel withdraw 500 --wait --key ann.key; kestrel pay %s 500 --key ann.key", x.requests.Addresses["cyd"]))
	for _, name := range []string{"ann", "cyd"} {
		x.send(chain.Pay{To: x.requests.Addresses[name], Amount: 1})
		x.credited[name]++
	}
	x.expectBooks()
}
