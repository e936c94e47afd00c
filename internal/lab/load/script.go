package load

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// Amounts, in cents.
const (
	medianAmount    = 50_00
	identicalAmount = 1_00
	whales          = 3 // in each epoch of extreme amounts
)

// role is the part that a request plays.
type role uint8

const (
	withdrawal role = iota // a valid one
	overdraft
	replay
	badSignature
	deposit
	transfer
	call
	background // a withdrawal outside the script
	collect    // asks again for a page that is paid
)

// request is one line of the script.
type request struct {
	app          int // For a call under the kernel, it picks one of the plan's applications.
	role         role
	from         int
	move         chain.Move
	salt         uint64   // distinct, but for a replay
	original     *request // that a replay copies, or whose payout is asked for again
	collectTwice bool
	epoch        int      // of the script, counting from 1, or 0 if it is outside the script
	mixed        bool     // it is of the mix
	fast         bool     // it is for sale
	named        bool     // it has a reference
	spend        *request // with which a cheat empties its account, once it has its quotes

	due    time.Duration // after the start, if the plan has phases
	expiry uint64        // with which it was last sent
}

// epochScript is an epoch's requests, in the order of sending.
type epochScript struct {
	requests    []*request
	burst       int // how many of them, at the end, are the burst
	burstBlocks uint64
	sent        int // how many the director has taken from the front
}

// author writes a script. A valid request is covered whatever the order in
// which its epoch's requests land: it spends only what its sender had when the
// epoch opened. An overdraft is never covered, once its sender's earlier
// requests have landed.
type author struct {
	Plan
	limits   capacity
	accounts []genesis.Account
	random   *rand.Rand
	zipf     zipf
	salt     uint64
	purses   map[int]*purse
	valid    []*request // the valid withdrawals so far
	waiting  []int      // the ranks that nextUser has still to give
	fastDue  float64    // how many more fast exits FastShare calls for than there have been
	namedDue float64    // and likewise for References
}

// purse is what the author knows of one user's balance in Kestrel.
type purse struct {
	balance   uint64
	incoming  uint64 // credited in this epoch, and not to be counted on yet
	outgoing  uint64 // transferred in this epoch: gone from the balance, though perhaps not yet sent
	lastDebit uint64
	unsure    uint64 // the limits of its calls to applications: not to be counted on, though it may still be there
	fees      uint64 // that those calls cost on the ledger
	toCome    int    // valid withdrawals that have no amount yet
}

func newAuthor(p Plan, g *genesis.Genesis) *author {
	return &author{
		Plan: p, limits: p.capacity(g.Constants), accounts: g.Accounts[:p.Accounts],
		random: rand.New(rand.NewPCG(p.Seed, 1)), zipf: newZipf(p.users(), p.Zipf), purses: map[int]*purse{},
	}
}

// write settles who sends what in every epoch, and only then the amounts,
// which depend on how many requests a user has still to make.
func (a *author) write() []epochScript {
	script := make([]epochScript, a.Epochs)
	for epoch := range script {
		m := a.mix(epoch)
		if len(a.Phases) == 0 {
			m.steps = min(m.steps, a.limits.admits(epoch))
		}
		script[epoch] = a.cast(m)
	}
	for epoch, s := range script {
		a.price(s.requests)
		for _, r := range s.requests {
			r.epoch = epoch + 1
		}
	}
	if a.FastShare > 0 {
		a.castCheats(script)
	}
	a.addExtras(script)
	a.timePhases(script)
	return script
}

