package attack

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// world is the real ledger, pool and judge with an attacker and an honest
// validator, and no network. Everyone sees a block and is heard in the next.
type world struct {
	*testing.T
	constants chain.Constants
	ledger    *ledger.Ledger
	pool      *instant.Pool[func(chain.Reason)]
	attacker  *Attacker
	salt      uint64

	withdrawals int                    // in each epoch
	away        func(tick uint64) bool // whether the honest validator is
	flooded     func(liar int) bool    // whether a liar misses its turn
	onBlock     func(*chain.Block)

	honest      executor
	truths      map[uint64]*truth
	inFlight    map[chain.Node]bool
	honestMoves int
	missed      uint64 // blocks
	falseMax    uint64
	lastLie     uint64 // the last block that held an attacker's split
	confirmed   []chain.Confirmation
	lies        []*lie // of the last campaign
}

const users = 4

var honestKey = chain.Key{0xff}

func userKey(i int) chain.Key { return chain.Key{2, byte(i % users)} }

func small(bits int) chain.Constants {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = bits, 2
	c.CensorshipBudget, c.AbsenceBudget, c.Window = 4, 4, uint64(2*bits+20)
	return c
}

// everyWidth runs a test with each number of levels that a split may have.
func everyWidth(t *testing.T, c chain.Constants, test func(*testing.T, chain.Constants)) {
	for c.SplitLevels = 1; c.SplitLevels <= chain.MaxSplitLevels; c.SplitLevels++ {
		t.Run(fmt.Sprint("split_levels=", c.SplitLevels), func(t *testing.T) { test(t, c) })
	}
}

// needed is how many dishonest validators it takes to give every group members
// of its own.
func needed(p Plan, c chain.Constants) int {
	most, inEpoch := 0, map[uint64]int{}
	for _, g := range p.Groups {
		g = g.inferred(c)
		inEpoch[g.Epoch] += g.Members
		most = max(most, inEpoch[g.Epoch])
	}
	return most
}

func newWorld(t *testing.T, c chain.Constants, groups ...Group) *world {
	t.Helper()
	p := Plan{Seed: 7, Groups: groups}
	p.Dishonest = min(needed(p, c), int(c.Seats)-1)
	g := &genesis.Genesis{Constants: c, Guest: guest.ELF(), Accounts: []genesis.Account{{Key: honestKey}}}
	g.Seats = []genesis.Seat{{Stake: c.Bond}}
	for i := range users {
		g.Accounts = append(g.Accounts, genesis.Account{Key: userKey(i), Ledger: 1e6, Kestrel: 1e6})
	}
	for _, a := range p.Accounts(c) {
		if a.Stake > 0 {
			g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(len(g.Accounts)), Stake: a.Stake})
		}
		g.Accounts = append(g.Accounts, a.Account)
	}
	w := &world{
		T: t, constants: c, pool: instant.New[func(chain.Reason)](), withdrawals: 3,
		away: func(uint64) bool { return false }, flooded: func(int) bool { return false }, onBlock: func(*chain.Block) {},
		truths: map[uint64]*truth{}, inFlight: map[chain.Node]bool{},
	}
	state, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	w.must(err)
	g.Start, g.Program = state.Root(), program
	w.must(g.Finalize())
	w.ledger, err = ledger.New(g, judge.Check)
	w.must(err)
	w.attacker, err = New(p, g, Options{Cores: 1})
	w.must(err)
	w.honest, err = newExecutor(g, honestKey, 1)
	w.must(err)
	t.Cleanup(func() { w.honest.close(); w.attacker.executor.close() })
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) send(sender chain.Key, expiry uint64, m chain.Move, answered func(chain.Reason)) {
	w.salt++
	if reason := w.pool.Add(w.ledger, chain.Entry{Sender: sender, Expiry: expiry, Salt: w.salt, Move: m}, answered); reason != chain.OK {
		answered(reason)
	}
}

func (w *world) sendSoon(sender chain.Key, m chain.Move, answered func(chain.Reason)) {
	w.send(sender, expiry(w.constants, w.ledger.Height()), m, answered)
}

func ignore(chain.Reason) {}

// run plays until the attack is over and answered.
func (w *world) run() []Outcome {
	w.Helper()
	deadline := (w.attacker.lastEpoch + 1) * (w.constants.Window + w.constants.Bounds().DrillBound)
	var fed uint64
	for over := false; !over || w.pool.Len() > 0; {
		if w.ledger.Height() > deadline {
			w.Fatalf("no end by block %d: %+v", deadline, w.attacker.Report())
		}
		if open := w.ledger.OpenEpoch(); fed < open && open <= w.attacker.lastEpoch {
			for i := range w.withdrawals {
				w.sendSoon(userKey(i), chain.Withdraw{To: userKey(i), Amount: uint64(10 + i)}, ignore)
			}
			fed = open
		}
		b := w.commit()
		if !over {
			over = w.attack(b)
		}
		w.defend(b)
	}
	return w.attacker.Report()
}

func (w *world) commit() *chain.Block {
	w.pool.Record(w.ledger.ConfirmedEpoch())
	b, answers := w.pool.Build(w.ledger, 0)
	w.must(w.ledger.Apply(b))
	for _, a := range answers {
		a.Ticket(a.Receipt.Reason)
	}
	if b.Outcome.Confirmed != nil {
		w.confirmed = append(w.confirmed, *b.Outcome.Confirmed)
	}
	for _, e := range b.Entries {
		if e.Move.Kind() == chain.KindSplit && e.Sender != honestKey {
			w.lastLie = b.Height
		}
	}
	w.onBlock(b)
	return b
}

