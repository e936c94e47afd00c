package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Conditions are what the sender of a move with a reference was told, and relies on. The ledger refuses the move unless they
// hold, so neither a forged answer nor a later change can turn it into a second payment, or a dearer one.
// They are signed, but are no part of the move's id, and blocks leave them out as they do the signature.
type Conditions struct {
	// RetrySpan is the most blocks that lie between this move's expiry and that of another try of its payment.
	// The move is refused as ReferenceForgotten unless the ledger remembers a reference for that and a move's lifetime.
	RetrySpan uint64 `json:"retrySpan,omitempty,string"`
	// SeenHeight and SeenHash are those of the newest block that the signer knew. The move is refused as UnknownBlock if the chain
	// has no such block, and as FarExpiry if that block is too old for the expiry. Nobody can foresee a hash, so a signature
	// lasts for one lifetime from when it was really made, and it does not outlive a restore that loses what the signer saw.
	// A move that is not free is refused as FeeRaised if move_fee has risen since that block.
	SeenHeight uint64 `json:"seenHeight,omitempty,string"`
	SeenHash   Hash   `json:"seenHash,omitzero"`
	// Free has the move refused as NotFree unless it is its sender's free withdrawal or free rekey.
	Free bool `json:"free,omitempty"`
	// LeavesFee has the move refused as NoFunds unless it leaves one more move_fee on its payer's ledger balance. Set it only on a chain that has FeeReserve, since older replicas cannot read it.
	LeavesFee bool `json:"leavesFee,omitempty"`
}

// These bits of a move's options are for envelopes alone.
const (
	optionRetrySpan = 1 << 1
	optionSeen      = 1 << 2
	optionFree      = 1 << 3
	optionLeavesFee = 1 << 7

	conditionOptions = optionRetrySpan | optionSeen | optionFree | optionLeavesFee
)

func (c Conditions) options() (options uint8) {
	if c.RetrySpan != 0 {
		options |= optionRetrySpan
	}
	if c.SeenHash != (Hash{}) {
		options |= optionSeen
	}
	if c.Free {
		options |= optionFree
	}
	if c.LeavesFee {
		options |= optionLeavesFee
	}
	return options
}

func (c Conditions) write(w *wire.Writer) {
	if c.RetrySpan != 0 {
		w.U64(c.RetrySpan)
	}
	if c.SeenHash != (Hash{}) {
		w.U64(c.SeenHeight)
		w.B32(c.SeenHash)
	}
}

func readConditions(r *wire.Reader, options uint8) (c Conditions) {
	if options&optionRetrySpan != 0 {
		c.RetrySpan = r.U64()
	}
	if options&optionSeen != 0 {
		c.SeenHeight, c.SeenHash = r.U64(), r.B32()
	}
	c.Free, c.LeavesFee = options&optionFree != 0, options&optionLeavesFee != 0
	return c
}
