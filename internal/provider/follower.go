package provider

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// follower executes the ledger's blocks, and says which offers are sure to be
// accepted. It does no I/O.
//
// It believes nothing that the hash of its last block does not commit to: each
// outcome is checked against its header, each header against the next, and the
// state from which it starts against the block that confirmed that state. A buy
// names that hash, and the ledger refuses any but its own. So whoever feeds a
// provider false blocks or a false state can only stop it from buying.
type follower struct {
	genesis *genesis.Genesis
	height  uint64
	hash    chain.Hash

	// base is the epoch after which its first state stood, and vouched says that
	// a block has confirmed that state. Blocks up to that epoch are not executed.
	base    uint64
	vouched bool

	epoch uint64 // that live is executing
	live  *machine.Live
	end   chain.Hash // the true state after the epoch before that

	game *game.Game // nil if none is being played, or if it began before the first block
	// ends holds the end states of those claims that have run for too long to be lies within the budgets.
	ends map[chain.Hash]chain.Hash
	// alarm is set once a false claim is confirmed. Nothing more is executed then.
	alarm error
}

var errFalseConfirmed = errors.New("the ledger has confirmed a false claim")

// newFollower starts from the state after an epoch, or for 0 from the genesis.
// Its first block must be no later than the one that closed that epoch.
func newFollower(g *genesis.Genesis, base uint64, state *machine.State) (*follower, error) {
	f := &follower{genesis: g, base: base, vouched: base == 0 && state.Root() == g.Start}
	return f, f.begin(base+1, state)
}

func (f *follower) begin(epoch uint64, start *machine.State) (err error) {
	f.epoch, f.end = epoch, start.Root()
	f.live, err = machine.NewLive(start, f.genesis.Program, f.genesis.Constants.TraceBits)
	return err
}

// follow takes the next block, and returns those of its offers that the guest
// has accepted. Call finish before the next. After an error the follower is of no more use.
func (f *follower) follow(ctx context.Context, b *chain.Block) ([]offer, error) {
	out := &b.Outcome
	if b.Results != out.Digest() || f.height > 0 && b.Parent != f.hash {
		return nil, fmt.Errorf("block %d does not match its header, or the block before it", b.Height)
	}
	f.height, f.hash = b.Height, b.Hash()
	if err := f.followGame(b); err != nil || out.Epoch <= f.base || f.alarm != nil {
		return nil, err
	}
	if out.Epoch != f.epoch || out.FirstMessage != f.live.Messages() {
		return nil, fmt.Errorf("block %d does not go on from message %d of epoch %d", b.Height, f.live.Messages(), f.epoch)
	}
	var withdrawals []chain.Message
	for _, m := range out.Messages {
		if f.live.Append(m.Chunk()); m.Kind == abi.Withdraw {
			withdrawals = append(withdrawals, m)
		}
	}
	if err := f.live.CatchUp(ctx); err != nil {
		return nil, err
	}
	return f.accepted(out, withdrawals)
}

// accepted goes by the very record for which the ledger will pay a buyer.
func (f *follower) accepted(out *chain.Outcome, withdrawals []chain.Message) (sure []offer, err error) {
	for _, o := range out.Offers {
		i := int(o.Number - out.FirstWithdrawal)
		if i >= len(withdrawals) || o.Price >= withdrawals[i].Amount {
			return nil, fmt.Errorf("block %d offers a withdrawal that it does not hold", f.height)
		}
		if m := withdrawals[i]; f.record(o.Number) == (chain.Record{Status: abi.Accepted, To: m.To, Amount: m.Amount}) {
			sure = append(sure, offer{withdrawal: withdrawal{out.Epoch, o.Number}, saved: f.height, amount: m.Amount, price: o.Price})
		}
	}
	return sure, nil
}

func (f *follower) record(number uint32) chain.Record {
	var page chain.Page
	f.live.Read(abi.Outbox+uint64(number)*abi.RecordSize, page[:abi.RecordSize])
	return chain.RecordAt(&page, 0)
}

func (f *follower) followGame(b *chain.Block) error {
	if f.game != nil {
		if err := f.game.Follow(b); err != nil {
			return err
		}
	}
	if c := b.Outcome.Confirmed; c != nil {
		f.game = nil
		switch {
		case c.Epoch < f.base || f.alarm != nil:
		case c.Epoch == f.base && c.End == f.end:
			f.vouched = true
		case !f.vouched:
			return fmt.Errorf("the state that it was given is not the one confirmed after epoch %d", f.base)
		case c.End != f.end:
			f.alarm = fmt.Errorf("%w: epoch %d ends in %s, not in %s as %s claimed", errFalseConfirmed, c.Epoch, f.end, c.End, c.Claimant)
		}
	}
	if c := b.Outcome.Closed; c != nil {
		constants := f.genesis.Constants
		f.game, f.ends = game.New(c.Epoch, c.Start, constants.TraceBits, constants.Window), map[chain.Hash]chain.Hash{}
	}
	return nil
}

// finish ends the epoch, if the last block closed it. That hashes all that the
// epoch changed, so it is kept apart from follow, and buying need not wait for it.
func (f *follower) finish(ctx context.Context, b *chain.Block) error {
	if b.Outcome.Closed == nil || b.Outcome.Epoch <= f.base || f.alarm != nil {
		return nil
	}
	f.live.CloseInbox()
	if err := f.live.CatchUp(ctx); err != nil {
		return err
	}
	return f.begin(f.epoch+1, f.live.End())
}

// longRunning lists the claims whose totals have passed what a lie can reach
// within the budgets. The true claim is one of them towards the end of each game.
func (f *follower) longRunning() (claims []game.Claim) {
	if f.game == nil {
		return nil
	}
	stall := f.genesis.Constants.Bounds().StallTicks
	for _, c := range f.game.Claims() {
		if c.Total > stall {
			claims = append(claims, c)
		}
	}
	return claims
}

// needsEnds reports whether learnEnd must be called before doubt can clear every claim.
// Outcomes name a claim by its span, and a provider, which keeps no history, knows only the true end.
func (f *follower) needsEnds() bool {
	for _, c := range f.longRunning() {
		if _, known := f.ends[c.Span]; !known {
			return true
		}
	}
	return false
}

func (f *follower) learnEnd(span, end chain.Hash) { f.ends[span] = end }

// doubt says why the escrow might not pay for what is bought now, or is nil.
func (f *follower) doubt() error {
	switch {
	case f.alarm != nil:
		return f.alarm
	case !f.vouched:
		return fmt.Errorf("it has yet to see the state after epoch %d confirmed", f.base)
	}
	if claims := f.longRunning(); holdsLie(claims, f.ends, f.end) {
		return fmt.Errorf("%w, in the game of epoch %d", errLieAhead, f.game.Epoch())
	}
	return nil
}

// holdsLie counts a claim whose end is not known as a lie. Of two claims at most
// one is true, even if both end in the true state.
func holdsLie(claims []game.Claim, ends map[chain.Hash]chain.Hash, trueEnd chain.Hash) bool {
	return len(claims) > 1 || len(claims) == 1 && (claims[0].Refuted || ends[claims[0].Span] != trueEnd)
}

var errLieAhead = errors.New("a lie has run for longer than an honest validator would let it")