func (w *world) attack(b *chain.Block) (over bool) {
	a := w.attacker
	a.head = b.Height
	if c := a.campaigns[a.decided+1]; c != nil {
		w.lies = c.lies
	}
	last, err := a.take(b)
	over = errors.Is(err, errOver)
	if !over {
		w.must(errors.Join(err, a.executeBlock(w.Context(), b)))
	}
	for _, o := range append(last, a.orders()...) {
		w.deliver(o)
	}
	for _, c := range a.playing() {
		for signer := range a.plan.Dishonest {
			if !w.flooded(signer) {
				w.ask(c, way{signer: signer})
				w.ask(c, way{signer, true})
			}
		}
	}
	return over
}

// ask gives a client its turn, as the leader would, with credit for all that it backs.
func (w *world) ask(c *campaign, client way) {
	g := w.ledger.Game()
	var questions []taskKey
	for _, n := range c.backing(client, false).Nodes {
		if _, known := g.Info(n); !known && n.Height == w.constants.TraceBits {
			questions = append(questions, taskKey{n, true})
		}
		for _, due := range g.Due(n) {
			questions = append(questions, taskKey{node: due.Node})
		}
	}
	for _, q := range questions {
		m, ok := c.answer(client, q.name(), w.ledger.Height())
		if !ok || client.illegal || w.inFlight[q.node] { // The rules see the illegal ones in deliver.
			continue
		}
		w.inFlight[q.node] = true
		w.sendSoon(chain.KeyOf(w.attacker.keys[client.signer].secret), m(), func(chain.Reason) { delete(w.inFlight, q.node) })
	}
}

// deliver does what the sender would.
func (w *world) deliver(o order) {
	key := chain.KeyOf(w.attacker.keys[o.signer].secret)
	var moves []chain.Move
	for _, t := range o.tasks {
		moves = append(moves, t.move())
	}
	o.campaign.deal(o, moves)
	if o.plays() {
		return
	}
	send := func(then func()) {
		waiting := len(moves)
		for _, m := range moves {
			w.send(key, o.expiry, m, func(reason chain.Reason) {
				o.campaign.answered(o, m, reason)
				if waiting--; waiting == 0 {
					then()
				}
			})
		}
	}
	if !o.bare {
		send(func() {})
		return
	}
	seat, _ := w.ledger.Seat(key)
	w.sendSoon(key, chain.Unstake{Amount: seat.Free}, func(reason chain.Reason) {
		if reason == chain.OK {
			send(func() { w.sendSoon(key, chain.Stake{Amount: seat.Free}, ignore) })
		}
	})
}

func (w *world) defend(b *chain.Block) {
	t, closed, err := w.honest.take(w.Context(), &b.Outcome, true)
	if w.must(err); closed {
		w.truths[t.epoch] = t
	}
	if c := b.Outcome.Confirmed; c != nil {
		for _, number := range w.truths[c.Epoch].pages() { // They are refused if a lie has won.
			w.sendSoon(honestKey, w.truths[c.Epoch].payPage(number), ignore)
		}
	}
	g := w.ledger.Game()
	if g == nil {
		return
	}
	t = w.truths[g.Epoch()]
	for _, claim := range g.Claims() {
		if claim.Span != t.span {
			w.falseMax = max(w.falseMax, claim.Total)
		}
	}
	if w.away(g.Ticks()) {
		w.missed++
		return
	}
	for _, m := range strategy.Moves(w.constants, g, t) {
		w.sendHonest(m)
	}
}

func answers(m chain.Move) (n chain.Node) {
	switch m := m.(type) {
	case chain.Split:
		return m.Node
	case chain.Prove:
		return m.Node
	}
	return n
}

func (w *world) sendHonest(m chain.Move) {
	n := answers(m)
	if w.inFlight[n] {
		return
	}
	w.inFlight[n] = true
	w.sendSoon(honestKey, m, func(reason chain.Reason) {
		delete(w.inFlight, n)
		switch reason {
		case chain.OK:
			w.honestMoves++
		case chain.BadProof:
			w.Errorf("an honest %s was a bad proof: %+v", m.Kind(), n)
		}
	})
}

// truthWon fails unless the true claim won every epoch, and the attackers made
// every claim that they meant to and no move that was meant to fail.
func (w *world) truthWon(outcomes []Outcome) {
	w.Helper()
	for _, c := range w.confirmed {
		if c.Span != w.truths[c.Epoch].span {
			w.Errorf("a lie won epoch %d", c.Epoch)
		}
	}
	for i, o := range outcomes {
		if s := w.attacker.squads[i]; o.Claims != s.Claims || o.Won || strings.Contains(strings.Join(o.Notes, ""), "illegal") {
			w.Errorf("group %d was to make %d claims and lose: %+v", i, s.Claims, o)
		}
	}
}

// wait is the blocks from the first epoch's close to its confirmation.
func (w *world) wait() uint64 {
	e, _ := w.ledger.Epoch(1)
	return e.ConfirmedAt - e.ClosedAt
}
