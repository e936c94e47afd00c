package attack

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/pace"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Options are the attacker's means. None is needed.
type Options struct {
	SeatPorts []string // the replicas' ports for seats; without them, those at the default distance from the public ones
	Cores     int      // for the true history, the forgeries and the moves; zero means all
	Env       env.Env
	Record    *record.Writer
	Log       *slog.Logger

	// Constants are those in force, if an amendment has replaced the genesis's.
	Constants chain.Constants

	// Clock gives the plan's times. Without it they are real, and count from the start of Run.
	Clock *pace.Clock
	// Retry has a group of a continuous chain attack a later epoch, if it was too late to make any claim in its own.
	Retry bool

	// Observe is told of each block of a continuous chain, and may read the games until it returns. With
	// it the attacker stays until its context ends, since every agreement needs its seats.
	Observe func(*chain.Block, []Pending)
}

// Attacker carries out a plan. Its methods are safe for concurrent use.
type Attacker struct {
	plan      Plan
	chain     chain.ID
	constants chain.Constants
	genesis   *genesis.Genesis
	seatPorts []string
	env       env.Env
	record    *record.Writer
	log       *slog.Logger
	keys      map[int]*key // of the validators and the thief
	ours      map[chain.Key]int
	lastEpoch uint64
	observe   func(*chain.Block, []Pending)
	standIns  []standIn
	clock     *pace.Clock
	retry     bool
	executor  executor
	offered   offered
	changed   chan struct{} // there may be new orders

	mu           sync.Mutex
	squads       []*squad
	campaigns    map[uint64]*campaign // by epoch, until it is decided
	spans        map[uint64]chain.Span
	height, head uint64 // of the last block taken, and of the last known to exist
	decided      uint64 // the last epoch that is
	fault        uint64
	leeching     bool

	// These are for a continuous chain.
	line      []*pendingEpoch // from the last that is decided
	confirmed uint64          // by the blocks that were taken; it lags behind decided while the attacker catches up
	past      []pastEpoch     // the newest confirmed epochs, if the chain has votes
	branches  map[int]branch  // by validator

	lastOffered uint64 // the newest epoch that a stand-in has been offered
	offeredAt   time.Duration
	appended    uint64 // the newest epoch that its own block has settled, which no liar had the chance to claim
}

type key struct {
	secret ed25519.PrivateKey
	bare   sync.Mutex // held while its free stake is taken back
}

// New prepares an attack on a chain whose genesis holds the plan's Accounts.
func New(p Plan, g *genesis.Genesis, o Options) (*Attacker, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	a := &Attacker{
		plan: p, chain: g.ID(), constants: cmp.Or(o.Constants, g.Constants), genesis: g,
		seatPorts: o.SeatPorts, env: o.Env, record: o.Record, log: cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		keys: map[int]*key{thief: {secret: Secret(p.Seed, thief)}}, ours: map[chain.Key]int{},
		changed: make(chan struct{}, 1), campaigns: map[uint64]*campaign{}, spans: map[uint64]chain.Span{},
		observe: o.Observe, clock: cmp.Or(o.Clock, new(pace.Clock)), retry: o.Retry, standIns: p.standIns(), branches: map[int]branch{},
	}
	for i := range a.standIns {
		a.keys[firstStandIn+i] = &key{secret: Secret(p.Seed, firstStandIn+i)}
	}
	for i := range p.Dishonest {
		a.keys[i] = &key{secret: Secret(p.Seed, i)}
		a.ours[chain.KeyOf(a.keys[i].secret)] = i
	}
	for _, r := range p.rosters(a.constants) {
		a.squads, a.lastEpoch = append(a.squads, newSquad(r)), max(a.lastEpoch, r.Epoch)
	}
	if a.idle() {
		return a, nil
	}
	var err error
	a.executor, err = newExecutor(g, chain.KeyOf(a.keys[thief].secret), cmp.Or(o.Cores, runtime.GOMAXPROCS(0)))
	return a, err
}

func (a *Attacker) idle() bool { return len(a.squads) == 0 && !a.constants.Continuous() }

// Fault tells the attacker that the honest validator has just failed.
func (a *Attacker) Fault() { a.update(func() { a.fault = a.head + 1 }) }

// Report says what each group has done so far, in the order of the plan.
func (a *Attacker) Report() []Outcome {
	a.mu.Lock()
	defer a.mu.Unlock()
	var outcomes []Outcome
	for _, s := range a.squads {
		outcomes = append(outcomes, s.report())
	}
	return outcomes
}

// Paths is how many true nodes of a height an epoch's lies put under dispute.
// A group that has claims still to make counts one for each lie that it plans.
func (a *Attacker) Paths(epoch uint64, height int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	planned, nodes := 0, map[uint64]bool{}
	for _, s := range a.squads {
		if s.Epoch == epoch && s.outcome.Claims < s.Claims {
			planned += s.plannedSteps()
		} else if s.Epoch == epoch {
			for step := range s.steps {
				nodes[step>>height] = true
			}
		}
	}
	return planned + len(nodes)
}

// Truth is the span of an attacked epoch's true history, once it is computed.
func (a *Attacker) Truth(epoch uint64) (chain.Span, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	span, ok := a.spans[epoch]
	return span, ok
}

// Racing reports whether a group that is to claim an epoch before the honest side
// has yet to give its first claim.
func (a *Attacker) Racing(epoch uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.squads, func(s *squad) bool {
		// Serials follow the order within a block, so where they matter the lie must have a block to itself.
		ahead := s.claiming && (!a.constants.Pipelined() || s.outcome.Claims > 0)
		return s.Epoch == epoch && s.Start == BeforeHonest && s.Claims > 0 && !ahead
	})
}

