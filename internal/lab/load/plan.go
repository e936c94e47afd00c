// Package load plays Kestrel's users against a cluster, through the public
// API, and writes down what they sent and got back.
//
// A Plan and a seed fix every request before the first is sent (script.go).
// Time is counted in blocks: after each one, a pure rule says how many
// requests are due, so that an epoch's load lands in that epoch however the
// ledger stalls (pace.go, director.go). A thin shell sends them, retries until
// each is saved or refused, and samples every replica's reads. A plan may instead
// keep a rate by the clock (phases.go), and draw mixed traffic as it goes (mix.go). Its users may have a connection each
// (crowd.go), or come through gateways in batches (gateway.go).
package load

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// Plan is all the traffic of a run. Its users are the first accounts of the genesis.
type Plan struct {
	Seed       uint64   `default:"1" help:"The seed of the users' keys, and of every draw."`
	Accounts   int      `default:"1000" help:"How many users there are."`
	Epochs     int      `default:"1" help:"How many epochs to load, and to see paid."`
	TraceSteps []uint64 `placeholder:"N" help:"For each epoch, the steps that calls are to execute, or as many as it admits."`
	// Part and Parts let several machines play one chain's users. By default one plays them all. See journal/exodus.md.
	Part  int `placeholder:"I" help:"With parts, which of them to play, counting from 0."`
	Parts int `placeholder:"N" help:"Share the users out among so many loads, which may run at once."`
	// Sybils says that others will keep the free withdrawals' half of each block full.
	Sybils bool `kong:"-"`
	// Images are the applications that Apps names.
	Images [][]byte `kong:"-"`
	// AwaitsKernel says that an amendment will bring the kernel. The applications are deployed then, and any call that is due before waits for them.
	AwaitsKernel bool
	Config       `embed:""`
}

