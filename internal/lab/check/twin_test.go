package check

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	realgame "github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The model and the ledger were written apart. Here both are offered the same
// moves, most of them illegal, at every width. They must take the same ones,
// reach the same outcomes, and give every node the same timers.
func TestTheModelAndTheLedgerPlayTheSameGames(t *testing.T) {
	proofs := 0
	for seed := range uint64(35) {
		s := newStage(t)
		truth := s.fill()
		c := &s.Genesis.Constants
		c.SplitLevels, c.ClaimQuota, c.LaneMoves, c.Window = 1+int(seed%7), 5, 6, 25
		for i := range s.Genesis.Seats {
			s.Genesis.Seats[i].Stake = 4 * bond
		}
		w := newTwins(s, seed)
		w.truth = truth
		w.drawLies()
		for _, b := range s.Blocks {
			w.offer(b.Entries)
		}
		for block := 0; block < 80 && w.ledger.Game() != nil; block++ {
			proofs += len(w.offer(w.drawMoves()).Game.Proofs)
		}
	}
	if proofs < 35 {
		t.Fatalf("the games reached only %d proofs", proofs)
	}
}

type twins struct {
	*stage
	ledger   *ledger.Ledger
	built    []*chain.Block
	random   *rand.Rand
	applied  map[chain.MoveID]bool
	lastFree map[chain.Key]uint64 // the epoch of each account's last free withdrawal, or else the last before it was opened

	outboxes [][3]madeUpOutbox // by epoch
	sound    bool              // No outbox asks for more than any escrow holds, which would stop the chain.

	truth   *history.History
	players []spans  // the truth, and lies that build on it or on one another
	leaves  []uint64 // at which they part
}

func newTwins(s *stage, seed uint64) *twins {
	w := &twins{stage: s, random: rand.New(rand.NewPCG(seed, 0)), applied: map[chain.MoveID]bool{}, lastFree: map[chain.Key]uint64{}}
	w.ledger, w.model = w.newLedger(), newModel(s.Genesis, nil)
	return w
}

func (w *twins) newLedger() *ledger.Ledger {
	l, err := ledger.New(w.Genesis, judge.Check)
	must(w.t, err)
	return l
}

func (w *twins) drawLies() {
	w.players = []spans{remembered(w.truth.Span)}
	for range 5 {
		leaf, value := w.random.Uint64N(1<<w.random.IntN(bits+1)), trace.Effect{PC: w.random.Uint32()}.Leaf()
		if w.random.IntN(8) == 0 {
			value[31] = 1 // no effect, so a split that reaches it may not fold
		}
		lie := lieAtLeaf(w.players[w.random.IntN(len(w.players))], leaf, value)
		w.players, w.leaves = append(w.players, remembered(lie)), append(w.leaves, leaf)
	}
}

func remembered(span spans) spans {
	known := map[[2]uint64]chain.Span{}
	return func(start uint64, height int) chain.Span {
		place := [2]uint64{start, uint64(height)}
		if _, ok := known[place]; !ok {
			known[place] = span(start, height)
		}
		return known[place]
	}
}

func (w *twins) drawMoves() (entries []chain.Entry) {
	for range w.random.IntN(60) {
		player, leaf := w.players[w.random.IntN(len(w.players))], w.leaves[w.random.IntN(len(w.leaves))]
		n := w.node(player, leaf, w.random.IntN(bits+1))
		var move chain.Move
		if n.Height == 0 {
			move = chain.Prove{Node: n, Witness: w.truth.Witness(leaf)}
		} else {
			levels := width(n.Height, w.model.SplitLevels)
			if w.random.IntN(8) == 0 {
				levels = 1 + w.random.IntN(min(n.Height, 7))
			}
			move = (chain.Split{Node: n, Spans: player.below(n.Start, n.Height, levels)})
			if n.Height == bits {
				move = player.claimOfWidth(levels)
			}
		}
		entries = append(entries, chain.Entry{Sender: key(honest + w.random.IntN(3)), Expiry: 500, Move: move})
	}
	return entries
}

