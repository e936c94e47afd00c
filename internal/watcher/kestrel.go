package watcher

import (
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// kestrel is what is known of Kestrel after a block. A copy stays true, since
// what it shares is never changed, or else is only appended to.
type kestrel struct {
	height  uint64
	hash    chain.Hash
	time    int64 // This is of that block, in Unix milliseconds.
	inForce chain.Enactment

	recorded     uint64
	unpaid       []epoch // These come before the confirmed one, and have pages left.
	confirmed    epoch   // This is the newest such.
	pending      []epoch // These are closed and not confirmed, oldest first.
	open         epoch
	balances     balances
	scratch      scratch
	applications applications
	traced       bool // Calls may have moved money, in some epoch so far.
	closing      bool // The block closed the open epoch, whose end has yet to be executed.

	// owed is the cents in the balances, what applications hold, and the withdrawals and refunds that are due and not yet paid.
	owed, escrow uint64

	books       map[chain.AssetNumber]chain.Books // These are of the other assets, as far as its blocks have told of them.
	shortAssets map[chain.AssetNumber]uint64      // See uncoveredAssets.
}

// epoch is what executing an epoch has led to so far.
type epoch struct {
	number      uint64
	stamp       uint64       // Its records name it by this.
	closedAt    uint64       // It closed in the block of this height.
	inbox       chain.Hash   // This is the root of its messages, once it has closed.
	terms       *chain.Terms // They are nil if it was not executed.
	continuous  bool
	verdicts    []byte // There is one for each message, and it is 0 if the guest gave none.
	withdrawals uint32
	deposits    []deposit      // These are those that have records.
	purchases   []chain.Sale   // These are what a provider has bought in it.
	refunds     uint64         // This is the sum of the deposits that a raw guest has not accepted.
	unpaid      audit.Sums     // This is the sum of the accepted withdrawals and the refunds, less those paid.
	end         *machine.State // It is nil while the epoch is open.

	// The rest is for a guest other than the built-in one; see changes.go.
	traced        bool
	unknown       bool // The state was downloaded, and says nothing sure of its epoch's messages.
	stopped       bool // The guest has ended before its inbox did.
	mishandled    []mishandling
	mishandledSum uint64
	seenBy        blockID // All that has been executed of it lies at or before this block.
	changes       []change
	placed        int                            // So many of the changes have their blocks.
	summed        map[chain.Account]tracer.Delta // See mostChanges. Only the executor may use it, since it changes in place.
	dropsResults  bool
}

// deposit has a message's place in the inbox, its amount, and the account whose asset that is of.
type deposit struct {
	message uint32
	amount  uint64
	to      chain.Account
}

func (e *epoch) count(number uint32, m chain.Message) {
	if m.Type() == abi.Withdraw {
		e.stamp, e.withdrawals = m.Seed, e.withdrawals+1
	} else if m.Refundable() {
		e.stamp, e.deposits = m.Seed, append(e.deposits, deposit{number, m.Amount, m.To})
	}
}

// stop is the alarm for a guest that has stopped early, or nil.
func (e epoch) stop() error {
	if !e.stopped {
		return nil
	}
	return fmt.Errorf("%w in epoch %d, and handles none of that epoch's later messages", errStopped, e.number)
}

// oldest is the oldest pending epoch, and closed the newest. They are zero if there is none.
func (k kestrel) oldest() (e epoch) {
	if len(k.pending) > 0 {
		e = k.pending[0]
	}
	return e
}

func (k kestrel) closed() (e epoch) {
	if n := len(k.pending); n > 0 {
		e = k.pending[n-1]
	}
	return e
}

// epochs lists all that it holds, oldest first.
func (k kestrel) epochs() []epoch {
	return slices.Concat(k.unpaid, []epoch{k.confirmed}, k.pending, []epoch{k.open})
}

// anyUnconfirmed returns the first alarm that a function finds in a pending epoch or the open one.
func (k kestrel) anyUnconfirmed(alarm func(epoch) error) error {
	for _, e := range k.pending {
		if err := alarm(e); err != nil {
			return err
		}
	}
	return alarm(k.open)
}

// executedEpoch finds an epoch, if its verdicts are known.
func (k kestrel) executedEpoch(number uint64) (epoch, bool) {
	for _, e := range k.epochs() {
		if e.number == number && !e.unknown {
			return e, true
		}
	}
	return epoch{}, false
}

// whole reports whether the balances and the scratch show all that the block did. The built-in guest changes neither at an epoch's end.
func (k kestrel) whole() bool { return !k.traced || !k.closing }

// isPlain reports whether a guest is the built-in one.
func isPlain(t *chain.Terms) bool { return guest.IsBuiltIn(t.Guest) }

// holding is what an account holds, and the block after which it does.
func (k kestrel) holding(account chain.Account) market.Holding {
	return market.Holding{Account: account, Balance: k.balances.of(account), Height: k.height, Block: k.hash}
}

// uncovered is how much more Kestrel owes than the escrow holds. It is 0 unless the
// guest has made money, or a false claim has been paid.
func (k kestrel) uncovered() uint64 { return less(k.owed, k.escrow) }

// shortfall is uncovered as an error.
func (k kestrel) shortfall() error {
	if k.uncovered() == 0 {
		return nil
	}
	return fmt.Errorf("%w, by %s, so its program has made money; stop deposits", errUncovered, phrase.Dollars(k.uncovered()))
}
