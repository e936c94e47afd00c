package load

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// toyLedger admits requests in order within the chain's limits, and confirms
// and pays each epoch as soon as the rules allow.
type toyLedger struct {
	chain.Constants
	director *director
	deaf     func(height uint64) bool // blocks that take nothing

	height, opened, steps uint64
	callSteps             uint64 // in this block
	outcome               chain.Outcome
	closed                chain.Close
	closedAt              uint64
	waiting               []dispatch

	landed  map[*request][]uint64 // heights
	closes  []uint64
	repeats int // requests for pages that were paid already
}

func play(t *testing.T, p Plan, c chain.Constants, deaf func(uint64) bool) (*toyLedger, []epochScript) {
	t.Helper()
	g := genesisFor(p, c)
	l := &toyLedger{
		Constants: g.Constants, director: newDirector(newAuthor(p, g)), deaf: deaf,
		opened: 1, outcome: chain.Outcome{Epoch: 1}, landed: map[*request][]uint64{},
	}
	script := slices.Clone(l.director.script)
	for start := blocksIn(startTime, c); !l.director.done(); {
		if l.height > 20_000 {
			t.Fatal("the run does not end")
		}
		if l.director.follow(l.block()); l.height >= start {
			l.waiting = append(l.waiting, l.director.release()...)
		}
	}
	return l, script
}

func (l *toyLedger) block() *chain.Block {
	l.height++
	b := &chain.Block{Header: chain.Header{Height: l.height}, Outcome: l.outcome}
	b.Tick = true
	l.callSteps = 0
	l.waiting = slices.DeleteFunc(l.waiting, func(d dispatch) bool {
		receipt, answered := l.try(b, d)
		if answered {
			l.director.answer(d.request, receipt)
		}
		return answered
	})
	age, fighting := l.height-l.closedAt, l.closedAt > 0
	switch {
	case fighting && age == 1:
		b.Entries = append(b.Entries, chain.Entry{Move: chain.Claim{}})
	case fighting && age == 1+l.Window:
		b.Outcome.Confirmed, l.closedAt = &chain.Confirmation{Epoch: l.closed.Epoch}, 0
		l.pay(b)
	}
	if l.closedAt == 0 && l.height >= l.opened+l.EpochBlocks-1 && l.outcome.FirstMessage > 0 {
		l.closed = chain.Close{Epoch: l.outcome.Epoch, Withdrawals: l.outcome.FirstWithdrawal}
		b.Outcome.Closed, l.closedAt, l.closes = new(l.closed), l.height, append(l.closes, l.height)
		l.outcome, l.opened, l.steps = chain.Outcome{Epoch: l.outcome.Epoch + 1}, l.height+1, 0
	}
	return b
}

func (l *toyLedger) pay(b *chain.Block) {
	for number := range l.closed.Withdrawals {
		if number%abi.PageRecords == 0 {
			b.Entries = append(b.Entries, chain.Entry{Move: chain.PayPage{Epoch: l.closed.Epoch, Number: number / abi.PageRecords}})
		}
		b.Outcome.Payouts = append(b.Outcome.Payouts, chain.Payout{Epoch: l.closed.Epoch, Number: number})
	}
}