// offer puts the entries to both, and commits a block of those that they take.
func (w *twins) offer(entries []chain.Entry) *chain.Outcome {
	w.compareLane(entries)
	var mirror []byte
	if g := w.ledger.Game(); g != nil {
		mirror, _ = g.AppendBinary(nil) // it cannot fail
	}
	d, m, playing := w.ledger.Draft(0), w.model, w.model.oldest()
	if epoch := w.random.Uint64N(m.confirmed + 3); w.random.IntN(4) == 0 {
		if m.Continuous() {
			epoch = pick(w, epoch, m.target, m.paid())
		}
		d.Record(epoch)
		m.record(epoch)
	}
	known := len(m.balances)
	m.beginBlock()
	appends := slices.ContainsFunc(entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindAppendix })
	if m.ticking = !appends || w.random.IntN(10) > 0; !m.ticking {
		d.WithholdTick()
	}
	for _, e := range entries {
		if e.Move.Kind() == chain.KindAppendix {
			w.noteFree(known)
		}
		reason, before := try(d, e), m.used
		if reason == chain.Duplicate && w.applied[e.ID(w.ledger.ID())] {
			continue // the model leaves ids to indexMoves
		}
		if b := m.take(e); (b == nil) != (reason == chain.OK) {
			w.t.Fatalf("block %d: the ledger answers %T%+.200v with %s, and the model with %+v", m.height, e.Move, e, reason, b)
		} else if b != nil {
			m.used = before
		} else {
			w.applied[e.ID(w.ledger.ID())] = true
		}
	}
	w.noteFree(known)
	tick := m.ticking && (appends || w.random.IntN(10) > 0)
	if !tick {
		d.WithholdTick()
	}
	tick = tick && !m.used.fills(m.Constants)
	b, want := d.BuildAndUndo(), m.endBlock(tick)
	must(w.t, w.ledger.Apply(b))
	m.headers, w.built = append(m.headers, b.Hash()), append(w.built, b)
	m.adoptOrder(playing, &b.Outcome, &want)
	if want.Digest() != b.Outcome.Digest() || b.Recorded != m.recorded || b.Tick != tick {
		var c checker
		c.reportOutcome(b.Height, &b.Outcome, &want)
		w.t.Fatalf("block %d, whose tick is %t and which records %d: %v", b.Height, b.Tick, b.Recorded, c.violations())
	}
	w.compareOrders(mirror, playing, *b)
	w.compareAwaited()
	if w.random.IntN(10) == 0 {
		snapshot := w.ledger.Snapshot()
		w.ledger = w.newLedger()
		must(w.t, w.ledger.Restore(snapshot))
	}
	w.compareMoney()
	w.compareNodes()
	return &b.Outcome
}

// compareLane puts the entries to the work list, which judges each against the last block alone.
// A block must take all that the list took, for as long as it has room, unless the hearing excuses it.
func (w *twins) compareLane(entries []chain.Entry) {
	before := w.ledger.Snapshot()
	list := worklist.NewIndex(worklist.Of(w.ledger))
	if !bytes.Equal(w.ledger.Snapshot(), before) {
		w.t.Fatal("the list has changed the ledger")
	}
	checker := worklist.Checker{Constants: w.ledger.Constants(), Judge: judge.Check}
	d := w.ledger.Draft(0)
	defer d.BuildAndUndo()
	for _, e := range entries {
		if !e.Move.Kind().Game() {
			continue
		}
		if page, ok := e.Move.(chain.PayPage); ok && w.model.votes() && page.Epoch > min(w.model.confirmed, w.model.paid()+1) {
			continue // With votes a page is asked for early, and waits for its settlement and for earlier pages.
		}
		name := chain.NameOf(e.Move)
		_, asked := list.Find(name)
		if seat, seated := list.SeatOf(e.Sender); seated && name.Kind == chain.KindClaim {
			asked = list.CanClaim(seat, name.Node.Epoch, name.Node.Span) == chain.OK
		}
		if !asked || !checker.Valid(list, e.Move) {
			continue
		}
		reason := d.Try(chain.Entry{Sender: e.Sender, Expiry: w.ledger.Height() + 1, Move: e.Move})
		if reason != chain.OK && reason != chain.Busy && !(hearing.Entry{Move: e.Move}).Excuses(reason) {
			w.t.Fatalf("the list took a %s, which a draft answers with %s", name.Kind, reason)
		}
	}
}

// compareOrders lists a block's bisections in other orders. The model must allow
// exactly those that a validator's mirror, as it was before the block, can follow.
func (w *twins) compareOrders(before []byte, playing *game, b chain.Block) {
	made := b.Outcome.Game.Bisections
	for range len(made) {
		order, i, j := slices.Clone(made), w.random.IntN(len(made)), w.random.IntN(len(made))
		order[i], order[j] = order[j], order[i]
		b.Outcome.Game.Bisections = order
		mirror := new(realgame.Game)
		must(w.t, mirror.UnmarshalBinary(before))
		if err := mirror.Follow(&b); playing.mayList(order, made) != (err == nil) {
			w.t.Fatalf("with bisections %d and %d of block %d swapped, a mirror says %v, and the model the opposite", i, j, b.Height, err)
		}
	}
}

