package watcher

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// FuzzHostileSellers sets sellers who try anything, and a hostile provider, against an honest
// provider's real executor and prices. The signatures, the pool, the ledger and the guest are real
// too. Epochs are short, pages are late, and the ledger keeps restarting from its snapshot.
// The honest provider must buy only what it quoted, none of it an overdraft, and end no poorer.
func FuzzHostileSellers(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b := newBrawl(t, seed)
		const busyBlocks = 200
		for b.ledger.Height() < busyBlocks || b.book.Exposure > 0 {
			if b.ledger.Height() > 2*busyBlocks {
				t.Fatalf("the provider is still owed %d", b.book.Exposure)
			}
			for range b.IntN(b.crowd) {
				if b.ledger.Height() > 0 && b.ledger.Height() < busyBlocks {
					b.attack()
				}
			}
			b.block()
		}
		if b.book.Lost > 0 || b.book.Balance < b.genesis.Accounts[honest].Ledger+b.book.Earned {
			t.Errorf("it began with %d, and its book is %+v", b.genesis.Accounts[honest].Ledger, b.book)
		}
		if seed < 6 && b.book.Bought < 20 {
			t.Errorf("it bought only %d", b.book.Bought)
		}
		t.Logf("it bought %d", b.book.Bought)
	})
}

// The accounts of a brawl. The first has a seat, and those from the hostile provider on are sellers.
const honest, hostile, brawlers = 1, 2, 15

type brawl struct {
	*rand.Rand
	t       *testing.T
	genesis *genesis.Genesis
	secrets []ed25519.PrivateKey
	crowd   int // the most moves before a block

	ledger, twin *ledger.Ledger // the twin never drafts
	pool         *pool.Pool[struct{}]
	claim        *chain.Claim
	pages        []chain.PayPage

	executor *executor
	book     *market.Book
	known    []knowledge            // after each block
	quoted   map[chain.Quote]uint64 // the amounts for which it has signed
	sales    []chain.Withdraw       // that carried its quotes
	sent     []chain.Envelope
}

// knowledge is what the honest provider quotes from.
type knowledge struct {
	market.Funds
	holdings [brawlers]market.Holding
}

