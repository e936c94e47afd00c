package flood

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// view is what the tactics know of the ledger. It is replaced after each block, and never changed.
type view struct {
	current  bool // false until the first
	height   uint64
	epoch    uint64 // that is in play, or will be next
	standing chain.Standing
	still    bool         // The last two blocks have changed nothing in the game, and no last lie is about to enter.
	largest  []chain.Node // These are some of the nodes that are due, those with the longest answers first.

	// The rest is set only if copies are made, and the truth is known.
	roots   []chain.Node // These are the true claims.
	moves   []chain.Move // These are the true moves that are due.
	answers map[chain.Name]chain.Move
}

func (f *flood) expiry(v view) uint64 { return v.height + 1 + f.Genesis.Constants.MoveLifetime/2 }

// mirror follows the closed epoch until it is paid. The next cannot close before that.
type mirror struct {
	*flood
	epoch   uint64                    // It is in play, or will be next.
	game    *game.Game                // It is nil between a confirmation and the next close.
	unpaid  map[uint32]bool           // These are pages, once the epoch is confirmed.
	truth   attack.Truth              // It is zero until that of the closed epoch is known.
	moves   map[chain.Name]chain.Move // These were due in the last view.
	stirred uint64                    // This is the last block that changed the game.
}

// follow keeps the view current until ctx ends.
func (f *flood) follow(ctx context.Context, ledger *client.Client) error {
	status, err := ledger.Status(ctx)
	if err != nil {
		return err
	}
	m := &mirror{flood: f, epoch: status.ConfirmedEpoch + 1, unpaid: map[uint32]bool{}}
	oldest, err := ledger.Epoch(ctx, append(status.UnpaidEpochs, m.epoch)[0])
	if err != nil {
		return err
	}
	// The tactics start before the mirror has caught up, or they would miss the honest claim.
	// Junk is made first, since there will be little time to spare once they have.
	first := view{current: true, height: status.Height, epoch: m.epoch}
	for sort := 0; sort < junkSorts && slices.Contains(f.How, Garbage) && !slices.Contains(f.Except, Garbage); sort++ {
		f.junkRequests(sort, first)
	}
	f.view.Set(first)
	from, head := status.Height, uint64(0)
	if closed := oldest.Epoch.GetClosed(); closed > 0 {
		from = min(from, closed)
	}
	for b, err := range ledger.Follow(ctx, from, client.GameOnly(), client.OnHead(func(h uint64) { head = h })) {
		if err == nil {
			err = m.take(b)
		}
		if err != nil {
			return err
		}
		if b.Height+1 >= head {
			f.view.Set(m.describe(b))
		}
	}
	return nil
}

func (m *mirror) take(b *chain.Block) error {
	if m.game != nil {
		if err := m.game.Follow(b); err != nil {
			return err
		}
	}
	if g := b.Outcome.Game; len(g.Claims)+len(g.Bisections)+len(g.Proofs)+len(b.Outcome.LaterGames) > 0 || b.Outcome.Closed != nil {
		m.stirred = b.Height
	}
	if c := b.Outcome.Confirmed; c != nil {
		for page := range chain.Pages(b.Outcome.Standing.Withdrawals) {
			m.unpaid[page] = true
		}
		m.game, m.epoch = nil, c.Epoch+1
	}
	for _, p := range b.Outcome.Payouts {
		delete(m.unpaid, p.Number/abi.PageRecords)
	}
	// An epoch that closes while another is pending has no start yet, and is not mirrored.
	if c, constants := b.Outcome.Closed, m.Genesis.Constants; c != nil && c.Start != (chain.StateRoot{}) {
		m.game, m.epoch, m.truth = game.New(c.Epoch, c.Start, constants.TraceBits, constants.Window), c.Epoch, attack.Truth{}
	}
	return nil
}

func pageName(epoch uint64, page uint32) chain.Name {
	return chain.NameOf(chain.PayPage{Epoch: epoch, Number: page})
}

func (m *mirror) still(height uint64) bool {
	const notice = 3 // A backing can take its seat's turn for so many ticks after the view that it went by.
	lastLies := m.game != nil && m.game.EntryOpen() && attack.LastCall(m.Genesis.Constants, m.game.Ticks()+notice)
	return height >= m.stirred+2 && !lastLies
}

func (m *mirror) describe(b *chain.Block) view {
	v := view{current: true, height: b.Height, epoch: m.epoch, standing: b.Outcome.Standing, still: m.still(b.Height), largest: m.largest()}
	if !slices.Contains(m.How, Copies) {
		return v
	}
	var jobs []func() chain.Move
	v.roots = m.listTrue(v.standing.Closed.Epoch, func(name chain.Name, work func() chain.Move) {
		if known := m.moves[name]; known != nil {
			work = func() chain.Move { return known }
		}
		jobs = append(jobs, work)
	})
	v.moves, v.answers = workOut(jobs), map[chain.Name]chain.Move{}
	for _, move := range v.moves {
		v.answers[chain.NameOf(move)] = move
	}
	m.moves = v.answers
	return v
}

// largest picks due nodes under any claim: leaves first, whose proofs may be the longest answers, and then the widest splits.
func (m *mirror) largest() []chain.Node {
	if m.game == nil {
		return nil
	}
	var due []chain.Node
	for _, n := range m.game.Work().Due {
		due = append(due, n.Node)
	}
	rank := func(n chain.Node) int { return cmp.Or(n.Height, math.MaxInt) }
	slices.SortStableFunc(due, func(a, b chain.Node) int { return cmp.Compare(rank(b), rank(a)) })
	return due[:min(len(due), seatwire.MaxNodes)]
}

// workOut uses every core. On one, a large game's moves take longer than a
// block, and the seats would give only what the ledger has already.
func workOut(jobs []func() chain.Move) []chain.Move {
	moves := make([]chain.Move, len(jobs))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, work := range jobs {
		g.Go(func() error {
			moves[i] = work()
			return nil
		})
	}
	_ = g.Wait() // no job fails
	return moves
}

// listTrue lists the honest side's moves. It returns the roots of the true claims, as far as those are known.
func (m *mirror) listTrue(epoch uint64, list attack.Lister) []chain.Node {
	if m.Pending != nil {
		return m.Pending(list)
	}
	if m.truth.History == nil && m.Truth != nil {
		m.truth, _ = m.Truth(epoch)
	}
	t := m.truth
	if t.History == nil {
		return nil
	}
	for page := range m.unpaid {
		list(pageName(epoch, page), func() chain.Move { return t.PayPage(page) })
	}
	if m.game == nil {
		return nil
	}
	return []chain.Node{t.ListDue(m.Genesis.Constants, m.game, list)}
}