func (w *twins) compareMoney() {
	m := w.model
	if w.ledger.Accounts() != len(m.balances) || len(w.ledger.Seats()) != len(m.seats) {
		w.t.Fatalf("after block %d the ledger has %d accounts and the seats %+v", m.height, w.ledger.Accounts(), w.ledger.Seats())
	}
	for key, index := range m.accounts {
		want := ledger.Account{Index: index, Key: key, Balance: m.balances[index], Withdrew: m.withdrawers[index], LastFree: w.lastFree[key]}
		if got, ok := w.ledger.Account(key); !ok || got != want {
			w.t.Fatalf("after block %d the ledger has %+v, and the model %+v", m.height, got, want)
		}
		if got := w.ledger.Unbonding(index); got.Amount != m.leaving[index].amount {
			w.t.Fatalf("after block %d the ledger has %+v unbonding, and the model %+v", m.height, got, m.leaving[index])
		}
	}
	for index, p := range m.purseOf {
		if got := w.ledger.AccountAt(index); got.Balance != m.balances[index] || got.Withdrew != m.withdrawers[index] || got.Key != w.ledger.AccountAt(p.owner).Key {
			w.t.Fatalf("after block %d the ledger has the purse %+v, and the model %+v with %d", m.height, got, p, m.balances[index])
		}
	}
	for key, s := range m.seats {
		got, _ := w.ledger.Seat(key)
		want := ledger.Seat{Account: m.accounts[key], Key: key, Playing: s.playing, Rekeyed: s.rekeyedIn, Free: s.stake - s.claims*m.played().Bond, Claims: s.claims}
		want.Silent = s.silence
		got = ledger.Seat{Account: got.Account, Key: got.Key, Playing: got.Playing, Rekeyed: got.Rekeyed, Free: got.Free, Claims: got.Claims, Silent: got.Silent}
		if got != want {
			w.t.Fatalf("after block %d the ledger has %+v, and the model %+v", m.height, got, want)
		}
	}
}

func (w *twins) compareNodes() {
	g, m := w.ledger.Game(), w.model
	if (g == nil) != (m.oldest() == nil) || g != nil && g.Len() != len(m.oldest().nodes) {
		w.t.Fatalf("after block %d their games differ in size", m.height)
	}
	if g == nil {
		return
	}
	for name, n := range m.oldest().nodes {
		if info, _ := g.Info(name); min(info.Total, m.played().Window) != min(n.total, m.played().Window) || info.Refuted != n.refuted {
			w.t.Fatalf("after block %d the ledger has %+v, and the model %+v", m.height, info, n)
		}
	}
	_, claimed := w.ledger.GameByID(g.Epoch())
	for i, c := range m.oldest().claims {
		if w.ledger.AccountAt(claimed[i].By).Key != c.claimant || claimed[i].End != c.End {
			w.t.Fatalf("after block %d they differ about claim %d", m.height, i)
		}
	}
}

// Here the moves are of every kind, with amounts and expiries at the edge of
// what is allowed, over several epochs. The claims are made up, and so are their
// outboxes, which hold whatever a broken guest or a confirmed lie might write.
func TestTheModelAndTheLedgerKeepTheSameBooks(t *testing.T) {
	if n := keepBooks(t, abi.FirstContract); n.payouts < 2000 || n.sales < 500 || n.toBuyers < 50 || n.returns < 50 || n.refunds > 0 {
		t.Fatalf("there were only %+v", n)
	}
}

func TestTheModelAndTheLedgerRefundTheSameDeposits(t *testing.T) {
	if n := keepBooks(t, abi.RefundContract); n.payouts < 1000 || n.refunds < 200 {
		t.Fatalf("there were only %+v", n)
	}
}

type bookEntries struct{ payouts, sales, toBuyers, returns, refunds int }