func (l *toyLedger) try(b *chain.Block, d dispatch) (r chain.Receipt, answered bool) {
	allowance, reserved := uint64(abi.BasicAllowance), max(l.opened+l.EpochBlocks-1, l.height)-l.height
	call, isCall := d.move.(chain.Call)
	if isCall {
		allowance = uint64(call.Allowance)
	}
	released := l.ReleasedSteps(l.EpochBlocks - reserved)
	if d.move.Kind() != chain.KindWithdraw {
		reserved++
	}
	switch {
	case d.expiry < l.height:
		return chain.Receipt{Reason: chain.Expired}, true
	case d.role == collect:
		l.repeats++
		return chain.Receipt{Reason: chain.Duplicate}, true
	case d.role == replay, d.role == badSignature:
		return chain.Receipt{Reason: chain.Duplicate}, true
	case l.deaf != nil && l.deaf(l.height), uint64(len(b.Entries)) == l.BlockMoves, uint64(l.outcome.FirstMessage) == l.EpochMessages(),
		isCall && (l.callSteps+allowance > l.BlockSteps || l.steps+allowance > released),
		l.steps+allowance+reserved*l.BlockReserve() > l.EpochSteps():
		return r, false
	}
	l.steps, l.callSteps = l.steps+allowance, l.callSteps+uint64(call.Allowance)
	l.outcome.FirstMessage++
	if d.move.Kind() == chain.KindWithdraw {
		l.outcome.FirstWithdrawal++
	}
	b.Entries = append(b.Entries, chain.Entry{Sender: l.director.author.accounts[d.from].Key, Salt: d.salt, Move: d.move})
	b.Outcome.Messages = append(b.Outcome.Messages, chain.Message{})
	l.landed[d.request] = append(l.landed[d.request], l.height)
	return chain.Receipt{Height: l.height}, true
}

func shrunken() chain.Constants {
	c := chain.Reference()
	c.BlockTime, c.TraceBits, c.Window, c.BlockMoves = chain.Duration(100*time.Millisecond), 20, 60, 128
	return c
}

func TestEachEpochsLoadLandsInIt(t *testing.T) {
	const fullTrace = 63 << 26
	for name, c := range map[string]struct {
		chain.Constants
		Plan
		blocks uint64   // that an epoch may take at most
		steps  []uint64 // that each must execute at least
	}{
		"the target": {chain.Reference(), Plan{Epochs: 1, TraceSteps: []uint64{3.7e9}, Config: Config{Withdrawals: []int{40_000}}}, 65, []uint64{3.7e9}},
		"all that an epoch admits": {
			chain.Reference(), Plan{Epochs: 2, TraceSteps: []uint64{1 << 40, 1 << 32}, Config: Config{Withdrawals: []int{100, 9000}}},
			75, []uint64{fullTrace * 999 / 1000, fullTrace * 999 / 1000},
		},
		"a burst larger than its seconds": {
			chain.Reference(), Plan{Epochs: 1, Config: Config{Withdrawals: []int{30_000}, BurstShare: 0.9, BurstS: 2}}, 25, []uint64{0},
		},
		"calls that wait for their steps through a long burst": {
			chain.Reference(), Plan{Epochs: 1, TraceSteps: []uint64{1 << 32}, Config: Config{Withdrawals: []int{40_000}, BurstShare: 0.5, BurstS: 60}},
			105, []uint64{4.2e9},
		},
		"a little of everything, shrunken": {shrunken(), mixedPlan(Drain), 170, []uint64{0.5e6, 0, 0.5e6}},
		"nothing":                          {shrunken(), Plan{Epochs: 2}, 50, []uint64{0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			c.Accounts = 500
			l, script := play(t, c.Plan, c.Constants, nil)
			if l.EpochBlocks > c.blocks {
				t.Errorf("an epoch takes %d blocks, want at most %d", l.EpochBlocks, c.blocks)
			}
			closes := append([]uint64{0}, l.closes...)
			for epoch, s := range script {
				var steps uint64
				for i, r := range s.requests {
					if r.role == replay || r.role == badSignature {
						continue
					}
					after := closes[epoch]
					if i >= len(s.requests)-s.burst {
						after = closes[epoch+1] - s.burstBlocks - l.director.author.limits.landing - 2
					}
					if at := l.landed[r]; len(at) != 1 || at[0] <= after || at[0] > closes[epoch+1] {
						t.Fatalf("request %d of epoch %d landed at %v, want once after %d and by %d", i, epoch+1, at, after, closes[epoch+1])
					}
					if call, ok := r.move.(chain.Call); ok {
						steps += guest.CallSteps(call.Allowance)
					}
				}
				if steps < c.steps[epoch] {
					t.Errorf("epoch %d executes %d steps, want at least %d", epoch+1, steps, c.steps[epoch])
				}
			}
		})
	}
}