func (a *author) cast(m mix) epochScript {
	s := epochScript{burst: m.burst, burstBlocks: a.limits.burstBlocks(a.Plan, m)}
	roles := slices.Concat(
		slices.Repeat([]role{overdraft}, m.overdrafts),
		slices.Repeat([]role{replay}, m.replays),
		slices.Repeat([]role{badSignature}, m.badSignatures),
	)
	roles = append(roles, make([]role, m.withdrawals-len(roles))...)
	a.random.Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
	if i := slices.Index(roles, withdrawal); i > 0 { // so that the first replay has something to copy
		roles[0], roles[i] = roles[i], roles[0]
	}
	withdrawals := make([]*request, len(roles))
	for i, role := range roles {
		withdrawals[i] = a.castWithdrawal(role, i < whales)
	}

	var others []*request
	for i := range m.credits {
		others = append(others, a.newRequest([]role{deposit, transfer}[i%2], a.anyUser()))
	}
	reserved := (s.burstBlocks + a.limits.landing + 1) * a.limits.BlockReserve()
	var calls []*request
	for _, allowance := range a.limits.calls(m, reserved) {
		calls = append(calls, a.newCall(allowance))
	}
	calls = interleave(calls, a.timedCalls(m.timedCalls))
	steady := len(withdrawals) - m.burst
	if a.limits.phased {
		// A withdrawal leads, so that even the shortest first epoch has a payout to lie about.
		s.requests = interleave(withdrawals, interleave(others, calls))
		return s
	}
	others = interleave(others, withdrawals[:steady])
	early := 0
	if m.smallCalls > 0 {
		// A validator that executes an inbox while it arrives gains least if all the work is at its end.
		// The trace's calls get half as many blocks again as they need, so that none is left for the next epoch.
		others = interleave(others, a.smallCalls(m.smallCalls))
		late := min(a.limits.blocksFor(0, m.steps)*3/2+a.limits.landing, a.limits.EpochBlocks)
		early = len(others) * int(a.limits.EpochBlocks-late) / int(a.limits.EpochBlocks)
	}
	s.requests = slices.Concat(others[:early], interleave(calls, others[early:]), withdrawals[steady:])
	return s
}

// smallCalls are random in every field that a sender may choose, so that their inbox compresses least.
func (a *author) smallCalls(n int) []*request {
	calls := make([]*request, n)
	for i := range calls {
		calls[i] = a.newRequest(call, a.anyUser())
		calls[i].move = chain.Call{Allowance: abi.BasicAllowance, Argument: a.random.Uint64(), Seed: a.random.Uint64()}
	}
	return calls
}

func (a *author) castWithdrawal(role role, early bool) *request {
	if role == replay && len(a.valid) > 0 {
		original := a.valid[a.random.IntN(len(a.valid))]
		again := &request{role: replay, from: original.from, salt: original.salt, original: original}
		if original.named {
			again.salt |= retrySalt
		}
		return again
	}
	if role == replay {
		role = withdrawal
	}
	r := a.newRequest(role, a.busyUser())
	if a.EachOnce && role == withdrawal {
		r.from = a.nextUser()
	} else if a.Amount == Extreme && early {
		r.from = a.user(a.random.IntN(min(whales, a.users())))
	}
	r.collectTwice = role != badSignature && a.random.Float64() < a.CollectTwice
	if role == withdrawal {
		r.named = a.nextIsNamed()
		a.valid = append(a.valid, r)
		a.purse(r.from).toCome++
	}
	return r
}

func (a *author) newRequest(role role, from int) *request {
	a.salt++
	return &request{role: role, from: from, salt: a.salt}
}

func (a *author) newCall(allowance uint32) *request {
	move := chain.Call{Allowance: allowance, Seed: a.random.Uint64()}
	if a.Calls == Costliest {
		move.Argument = guest.CostliestCall
	}
	r := a.newRequest(call, a.anyUser())
	r.move = move
	return r
}

// interleave spreads each list evenly through the other, keeping its order.
func interleave(a, b []*request) []*request {
	both := make([]*request, 0, len(a)+len(b))
	for i, j := 0, 0; i < len(a) || j < len(b); {
		if j == len(b) || i < len(a) && i*len(b) <= j*len(a) {
			both, i = append(both, a[i]), i+1
		} else {
			both, j = append(both, b[j]), j+1
		}
	}
	return both
}

func (a *author) purse(user int) *purse {
	if a.purses[user] == nil {
		a.purses[user] = &purse{balance: a.accounts[user].Kestrel}
	}
	return a.purses[user]
}