func keepBooks(t *testing.T, contract uint32) (n bookEntries) {
	for seed := range uint64(48) {
		s := newStage(t)
		s.Genesis.Program.Contract = contract
		c := &s.Genesis.Constants
		c.TraceBits, c.BlockSteps, c.ReservedWithdrawals = []int{12, 17, 24}[seed%3], []uint64{512, 1 << 16, 1 << 22}[seed/3%3], seed%4
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.MoveFee, c.LaneMoves, c.BlockMoves = 4, 1+2*(seed%2), 2+seed%2, []uint64{4, 100}[seed/2%2]
		c.UnbondBlocks = 1 + seed%7
		s.Genesis.Accounts[honest].Ledger = 0
		s.Genesis.Accounts[alice].Kestrel, s.Genesis.Seats[2].Stake = 5000, 50*bond
		w := newTwins(s, seed)
		var entries []chain.Entry
		for range 150 {
			entries = entries[:min(len(entries), 2)] // these are sent again
			for range w.random.IntN(20) {
				entries = append(entries, w.drawEntry())
			}
			if g := w.ledger.Game(); g != nil && w.random.IntN(2) == 0 { // one player splits, so that games end
				for _, move := range strategy.Moves(*c, g, w.outbox(g.Epoch(), 0).history) {
					entries = append(entries, w.entry(key(lateLiar), move))
				}
			}
			for range 60 * (w.random.IntN(8) / 7) { // now and then, enough for a second page
				sender := key(w.random.IntN(people))
				entries = append(entries, w.entry(sender, w.drawWithdrawal(sender)))
			}
			if contract == abi.RefundContract {
				entries = append(entries, w.drawForRefunds()...)
			}
			w.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
			o := w.offer(entries)
			n.payouts, n.sales, n.returns, n.refunds = n.payouts+len(o.Payouts), n.sales+len(o.Sales), n.returns+len(o.Returns), n.refunds+len(o.Refunds)
			for _, p := range o.Payouts {
				if p.Payee != p.To {
					n.toBuyers++
				}
			}
		}
	}
	return n
}

// drawForRefunds draws deposits, top-ups, and the pages of deposits.
func (w *twins) drawForRefunds() (entries []chain.Entry) {
	someone := func() chain.Key { return key(w.random.IntN(people)) }
	for range pick(w, 0, 1, 1, 2, 30) {
		entries = append(entries, w.entry(someone(), chain.Deposit{To: someone(), Amount: w.near(1, 2)}))
	}
	page := w.outbox(w.model.confirmed, w.random.IntN(3)).depositPages[w.random.IntN(2)]
	page.Epoch = w.model.confirmed
	return append(entries, w.entry(someone(), pick[chain.Move](w, page, page, page, chain.Pay{To: chain.Escrow, Amount: w.near(1, 7)})))
}

// madeUpOutbox is an end state whose first two pages are filled at random.
type madeUpOutbox struct {
	history strategy.History
	claim   chain.Claim
	pages   [2]chain.PayPage

	depositPages [2]chain.PayPage
}

// outbox is one of the versions of an epoch's outbox that the players claim.
func (w *twins) outbox(epoch uint64, version int) madeUpOutbox {
	for uint64(len(w.outboxes)) <= epoch {
		next := uint64(len(w.outboxes))
		w.outboxes = append(w.outboxes, [...]madeUpOutbox{w.drawOutbox(next), w.drawOutbox(next), w.drawOutbox(next)})
	}
	return w.outboxes[epoch][version]
}

func (w *twins) drawOutbox(epoch uint64) (o madeUpOutbox) {
	var state machine.State
	var records []byte
	for range 2 * abi.PageRecords {
		r := chain.Record{Status: pick[uint32](w, abi.Accepted, abi.Accepted, abi.Overdraft, 0), To: chain.Account(w.random.IntN(20)), Amount: w.random.Uint64N(4)}
		if w.random.IntN(2) == 0 { // these are what most withdrawals ask for
			r.To, r.Amount = bob, 3
		}
		if w.random.IntN(100) == 0 && !w.sound {
			r.Amount = pick[uint64](w, 3000, math.MaxUint64)
		}
		records = r.Append(records, pick(w, epoch, epoch, epoch, epoch, epoch, epoch, epoch-1))
	}
	state.Write(abi.Outbox, records)
	state.Write(abi.Outbox+abi.FirstDepositRecord*abi.RecordSize, records)
	for number := range uint32(2) {
		deposits, proof := state.Page(chain.FirstDepositPage + number)
		o.depositPages[number] = chain.PayPage{Number: chain.FirstDepositPage + number, Page: &deposits, Path: proof}
		page, path := state.Page(number)
		o.pages[number] = chain.PayPage{Number: number, Page: &page, Path: path}
	}
	c := w.model.terms.of(epoch).Constants
	o.history = overlay.Leaf(overlay.Blank{}, c.TraceBits, 1<<c.TraceBits-1, state.Root().Seal())
	o.claim = strategy.Claim(c, 0, o.history)
	return o
}

func pick[T any](w *twins, choices ...T) T { return choices[w.random.IntN(len(choices))] }

// near is one of the values, or one off it.
func (w *twins) near(values ...uint64) uint64 {
	return pick(w, values...) + pick[uint64](w, 0, 0, 1, math.MaxUint64)
}

func (w *twins) entry(sender chain.Key, move chain.Move) chain.Entry {
	w.salt++
	next := w.model.height + 1
	return chain.Entry{Sender: sender, Expiry: w.near(next, next+2, next+2, next+w.model.MoveLifetime), Salt: w.salt, Move: move}
}