// Config is the [load] table of a scenario. Shares run from 0 to 1.
//
// Each share, rate and count is 0 by default, so that the load has only what a scenario names. Set one to test against that
// traffic. They have no gain to measure. For the pace, the bursts and the overdrafts, see journal/load.md.
type Config struct {
	Withdrawals []int   `toml:"withdrawals" placeholder:"N" help:"For each epoch, the requests, the invalid ones included."`
	Phases      []Phase `toml:"phase" kong:"-"`
	Mix         Mix     `toml:"mix" embed:"" prefix:"mix-"`
	Assets      int     `toml:"assets" kong:"-"` // in which the mix moves money, with dollars
	Zipf        float64 `toml:"zipf" placeholder:"SKEW" help:"The skew over accounts; 0 is uniform."`
	EachOnce    bool    `toml:"each_once" help:"No user makes a second valid withdrawal until all have made one. The skew then picks only the invalid ones' senders."`
	Amount      Amount  `toml:"amount" default:"lognormal" help:"Or dust, drain, identical, extreme or random."`

	BurstShare float64 `toml:"burst_share" placeholder:"SHARE" help:"The share that arrives just before the close."`
	BurstS     float64 `toml:"burst_s" placeholder:"SECONDS" help:"The seconds that it takes, unless the blocks need more to hold it."`

	// PerS takes the place of the pace that follows the blocks, and of any burst.
	PerS   float64 `toml:"per_s" placeholder:"RATE" help:"Send each epoch's requests at this rate, whatever became of the earlier ones."`
	AfterS float64 `toml:"after_s" placeholder:"SECONDS" help:"With per-s, how long after an epoch opens they begin."`

	// OwnConnections puts the public port's limits to the test. It showed that an earlier port saved 14% of 900 withdrawals a second.
	// It is off by default, and a drill's users then come through one exempt proxy and try again until they are answered. Turn it on
	// to measure the port, and Spread too to measure all the replicas' ports. See journal/turns.md.
	OwnConnections bool `toml:"own_connections" help:"Send each request once, on a new connection, to the first replica. On loopback each has its own source address."`
	Spread         bool `toml:"spread" help:"With own-connections, send as many to each of the replicas."`

	// OwnShare and Gateways mix the two ways in which a crowd comes. See journal/exodus.md.
	OwnShare float64 `toml:"own_share" placeholder:"SHARE" help:"The share that comes on a new connection each, to any replica, and asks the next until it is answered."`
	Gateways int     `toml:"gateways" placeholder:"N" help:"Send the rest in batches, through so many gateways. There are 10 if the rate passes 1,000 a second, and else none."`

	Overdraft    float64 `toml:"overdraft" placeholder:"SHARE" help:"The share that asks for too much."`
	Replay       float64 `toml:"replay" placeholder:"SHARE" help:"The share that copies an earlier request."`
	BadSignature float64 `toml:"bad_signature" placeholder:"SHARE" help:"The share that is wrongly signed."`
	CollectTwice float64 `toml:"collect_twice" placeholder:"SHARE" help:"The share whose payout is asked for again."`
	// References checks that machines which share nothing pay once. The replicas must keep the whole run. See journal/references.md.
	References float64 `toml:"references" placeholder:"SHARE" help:"The share that has a reference, and is also sent by other machines with salts of their own."`

	// These need a chain with rules of 1 or more.
	Tags     float64 `toml:"tags" placeholder:"SHARE" help:"The share of withdrawals, deposits and transfers that has a tag."`
	Openings float64 `toml:"openings" placeholder:"SHARE" help:"The share of withdrawals that goes to a new address, if its sender can pay for an account."`
	CallData float64 `toml:"call_data" placeholder:"SHARE" help:"The share of calls that has data, if its allowance covers that."`

	FastShare float64 `toml:"fast_share" placeholder:"SHARE" help:"The share that is sold to a provider, to be paid at once."`
	Tip       uint64  `toml:"tip" placeholder:"CENTS" help:"What every request bids for each unit, in cents."`

	Calls      Calls `toml:"calls" default:"ordinary" help:"Or costliest."`
	SmallCalls []int `toml:"small_calls" placeholder:"N" help:"For each epoch, more calls that are as small and as random as can be. The trace's calls then come last."`

	// These need a chain with the kernel.
	Apps     []string `toml:"apps" name:"app" sep:"none" env:"-" placeholder:"FILE.app" help:"An application to deploy: swap, loop, or a file. The calls go to each in turn. The default is loop."`
	AppCells uint64   `toml:"app_cells" placeholder:"N" help:"The room that each gets. By default it is enough for a word for each user, within half of the heap in all."`
	CallFuel uint32   `toml:"call_fuel" placeholder:"N" help:"The allowance of each call that calls-per-s asks for. A user's first has at least 24000, which is also the default."`

	// These land in an epoch that the run does not wait for.
	Background int `toml:"background" help:"Withdrawals a block while the last epoch's game is fought."`
}

// Amount is how much the valid withdrawals ask for.
type Amount uint8

// The kinds of amount.
const (
	Lognormal Amount = iota
	Dust             // 1 unit
	Drain            // an account's last request takes all it has
	Identical        // the same recipient and amount
	Extreme          // 1 unit, exact balances, and a few whales
	Random           // Overdrafts are of any sum to any account, which packs least, and there are no deposits or transfers.
)

var amountWords = []string{"lognormal", "dust", "drain", "identical", "extreme", "random"}

func (a Amount) String() string { return amountWords[a] }

// UnmarshalText reads a scenario's word for an amount.
func (a *Amount) UnmarshalText(text []byte) error { return setting.ParseWord(a, amountWords, text) }

// Calls is the kind of call that makes up the trace.
type Calls uint8

// The kinds of call.
const (
	Ordinary  Calls = iota
	Costliest       // the dearest to hash that the guest allows
)

var callsWords = []string{"ordinary", "costliest"}

func (c Calls) String() string { return callsWords[c] }

// UnmarshalText reads a scenario's word for a kind of call.
func (c *Calls) UnmarshalText(text []byte) error { return setting.ParseWord(c, callsWords, text) }

// MaxEpochs bounds a plan, which is held in memory whole.
const MaxEpochs = 10_000

