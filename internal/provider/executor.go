package provider

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// executor executes the ledger's blocks, and says what each account holds. It does no I/O.
//
// It believes nothing that the hash of its last block does not commit to: each
// outcome is checked against its header, each header against the next, and the
// state from which it starts against the block that confirmed that state. A quote
// names that hash, and the ledger refuses any but its own. So whoever feeds a
// provider false blocks or a false state can only stop it from buying.
type executor struct {
	genesis *genesis.Genesis
	height  uint64
	hash    chain.Hash

	// base is the epoch after which its first state stood, and vouched says that
	// a block has confirmed that state. Blocks up to that epoch are not executed.
	base    uint64
	vouched bool

	epoch uint64 // the one that live is executing
	live  *machine.Live
	end   chain.StateRoot // the true state after the epoch before that

	holdings holdings

	game  *game.Game // nil if none is being played, or if it began before the first block
	ticks uint64     // since that game's epoch closed
	// ends holds the end states of its claims, from when doubt first needs them.
	ends map[chain.Span]chain.StateRoot
	// alarm is set once a false claim is confirmed. Nothing more is executed then.
	alarm error
}

var errFalseConfirmed = errors.New("the ledger has confirmed a false claim")

// newExecutor starts from the state after an epoch, or for 0 from the genesis.
// Its first block must be no later than the one that closed that epoch.
func newExecutor(g *genesis.Genesis, base uint64, state *machine.State) (*executor, error) {
	e := &executor{genesis: g, base: base, vouched: base == 0 && state.Root() == g.Start}
	return e, e.begin(base+1, state)
}

func (e *executor) begin(epoch uint64, start *machine.State) (err error) {
	e.epoch, e.end = epoch, start.Root()
	e.holdings.begin(start)
	e.live, err = machine.NewLive(start, e.genesis.Program, e.genesis.Constants.TraceBits)
	return err
}

// follow takes the next block. Call finish before the one after. After an error the
// executor is of no more use.
func (e *executor) follow(ctx context.Context, b *chain.Block) error {
	out := &b.Outcome
	if b.Results != out.Digest() || e.height > 0 && b.Parent != e.hash {
		return fmt.Errorf("block %d does not match its header, or the block before it", b.Height)
	}
	e.height, e.hash = b.Height, b.Hash()
	if err := e.followGame(b); err != nil || out.Epoch <= e.base || e.alarm != nil {
		return err
	}
	if out.Epoch != e.epoch || out.FirstMessage != e.live.Messages() {
		return fmt.Errorf("block %d does not go on from message %d of epoch %d", b.Height, e.live.Messages(), e.epoch)
	}
	for _, m := range out.Messages {
		e.live.Append(m.Chunk())
	}
	if err := e.live.CatchUp(ctx); err != nil {
		return err
	}
	if !e.live.Ended() { // or else it has not executed them all
		e.holdings.follow(b, e.live)
	}
	return nil
}

func (e *executor) followGame(b *chain.Block) error {
	if e.game != nil {
		if err := e.game.Follow(b); err != nil {
			return err
		}
	}
	if b.Tick {
		e.ticks++
	}
	if c := b.Outcome.Confirmed; c != nil {
		e.game = nil
		switch {
		case c.Epoch < e.base || e.alarm != nil:
		case c.Epoch == e.base && c.End == e.end:
			e.vouched = true
		case !e.vouched:
			return fmt.Errorf("the state that it was given is not the one confirmed after epoch %d", e.base)
		case c.End != e.end:
			e.alarm = fmt.Errorf("%w: epoch %d ends in %s, not in %s as %s claimed", errFalseConfirmed, c.Epoch, e.end, c.End, c.Claimant)
		}
	}
	if c := b.Outcome.Closed; c != nil {
		constants := e.genesis.Constants
		e.game, e.ticks, e.ends = game.New(c.Epoch, c.Start, constants.TraceBits, constants.Window), 0, map[chain.Span]chain.StateRoot{}
	}
	return nil
}

// finish ends the epoch, if the last block closed it. That hashes all that the
// epoch changed, so it is kept apart from follow.
func (e *executor) finish(ctx context.Context, b *chain.Block) error {
	if b.Outcome.Closed == nil || b.Outcome.Epoch <= e.base || e.alarm != nil {
		return nil
	}
	e.live.CloseInbox()
	if err := e.live.CatchUp(ctx); err != nil {
		return err
	}
	return e.begin(e.epoch+1, e.live.End())
}

// longRunning lists the claims whose totals have passed what a lie can reach
// within the budgets. The true claim is one of them towards the end of each game.
func (e *executor) longRunning() (claims []game.Claim) {
	if e.game == nil {
		return nil
	}
	stall := e.genesis.Constants.Bounds().StallTicks
	for _, c := range e.game.Claims() {
		if c.Total > stall {
			claims = append(claims, c)
		}
	}
	return claims
}

// unclaimed reports whether an honest validator would have claimed by now, and no claim
// that is still standing is known to end in the true state. Lies that only fight each
// other run up no total, and yet one of them wins.
func (e *executor) unclaimed() bool {
	return e.game != nil && e.ticks > e.genesis.Constants.Bounds().StallTicks &&
		!slices.ContainsFunc(e.game.Claims(), func(c game.Claim) bool { return !c.Refuted && e.ends[c.Span] == e.end })
}

// needsEnds reports whether learnEnd must be called before doubt can clear every claim.
// Outcomes name a claim by its span, and a provider, which keeps no history, knows only the true end.
func (e *executor) needsEnds() bool {
	claims := e.longRunning()
	if e.unclaimed() {
		claims = e.game.Claims()
	}
	return slices.ContainsFunc(claims, func(c game.Claim) bool {
		_, known := e.ends[c.Span]
		return !known
	})
}

func (e *executor) learnEnd(span chain.Span, end chain.StateRoot) { e.ends[span] = end }

// doubt says why the escrow might not pay for what is bought now, or is nil.
func (e *executor) doubt() error {
	switch {
	case e.alarm != nil:
		return e.alarm
	case !e.vouched:
		return fmt.Errorf("it has yet to see the state after epoch %d confirmed", e.base)
	case e.live.Ended():
		return fmt.Errorf("the guest has stopped before the end of epoch %d", e.epoch)
	case holdsLie(e.longRunning(), e.ends, e.end):
		return fmt.Errorf("%w, in the game of epoch %d", errLieAhead, e.game.Epoch())
	case e.unclaimed():
		return fmt.Errorf("%w for epoch %d", errUnclaimed, e.game.Epoch())
	}
	return nil
}

// holdsLie counts a claim whose end is not known as a lie. Of two claims at most
// one is true, even if both end in the true state.
func holdsLie(claims []game.Claim, ends map[chain.Span]chain.StateRoot, trueEnd chain.StateRoot) bool {
	return len(claims) > 1 || len(claims) == 1 && (claims[0].Refuted || ends[claims[0].Span] != trueEnd)
}

var (
	errLieAhead  = errors.New("a lie has run for longer than an honest validator would let it")
	errUnclaimed = errors.New("no honest validator has made its claim in time")
)
