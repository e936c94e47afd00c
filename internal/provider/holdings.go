package provider

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// holdings are Kestrel's balances after the last block that was executed. They are kept
// apart from the machine, so that a quote never waits while the next block is executed or an
// epoch is hashed. It is safe for concurrent use.
type holdings struct {
	mu     sync.Mutex
	height uint64
	block  chain.Hash
	start  *machine.State // of the epoch
	// changed has the accounts that the epoch's messages have named. A guest promises
	// that no other balance has fallen.
	changed map[chain.Account]uint64
}

// begin takes the state in which an epoch starts.
func (h *holdings) begin(start *machine.State) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.start, h.changed = start, map[chain.Account]uint64{}
}

// follow takes a block, and the memory that executing it has led to.
func (h *holdings) follow(b *chain.Block, after machine.Memory) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.height, h.block = b.Height, b.Hash()
	for _, m := range b.Outcome.Messages {
		h.changed[m.From], h.changed[m.To] = machine.Balance(after, uint32(m.From)), machine.Balance(after, uint32(m.To))
	}
}

func (h *holdings) of(account chain.Account) holding {
	h.mu.Lock()
	defer h.mu.Unlock()
	balance, changed := h.changed[account]
	if !changed && account < abi.MaxAccounts {
		balance = machine.Balance(h.start, uint32(account))
	}
	return holding{account, balance, h.height, h.block}
}
