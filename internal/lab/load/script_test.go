package load

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func genesisFor(p Plan, c chain.Constants) *genesis.Genesis {
	c.EpochBlocks = p.Blocks(c)
	return &genesis.Genesis{Constants: c, Accounts: Accounts(p.Seed, p.Accounts)}
}

func mixedPlan(amount Amount) Plan {
	return Plan{Seed: 7, Accounts: 300, Epochs: 3, TraceSteps: []uint64{1e6, 0, 1e8}, Config: Config{
		Withdrawals: []int{1000, 0, 500}, Zipf: 1.1, Amount: amount,
		Overdraft: 0.1, Replay: 0.05, BadSignature: 0.02, CollectTwice: 0.5, BurstShare: 0.2, BurstS: 10,
	}}
}

func TestASeedFixesTheScript(t *testing.T) {
	p := mixedPlan(Lognormal)
	write := func() []epochScript { return newAuthor(p, genesisFor(p, chain.Reference())).write() }
	first := write()
	if !reflect.DeepEqual(first, write()) {
		t.Error("one seed gave two scripts")
	}
	if p.Seed++; reflect.DeepEqual(first, write()) {
		t.Error("two seeds gave one script")
	}
}

func TestSharesAreExact(t *testing.T) {
	p := mixedPlan(Lognormal)
	counts := map[role]int{}
	for _, r := range newAuthor(p, genesisFor(p, chain.Reference())).write()[0].requests {
		counts[r.role]++
	}
	want := map[role]int{withdrawal: 830, overdraft: 100, replay: 50, badSignature: 20, deposit: 6, transfer: 6, call: 1}
	if !reflect.DeepEqual(counts, want) {
		t.Errorf("got %v, want %v", counts, want)
	}
}

// Kestrel must accept exactly the requests that the script calls valid, in the
// script's order and in any other that sends no overdraft early.
func TestValidRequestsAreCoveredAndOverdraftsAreNot(t *testing.T) {
	for amount := range Amount(len(amountWords)) {
		for _, shuffle := range []bool{false, true} {
			p := mixedPlan(amount)
			g := genesisFor(p, chain.Reference())
			balances := map[chain.Key]uint64{}
			for _, a := range g.Accounts {
				balances[a.Key] = a.Kestrel
			}
			for _, s := range newAuthor(p, g).write() {
				if shuffle {
					rand.New(rand.NewPCG(1, 1)).Shuffle(len(s.requests), reflect.Swapper(s.requests))
					valid := slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool { return r.role == overdraft })
					s.requests = append(valid, slices.DeleteFunc(s.requests, func(r *request) bool { return r.role != overdraft })...)
				}
				for _, r := range s.requests {
					if covered := spend(balances, g.Accounts[r.from].Key, r); covered == (r.role == overdraft) {
						t.Fatalf("%s: %+v, covered: %v", amount, r, covered)
					}
				}
			}
			drained := 0
			for _, balance := range balances {
				if balance == 0 {
					drained++
				}
			}
			if (drained > 50) != (amount == Drain || amount == Extreme) {
				t.Errorf("%s drained %d accounts", amount, drained)
			}
		}
	}
}

// With few users, the sender of an overdraft has transfers still to make.
func TestAnOverdraftIsNotCoveredByMoneyThatIsYetToBeTransferred(t *testing.T) {
	p := mixedPlan(Drain)
	p.Accounts = 2
	g, balances := genesisFor(p, chain.Reference()), map[chain.Key]uint64{}
	for _, a := range g.Accounts {
		balances[a.Key] = a.Kestrel
	}
	for _, r := range newAuthor(p, g).write()[0].requests {
		if covered := spend(balances, g.Accounts[r.from].Key, r); covered == (r.role == overdraft) {
			t.Fatalf("%+v, covered: %v", r, covered)
		}
	}
}

func spend(balances map[chain.Key]uint64, from chain.Key, r *request) (covered bool) {
	var debit uint64
	switch m := r.move.(type) {
	case chain.Deposit:
		balances[m.To] += m.Amount
	case chain.Transfer:
		debit = m.Amount
		defer func() { balances[m.To] += m.Amount }()
	case chain.Withdraw:
		if r.role == withdrawal || r.role == overdraft {
			debit = m.Amount
		}
	}
	if covered = debit <= balances[from]; covered {
		balances[from] -= debit
	}
	return covered
}

func TestZipfMakesOneUserBusy(t *testing.T) {
	const users, draws = 100_000, 20_000
	for exponent, want := range map[float64]float64{0: 0, 1.1: 0.135} {
		z, random, busiest := newZipf(users, exponent), rand.New(rand.NewPCG(1, 2)), 0
		for range draws {
			if z.rank(random) == 0 {
				busiest++
			}
		}
		if share := float64(busiest) / draws; math.Abs(share-want) > 0.01 {
			t.Errorf("with exponent %v the busiest user has a share of %v, want %v", exponent, share, want)
		}
	}
}

func TestEveryWayOfMissigningIsRefused(t *testing.T) {
	for salt := range uint64(200) {
		e := chain.Envelope{Expiry: 9, Salt: salt, Moves: []chain.Move{chain.Withdraw{Amount: 1}}}.Sign(Secret(1, 0))
		if _, reason := chain.Open(missign(e, Secret(1, 1)).Encode(), e.Chain); reason != chain.BadSignature {
			t.Fatalf("salt %d: %v", salt, reason)
		}
	}
}

func TestAMistakeNamesItsKey(t *testing.T) {
	for key, spoil := range map[string]func(*Plan){
		"accounts":         func(p *Plan) { p.Accounts = 0 },
		"trace_steps":      func(p *Plan) { p.TraceSteps = p.TraceSteps[1:] },
		"load.withdrawals": func(p *Plan) { p.Withdrawals[1] = -1 },
		"load.zipf":        func(p *Plan) { p.Zipf = math.NaN() },
		"load.replay":      func(p *Plan) { p.Replay = 1.5 },
		"load.overdraft":   func(p *Plan) { p.Overdraft = 0.95 },
	} {
		p := mixedPlan(Dust)
		spoil(&p)
		if err, ok := errors.AsType[*setting.Error](p.Validate()); !ok || err.Key != key {
			t.Errorf("%s: got %v", key, err)
		}
	}
}

func TestPartsShareNoUserAndEachUserWithdrawsOnce(t *testing.T) {
	partOf, withdrawals := map[int]int{}, map[int]int{}
	for part, users := range []int{334, 333, 333} {
		p := Plan{Seed: 7, Accounts: 1000, Epochs: 1, Part: part, Parts: 3, Config: Config{Withdrawals: []int{2 * users}, EachOnce: true, Zipf: 1.1, Overdraft: 0.5}}
		for _, r := range newAuthor(p, genesisFor(p, chain.Reference())).write()[0].requests {
			if other, seen := partOf[r.from]; seen && other != part {
				t.Fatalf("user %d sends in parts %d and %d", r.from, other, part)
			}
			if partOf[r.from] = part; r.role == withdrawal {
				withdrawals[r.from]++
			}
		}
	}
	for user := range 1000 {
		if withdrawals[user] != 1 {
			t.Fatalf("user %d withdraws %d times", user, withdrawals[user])
		}
	}
}
