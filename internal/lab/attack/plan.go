// Package attack is the bridge's opponent: validators who collude to confirm a
// lie or, failing that, to make everyone wait. It uses only the replicas' two ports.
//
// Executing a false history would cost as much as the true one, thousands of
// times over. But the game cannot tell how a history was made, only where it
// first goes wrong and what it ends in. So the attacker computes the true
// history once, and each lie is a thin overlay on it: a few false leaves, and
// an end state that would really pay the thief (forgery.go).
//
// A Plan and the constants fix who claims what (this file) and where it goes
// wrong (places.go and nest.go). A campaign turns each block of one epoch's game
// into the next moves, without sending any (campaign.go, timing.go and tricks.go),
// and says what each seat must back to be asked for them (hand.go and copy.go). A thin shell does
// the rest (attacker.go, send.go and seats.go). The Stuffer fills blocks
// and floods the API. On a continuous chain many epochs are pending (pending.go), a seat
// backs moves in all of them (backing.go), and other seats only sign or fail to (standins.go).
package attack

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Plan is all the attacks of a run.
type Plan struct {
	// ByEpoch has the groups of a continuous chain begin with their Epoch, even if that has closed, and not at their time.
	ByEpoch bool

	Seed      uint64
	Dishonest int // validators, from whom the groups draw their members
	Groups    []Group
	StandIns  []StandIns

	Sybils int    // accounts that attack the users' lane
	Tip    uint64 // what they and the stuffers bid for each unit
}

// Group is an [[attack]] table of a scenario. A count of 0 is inferred: as many
// claims as lies, as many lies as claims, and as few members as can make them.
// Without either, each member lies once, unless tactics are all that is given.
// An epoch of 0 is taken for the first.
//
// There are no tactics by default, so that an attack has only those that it names. Name one to test the rules against it. They have
// no gain to measure. See journal/attacker.md for how the attacker is built.
type Group struct {
	Epoch   uint64 `toml:"epoch" placeholder:"N" help:"The epoch to attack. The default is the one that is open."`
	Members int    `toml:"members" help:"Validators who collude."`
	Claims  int    `toml:"claims" help:"Distinct false claims."`
	Lies    int    `toml:"lies" help:"Distinct steps at which they first go wrong."`

	// On a continuous chain these take the place of Epoch. The claims are shared out among so many epochs, from the one that is open at that time.
	At     chain.Duration `toml:"at_s" placeholder:"DURATION" help:"On a continuous chain, sign the truth for this long first."`
	Epochs int            `toml:"epochs" placeholder:"N" help:"On a continuous chain, share the claims among so many epochs."`

	LieAt   []Place  `toml:"lie_at" placeholder:"PLACE" help:"In turn: uniform, first, last, clustered, pow2, after_halt, withdrawal, spread, costliest, nested, failed_call."`
	LieKind []Kind   `toml:"lie_kind" placeholder:"KIND" help:"In turn: steal, omit, redirect, history_only, outbox_only, wrong_length, wrong_input, garbage."`
	Start   Start    `toml:"start" placeholder:"WHEN" help:"soonest, before_honest, after_honest, mid_window, last_block or all_at_last."`
	Timing  Timing   `toml:"timing" placeholder:"WHEN" help:"at_once, last_moment, trickle or on_fault."`
	Tactics []Tactic `toml:"tactics" placeholder:"TACTIC" help:"Any of copy, claim_abandon, copy_abandon, self_play, borrow_time, build_on_false, walk_away, illegal, double_bond, forged_payout, prove, endorse, vote_only."`

	// Gather is how many games a fault waits to see at once, if any does.
	Gather int `toml:"-" kong:"-"`
	// A scenario that expects full blocks sets Fill; see volley.go.
	Fill bool `toml:"-" name:"volleys" help:"Save up the moves, so that they fill blocks."`
}

func (g Group) uses(tactics ...Tactic) bool {
	return slices.ContainsFunc(tactics, func(t Tactic) bool { return slices.Contains(g.Tactics, t) })
}

// mostEpochs bounds the squads of one group.
const mostEpochs = 10_000

