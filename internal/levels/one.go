package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/game"
	"github.com/kestrel-bridge/kestrel/internal/history"
	"github.com/kestrel-bridge/kestrel/internal/judge"
	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// oneLevel is the bridge's own game, history and judge.
type oneLevel struct {
	epoch  machine.Epoch
	judged trace.Context
	game   *game.Game
}

func newOneLevel(e machine.Epoch, judged trace.Context, window uint64) *oneLevel {
	return &oneLevel{e, judged, game.New(1, judged.Start, e.Bits, window)}
}

func (d *oneLevel) commit(ctx context.Context, cores int) (player, error) {
	h, err := history.New(d.epoch.Start, d.epoch.Program, history.Options{Bits: d.epoch.Bits, Cores: cores})
	if err != nil {
		return nil, err
	}
	defer h.Close()
	h.Append(d.epoch.Inbox)
	h.CloseInbox()
	return onePlayer{d, h}, h.Wait(ctx)
}

func (d *oneLevel) play(move chain.Move) error {
	if m, ok := move.(chain.Prove); ok {
		if err := judge.Check(d.judged, m.Node.Start, m.Node.Base, m.Node.Span, m.Witness); err != nil {
			return err
		}
	}
	if reason := d.game.Play(move); reason != chain.OK {
		return reason
	}
	return nil
}

func (d *oneLevel) exists(n chain.Node) bool {
	_, ok := d.game.Info(n)
	return ok
}

func (d *oneLevel) due(span chain.Hash) []game.Due {
	return strategy.Sort(d.game.Due(d.game.Root(span)))
}

func (d *oneLevel) endBlock(tick bool)        { d.game.EndBlock(tick) }
func (d *oneLevel) width(n chain.Node) uint64 { return 1 << n.Height }
func (d *oneLevel) claims() []game.Claim      { return d.game.Claims() }
func (d *oneLevel) winner() (int, bool)       { return d.game.Winner() }

type onePlayer struct {
	*oneLevel
	truth *history.History
}

func (p onePlayer) claim() chain.Claim             { return strategy.Claim(1, p.epoch.Bits, p.truth) }
func (p onePlayer) answer(n chain.Node) chain.Move { return strategy.Answer(n, p.truth) }

func (p onePlayer) lie(at uint64) []ploy {
	leaf := p.truth.Span(at, 0)
	leaf[8]++
	lie := forge(p.truth, p.epoch.Bits, func(start uint64, height int, left, right chain.Hash) chain.Hash {
		span, _ := trace.Join(start, height, left, right)
		return span
	}, at, leaf)
	claim := strategy.Claim(1, p.epoch.Bits, lie)
	bisections, _ := descend(p.game.Root(claim.Span), lie, p.truth, at)
	return append([]ploy{{move: claim}}, bisections...)
}
