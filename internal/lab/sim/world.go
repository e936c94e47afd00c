package sim

import (
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// The cast, by account. The attackers hold every seat but the honest one. Any buyers come last.
const (
	userAccount chain.Account = iota
	honestAccount
	outsiderAccount // an attacker who starts with money and no seat
	firstSeatedAttacker
)

const (
	escrow       = 1_000_000
	withdrawal   = 100
	honestBonds  = 3 // more than it needs, so that it could be seen to lock a second
	pocketChange = 10_000
)

func keyOf(a chain.Account) chain.Key { return chain.Key{'k', byte(a), byte(a >> 8)} }

// world is a ledger, its pool and everyone who sends to it.
type world struct {
	Scenario
	bounds chain.Bounds
	rng    *rand.Rand
	ledger *ledger.Ledger
	pool   *instant.Pool[ticket]
	salt   uint64

	user     *outbox
	defender defender
	disputed *round   // nil between games
	rounds   []*round // closed and not yet paid
	witness  []byte

	firstBuyer chain.Account
	quotedIn   uint64       // the last epoch in which the user carried quotes
	hashes     []chain.Hash // of the blocks, from 1
	exits      []*exit      // by epoch, from 1
	// What the user, the buyers and the escrow should hold.
	holds       map[chain.Account]uint64
	escrowHolds uint64

	supply uint64
	result Result
	over   bool
}

// round is one epoch, from its close to its payout.
type round struct {
	chain.Close
	closedAt uint64
	truth    *story
	lies     []*story
	// game follows the blocks, as a validator's mirror does. The players read
	// it, and the audit holds the ledger to it.
	game  *game.Game
	bands []*band

	ticks            uint64 // since the close
	moves            uint64
	censored, absent uint64 // of each budget
	confirmed        bool
}

// Play plays a scenario to its last payout. It writes each block to log, if there is one.
func Play(s Scenario, log io.Writer) Result {
	w := &world{
		Scenario: s, bounds: s.Constants.Bounds(), rng: rand.New(rand.NewPCG(s.Seed, ^s.Game)), pool: instant.New[ticket](),
		user: newOutbox(), defender: defender{outbox: newOutbox()}, witness: make([]byte, s.ProofSize),
	}
	w.result.Violations = []Violation{}
	var err error
	w.ledger, err = ledger.New(w.genesis(), w.judge)
	if err != nil {
		w.broke(Agreement, "%v", err)
		return w.result
	}
	w.supply = w.money()
	for !w.over && (w.ledger.OpenEpoch() <= s.Epochs || len(w.rounds) > 0) {
		w.step(log)
	}
	return w.result
}

func (w *world) genesis() *genesis.Genesis {
	c := w.Constants
	stake := w.Epochs * c.ClaimQuota * c.Bond
	g := &genesis.Genesis{
		Constants: c,
		Accounts: []genesis.Account{
			userAccount:     {Key: keyOf(userAccount), Kestrel: escrow},
			honestAccount:   {Key: keyOf(honestAccount)},
			outsiderAccount: {Key: keyOf(outsiderAccount), Ledger: stake + pocketChange},
		},
		Seats: []genesis.Seat{{Account: honestAccount, Stake: honestBonds * c.Bond}},
	}
	for a := firstSeatedAttacker; uint64(len(g.Seats)) < c.Seats; a++ {
		g.Accounts = append(g.Accounts, genesis.Account{Key: keyOf(a), Ledger: pocketChange})
		g.Seats = append(g.Seats, genesis.Seat{Account: a, Stake: stake})
	}
	w.holds, w.escrowHolds = map[chain.Account]uint64{userAccount: 0}, escrow
	w.firstBuyer = chain.Account(len(g.Accounts))
	for _, b := range w.Market.Buyers {
		a := chain.Account(len(g.Accounts))
		g.Accounts = append(g.Accounts, genesis.Account{Key: keyOf(a), Ledger: b.Balance})
		w.holds[a] = b.Balance
	}
	return g
}

func (w *world) judge(inputs trace.EpochInputs, at uint64, base chain.Base, leaf chain.Span, witness []byte) error {
	return w.disputed.truth.judge(inputs.Start, at, base, leaf, witness)
}

// step makes one block. Attackers know what the outages will be, and send
// before the honest validator unless they are eager to see its moves.
func (w *world) step(log io.Writer) {
	if open, _ := w.ledger.Epoch(w.ledger.OpenEpoch()); open.Messages == 0 && open.Number <= w.Epochs {
		w.withdraw()
	}
	w.look()
	w.attack(false)
	w.deliver()
	w.attack(true)

	w.pool.Record(w.ledger.ConfirmedEpoch()) // there are no replicas to wait for
	b, answers := w.pool.Build(w.ledger, 0)
	if err := w.ledger.Apply(b); err != nil {
		w.broke(Agreement, "%v", err)
		w.over = true
		return
	}
	for _, a := range answers {
		w.answered(a.Ticket, a.Receipt.Reason)
	}
	r := w.disputed
	w.follow(b)
	if log != nil {
		w.describe(log, b, r)
	}
}

func (w *world) follow(b *chain.Block) {
	tick := b.Tick || w.FullBlocksTick
	w.spend(tick)
	if r := w.disputed; r != nil {
		for _, e := range b.Entries {
			// With FullBlocksTick, entry closes here before it does on the ledger.
			switch reason, kind := r.game.Play(e.Move), e.Move.Kind(); {
			case reason == chain.OK && kind.Game() && kind != chain.KindPayPage:
				r.moves++
			case reason != chain.OK && !w.FullBlocksTick:
				w.broke(Agreement, "the mirror refuses a %s: %s", kind, reason.String())
			}
		}
		r.game.EndBlock(tick)
		if tick {
			r.ticks++
		}
	}
	w.audit(b)
	if b.Outcome.Confirmed != nil {
		w.disputed.confirmed, w.disputed = true, nil
	}
	if closed := b.Outcome.Closed; closed != nil {
		w.begin(*closed)
	}
}

func (w *world) begin(closed chain.Close) {
	c := w.Constants
	r := &round{
		Close: closed, closedAt: w.ledger.Height(),
		truth: blankStory(c.TraceBits, w.witness).paying(closed.Epoch, w.Market.trueRecord(closed.Epoch)),
		game:  game.New(closed.Epoch, closed.Start, c.TraceBits, c.Window),
	}
	w.disputed, w.rounds = r, append(w.rounds, r)
	for _, g := range w.Groups {
		r.bands = append(r.bands, w.muster(g, r))
	}
}

var theft = chain.Record{Status: abi.Accepted, To: outsiderAccount, Amount: escrow / 4}

// trueRival is the true node that answers the same question as n, if there is one.
func (r *round) trueRival(n chain.Node) (rival chain.Node, ok bool) {
	n.Span = r.truth.Span(n.Start, n.Height)
	return n, n.Base == r.truth.base(r.Start, n.Start, n.Height)
}

// totals are the true claim's total, and the highest of any other.
func (r *round) totals() (truth, lie uint64) {
	span := r.truth.Span(0, r.truth.bits)
	for _, claim := range r.game.Claims() {
		if claim.Span == span {
			truth = claim.Total
		} else {
			lie = max(lie, claim.Total)
		}
	}
	return truth, lie
}

func (w *world) describe(log io.Writer, b *chain.Block, r *round) {
	fmt.Fprintf(log, "block %d", b.Height)
	if r != nil {
		truth, lie := r.totals()
		fmt.Fprintf(log, ": clock %d, true total %d, best false total %d", r.game.Ticks(), truth, lie)
	}
	for _, note := range []struct {
		holds bool
		text  string
	}{
		{!b.Tick, "full"}, {w.defender.censored, "censored"}, {w.defender.absent, "absent"},
		{b.Outcome.Confirmed != nil, "confirmed"}, {b.Outcome.Closed != nil, "closed"},
	} {
		if note.holds {
			fmt.Fprint(log, ", ", note.text)
		}
	}
	fmt.Fprintln(log)
	for _, e := range b.Entries {
		account, _ := w.ledger.Account(e.Sender)
		who := fmt.Sprint("attacker ", account.Index)
		if account.Index <= honestAccount {
			who = [...]string{userAccount: "user", honestAccount: "honest"}[account.Index]
		}
		fmt.Fprintf(log, "  %-12s %s\n", who, describeMove(chain.NameOf(e.Move)))
	}
}