// Validate returns a *setting.Error for the first key that is out of range. To
// ask for more than the rules allow is no mistake: the outcome has a note on it.
func (p Plan) Validate() error {
	for i, g := range p.Groups {
		bad := func(key, problem string) error {
			return &setting.Error{Key: fmt.Sprintf("attack[%d].%s", i+1, key), Problem: problem}
		}
		switch {
		case p.Dishonest < 1:
			return bad("members", "must be dishonest validators, and there are none")
		case g.Members < 0:
			return bad("members", "is negative")
		case g.Claims < 0:
			return bad("claims", "is negative")
		case g.Lies < 0:
			return bad("lies", "is negative")
		case g.Epochs > mostEpochs:
			return bad("epochs", fmt.Sprintf("can be at most %d", mostEpochs))
		}
	}
	for i, table := range p.StandIns {
		if err := table.validate(i); err != nil {
			return err
		}
	}
	return nil
}

// Besides its validators, who count from 0, the attack has these keys.
const (
	thief    = -1 // has an account and no seat
	stuffers = 256
)

func stuffer(i int) int { return thief - 1 - i }

// Secret is the key of the i'th dishonest validator. Anyone who knows the seed
// has it, so it is for tests only.
func Secret(seed uint64, i int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(keySeed(seed, i)) }

func keySeed(seed uint64, i int) []byte {
	material := wire.Writer("kestrel attacker\x00")
	material.U64(seed)
	material.U64(uint64(i))
	digest := sha256.Sum256(material)
	return digest[:]
}

// Dishonest counts the validators with this seed that a genesis funds, with seats or without.
func Dishonest(seed uint64, g *genesis.Genesis) int {
	n, next := 0, chain.KeyOf(Secret(seed, 0))
	for _, account := range g.Accounts { // They are in the order that Accounts gives.
		if account.Key == next {
			n++
			next = chain.KeyOf(Secret(seed, n))
		}
	}
	return n
}

// Accounts lists what a genesis must hold for the plan: the dishonest
// validators, then the stand-ins, the thief, the stuffers and the sybils.
func (p Plan) Accounts(c chain.Constants) []genesis.Founder {
	const (
		spareEpochs = 16      // of full quotas, for attacks that the plan does not foresee
		spareFees   = 1 << 20 // moves that an account can pay for
	)
	var accounts []genesis.Founder
	add := func(i int, ledger, stake uint64) {
		ledger += spareFees * (c.MoveFee + p.Tip + 1)
		accounts = append(accounts, genesis.Founder{Account: genesis.Account{Key: chain.KeyOf(Secret(p.Seed, i)), Ledger: ledger}, Stake: stake})
	}
	for i, bonds := range p.bonds(c) {
		add(i, spareEpochs*c.ClaimQuota*c.Bond, bonds*c.Bond)
	}
	for i, s := range p.standIns() {
		if s.Join > 0 {
			add(firstStandIn+i, c.Bond, 0)
		} else {
			add(firstStandIn+i, 0, c.Bond)
		}
	}
	add(thief, 0, 0)
	for i := range stuffers {
		add(stuffer(i), 0, 0)
	}
	return append(accounts, p.sybilAccounts(c)...)
}

// bonds is what each validator needs: a bond for each claim of the whole run,
// and one that keeps its seat when those are burnt.
func (p Plan) bonds(c chain.Constants) []uint64 {
	bonds := slices.Repeat([]uint64{1}, p.Dishonest)
	for _, r := range p.rosters(c) {
		for _, member := range slices.Concat(r.claimants, r.truthTeller) {
			bonds[member]++
		}
	}
	return bonds
}

// roster is a group with its counts inferred, and cut to what the rules allow.
type roster struct {
	Group
	index       int   // among the rosters
	group       int   // in the plan
	members     []int // validators
	claimants   []int // who posts each false claim
	truthTeller []int // who posts the true claim, if anyone
	notes       []string
}

