package load

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Several machines that share nothing pay a withdrawal that has a reference. Each signs with a salt of its own, whose low bits are the request's.
const (
	twinSalt    = 1 << 61
	mistakeSalt = 2 << 61
	retrySalt   = 3 << 61
	machineBits = 3 << 61
)

// nextIsNamed spreads References evenly over the valid withdrawals. It draws nothing, so the script is otherwise as it would be without.
func (a *author) nextIsNamed() bool {
	a.namedDue += a.References
	if a.namedDue < 0.5 {
		return false
	}
	a.namedDue--
	return true
}

// reference is zero unless the request is named, or replays one that is.
func (r *request) reference() (hash chain.ReferenceHash) {
	if r.named || r.role == replay && r.original.named {
		binary.LittleEndian.PutUint64(hash[:], r.salt&^machineBits)
	}
	return hash
}

// payFromThreeMachines sends a withdrawal while a twin sends the same through another replica. One that is for sale has
// its twin afterwards, since that would otherwise win. Once it is saved, a third machine asks for a cent more, and must be refused.
func (r *loader) payFromThreeMachines(ctx context.Context, d dispatch, e chain.Envelope) chain.Receipt {
	from := func(salt uint64, via int, move chain.Move) chain.Receipt {
		other := dispatch{request: &request{role: withdrawal, from: d.from, move: move, salt: d.salt | salt, named: true}, expiry: d.expiry}
		return r.submit(ctx, r.clients[(int(d.salt)+via)%len(r.clients)], other, r.sign(other))
	}
	var racing sync.WaitGroup
	defer racing.Wait()
	if !d.fast {
		racing.Go(func() { from(twinSalt, 1, d.move) })
	}
	receipt := r.deliver(ctx, d, e)
	if !receipt.Saved() {
		return receipt
	}
	if d.fast {
		racing.Go(func() { from(twinSalt, 1, d.move) })
	}
	mistake := d.move.(chain.Withdraw)
	mistake.Amount++
	from(mistakeSalt, 2, mistake)
	return receipt
}
