// Package check judges a record against the bridge's promises.
//
// It follows docs/protocol.md, and shares no logic with what it checks: it
// imports neither the ledger, the game nor the guest. Its models are the
// plainest that will do, and recompute what the real ones keep up to date.
// Four witnesses each read the committed blocks:
//
//   - the ledger model replays every entry, and must reach each block's
//     outcome (model.go; game.go and spans.go for the graph and its timers;
//     users.go and market.go for fees, admission and sales; tree.go,
//     agreement.go and records.go for the rules of continuous settlement;
//     amend.go for amendments; debts.go for debts; witnesses.go for the wait; kernel.go for applications;
//     assets.go and purses.go for assets; votes.go, buckets.go and
//     awaited.go for docs/votes.md, whose promises are in electors.go);
//   - the audit keeps Kestrel's balances, and matches every payout with the
//     request that it settles (audit.go, sales.go, creditors.go, books.go). What a call to an application
//     moved, it takes from the machine, and holds to the kernel's promises (calls.go);
//   - the machine re-executes each epoch, to find the true claim (truth.go);
//   - the clients' submissions and reads must fit the blocks (clients.go,
//     refusals.go, reads.go, watchers.go).
//
// The leader's ticks are then held to what they mean (ticks.go).
//
// The formats, the judge and the machine are taken on trust. Their own tests
// set them against each other and against qemu.
package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// ErrNoBlocks reports a record that there is no way to judge.
var ErrNoBlocks = errors.New("the record does not hold block 1; it needs an observer")

// checker is what the witnesses share. Only the findings change once they start.
type checker struct {
	*record.Record
	constants chain.Constants // of the genesis; see terms for any that can be amended
	terms     enactments
	id        chain.ID
	blocks    []*chain.Block                               // the outlines of one unbroken chain, from height 1
	stored    map[*chain.Block]record.Stored[*chain.Block] // the whole of each
	calls     []callEffect
	honest    map[chain.Key]bool
	absent    heights             // no honest move was owed in these
	returns   heights             // the honest side ended an absence in these
	backlogs  map[uint64]backlog  // by height
	keys      func() []chain.Key  // of the accounts
	timelines map[string]timeline // by host
	excused   int                 // as in Report; only the goroutine that called Record changes it
	unjudged  int                 // likewise
	findings

	laterPurses  map[chain.Account]chain.AssetID // It is set once keys has been called.
	withdrawers  func() map[chain.Key]bool
	shortAnswers []opened // that were escrow_short, which can be judged only once the calls are known
	unreadable   atomic.Pointer[error]
}

// readError says why some part of the record could not be read, or is nil.
func (c *checker) readError() error {
	if err := c.unreadable.Load(); err != nil {
		return *err
	}
	return nil
}

// GCPercent suits a process that checks a large record, whose heap has few pointers.
const GCPercent = 25

// Dir judges the record in a directory.
func Dir(ctx context.Context, dir string) (*Report, error) {
	r, err := record.Scan(dir)
	if err != nil {
		return nil, err
	}
	return Record(ctx, r)
}

// Record judges r. A broken promise is in the report, and is not an error.
func Record(ctx context.Context, r *record.Record) (*Report, error) {
	c := &checker{Record: r, constants: r.Genesis.Constants, id: r.Genesis.ID(), honest: map[chain.Key]bool{}}
	for _, key := range r.Note.Honest {
		c.honest[key] = true
	}
	if err := c.linkBlocks(); err != nil {
		return nil, err
	}
	c.terms = c.listTerms()
	c.absent, c.returns = c.listAbsences()
	c.backlogs = c.listBacklogs(func(height uint64) uint64 { return c.playedAt(height).AbsenceBudget })
	c.checkTicking()
	c.keys, c.withdrawers = sync.OnceValue(c.listKeys), sync.OnceValue(c.listWithdrawers)
	c.checkRolls()
	served := c.checkReplicas()
	epochs := c.splitEpochs()

	var (
		wg      sync.WaitGroup
		played  replayed
		settled settlements
		truths  []truth
		watched []chain.StateRoot

		truthErr, callsErr error
	)
	wg.Go(func() { played = c.replay(newModel(c.Genesis, c.honest)) })
	wg.Go(func() {
		if c.calls, watched, callsErr = c.watchCalls(ctx, epochs); callsErr == nil {
			settled = c.audit()
		}
	})
	wg.Go(func() { truths, truthErr = c.execute(ctx, epochs) })
	applied := c.indexMoves()
	traffic := c.checkSubmissions(applied)
	wg.Wait()
	if err := cmp.Or(c.readError(), callsErr, truthErr); err != nil {
		return nil, err
	}
	for i, end := range watched {
		if end != truths[i].end {
			c.report(WrongBalance, epochs[i].closed, "after epoch %d the machine has state %s call by call, and %s in a history", i+1, end, truths[i].end)
		}
	}
	c.checkReads(applied, settled)
	for i := range c.shortAnswers {
		c.checkEscrowShort(&c.shortAnswers[i])
	}

	report := &Report{Blocks: c.height(), Served: served, Refused: traffic.refused, Continuity: played.Continuity, Calls: c.measureCalls(), Debts: c.measureDebts()}
	games := report.sortGames(played.games, truths)
	var lost []uint64
	var paid uint64 // the block that paid the epoch before
	for i, e := range epochs {
		if i == 0 || e.terms.Since == e.number {
			lost = slidingLoss(played.counted, heightsOf(c.Note.Imposed), c.height(), budgetSpan(e.terms.Constants))
			raise(&report.ImposedTicksMax, slices.Max(lost))
		}
		c.checkDeadline(e, settled[e.number], lost, c.heldUntil(e, paid))
		figures := c.measure(e, settled[e.number], traffic)
		if i < len(truths) {
			figures.StepsExecuted = truths[i].steps
			c.checkConfirmed(e, truths[i])
		}
		finish := c.finish(e, settled[e.number])
		if i < len(games) {
			c.checkGame(e, games[i], truths[i], &figures.Figures)
			c.checkTrueMoves(e, games[i], truths[i], max(e.confirmed, paid), finish)
		}
		paid = max(paid, finish, e.lastPage)
		report.add(figures)
	}
	report.Amendments, report.AssetsPaid = len(c.terms)-1, settled.assetsPaid()
	c.measureRequests(report, settled, traffic, played.firstDormant)
	if epochs[len(epochs)-1].terms.Constants.CloseBlocks > 0 {
		report.addUp()
	}
	report.WatcherReads = c.checkWatchers(epochs)
	report.Excused, report.Unjudged = c.excused, c.unjudged
	report.Violations = c.violations()
	report.OK = len(report.Violations) == 0 && report.Unjudged == 0
	return report, c.readError()
}

func (c *checker) height() uint64 { return uint64(len(c.blocks)) }

// setAside counts an answer as unjudged, and reports true, if it rests on a block that an observer was stopped before it could fetch.
func (c *checker) setAside(height uint64) bool {
	if c.Note.Unfinished == 0 || height <= c.height() {
		return false
	}
	c.unjudged++
	return true
}

func (c *checker) block(height uint64) *chain.Block { return c.blocks[height-1] }
