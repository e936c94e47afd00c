package explorer

import (
	"cmp"
	"context"
	"fmt"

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

// mirror is an epoch's game, and what the graph forgets: who claimed, what each
// proof showed, and how full the blocks were. The ledger's quota of claims
// bounds it.
type mirror struct {
	constants chain.Constants
	program   trace.Program
	installs  bool   // The epoch installs that program.
	closed    uint64 // the block before the game's first
	present   uint64 // the block at which the replay has caught up
	height    uint64

	game       *game.Game
	claimants  []chain.Key
	splits     int
	bisections int // which the ledger made from the spans that claims and splits published
	proofs     map[chain.Node]instruction
	blocks     []Traffic
	fullBlocks int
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
	return &mirror{
		constants: c, program: trace.Program{Entry: program.GetEntry(), DataStart: program.GetDataStart()}, installs: epoch.Installs,
		closed: epoch.Closed, present: cmp.Or(epoch.Confirmed, status.Height), height: epoch.Closed,
		game:   game.New(closed.Epoch, closed.Start, c.TraceBits, c.Window),
		proofs: map[chain.Node]instruction{},
	}, nil
}

// openMirror returns the mirror of a closed epoch, as it was before its game.
func openMirror(ctx context.Context, ledger *client.Client, status *api.StatusResponse, epoch uint64) (*mirror, error) {
	answer, err := ledger.Epoch(ctx, epoch)
	if err != nil {
		return nil, fmt.Errorf("looking up epoch %d: %w", epoch, err)
	}
	return newMirror(status, answer.Epoch)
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

func (m *mirror) decided() bool {
	_, decided := m.game.Winner()
	return decided
}

func (m *mirror) replaying() bool { return m.height < m.present && !m.decided() }

// share is how much of the replay is done.
func (m *mirror) share() float64 {
	if !m.replaying() {
		return 1
	}
	return float64(m.height-m.closed) / float64(m.present-m.closed)
}

func (m *mirror) follow(b *chain.Block) error {
	if err := m.game.Follow(b); err != nil {
		return err
	}
	block := Traffic{Full: !b.Tick}
	for _, e := range b.Entries {
		if e.Move.Kind().Game() {
			block.Game++
		} else {
			block.Users++
		}
		switch move := e.Move.(type) {
		case chain.Claim:
			m.claimants = append(m.claimants, e.Sender)
		case chain.Split:
			m.splits++
		case chain.Prove:
			d, err := judge.Describe(m.program, move.Node.Start, trace.WithoutOpening(m.installs, move.Node.Start, move.Witness))
			if err != nil {
				return fmt.Errorf("reading a proof in block %d: %w", b.Height, err)
			}
			m.proofs[move.Node] = instruction{d.Registers[0], d.Instruction}
		}
	}
	m.bisections += len(b.Outcome.Game.Bisections)
	if block.Full {
		m.fullBlocks++
	}
	m.height, m.blocks = b.Height, append(m.blocks[max(0, len(m.blocks)+1-maxBlocks):], block)
	return nil
}
