package check

import "github.com/kestrel-bridge/kestrel/chain"

// A validator that comes back rebuilds the pending epochs oldest first, and plays in each as soon as it has it.
// So a move shows only that it has recovered as far as that move's epoch.

// backlog is the epochs, above one and up to another, that a validator has not yet shown itself to have rebuilt.
type backlog struct{ rebuilt, last uint64 }

func (b backlog) holds(epoch uint64) bool { return b.rebuilt < epoch && epoch <= b.last }

// listBacklogs gives the backlog after each block that has one. It holds only epochs that closed before the
// validator's first move, and lasts only for what the absence has left of the budget, counted from the fault's start.
func (c *checker) listBacklogs(budgetAt func(height uint64) uint64) map[uint64]backlog {
	backlogs, faulted := map[uint64]backlog{}, heightsOf(c.Note.Faulted)
	var owed backlog
	var away bool
	var spent uint64
	for _, b := range c.blocks {
		if faulted[b.Height] {
			away, owed = true, backlog{}
		}
		for _, e := range b.Entries {
			if !c.honest[e.Sender] || !e.Move.Kind().Game() || faulted[b.Height] {
				continue
			}
			if away {
				away, owed.last = false, b.Outcome.Epoch-1
			}
			owed.rebuilt = max(owed.rebuilt, chain.EpochOf(chain.NameOf(e.Move).Node.Epoch))
		}
		switch {
		case !away && !owed.holds(owed.last):
			spent = 0
		case b.Tick:
			spent++
		}
		if spent > budgetAt(b.Height) {
			owed = backlog{}
		}
		if owed.holds(owed.last) {
			backlogs[b.Height] = owed
		}
	}
	return backlogs
}