// rosters gives the groups of one epoch different members, while there are any.
func (p Plan) rosters(c chain.Constants) []roster {
	type bench struct {
		next   int
		claims []uint64 // made by each validator
	}
	benches := map[uint64]*bench{}
	var rosters []roster
	for _, r := range p.shares(c) {
		if benches[r.Epoch] == nil {
			benches[r.Epoch] = &bench{claims: make([]uint64, p.Dishonest)}
		}
		b := benches[r.Epoch]
		r.limit("members", &r.Members, p.Dishonest, "there are no more dishonest validators")
		for range r.Members {
			r.members = append(r.members, b.next%p.Dishonest)
			b.next++
		}
		r.shareClaims(b.claims, c.ClaimQuota)
		r.limit("lies", &r.Lies, r.Claims, "a claim first goes wrong at only one step")
		r.limit("lies", &r.Lies, 1<<c.TraceBits, "the history has no more leaves")
		rosters = append(rosters, r)
	}
	return rosters
}

// shares has a roster for each epoch of each group. On a continuous chain all have the epoch 0 until their time
// comes, unless the plan goes by epoch. So they share one bench, as they should, since a quota there counts the bonds in all the pending epochs.
func (p Plan) shares(c chain.Constants) (rosters []roster) {
	for i, whole := range p.Groups {
		whole = whole.inferred(c)
		epochs := max(whole.Epochs, 1)
		for n := range epochs {
			g := whole
			g.Claims, g.Lies = (g.Claims+epochs-1-n)/epochs, max((g.Lies+epochs-1-n)/epochs, min(g.Lies, 1))
			if c.Continuous() && p.ByEpoch {
				g.Epoch += uint64(n)
			} else if c.Continuous() {
				g.Epoch = 0
			}
			rosters = append(rosters, roster{Group: g, index: len(rosters), group: i})
		}
	}
	return rosters
}

func (g Group) inferred(c chain.Constants) Group {
	g.Epoch = max(g.Epoch, 1)
	g.Claims = cmp.Or(g.Claims, g.Lies)
	if g.Claims == 0 && (len(g.Tactics) == 0 || len(g.LieAt)+len(g.LieKind) > 0) {
		g.Claims = max(g.Members, 1)
	}
	g.Lies = cmp.Or(g.Lies, g.Claims)
	g.Members = cmp.Or(g.Members, (max(g.Claims, 1)-1)/int(c.ClaimQuota)+1)
	return g
}

// shareClaims deals the claims out to the members, within their quotas. A group
// that is to abandon the true claim saves a place for it; one that only copies
// posts it if there is a place to spare.
func (r *roster) shareClaims(made []uint64, quota uint64) {
	deal := func(n int) (claimants []int) {
		for more := true; more; {
			more = false
			for _, m := range r.members {
				if len(claimants) < n && made[m] < quota {
					made[m]++
					claimants, more = append(claimants, m), true
				}
			}
		}
		return claimants
	}
	if r.uses(ClaimAbandon) {
		r.truthTeller = deal(1)
	}
	r.claimants = deal(r.Claims)
	r.limit("claims", &r.Claims, len(r.claimants), "the members' quotas hold no more")
	if r.truthTeller == nil && r.uses(Copy, CopyAbandon) {
		r.truthTeller = deal(1)
	}
}

// claimsOf counts the claims that go wrong at the same step as a lie's first.
func (r *roster) claimsOf(lie int) int {
	if !r.nests(lie) {
		return (r.Claims - lie + r.Lies - 1) / r.Lies
	}
	n := 0
	for i := range r.Claims {
		if r.nests(i % r.Lies) {
			n++
		}
	}
	return n
}

func (r *roster) nests(lie int) bool { return inTurn(r.LieAt, lie) == Nested }

// plannedSteps counts the steps at which the claims are to go wrong. The nested
// lies share one.
func (r *roster) plannedSteps() int {
	nested := 0
	for lie := range r.Lies {
		if r.nests(lie) {
			nested++
		}
	}
	return r.Lies - max(nested-1, 0)
}

func (r *roster) limit(key string, count *int, most int, why string) {
	if *count > most {
		r.notes = append(r.notes, fmt.Sprintf("%s cut from %d to %d: %s", key, *count, most, why))
		*count = most
	}
}

// inTurn is the i'th use of a list that is used in turn. An empty list gives the
// zero value.
func inTurn[T any](list []T, i int) (item T) {
	if len(list) > 0 {
		item = list[i%len(list)]
	}
	return item
}
