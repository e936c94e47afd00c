package query

import (
	"context"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Game implements api.LedgerHandler.
func (q *Service) Game(ctx context.Context, request *api.GameRequest) (answer *api.GameResponse, err error) {
	if request.End == "" {
		daemon.Dear(ctx)
	}
	err = q.Reads.Read(ctx, func(l *ledger.Ledger) { answer = q.game.answer(l, request) })
	return answer, err
}

// describedGames holds those that have been asked about since the last block, since a large one takes milliseconds to describe.
type describedGames struct {
	mu     sync.Mutex
	height uint64
	byID   map[uint64]describedGame
}

type describedGame struct {
	*api.Game
	claimed []ledger.Claimed
}

func (d *describedGames) answer(l *ledger.Ledger, request *api.GameRequest) *api.GameResponse {
	answer := &api.GameResponse{Height: l.Height()}
	if l.Game() == nil {
		return answer
	}
	g := d.describe(l, l.Game().Epoch())
	if request.End == "" {
		answer.Game = g.Game
		return answer
	}
	answer.Game = g.tallied(request.End)
	parent := request.End
	for _, end := range request.LaterEnds {
		if g = d.describe(l, g.builtOnBest(parent)); g.Game == nil {
			break
		}
		answer.Later, parent = append(answer.Later, g.tallied(end)), end
	}
	return answer
}

func (d *describedGames) describe(l *ledger.Ledger, id uint64) describedGame {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byID == nil || d.height != l.Height() {
		d.height, d.byID = l.Height(), map[uint64]describedGame{}
	}
	if known, ok := d.byID[id]; ok {
		return known
	}
	g, claimed := l.GameByID(id)
	if g == nil {
		return describedGame{}
	}
	described := &api.Game{Epoch: chain.EpochOf(id), Ticks: g.Ticks(), EntryOpen: g.EntryOpen(), Nodes: uint64(g.Len())}
	for i, c := range g.Claims() {
		described.Claims = append(described.Claims, &api.Claim{
			Span: c.Span.String(), End: claimed[i].End.String(), Claimant: l.AccountAt(claimed[i].By).Key.String(), Total: c.Total, Refuted: c.Refuted,
		})
	}
	d.byID[id] = describedGame{described, claimed}
	return d.byID[id]
}

func (g describedGame) tallied(end string) *api.Game {
	return &api.Game{Epoch: g.Epoch, Ticks: g.Ticks, EntryOpen: g.EntryOpen, Nodes: g.Nodes, Tally: api.NewTally(g.Claims, end)}
}

// builtOnBest is the id of the game that builds on the leading claim for an end state, or 0 if nobody claims that.
func (g describedGame) builtOnBest(end string) (id uint64) {
	var total uint64
	for i, c := range g.Claims {
		if c.End == end && !c.Refuted && (id == 0 || c.Total > total) {
			id, total = g.claimed[i].Next, c.Total
		}
	}
	return id
}
