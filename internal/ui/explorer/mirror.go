package explorer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// maxBlocks is how many of a game's last blocks are remembered. Within the
// budgets, a game at the reference constants has fewer.
const maxBlocks = 1024

// mirror follows an epoch's games. It has one for each claim of the epoch before that somebody has built
// on, so only one unless that epoch was pending at the close. The ledger's quota of claims bounds it.
type mirror struct {
	epoch     uint64
	constants chain.Constants
	program   trace.Program
	installs  bool   // The epoch installs that program.
	from      uint64 // the block before the replay's first
	closed    uint64 // the block before the game's first
	present   uint64 // the block at which the replay has caught up
	height    uint64

	early     bool                 // The epoch before is still pending.
	parents   []chain.Confirmation // Meanwhile, these are its claims by their serials, each as it would be confirmed.
	start     chain.StateRoot      // Afterwards, this is its end.
	confirmed *chain.Confirmation

	*branch              // the one that is shown
	branches   []*branch // those with a claim, and a parent that may still be confirmed
	blocks     []Traffic
	fullBlocks int
}

// branch is a game, and what its graph forgets: who claimed, and what each proof showed.
type branch struct {
	game       *game.Game
	parent     chain.Confirmation // It is zero if that was confirmed before the game's first claim.
	claimants  []chain.Key
	splits     int
	bisections int // which the ledger made from the spans that claims and splits published
	proofs     map[chain.Node]instruction
}

// instruction is what a proved step ran.
type instruction struct {
	pc   uint64
	word uint32
}

func newMirror(status *api.StatusResponse, epoch *api.Epoch) (*mirror, error) {
	closed, err := epoch.Close()
	if err != nil {
		return nil, fmt.Errorf("reading how epoch %d closed: %w", epoch.Number, err)
	}
	c, program := cmp.Or(epoch.Constants, status.Constants).Chain(), cmp.Or(epoch.Program, status.Program)
	m := &mirror{
		epoch: epoch.Number, constants: c, program: trace.Program{Entry: program.GetEntry(), DataStart: program.GetDataStart()}, installs: epoch.Installs,
		from: epoch.Closed, closed: epoch.Closed, present: cmp.Or(epoch.Confirmed, status.Height), height: epoch.Closed, start: closed.Start,
	}
	m.branch = m.newBranch(m.epoch, m.start)
	if epoch.Confirmed == epoch.Closed { // The appendix of the block that closed it has settled it, so it never had a game.
		m.confirmed = &chain.Confirmation{Epoch: m.epoch}
		err = m.confirmed.End.UnmarshalText([]byte(epoch.End))
	}
	return m, err
}

func (m *mirror) newBranch(id uint64, start chain.StateRoot) *branch {
	return &branch{game: game.New(id, start, m.constants.TraceBits, m.constants.Window), proofs: map[chain.Node]instruction{}}
}

// openMirror returns the mirror of a closed epoch, as it was before its game.
func openMirror(ctx context.Context, ledger *client.Client, status *api.StatusResponse, epoch uint64) (*mirror, error) {
	e, err := lookUp(ctx, ledger, epoch)
	if err != nil {
		return nil, err
	}
	m, err := newMirror(status, e)
	if err != nil || epoch == 1 || !m.constants.Pipelined() {
		return m, err
	}
	if e, err = lookUp(ctx, ledger, epoch-1); err != nil {
		return nil, err
	}
	m.follows(e)
	return m, nil
}

func lookUp(ctx context.Context, ledger *client.Client, closed uint64) (*api.Epoch, error) {
	answer, err := ledger.Epoch(ctx, closed)
	if answer.GetEpoch() == nil {
		return nil, fmt.Errorf("looking up epoch %d: %w", closed, cmp.Or(err, client.ErrPruned))
	}
	return answer.Epoch, nil
}

// follows takes the replay back to the close of the epoch before, if the two overlapped. A game's id names one of that epoch's claims.
func (m *mirror) follows(before *api.Epoch) {
	if m.early = before.Confirmed == 0 || before.Confirmed > m.closed; m.early {
		m.from, m.height = before.Closed, before.Closed
	}
}

// replay follows the ledger's blocks until the game is decided, or the caller has had enough.
func (m *mirror) replay(ctx context.Context, ledger *client.Client, enough func() bool) error {
	if m.decided() || enough() {
		return nil
	}
	for b, err := range ledger.Follow(ctx, m.height+1) {
		if err == nil {
			err = m.follow(b)
		}
		if err != nil || m.decided() || enough() {
			return err
		}
	}
	return nil
}

// winner is the claim that has won the game that is shown, by its timers or by the seats' agreement.
func (m *mirror) winner() (claim int, ok bool) {
	if m.confirmed != nil {
		claim = m.find(*m.confirmed)
		return claim, claim >= 0
	}
	return m.game.Winner()
}