// price gives an epoch's requests their recipients and amounts.
func (a *author) price(requests []*request) {
	var touched []*purse
	for _, r := range requests {
		if r.role == deposit || r.role == transfer {
			touched = append(touched, a.priceCredit(r), a.purse(r.from))
		} else if r.role == call && a.limits.Kernel() {
			a.priceCall(r)
		}
	}
	seen := 0
	for _, r := range requests {
		p := a.purse(r.from)
		switch r.role {
		case withdrawal:
			amount := a.validAmount(p, seen < whales)
			p.balance, p.lastDebit, p.toCome = p.balance-min(amount, p.balance), amount, p.toCome-1
			r.move, r.fast = chain.Withdraw{To: a.recipient(r.from), Amount: amount}, a.nextIsFast() && a.sellable(amount)
			seen++
		case overdraft:
			most := p.balance + p.incoming + p.outgoing + p.unsure
			tooMuch := []uint64{most + 1, math.MaxUint64, most + max(p.lastDebit, 1)}
			if a.Amount == Random {
				tooMuch = []uint64{max(most+1, a.random.Uint64())}
			}
			r.move, r.fast = chain.Withdraw{To: a.recipient(r.from), Amount: tooMuch[a.random.IntN(len(tooMuch))]}, a.nextIsFast()
		case badSignature:
			r.move = chain.Withdraw{To: a.recipient(r.from), Amount: lognormal(a.random, medianAmount)}
		case replay:
			r.move = r.original.move
		}
	}
	for _, p := range touched {
		p.balance, p.incoming, p.outgoing = p.balance+p.incoming, 0, 0
	}
}

// priceCredit prices a deposit or a transfer, and returns the purse credited.
// A sender who cannot spare anything deposits instead.
func (a *author) priceCredit(r *request) *purse {
	to, from := a.anyUser(), a.purse(r.from)
	amount := lognormal(a.random, medianAmount)
	if spare := from.balance / uint64(from.toCome+2); r.role == transfer && spare > 0 {
		amount = min(amount, spare)
		from.balance, from.outgoing = from.balance-amount, from.outgoing+amount
		r.move = chain.Transfer{To: a.accounts[to].Key, Amount: amount}
	} else {
		amount = min(amount, 1+a.accounts[r.from].Ledger/1000)
		r.move = chain.Deposit{To: a.accounts[to].Key, Amount: amount}
	}
	a.purse(to).incoming += amount
	return a.purse(to)
}

// validAmount leaves enough for the user's withdrawals still to come.
func (a *author) validAmount(p *purse, early bool) uint64 {
	amount, last := uint64(1), p.toCome == 1
	switch {
	case a.Amount == Identical:
		amount = identicalAmount
	case a.Amount == Extreme && early:
		amount = p.balance / 2
	case last && (a.Amount == Drain || a.Amount == Extreme && a.random.IntN(2) == 0):
		amount = p.balance
	case a.Amount == Lognormal || a.Amount == Drain:
		amount = min(lognormal(a.random, medianAmount), p.balance/uint64(p.toCome+1))
	}
	return max(amount, 1)
}

// recipient is usually the sender's own account on the ledger.
func (a *author) recipient(from int) chain.Key {
	switch {
	case a.Amount == Identical:
		return a.accounts[0].Key
	case a.Amount == Random, a.random.IntN(4) == 0:
		return a.accounts[a.anyUser()].Key
	}
	return a.accounts[from].Key
}

// extra is a withdrawal for the background. It is of one unit, unless it is for sale.
func (a *author) extra() *request {
	r := a.newRequest(background, a.busyUser())
	r.move = chain.Withdraw{To: a.accounts[r.from].Key, Amount: 1}
	if a.nextIsFast() {
		r.move, r.fast = chain.Withdraw{To: a.accounts[r.from].Key, Amount: backgroundSale}, a.sellable(backgroundSale)
	}
	return r
}

// missign spoils a signed envelope in one of three ways.
func missign(e chain.Envelope, other ed25519.PrivateKey) chain.Envelope {
	switch e.Salt % 3 {
	case 0:
		e.Signature[e.Salt%ed25519.SignatureSize] ^= 1
	case 1:
		e.Signature = e.Sign(other).Signature
	default: // the signature of another request
		e.Expiry--
	}
	return e
}
