package replica

import "github.com/kestrel-bridge/kestrel/chain"

// preimage finds an amendment's terms, or a piece of its image.
func (a *appliedChain) preimage(hash chain.Hash) ([]byte, bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.ledger.Preimage(hash)
}