func (b *branch) find(c chain.Confirmation) int {
	i := slices.IndexFunc(b.game.Claims(), func(claim game.Claim) bool { return claim.Span == c.Span })
	if i < 0 || b.claimants[i] != c.Claimant {
		return -1
	}
	return i
}

func (m *mirror) decided() bool {
	_, won := m.winner()
	return won && !m.early || m.settled()
}

// settled reports whether the seats' votes have confirmed the epoch. No claim has then won.
func (m *mirror) settled() bool { return m.confirmed != nil && m.confirmed.Settled() }

func (m *mirror) replaying() bool { return m.height < m.present && !m.decided() }

// share is how much of the replay is done.
func (m *mirror) share() float64 {
	if !m.replaying() {
		return 1
	}
	return float64(m.height-m.from) / float64(m.present-m.from)
}

func (m *mirror) follow(b *chain.Block) error {
	block, changes := Traffic{Full: !b.Tick}, map[uint64]chain.GameChanges{}
	for _, e := range b.Entries {
		switch kind := e.Move.Kind(); {
		case kind.Leaders(): // They take no slot.
		case kind.Game():
			block.Game++
		default:
			block.Users++
		}
		id, err := m.note(e)
		if err != nil {
			return fmt.Errorf("reading block %d: %w", b.Height, err)
		}
		changes[id] = b.Outcome.Game // Of the games that have moves, an outcome names all but the oldest.
	}
	for _, later := range b.Outcome.LaterGames {
		changes[later.ID] = later.GameChanges
	}
	for _, g := range m.branches {
		own := changes[g.game.Epoch()]
		if err := g.game.FollowChanges(b.Header, own); err != nil {
			return err
		}
		g.bisections += len(own.Bisections)
	}
	m.choose(b.Outcome.Confirmations())
	if m.height = b.Height; m.height > m.closed {
		m.blocks = append(m.blocks[max(0, len(m.blocks)+1-maxBlocks):], block)
		if block.Full {
			m.fullBlocks++
		}
	}
	return nil
}

// note keeps what the graph forgets of a move in one of the epoch's games, and returns that game's id. For any other entry that is 0.
func (m *mirror) note(e chain.Entry) (id uint64, _ error) {
	switch move := e.Move.(type) {
	case chain.Claim:
		if id = move.Epoch; chain.EpochOf(id)+1 == m.epoch {
			m.parents = append(m.parents, chain.Confirmation{Epoch: m.epoch - 1, Span: move.Span, End: move.End, Claimant: e.Sender})
		}
	case chain.Split:
		id = move.Node.Epoch
	case chain.Prove:
		id = move.Node.Epoch
	}
	if chain.EpochOf(id) != m.epoch {
		return 0, nil
	}
	g := m.branchOf(id)
	switch move := e.Move.(type) {
	case chain.Claim:
		g.claimants = append(g.claimants, e.Sender)
	case chain.Split:
		g.splits++
	case chain.Prove:
		d, err := judge.Describe(m.program, move.Node.Start, trace.WithoutOpening(m.installs, move.Node.Start, move.Witness))
		if err != nil {
			return 0, err
		}
		g.proofs[move.Node] = instruction{d.Registers[0], d.Instruction}
	}
	return id, nil
}

// branchOf finds a game, or begins it. No timer runs before a game's first claim.
func (m *mirror) branchOf(id uint64) *branch {
	if i := slices.IndexFunc(m.branches, func(g *branch) bool { return g.game.Epoch() == id }); i >= 0 {
		return m.branches[i]
	}
	start, parent := m.start, chain.Confirmation{}
	for serial, claim := range m.parents {
		if chain.GameID(m.epoch, uint32(serial)) == id {
			start, parent = claim.End, claim
		}
	}
	g := m.newBranch(id, start)
	g.parent, m.branches = parent, append(m.branches, g)
	return g
}

// choose drops the games that a block's confirmations have ended. Of the rest it shows the one with the most claims.
func (m *mirror) choose(confirmations []chain.Confirmation) {
	for _, c := range confirmations {
		switch c.Epoch {
		case m.epoch - 1:
			m.early, m.parents, m.start = false, nil, c.End
			m.branches = slices.DeleteFunc(m.branches, func(g *branch) bool { return g.parent != c && (!c.Settled() || g.parent.End != c.End) })
			m.branch = m.newBranch(m.epoch, m.start)
		case m.epoch:
			m.confirmed = &c
			m.branches = slices.DeleteFunc(m.branches, func(g *branch) bool { return g.find(c) < 0 && !c.Settled() })
		}
	}
	if len(m.branches) > 0 {
		m.branch = slices.MaxFunc(m.branches, func(a, b *branch) int { return len(a.claimants) - len(b.claimants) })
	}
}