func TestRequestsThatExpireOrMissTheirEpochAreStillPaidOnce(t *testing.T) {
	c, p := shrunken(), Plan{Accounts: 50, Epochs: 1, Config: Config{Withdrawals: []int{1000}}}
	c.MoveLifetime = 4
	l, script := play(t, p, c, func(height uint64) bool { return height > 43 && height < 70 })
	for _, r := range script[0].requests {
		if len(l.landed[r]) != 1 {
			t.Fatalf("%+v landed at %v", r, l.landed[r])
		}
	}
	if l.director.confirmed != 2 {
		t.Errorf("the run ended at epoch %d, but requests spilt into epoch 2", l.director.confirmed)
	}
}

func TestAShortEpochGetsOnlyTheCallsThatItAdmits(t *testing.T) {
	c, p := chain.Reference(), Plan{Accounts: 50, Epochs: 1, TraceSteps: []uint64{1 << 32}}
	g := genesisFor(p, c)
	g.Constants.EpochBlocks = 10
	var steps uint64
	for _, r := range newAuthor(p, g).write()[0].requests {
		if call, ok := r.move.(chain.Call); ok {
			steps += uint64(call.Allowance)
		}
	}
	if steps < 7*c.BlockSteps || steps > 10*c.BlockSteps {
		t.Errorf("10 blocks are offered %d blocks' worth of steps", steps/c.BlockSteps)
	}
}

func TestPaidPagesAreAskedForAgain(t *testing.T) {
	l, _ := play(t, Plan{Accounts: 50, Epochs: 1, Config: Config{Withdrawals: []int{300}, CollectTwice: 0.5}}, shrunken(), nil)
	if l.repeats != 3 {
		t.Errorf("%d pages were asked for again, want 3", l.repeats)
	}
	if l.director.askAgain(); l.director.done() || len(l.director.release()) != 3 {
		t.Error("the pages are not asked for after a fault")
	}
}

func TestTheFastShareAddsUpToWhatIsForSaleAndCheatsHaveAccountsOfTheirOwn(t *testing.T) {
	p := Plan{Accounts: 500, Epochs: 2, Config: Config{Withdrawals: []int{300, 100}, Overdraft: 0.1, FastShare: 0.25}}
	l, _ := play(t, p, shrunken(), nil)
	users, sent := p.Users(), map[int]int{}
	var fast, spends int
	var forSale uint64
	for r := range l.landed {
		sent[r.from]++
	}
	for r := range l.landed {
		_, amount := chain.Money(r.move)
		if r.fast {
			fast++
		}
		if r.fast && r.role == withdrawal {
			forSale += amount
		}
		if r.role != overdraft {
			continue
		}
		left := users[r.from].Kestrel
		covered := amount <= left
		if r.spend != nil {
			left -= r.spend.move.(chain.Transfer).Amount
			spends++
		}
		if sent[r.from] != 1 || covered != r.fast || amount <= left {
			t.Errorf("the cheat %+v sends %d requests, and has %d left", r, sent[r.from], left)
		}
	}
	if want := p.ForSale(l.Constants, users); fast != 100 || spends == 0 || forSale != want || l.director.halves != 2 {
		t.Errorf("%d are for sale, for %d, want 100 and %d; %d cheats spend; %d epochs got half-way", fast, forSale, want, spends, l.director.halves)
	}
}

func TestTheBackgroundRunsDuringTheLastGame(t *testing.T) {
	l, _ := play(t, Plan{Accounts: 50, Epochs: 1, Config: Config{Background: 7}}, shrunken(), nil)
	perBlock := map[uint64]int{}
	for r, at := range l.landed {
		if r.role == background {
			perBlock[at[0]]++
		}
	}
	for height := uint64(1); height <= l.height; height++ {
		if got := perBlock[height]; (got == 7) != (height > l.closes[0]) {
			t.Errorf("block %d has %d, and the epoch closed at %d", height, got, l.closes[0])
		}
	}
}