func (w *twins) drawEntry() chain.Entry {
	m := w.model
	someone := func() chain.Key {
		return pick(w, key(w.random.IntN(people)), key(w.random.IntN(people)), key(w.random.IntN(30)))
	}
	sender, to := someone(), someone()
	spare, free := m.balances[m.accounts[sender]]-m.MoveFee, uint64(0)
	if s := m.seats[sender]; s != nil {
		free = s.stake - s.claims*m.played().Bond
	}
	if sender == key(lateLiar) {
		free = 1 // it stays, so that there is always someone to claim
	}
	amount := w.near(1, 1, 7, 150, 150, m.Bond, m.Bond, spare, spare-m.AccountFee)
	reserved := (max(m.scheduledClose(), m.height+1) - m.height) * m.BlockReserve()
	allowance := w.near(abi.BasicAllowance, 1<<20, m.BlockSteps, m.EpochSteps()-m.open.steps-reserved, m.EpochSteps()-m.BlockReserve(),
		m.ReleasedSteps(m.height+2-m.open.opened)-m.open.steps)
	version := w.random.IntN(3)
	claim, page := w.outbox(m.confirmed+1, version).claim, w.outbox(m.confirmed, version).pages[w.random.IntN(2)]
	claim.Epoch, page.Epoch = w.near(m.confirmed+1), w.near(m.confirmed, m.confirmed-1)
	withdrawal := chain.Withdraw{To: to, Amount: amount}
	quoted := chain.Withdraw{To: to, Amount: amount, Quotes: w.drawQuotes(sender, amount)}
	e := w.entry(sender, pick[chain.Move](w,
		chain.Pay{To: to, Amount: amount, MaxAccountFee: w.near(m.AccountFee, 2*m.AccountFee)},
		chain.Stake{Amount: amount}, chain.Unstake{Amount: w.near(1, free, free-m.Bond, 1)}, chain.Rekey{Key: pick(w, to, to, chain.Key{})},
		chain.Deposit{To: to, Amount: w.near(1, 7)}, chain.Transfer{To: to, Amount: amount}, withdrawal, quoted, w.drawWithdrawal(sender), w.drawWithdrawal(sender),
		chain.Call{Allowance: uint32(allowance), Argument: amount, Seed: w.salt}, claim, claim, page, page, page))
	if w.random.IntN(4) == 0 {
		e.Tip = w.near(1, 1, 5, spare, spare-amount, math.MaxUint64)
	}
	return e
}

// drawWithdrawal often agrees with the record that a made-up outbox has for it.
func (w *twins) drawWithdrawal(sender chain.Key) chain.Withdraw {
	m := chain.Withdraw{To: key(bob), Amount: pick[uint64](w, 3, 3, 3, 2)}
	if w.random.IntN(3) > 0 {
		m.Quotes = w.drawQuotes(sender, m.Amount)
	}
	return m
}

// drawQuotes puts each term of a quote at its limit now and then.
func (w *twins) drawQuotes(sender chain.Key, amount uint64) (quotes []chain.Quote) {
	m := w.model
	seldom := func(usual uint64, limits ...uint64) uint64 { return pick(w, usual, usual, usual, w.near(limits...)) }
	for range pick(w, 1, 2, 4, 4, 4, 5) {
		q := chain.Quote{
			Provider: key(w.random.IntN(people + 1)), Seller: chain.Account(seldom(uint64(m.accounts[sender]), 1)), Price: seldom(amount, amount, m.MoveFee+1),
			Height: seldom(m.height, m.height, m.height-2, m.height+1-quoteBlocks), Expiry: seldom(math.MaxUint64, m.height+1),
		}
		if named := seldom(q.Height, q.Height) - 1; named < m.height {
			q.Block = m.headers[named]
		}
		needed := amount
		for _, debit := range m.debits(q.Seller, q.Height) {
			needed += debit
		}
		q.Cover, q.Floor = seldom(1<<40, needed, needed+3, math.MaxUint64), seldom(0, m.balances[m.accounts[q.Provider]]-q.Price)
		quotes = append(quotes, q)
	}
	return quotes
}

// noteFree comes before a block's end, which may begin a new period. There were so many accounts before the block.
func (w *twins) noteFree(known int) {
	m := w.model
	if m.inAppendix() {
		return
	}
	for key, index := range m.accounts {
		if m.withdrawers[m.accounts[key]] {
			w.lastFree[key] = m.period
		} else if int(index) >= known {
			w.lastFree[key] = m.period - 1
		}
	}
}