const (
	maxPhase    = 1 << 25 // requests, which take about 10 GB
	maxGateways = 1000
)

// MaxTip keeps the money that a genesis needs for tips far from overflow.
const MaxTip = 1_000_000

// Validate returns a *setting.Error for the first key that is out of range.
func (p Plan) Validate() error {
	type limit struct {
		key            string
		value, low, up float64
	}
	limits := []limit{
		{"accounts", float64(p.Accounts), 1, abi.MaxAccounts},
		{"epochs", float64(p.Epochs), 1, MaxEpochs},
		{"parts", float64(p.Parts), 0, float64(p.Accounts)},
		{"part", float64(p.Part), 0, float64(max(p.Parts, 1) - 1)},
		{"load.own_share", p.OwnShare, 0, 1},
		{"load.gateways", float64(p.Gateways), 0, maxGateways},
		{"load.mix", min(p.Mix.Transfers, p.Mix.Withdrawals, p.Mix.Deposits, p.Mix.Calls), 0, 1e6},
		{"load.assets", float64(p.Assets), 0, abi.MaxAssets},
		{"load.zipf", p.Zipf, 0, 100},
		{"load.burst_share", p.BurstShare, 0, 1},
		{"load.burst_s", p.BurstS, 0, 1e6},
		{"load.per_s", p.PerS, 0, 1e6},
		{"load.after_s", p.AfterS, 0, 1e6},
		{"load.overdraft", p.Overdraft, 0, 1},
		{"load.replay", p.Replay, 0, 1},
		{"load.bad_signature", p.BadSignature, 0, 1},
		{"load.collect_twice", p.CollectTwice, 0, 1},
		{"load.references", p.References, 0, 1},
		{"load.tags", p.Tags, 0, 1},
		{"load.openings", p.Openings, 0, 1},
		{"load.call_data", p.CallData, 0, 1},
		{"load.fast_share", p.FastShare, 0, 1},
		{"load.tip", float64(p.Tip), 0, MaxTip},
		{"load.background", float64(p.Background), 0, maxInFlight},
	}
	for _, n := range p.Withdrawals {
		if len(p.Phases) > 0 {
			limits = append(limits, limit{"load.phase", float64(n), 0, maxPhase})
		} else {
			limits = append(limits, limit{"load.withdrawals", float64(n), 0, chain.MaxEpochMessages})
		}
	}
	for _, phase := range p.Phases {
		limits = append(limits, limit{"load.phase", float64(phase.calls()), 0, maxPhase}, limit{"load.phase", phase.MovesPerS, 0, 1e6},
			limit{"load.phase", phase.RunShare, 0, 1}, limit{"load.phase", float64(phase.RunOn), 0, float64(max(p.Assets-1, 0))})
	}
	for _, n := range p.SmallCalls {
		limits = append(limits, limit{"load.small_calls", float64(n), 0, chain.MaxEpochMessages})
	}
	for _, l := range limits {
		if math.IsNaN(l.value) || l.value < l.low || l.value > l.up {
			return &setting.Error{Key: l.key, Problem: fmt.Sprintf("is %v; set it between %.0f and %.0f", l.value, l.low, l.up)}
		}
	}
	const perEpoch = "has %d entries; give one for each of the %d epochs"
	switch {
	case p.Overdraft+p.Replay+p.BadSignature > 1+1e-9:
		return &setting.Error{Key: "load.overdraft", Problem: "with replay and bad_signature comes to more than 1"}
	case p.Assets > 1 && 2*p.Accounts+leastHolders*p.Assets > abi.MaxAccounts-1<<14:
		return &setting.Error{Key: "load.assets", Problem: "needs a purse for each user, and so many accounts do not fit"}
	case p.AfterS > 0 && p.PerS == 0:
		return &setting.Error{Key: "load.after_s", Problem: "needs per_s"}
	case p.BurstShare > 0 && p.PerS > 0:
		return &setting.Error{Key: "load.burst_share", Problem: "cannot be had with per_s, which sends at one rate"}
	case p.Spread && !p.OwnConnections:
		return &setting.Error{Key: "load.spread", Problem: "needs own_connections; without that, requests are spread already"}
	case p.OwnShare > 0 && p.OwnConnections:
		return &setting.Error{Key: "load.own_share", Problem: "cannot be had with own_connections, which gives every request one"}
	case p.FastShare > 0 && p.OwnConnections:
		return &setting.Error{Key: "load.fast_share", Problem: "cannot be had with own_connections, which makes one call for each request"}
	case p.References > 0 && p.OwnConnections:
		return &setting.Error{Key: "load.references", Problem: "cannot be had with own_connections, which makes one call for each request"}
	case len(p.Withdrawals) > 0 && len(p.Withdrawals) != p.Epochs:
		return &setting.Error{Key: "load.withdrawals", Problem: fmt.Sprintf(perEpoch, len(p.Withdrawals), p.Epochs)}
	case len(p.SmallCalls) > 0 && len(p.SmallCalls) != p.Epochs:
		return &setting.Error{Key: "load.small_calls", Problem: fmt.Sprintf(perEpoch, len(p.SmallCalls), p.Epochs)}
	case len(p.TraceSteps) > 0 && len(p.TraceSteps) != p.Epochs:
		return &setting.Error{Key: "trace_steps", Problem: fmt.Sprintf(perEpoch, len(p.TraceSteps), p.Epochs)}
	}
	return nil
}

