package pool_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"strconv"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Hostile users and liars play on random constants, with the real pool, lane, guest and judge.
// A follower gets each block as bytes, and now and then restarts from a snapshot. SEEDS sets how many runs.
func TestTheBooksBalanceWhateverTheConstantsAndTheMoves(t *testing.T) {
	// SEEDS is unset by default, so that the test stays quick. Set it to search further after a change to the pool or the rules. The
	// gain was not measured, and no journal entry covers the variable.
	seeds, _ := strconv.Atoi(os.Getenv("SEEDS"))
	counts := map[string]int{}
	for seed := range uint64(max(seeds, 10)) {
		if !t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { keepBooks(t, rand.New(rand.NewPCG(seed, 7)), counts) }) {
			break
		}
	}
	t.Log(counts)
}

func oneOf[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

func keepBooks(t *testing.T, r *rand.Rand, counts map[string]int) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := chain.Reference()
	c.TraceBits, c.SplitLevels, c.EpochBlocks = 10+r.IntN(7), 3+r.IntN(5), oneOf[uint64](r, 1, 2, 7, 40)
	c.LaneMoves = oneOf[uint64](r, 1, 3, 20)
	c.BlockMoves, c.BlockSteps = c.LaneMoves+oneOf[uint64](r, 1, 4, 300), oneOf[uint64](r, 256, 3000, 1<<32)
	c.ReservedWithdrawals, c.Seats, c.ClaimQuota = oneOf[uint64](r, 0, 1, 512), 3, oneOf[uint64](r, 1, 3)
	c.CensorshipBudget, c.AbsenceBudget, c.Window = 0, 0, 2*c.PathMoves()+1
	c.Bond, c.MoveFee, c.AccountFee = oneOf[uint64](r, 1, 100), oneOf[uint64](r, 0, 1, 7), oneOf[uint64](r, 0, 5)
	c.UnbondBlocks, c.MoveLifetime = oneOf[uint64](r, 1, 9), oneOf[uint64](r, 2, 5, 60)
	const founders, keys = 8, 14 // Account 0 is honest, and account 1 signs only true covers.
	g := &genesis.Genesis{Constants: c, Guest: guest.ELF(), Seats: []genesis.Seat{{Stake: c.Bond}, {Account: 2, Stake: 5 * c.Bond}}}
	supply := 6 * c.Bond
	for i := range founders {
		a := genesis.Account{Key: userKey(i), Ledger: oneOf[uint64](r, 0, 900, 1<<59), Kestrel: oneOf[uint64](r, 0, 900, 1<<59)}
		g.Accounts, supply = append(g.Accounts, a), supply+a.Ledger+a.Kestrel
	}
	state, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	check(err)
	g.Start, g.Program = state.Root(), program
	check(g.Finalize())
	l, err := ledger.New(g, judge.Check)
	check(err)
	follower, _ := ledger.New(g, judge.Check)
	live, err := machine.NewLive(state, program, c.TraceBits)
	check(err)

	amount := func() uint64 {
		return oneOf[uint64](r, 0, 1, 2, 9, 40, 100, c.Bond, 2*c.Bond, 899, 1<<58, 1<<63, math.MaxUint64-1, math.MaxUint64)
	}
	var quotes [keys][]chain.Quote
	randomMove := func(sender int) chain.Move {
		to := userKey(r.IntN(keys))
		w := chain.Withdraw{To: to, Amount: amount()}
		for n := r.IntN(4); n > 0 && len(quotes[sender]) > 0; n-- {
			q := oneOf(r, quotes[sender]...)
			q.Price, q.Floor = oneOf(r, w.Amount, w.Amount/2, amount()), oneOf(r, 0, 0, amount())
			if r.IntN(3) == 0 {
				q.Provider, q.Cover = userKey(2+r.IntN(keys-2)), amount()
			}
			w.Quotes = append(w.Quotes, q)
		}
		return oneOf[chain.Move](r, w, w, w, chain.Withdraw{To: to, Amount: amount()}, chain.Pay{To: to, Amount: amount(), MaxAccountFee: amount()},
			chain.Stake{Amount: amount()}, chain.Unstake{Amount: amount()}, chain.Rekey{Key: to}, chain.Deposit{To: to, Amount: amount()},
			chain.Transfer{To: to, Amount: amount()}, chain.Call{Allowance: oneOf[uint32](r, 127, 128, 321, 322, 326, 2999, r.Uint32N(1<<c.TraceBits), math.MaxUint32), Argument: amount(), Seed: r.Uint64()})
	}

	users := pool.New[chain.MoveID]()
	var sent []chain.Entry
	var inbox []chain.Hash
	var truth *judgetest.Epoch
	var lies []strategy.History
	var frozen ledger.Frozen
	var frozenAs []byte
	applied, waiting := map[chain.MoveID]uint64{}, 0
	type serial [2]uint64
	owed, bought := map[serial]chain.Message{}, map[serial]chain.Account{}
	var accepted uint64 // by the guest, and not yet paid
	for height := uint64(1); height < 200 || len(owed) > 0; height++ {
		if height > 2000 {
			t.Fatalf("%d withdrawals are still owed: %+v", len(owed), c)
		}
		for n := oneOf(r, 0, 3, 40); n > 0 && height < 200; n-- {
			sender := 1 + r.IntN(keys-1)
			e := chain.Entry{Sender: userKey(sender), Expiry: height - 1 + r.Uint64N(c.MoveLifetime+3), Salt: r.Uint64N(3), Move: randomMove(sender)}
			if len(sent) > 0 && r.IntN(3) == 0 {
				e = oneOf(r, sent[max(len(sent)-300, 0):]...)
			}
			e.Tip, sent = oneOf(r, 0, 0, 0, 1, amount()), append(sent, e)
			if users.Add(l, e, e.ID(l.ID())) == chain.OK {
				waiting++
			}
		}

		var lane []chain.Entry
		offer := func(sender chain.Key, m chain.Move) {
			lane = append(lane, chain.Entry{Sender: sender, Expiry: height, Move: m})
		}
		if game := l.Game(); game != nil {
			for _, lie := range lies {
				for _, m := range strategy.Moves(c, game, lie) {
					offer(oneOf(r, l.Seats()[min(1, len(l.Seats())-1):]...).Key, m)
				}
			}
			for _, m := range strategy.Moves(c, game, truth) {
				offer(userKey(0), m)
			}
		}
		for _, number := range l.UnpaidPages(l.ConfirmedEpoch()) {
			page, path := truth.End().Page(number)
			offer(userKey(0), chain.PayPage{Epoch: l.ConfirmedEpoch(), Number: number, Page: &page, Path: path})
		}
		if r.IntN(3) == 0 {
			users.Record(l.ConfirmedEpoch())
		}
		before := l.Snapshot()
		b, answers := users.Build(l, 0, func(d *ledger.Draft) {
			for _, e := range lane {
				_ = d.Try(e) // A copy is refused, and so is a move for which there is no bond or room.
			}
			if r.IntN(9) == 0 {
				d.WithholdTick()
			}
		})
		if !bytes.Equal(before, l.Snapshot()) {
			t.Fatal("a draft left a trace")
		}
		check(l.Apply(b))
		decoded, err := chain.DecodeBlock(b.Encode())
		check(err)
		check(follower.Apply(decoded))
		if !bytes.Equal(l.Snapshot(), follower.Snapshot()) || !reflect.DeepEqual(decoded.Encode(), b.Encode()) {
			t.Fatal("the follower differs")
		}
		if r.IntN(5) == 0 {
			if frozenAs != nil && !bytes.Equal(frozen.Snapshot(), frozenAs) {
				t.Fatal("a frozen ledger changed")
			}
			check(follower.Restore(follower.Freeze().Snapshot()))
			frozen, frozenAs = l.Freeze(), l.Snapshot()
		}

		for _, e := range b.Entries {
			counts[e.Move.Kind().String()]++
			if id := e.ID(l.ID()); applied[id] != 0 || e.Expiry < height {
				t.Fatalf("%+v is applied twice, or late", e)
			} else {
				applied[id] = height
			}
		}
		for _, a := range answers {
			if a.Receipt.Saved() && a.Receipt.Height != applied[a.Ticket] {
				t.Fatalf("the receipt %+v is of a move in block %d", a.Receipt, applied[a.Ticket])
			}
			waiting--
		}
		if users.Len() == 0 && waiting != 0 {
			t.Fatalf("%d moves have no answer", waiting)
		}

		out := b.Outcome
		for _, s := range out.Sales {
			bought[serial{s.Epoch, uint64(s.Number)}] = s.Buyer
			counts["sales"]++
		}
		for i, m := range out.Messages {
			inbox = append(inbox, m.Chunk())
			live.Append(m.Chunk())
			check(live.CatchUp(t.Context()))
			number := out.FirstMessage + uint32(i)
			ok := machine.Verdicts(live, number, number+1)[0] == abi.Accepted
			if live.Ended() || !ok && (m.Kind == abi.Deposit || m.Kind == abi.Call) {
				t.Fatalf("the guest stopped at %+v, or refused it: %+v", m, c)
			}
			if m.Kind == abi.Withdraw {
				at := serial{out.Epoch, uint64(out.FirstWithdrawal)}
				out.FirstWithdrawal++
				if buyer, sold := bought[at]; sold && buyer == 1 && !ok {
					t.Fatalf("a true cover bought the overdraft %+v", m)
				}
				if !ok {
					m.Amount = 0
				}
				owed[at], accepted = m, accepted+m.Amount
			}
		}
		for _, p := range out.Payouts {
			at := serial{p.Epoch, uint64(p.Number)}
			m, isOwed := owed[at]
			payee, sold := bought[at]
			if !sold {
				payee = m.To
			}
			if !isOwed || p.Paid() != (m.Amount > 0) || p.Paid() && (p.Amount != m.Amount || p.Payee != payee) {
				t.Fatalf("%+v settles %+v", p, m)
			}
			accepted -= m.Amount
			delete(owed, at)
			counts["payouts"]++
		}
		if out.Confirmed != nil && out.Confirmed.Span != truth.Span(0, c.TraceBits) {
			t.Fatalf("a lie won: %+v", c)
		}
		if out.Closed != nil {
			truth, inbox, lies = judgetest.Run(t, state, program, c.TraceBits, inbox), nil, nil
			state = truth.End()
			live.CloseInbox()
			check(live.CatchUp(t.Context()))
			if live.Steps() >= trace.Steps(c.TraceBits) {
				t.Fatal("the guest ran out of steps")
			}
			live.NextEpoch()
			for range r.IntN(4) * min(len(l.Seats())-1, 1) {
				lies = append(lies, overlay.Leaf(truth, c.TraceBits, r.Uint64N(truth.HaltLeaf()+70)%(1<<c.TraceBits), trace.Effect{Word: 5, Value: r.Uint64()}.Leaf()))
			}
			counts["epochs"]++
		}
		if len(l.Seats()) < 2 {
			lies = nil
		}

		total, inKestrel := out.Escrow+out.Fees+out.Burnt, uint64(0)
		for i := range chain.Account(l.Accounts()) {
			a, balance := l.AccountAt(i), machine.Balance(live, uint32(i))
			total, inKestrel = total+a.Balance+l.Unbonding(i).Amount, inKestrel+balance
			owner := &quotes[a.Key[1]]
			*owner = append((*owner)[max(len(*owner)-33, 0):], chain.Quote{Provider: userKey(1), Seller: i, Height: height, Block: b.Hash(), Expiry: height + 40, Cover: balance})
		}
		for _, s := range l.Seats() {
			total += s.Free
			if out.Confirmed == nil {
				total += s.Claims * c.Bond
			}
		}
		if total != supply || out.Escrow != inKestrel+accepted || !l.Seated(userKey(0)) {
			t.Fatalf("after block %d there is %d of %d, and an escrow of %d for %d", height, total, supply, out.Escrow, inKestrel+accepted)
		}
	}
}