// errOver ends a run that has nothing left to do.
var errOver = errors.New("the attack is over")

// Run attacks the replicas at addrs. It returns nil once the plan's last epoch
// is decided, or a lie has won and been paid. Call it only once.
func (a *Attacker) Run(ctx context.Context, addrs []string) error {
	if a.idle() {
		return nil
	}
	a.clock.Elapsed() // which starts it
	c, err := client.Dial(addrs, client.WithDialer(a.env.Dial))
	if err != nil {
		return err
	}
	defer c.Close()
	recorded, err := a.executor.join(ctx, c)
	if err != nil {
		return fmt.Errorf("fetching the recorded state: %w", err)
	}
	if recorded.Number >= a.lastEpoch && (a.plan.ByEpoch || !a.constants.Continuous()) {
		return fmt.Errorf("epoch %d is decided already", a.lastEpoch)
	}
	from := recorded.Closed + 1
	s := &sender{Attacker: a, client: c, cores: make(chan struct{}, a.executor.cores)}
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s.seats, err = a.takeSeats(working, addrs)
	if err != nil {
		return err
	}
	defer s.seats.running.Wait()
	defer s.sending.Wait()

	dispatch := func(orders []order) { s.dispatch(ctx, orders) }
	jobs := []func() error{
		func() error { return a.execute(working, c, from) },
		func() error { return a.follow(working, c, from, dispatch) },
	}
	var glance <-chan time.Time // at the clock, for the stand-ins
	if a.constants.Continuous() {
		glance = time.Tick(s.blockTime() / 8)
		jobs = []func() error{
			func() error { return s.joinAndLeave(working) },
			func() error { return a.followContinuous(working, c, recorded, dispatch) },
		}
	}
	var wg sync.WaitGroup
	for _, work := range append(jobs, func() error { return s.stake(working) }) {
		wg.Go(func() {
			if err := work(); err != nil {
				stop(err)
			}
		})
	}
	for working.Err() == nil {
		select {
		case <-a.changed:
			s.dispatch(ctx, a.orders())
			s.seats.back()
			wait.For(working, time.Duration(a.constants.BlockTime)/50) // so that forgeries are taken in batches
		case <-glance:
			s.seats.back()
		case <-working.Done():
		}
	}
	wg.Wait()
	if err := context.Cause(working); !errors.Is(err, errOver) {
		return err
	}
	return nil
}

// update changes the attacker's state, and has it think again.
func (a *Attacker) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	wait.Wake(a.changed)
}

func (a *Attacker) squadsOf(epoch uint64) []*squad {
	return slices.DeleteFunc(slices.Clone(a.squads), func(s *squad) bool { return s.Epoch != epoch })
}

// campaignOf is the campaign of the epoch that a block closes. The executor and
// the follower each see that block, in either order.
func (a *Attacker) campaignOf(closing *chain.Block) *campaign {
	epoch := closing.Outcome.Epoch
	c := a.campaigns[epoch]
	if c == nil {
		c = newCampaign(a.constants, closing, a.squadsOf(epoch), a.ours)
	}
	if epoch > a.decided {
		a.campaigns[epoch] = c
	}
	return c
}

// staleBlocks is how far behind the ledger the attacker may be, and still move.
const staleBlocks = 20

// playing lists the campaigns whose games are open, if the attacker has kept up with them.
func (a *Attacker) playing() (open []*campaign) {
	if a.height+staleBlocks < a.head {
		return nil
	}
	if c := a.campaigns[a.decided+1]; c != nil {
		return []*campaign{c}
	}
	for _, p := range a.line {
		if p.playable() && len(p.campaign.squads) > 0 {
			open = append(open, p.campaign)
		}
	}
	return open
}

// orders are those of the games being played.
func (a *Attacker) orders() (orders []order) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range a.playing() {
		c.fault = a.fault
		orders = append(orders, c.stamp(c.orders())...)
	}
	return orders
}

func (a *Attacker) onHead() client.FollowOption {
	return client.OnHead(func(head uint64) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.head = max(a.head, head)
	})
}

// follow feeds blocks to the campaigns, and dispatches each one's last orders.
func (a *Attacker) follow(ctx context.Context, c *client.Client, from uint64, dispatch func([]order)) error {
	for b, err := range c.Follow(ctx, from, a.onHead()) {
		var last []order
		if err == nil {
			a.update(func() { last, err = a.take(b) })
		}
		dispatch(last)
		if err != nil {
			return err
		}
	}
	return nil
}

// take handles a block. It returns errOver when there will be no more orders.
func (a *Attacker) take(b *chain.Block) (last []order, err error) {
	a.height = b.Height
	c := a.campaigns[a.decided+1]
	if c != nil && b.Height > c.closed {
		if err := c.follow(b); err != nil {
			return nil, err
		}
	}
	if confirmed := b.Outcome.Confirmed; confirmed != nil {
		a.decided = confirmed.Epoch
		delete(a.campaigns, confirmed.Epoch)
		if c != nil {
			last = c.stamp(c.decided(confirmed))
			won := c.bySpan[confirmed.Span] != nil
			a.log.Info("attacked epoch decided", "epoch", confirmed.Epoch, "lie_won", won)
			if won || a.decided == a.lastEpoch {
				return last, a.standDown()
			}
		}
	}
	if b.Outcome.Closed != nil && len(a.squadsOf(b.Outcome.Epoch)) > 0 {
		a.campaignOf(b)
	}
	return last, nil
}

// standDown calls off the groups that remain: after a lie has won, there is no
// true state left to build on.
func (a *Attacker) standDown() error {
	for _, s := range a.squads {
		if s.Epoch > a.decided {
			s.note("not played, since a lie won epoch %d", a.decided)
		}
	}
	return errOver
}