// fast reports whether the plan ever keeps a rate above requestsPerSecond by the clock.
func (c Config) fast() bool {
	return c.PerS > requestsPerSecond || slices.ContainsFunc(c.Phases, func(p Phase) bool { return p.PerS+p.MovesPerS > requestsPerSecond })
}

// Crowded reports whether any users have connections of their own.
func (c Config) Crowded() bool { return c.OwnConnections || c.OwnShare > 0 }

// Batched reports whether any users may come through gateways.
func (c Config) Batched() bool {
	return c.Gateways > 0 || c.fast() && (!c.OwnConnections || len(c.Phases) > 0)
}

// dueAfter is how long after its epoch opens the i'th request of a plan with PerS is due.
func (p Plan) dueAfter(i int) time.Duration {
	return time.Duration((p.AfterS + float64(i)/p.PerS) * float64(time.Second))
}

// mix is how many of each kind of request an epoch has.
type mix struct {
	withdrawals                        int // of all kinds
	overdrafts, replays, badSignatures int
	credits                            int // deposits and transfers
	spends                             int // the transfers of cheats, which come with their overdrafts
	smallCalls, timedCalls             int
	burst                              int // how many of the withdrawals come last
	steps                              uint64
}

// mix describes an epoch, counting from 0. Every epoch has a deposit, since
// one without a message never closes.
func (p Plan) mix(epoch int) mix {
	var m mix
	if len(p.Withdrawals) > 0 {
		m.withdrawals = p.Withdrawals[epoch]
	}
	if len(p.SmallCalls) > 0 {
		m.smallCalls = p.SmallCalls[epoch]
	}
	if len(p.TraceSteps) > 0 {
		m.steps = p.TraceSteps[epoch]
	}
	if len(p.Phases) > 0 {
		m.timedCalls = p.Phases[epoch].calls()
	}
	share := func(s float64) int { return int(math.Round(s * float64(m.withdrawals))) }
	m.overdrafts = share(p.Overdraft)
	m.replays = min(share(p.Replay), m.withdrawals-m.overdrafts)
	m.badSignatures = min(share(p.BadSignature), m.withdrawals-m.overdrafts-m.replays)
	if p.Amount != Random {
		m.credits = share(0.01)
	}
	if len(p.Phases) == 0 {
		m.credits += 2
	}
	m.spends = share(p.Overdraft * p.FastShare)
	m.burst = share(p.BurstShare)
	return m
}

// messages is how many messages the epoch's inbox gets, besides the trace's calls.
func (m mix) messages() int {
	return m.withdrawals - m.replays - m.badSignatures + m.credits + m.spends + m.smallCalls
}
