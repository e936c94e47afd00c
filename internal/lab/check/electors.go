package check

import (
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// This file holds a chain with votes to the promises of docs/votes.md that no single entry can break.

// budget is how one honest seat stands with its budgets.
type budget struct {
	lost     []uint64 // the counted ticks that it has lost in the last span, each by its number
	exceeded bool     // It went beyond its budgets, or started empty, and has not yet recovered.
	playing  chain.Key
	catching bool // Its key or its seat is new, and has not yet voted on all closed epochs.
}

// budgets follows the honest seats through the blocks.
type budgets struct {
	counted uint64 // ticks so far
	seats   map[chain.Key]*budget
}

// checkKept reports an honest seat that is within its budgets, and yet lacks more than the cover.
// A seat loses each tick in which a fault or a starved machine may have kept it from voting.
func (c *checker) checkKept(all *budgets, b *chain.Block, m *model) {
	if !c.Note.Complete || !m.votes() {
		clear(all.seats)
		return
	}
	counted, shape, constants := b.Tick && m.counts, bucketOf(m.played()), m.played()
	if counted {
		all.counted++
	}
	for key := range c.honest {
		s, has := m.seats[key], all.seats[key]
		if s == nil {
			delete(all.seats, key)
			continue
		}
		if has == nil {
			has = &budget{exceeded: true, catching: b.Height > 1, playing: s.playing}
			all.seats[key] = has
		}
		has.catching = (has.catching || has.playing != s.playing) && m.reach(s.voter) < m.open.epoch-1
		has.playing = s.playing
		if counted && (has.catching || c.absent[b.Height] || 2*c.lostBefore(b, c.Note.StarvedHonest) >= c.blockMillis(1)) {
			has.lost = append(has.lost, all.counted)
		}
		has.lost = slices.DeleteFunc(has.lost, func(tick uint64) bool { return tick+shape.span <= all.counted })
		has.exceeded = has.exceeded && s.spent > 0 || uint64(len(has.lost)) > constants.CensorshipBudget+constants.AbsenceBudget
		if !has.exceeded && s.spent > shape.cover*shape.token {
			c.report(Outvoted, b.Height, "the honest seat %s has lost only %d ticks of the last %d, but its bucket holds %d tokens of %d, and may lack only %d",
				key, len(has.lost), shape.span, m.tokens(s), shape.full, shape.cover)
			has.exceeded = true
		}
	}
}

// silence is what a seat has cost since it last voted, came, changed its key, or had its bucket filled.
type silence struct {
	playing chain.Key
	missed  uint64 // the first epoch to close since then
	ticks   uint64 // the counted ticks since that close, outside disputes and waits
	passed  bool   // A game has passed it over.
}

// silences are by the seats' owners.
type silences map[chain.Key]*silence

// checkBroken holds the rules to their promise that a dead or stuck seat delays users for one window, and then no more.
// So it is no elector once a window has passed since the first epoch that it missed. Once a game has confirmed that epoch
// or a later one, for which the seat is not excused, it is not awaited either, and that lasts. Until then it may be, by rule 38.
func (c *checker) checkBroken(all silences, b *chain.Block, m *model) {
	maps.DeleteFunc(all, func(key chain.Key, _ *silence) bool { return m.seats[key] == nil || !m.votes() })
	if !m.votes() {
		return
	}
	for key, s := range m.seats {
		quiet := all[key]
		if quiet == nil || s.talliedAt == m.height || m.filledAt == m.height || s.playing != quiet.playing {
			all[key] = &silence{playing: s.playing, missed: m.open.epoch}
			continue
		}
		if b.Tick && m.counts && quiet.missed < b.Outcome.Epoch && !m.contested() && m.sparedTicks == 0 {
			quiet.ticks++
		}
		won := slices.ContainsFunc(b.Outcome.Confirmations(), func(won chain.Confirmation) bool {
			return !won.Settled() && won.Epoch >= quiet.missed && won.Epoch > s.excused
		})
		awaited := m.awaited(s)
		quiet.passed = quiet.passed || won && !awaited
		if m.wary == 0 && (awaited && (won || quiet.passed) || m.tokens(s) > 0 && quiet.ticks > m.played().Window) {
			c.report(SecondWindow, b.Height, "the seat %s has not voted since before epoch %d closed, and has cost a window, but is still awaited, with %d tokens",
				key, quiet.missed, m.tokens(s))
			delete(all, key)
		}
	}
}

// earlyPage reports whether an entry is a page that the leader has asked for ahead of its settlement, and so has no sender.
func (c *checker) earlyPage(b *chain.Block, e chain.Entry) bool {
	return e.Move.Kind() == chain.KindPayPage && e.Sender == chain.Key{} && c.playedAt(b.Height).VoteTicks > 0
}
