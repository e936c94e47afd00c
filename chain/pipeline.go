package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Pipelined reports whether an epoch may close while earlier ones are pending. Each claim then has a game of the next epoch that builds on it.
func (c Constants) Pipelined() bool { return c.PipelineTicks > 0 }

// epochBits leaves room for a serial of 16 bits in a number that JavaScript holds exactly.
const epochBits = 36

// GameID names the game of an epoch that builds on one claim of the epoch before. Claims, nodes and names
// hold it in their field Epoch. The serial counts the claims that were made in that earlier epoch before
// the parent. It is always 0 on a chain that is not pipelined, where a game's id is therefore its epoch.
//
// Neither a span nor an end state could name the parent. Below a false history with the true end, claims have the same bytes as true ones.
func GameID(epoch uint64, serial uint32) uint64 { return uint64(serial)<<epochBits | epoch }

// EpochOf is the epoch that a game decides.
func EpochOf(gameID uint64) uint64 { return gameID & (1<<epochBits - 1) }

// LaterGame is what a block did to a game other than the oldest.
type LaterGame struct {
	ID uint64
	GameChanges
}

// Empty reports whether the graph is unchanged.
func (c GameChanges) Empty() bool { return len(c.Claims)+len(c.Bisections)+len(c.Proofs) == 0 }

// Confirmations lists all that a block confirmed, oldest first.
func (o *Outcome) Confirmations() []Confirmation {
	if o.Confirmed == nil {
		return nil
	}
	return append([]Confirmation{*o.Confirmed}, o.AlsoConfirmed...)
}

const (
	pipelineSection  = 4
	confirmationSize = 8 + 3*32
)

func (o *Outcome) writePipeline(w *wire.Writer) {
	if len(o.LaterGames)+len(o.AlsoConfirmed) > 0 {
		wire.WriteList(w, o.LaterGames, func(g LaterGame, w *wire.Writer) { w.U64(g.ID); g.write(w) })
		wire.WriteList(w, o.AlsoConfirmed, Confirmation.write)
	}
}

func (o *Outcome) readPipeline(r *wire.Reader) {
	o.LaterGames = wire.ReadList(r, 8+3*4, func(r *wire.Reader) LaterGame { return LaterGame{r.U64(), readGameChanges(r)} })
	o.AlsoConfirmed = wire.ReadList(r, confirmationSize, readConfirmation)
	if len(o.LaterGames)+len(o.AlsoConfirmed) == 0 {
		r.Fail() // An outcome has only one encoding.
	}
}

func (c Confirmation) write(w *wire.Writer) {
	w.U64(c.Epoch)
	w.B32(c.Span)
	w.B32(c.End)
	w.B32(c.Claimant)
}

func readConfirmation(r *wire.Reader) Confirmation {
	return Confirmation{r.U64(), r.B32(), r.B32(), r.B32()}
}

// PipelineBounds are what a pipelined chain adds to Bounds. They are zero on any other.
type PipelineBounds struct {
	// CatchUpTicks are for the claims that the honest seat missed within its budgets. Each waits for its parent's block.
	CatchUpTicks uint64 `json:"catch_up_ticks,omitzero"`
	// PendingEpochs is how many can be pending at once.
	PendingEpochs uint64 `json:"pending_epochs,omitzero"`
	// MovedClaims lock no new bond. Each seat can make one in each epoch that is pending during one request's wait.
	MovedClaims uint64 `json:"moved_claims,omitzero"`
	// BudgetTicks is the span of the budgets: the honest seat may lose them once in so many ticks in which anything is unpaid.
	BudgetTicks uint64 `json:"budget_ticks,omitzero"`
	// RequestBound is the most blocks from the one that saves a withdrawal to the one that pays it. It
	// holds for up to EpochMessages unpaid records, and each further lane of pages adds a block.
	RequestBound uint64 `json:"request_bound,omitzero"`
}

// pipelineBounds leaves RequestBound to its caller.
func (c Constants) pipelineBounds(b Bounds) (p PipelineBounds) {
	if !c.Pipelined() {
		return p
	}
	p.CatchUpTicks = c.TicksPerMove * c.missedEpochs()
	pending := c.Window + b.StallTicks + p.CatchUpTicks
	p.PendingEpochs = ceilDiv(pending, c.PipelineTicks) + 1
	p.MovedClaims = c.Seats * (2*p.PendingEpochs + 1)
	p.BudgetTicks = max(2*c.Window, c.untilClose()+pending+b.SendTicks)
	return p
}

// BoundHasRoomAfterIdle reports whether RequestBound still holds if so many blocks are no ticks, from a close that finds nothing pending.
//
// Only a withdrawal that is saved by the last of those blocks waits for them. Few epochs lie between that close and its own, and claims are made oldest
// first. So it leaves most of CatchUpTicks unused.
func (c Constants) BoundHasRoomAfterIdle(blocks uint64) bool {
	if !c.Pipelined() {
		return false
	}
	epochs := 2 + blocks/c.PipelineTicks
	return blocks+c.TicksPerMove*epochs <= c.TicksPerMove*c.missedEpochs()
}

// missedEpochs is how many epochs of a pipelined chain can lack a true claim at once, within the budgets.
func (c Constants) missedEpochs() uint64 {
	return ceilDiv(c.CensorshipBudget+c.AbsenceBudget, c.PipelineTicks) + 1
}

// SpacedCloses is how many of the last closes before the limit on unrecorded epochs are PipelineTicks apart, even if the seats agree.
// Agreements need no ticks, but a record may have to wait for a window of them, and so may the next. These closes outlast both.
func (c Constants) SpacedCloses() uint64 {
	if !c.Pipelined() {
		return 0
	}
	return 2 * (ceilDiv(c.Window, c.PipelineTicks) + 1)
}

// untilClose is the most ticks for which an epoch with a message stays open on a pipelined chain, and 0 on any other.
func (c Constants) untilClose() uint64 {
	if !c.Pipelined() {
		return 0
	}
	return max(c.PipelineTicks, c.CloseBlocks)
}
