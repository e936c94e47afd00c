package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Mix is how a phase's moves_per_s divides among the kinds of move. The numbers are weights, and all zero means ordinaryMix.
type Mix struct {
	Transfers   float64 `toml:"transfers" placeholder:"WEIGHT" help:"With moves-per-s, the weight of transfers. The four are 60, 25, 10 and 5 unless one is given."`
	Withdrawals float64 `toml:"withdrawals" placeholder:"WEIGHT" help:"That of withdrawals."`
	Deposits    float64 `toml:"deposits" placeholder:"WEIGHT" help:"That of deposits."`
	Calls       float64 `toml:"calls" placeholder:"WEIGHT" help:"That of calls."`
}

var ordinaryMix = Mix{Transfers: 60, Withdrawals: 25, Deposits: 10, Calls: 5}

// The mix's users and amounts. See journal/sustained-load.md.
const (
	mixSkew     = 1.1  // of half the senders, and of every recipient of a transfer
	mixAmount   = 5_00 // the mean of a transfer or a withdrawal, in cents
	mixDeposit  = 25   // and of a deposit
	mixCallFuel = 1000
)

// A move of the mix is shed, and never sent, while the requests that await an answer are mostBacklog's worth, and leastBacklog in number.
// So a ledger that cannot keep up fails the run's limits, and neither fills this process's memory nor makes the run last for hours.
const (
	mostBacklog  = 15 * time.Second
	leastBacklog = 1 << 16
)

func (c Config) mixes() bool {
	return slices.ContainsFunc(c.Phases, func(p Phase) bool { return p.MovesPerS > 0 })
}

func (c Config) mixed() Mix { return cmp.Or(c.Mix, ordinaryMix) }

func (m Mix) draw(random *rand.Rand) role {
	switch point := random.Float64() * (m.Transfers + m.Withdrawals + m.Deposits + m.Calls); {
	case point < m.Transfers:
		return transfer
	case point < m.Transfers+m.Withdrawals:
		return withdrawal
	case point < m.Transfers+m.Withdrawals+m.Deposits:
		return deposit
	}
	return call
}

// mixer draws the mix's moves one at a time, as they fall due, since a long run has too many to hold.
// It keeps no balances. The genesis gives the busiest users the most, so only a few of the poorest ever overdraw.
type mixer struct {
	*author
	draws  *rand.Rand // apart from the script's, which is the same with the mix or without
	assets []mixedAsset
	shares zipf

	phase   int           // counting from 1
	left    int           // moves of that phase
	at, end time.Duration // when the last move was due, and when the phase ends
	calls   int
	next    *request // It is nil once all have been taken.
}

func newMixer(a *author) *mixer {
	m := &mixer{author: a, draws: rand.New(rand.NewPCG(a.Seed, 11+uint64(a.Part)))}
	m.assets, m.shares = a.mixedAssets(m.draws), a.assetShares()
	m.take()
	return m
}

// take returns the next move, and draws the one after it.
func (m *mixer) take() *request {
	taken := m.next
	for m.next = nil; m.left == 0; m.phase++ {
		if m.phase == len(m.Phases) {
			return taken
		}
		m.left, m.at, m.end = m.Phases[m.phase].moves(), m.end, m.end+time.Duration(m.Phases[m.phase].For)
	}
	// This is the earliest of so many independent times in the rest of the phase.
	m.at += time.Duration(float64(m.end-m.at) * (1 - math.Pow(m.draws.Float64(), 1/float64(m.left))))
	m.left--
	m.next = m.drawMove()
	m.next.due, m.next.epoch, m.next.mixed = m.at, m.phase, true
	return taken
}

func (m *mixer) drawMove() *request {
	if phase := m.Phases[m.phase-1]; m.draws.Float64() < phase.RunShare {
		return m.drawRun(m.assets[phase.RunOn])
	}
	asset := m.assets[m.shares.rank(m.draws)]
	rank := m.draws.IntN(asset.holders)
	if m.draws.IntN(2) == 0 {
		rank = int(asset.hot.Uint64())
	}
	r := m.newRequest(m.mixed().draw(m.draws), m.user(rank))
	self := m.accounts[r.from].Key
	of := func(move chain.Move, mean float64) chain.Move {
		return chain.WithSum(move, chain.Sum{Asset: asset.id, Units: 1 + uint64(m.draws.ExpFloat64()*mean)})
	}
	switch r.role {
	case transfer:
		move := chain.Transfer{To: m.accounts[m.user(int(asset.hot.Uint64()))].Key}
		if !asset.id.IsZero() && rank < openers && m.draws.IntN(openingOneIn) == 0 {
			move = chain.Transfer{To: m.accounts[m.draws.IntN(m.Accounts)].Key, MaxAccountFee: 100 * m.limits.AccountFee}
		}
		r.move = of(move, mixAmount)
	case withdrawal:
		r.move = of(chain.Withdraw{To: self}, mixAmount)
	case deposit:
		r.move = of(chain.Deposit{To: self}, mixDeposit)
	default:
		move := chain.Call{Allowance: cmp.Or(m.CallFuel, mixCallFuel), Argument: m.draws.Uint64N(1000)}
		if !m.limits.Kernel() {
			move.Seed = m.draws.Uint64()
		}
		r.move, r.app = move, m.calls
		m.calls++
	}
	return r
}

// backlog is how many requests may await an answer before the next move is shed.
func (m *mixer) backlog() int {
	return max(leastBacklog, int(m.Phases[m.next.epoch-1].MovesPerS*mostBacklog.Seconds()))
}

// mixesCalls reports whether the mix will have any.
func (m *mixer) mixesCalls() bool { return m.next != nil && m.mixed().Calls > 0 }
