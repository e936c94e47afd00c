package council

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
)

var (
	// ErrScratchUnstated means that only the proposer can know whether one application is the next version of another.
	// Keeping a stranger's state lets its users steal, and clearing an application's own loses what they hold.
	ErrScratchUnstated = errors.New("say what becomes of the application's state: --scratch keep if this guest is its next version, or --scratch clear if it is another application")
	// ErrOpenScratch refuses to keep what the built-in guest leaves.
	ErrOpenScratch = errors.New("scratch cannot be kept after the built-in guest, which lets anyone write any word of it")
)

// KeepScratch has the guest that Install named go on from the memory of the one in force. Saying so may take a newer edition.
func (p *Proposal) KeepScratch() error {
	if guest.ScratchIsUnstated(p.old(), p.Terms) {
		p.Terms = p.Terms.Upgraded()
	}
	p.Terms.KeepScratch = p.Terms.Constants.Has(chain.ClearedMemory) // Older editions always keep it.
	if guest.InheritsOpenScratch(p.old(), p.Terms) {
		return ErrOpenScratch
	}
	return nil
}

// ClearScratch has it start from nothing but the balances, which may take a newer edition. The built-in guest needs none to follow itself.
func (p *Proposal) ClearScratch() {
	if p.Terms.KeepScratch = false; !guest.IsBuiltIn(p.Terms.Guest) || !guest.IsBuiltIn(p.old().Guest) {
		p.Terms = p.Terms.Upgraded()
	}
}

// ClearScratchUnasked is for a proposer who has not said what becomes of scratch. Between two applications it returns ErrScratchUnstated.
func (p *Proposal) ClearScratchUnasked() error {
	if !guest.IsBuiltIn(p.old().Guest) && !guest.IsBuiltIn(p.Terms.Guest) {
		return ErrScratchUnstated
	}
	p.ClearScratch()
	return nil
}