func newBrawl(t *testing.T, seed uint64) *brawl {
	b := &brawl{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, pool: pool.New[struct{}](), book: market.NewBook(honest), quoted: map[chain.Quote]uint64{}}
	c := chain.Reference()
	c.BlockMoves, c.LaneMoves, c.TraceBits, c.EpochBlocks = 6+b.Uint64N(60), 2, 17+b.IntN(3), 2+b.Uint64N(12)
	c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget, c.Seats, c.Bond = 7, 1, 0, 0, 3, 50
	g := &genesis.Genesis{Constants: c, Guest: guest.ELF(), Seats: []genesis.Seat{{Account: 0, Stake: 50}}}
	for i := range brawlers {
		b.secrets = append(b.secrets, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
		g.Accounts = append(g.Accounts, genesis.Account{Key: chain.KeyOf(b.secrets[i]), Ledger: b.Uint64N(3) * b.Uint64N(9000), Kestrel: b.Uint64N(5000)})
	}
	g.Accounts[honest].Ledger = 5000 << b.IntN(5)
	if seed%3 == 0 {
		g.Accounts[honest].Ledger, g.Accounts[brawlers-1].Kestrel = math.MaxUint64/2-1e7, math.MaxUint64/2-1e7
	}
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	b.must(err)
	g.Program, g.Start = program, start.Root()
	b.genesis, b.crowd = g, 10+b.IntN(30)
	b.ledger, err = ledger.New(g, nil)
	b.must(err)
	b.twin, err = ledger.New(g, nil)
	b.must(err)
	b.executor, err = newExecutor(t.Context(), terms.NewCache(g.Terms(), nil), chain.Enactment{}, epoch{end: start})
	b.must(err)
	b.executor.hash = chain.Hash(g.ID()) // the parent of block 1
	return b
}

func (b *brawl) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func oneOf[T any](b *brawl, choices ...T) T { return choices[b.IntN(len(choices))] }

// recent favours the end of a list.
func recent[T any](b *brawl, list []T, most int) T {
	return list[max(len(list)-1-b.IntN(1+b.IntN(most)), 0)]
}

func (b *brawl) seller() chain.Account { return chain.Account(hostile + b.IntN(brawlers-hostile)) }

// attack sends one move, or a few that belong together.
func (b *brawl) attack() {
	from, to := b.seller(), b.genesis.Accounts[b.seller()].Key
	was := recent(b, b.known, oneOf(b, 1, 3, 3, 40))
	held, cash := was.holdings[from].Balance, b.ledger.AccountAt(from).Balance
	amount := oneOf(b, 3, b.Uint64N(100), b.Uint64N(300), b.Uint64N(1000), held, held/2, held/2+1, held+1, math.MaxUint64-b.Uint64N(300), 1<<63)
	switch n := b.IntN(20); {
	case n < 7:
		b.send(from, oneOf[chain.Move](b, chain.Pay{To: to, Amount: cash - b.Uint64N(5)}, chain.Deposit{To: to, Amount: cash / 3}, chain.Deposit{To: to, Amount: cash / 3},
			chain.Transfer{To: to, Amount: amount}, chain.Withdraw{To: to, Amount: amount}, chain.Call{Allowance: abi.BasicAllowance}))
	case n < 9 && len(b.sent) > 0: // the same move again, with another tip, and perhaps no quotes
		e := recent(b, b.sent, 300)
		if m, ok := e.Moves[0].(chain.Withdraw); ok && b.IntN(2) == 0 {
			e.Moves = []chain.Move{chain.Withdraw{To: m.To, Amount: m.Amount}}
		}
		sender, _ := b.ledger.Account(e.Sender)
		e.Tip = b.Uint64N(5)
		b.submit(e.Sign(b.secrets[sender.Index]))
	case n < 13 && len(b.sales) > 0:
		b.reuse(recent(b, b.sales, 400))
	default:
		b.sell(was, from, chain.Withdraw{To: to, Amount: amount})
	}
}

// sell asks the honest provider, which may be some blocks behind, or have been fed a false one.
func (b *brawl) sell(was knowledge, from chain.Account, m chain.Withdraw) {
	seller := was.holdings[from]
	if b.IntN(20) == 0 {
		seller.Block[0]++
		seller.Balance += 1000
	}
	q, why := market.Policy{Fees: market.Fees{Flat: 1, DryBps: 100}, Life: 1 + b.Uint64N(50)}.Quote(was.Funds, seller, m.Amount)
	if why != "" { // It is not even asked to refuse an overdraft, since the cover sees to that.
		return
	}
	m.Quotes = []chain.Quote{q.Sign(b.ledger.ID(), m.Amount, b.secrets[honest])}
	b.quoted[m.Quotes[0]], b.sales = m.Amount, append(b.sales, m)
	for range b.IntN(2) * b.IntN(chain.MaxQuotes+1) { // The hostile provider's go in front, sometimes too many.
		q.Price, q.Cover, q.Floor = m.Amount-b.Uint64N(2), math.MaxUint64, b.ledger.AccountAt(hostile).Balance-m.Amount+b.Uint64N(9)
		m.Quotes = slices.Insert(m.Quotes, 0, q.Sign(b.ledger.ID(), m.Amount, b.secrets[hostile]))
	}
	if b.IntN(12) == 0 { // It spends everything, and makes the sum of its debits wrap to zero.
		b.send(from, chain.Transfer{To: m.To, Amount: seller.Balance})
		b.send(from, chain.Transfer{To: m.To, Amount: -seller.Balance})
	}
	b.send(from, m)
}

// reuse sends an old quote again, perhaps altered, or from other hands.
func (b *brawl) reuse(m chain.Withdraw) {
	q := m.Quotes[0]
	from := q.Seller
	switch b.IntN(18) {
	case 0, 1:
		from = b.seller()
	case 2:
		m.Amount += b.Uint64N(50)
	case 3:
		q.Price = m.Amount
	case 4:
		q.Cover = math.MaxUint64
	case 5:
		q.Floor, q.Expiry = 0, math.MaxUint64
	case 6:
		q.Height, q.Block = b.ledger.Height(), b.ledger.Head().Hash()
	}
	m.Quotes = []chain.Quote{q}
	b.send(from, m)
}

func (b *brawl) send(from chain.Account, m chain.Move) {
	tip := oneOf[uint64](b, 0, 0, 0, 0, 1, 2, 3, math.MaxUint64)
	b.submit(chain.Envelope{Chain: b.ledger.ID(), Expiry: b.ledger.Height() + 1 + b.Uint64N(45), Salt: b.Uint64(), Tip: tip, Moves: []chain.Move{m}}.Sign(b.secrets[from]))
}

func (b *brawl) submit(e chain.Envelope) {
	b.sent = append(b.sent, e)
	if opened, reason := chain.Open(e.Encode(), b.ledger.ID()); reason == chain.OK {
		_ = b.pool.Add(b.ledger, opened.Entries()[0], struct{}{}) // Most are meant to be refused.
	}
}

// block builds the next one, and has everyone follow it.
func (b *brawl) block() {
	next := b.ledger.Height() + 1
	b.pool.Record(b.ledger.ConfirmedEpoch())
	block, _ := b.pool.Build(b.ledger, 0, func(d *ledger.Draft) {
		b.pages = slices.DeleteFunc(b.pages, func(p chain.PayPage) bool {
			return b.IntN(3) == 0 && d.Try(chain.Entry{Expiry: next, Move: p}) == chain.OK
		})
		if b.claim != nil && d.Try(chain.Entry{Sender: b.genesis.Accounts[0].Key, Expiry: next, Move: *b.claim}) == chain.OK {
			b.claim = nil
		}
	})
	b.must(cmp.Or(b.ledger.Apply(block), b.twin.Apply(block)))
	if next%7 == 0 {
		if !bytes.Equal(b.ledger.Snapshot(), b.twin.Snapshot()) {
			b.t.Fatal("a draft has left a trace, or a snapshot has lost something")
		}
		b.must(b.ledger.Restore(b.ledger.Snapshot()))
	}
	b.audit(block)
	b.must(cmp.Or(b.executor.follow(b.t.Context(), block), b.executor.finish(b.t.Context(), block)))
	b.must(b.executor.shortfall())
	b.book.Follow(next, &block.Outcome)
	b.book.Balance, b.book.Exposure = b.ledger.AccountAt(honest).Balance, b.ledger.Exposure(honest)
	now := knowledge{Funds: b.book.Funds}
	for a := range chain.Account(brawlers) {
		now.holdings[a] = b.executor.holding(a)
	}
	b.known = append(b.known, now)
	if closed := block.Outcome.Closed; closed != nil {
		end := b.executor.closed().end
		b.claim = new(overlay.BlankClaim(b.genesis.Constants, closed.Epoch, end.Root()))
		for _, i := range chain.PagesOf(closed.Withdrawals, uint32(len(b.executor.closed().deposits))) {
			page, path := end.Page(i)
			b.pages = append(b.pages, chain.PayPage{Epoch: closed.Epoch, Number: i, Page: &page, Path: path})
		}
	}
}

// audit holds each of the honest provider's purchases to a quote that it signed, for that seller and amount.
func (b *brawl) audit(block *chain.Block) {
	sales := block.Outcome.Sales
	for _, e := range block.Entries {
		if !chain.Quoted(e.Move) {
			continue
		}
		m, sale := e.Move.(chain.Withdraw), sales[0]
		sales = sales[1:]
		seller, _ := b.ledger.Account(e.Sender)
		if sale.Buyer == honest && !slices.ContainsFunc(m.Quotes, func(q chain.Quote) bool {
			return b.quoted[q] == m.Amount && q.Seller == seller.Index && q.Price == sale.Price && q.Expiry >= block.Height
		}) {
			b.t.Fatalf("block %d has it buy %+v, which it did not quote for", block.Height, sale)
		}
	}
}
