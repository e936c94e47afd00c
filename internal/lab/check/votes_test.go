package check

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// voters are twins on a chain with votes, and the blocks that they have made.
type voters struct {
	*twins
	moods   map[chain.Account]int
	appends bool // Half of the blocks have an appendix.
}

// The moods of a seat, each of which lasts for a while.
const (
	prompt = iota
	silent
	mistaken
)

func newVoters(t *testing.T, seed uint64, fromGenesis bool) *voters {
	s := newStage(t)
	s.Genesis.Authority, s.Genesis.Accounts[alice].Kestrel = key(alice), 1<<30
	s.Genesis.Seats[0].Stake, s.Genesis.Seats[2].Stake = 3*bond, 500*bond
	c := &s.Genesis.Constants
	c.Rules, c.TraceBits, c.EpochBlocks, c.UnbondBlocks, c.MoveLifetime = 5, 17+4*int(seed/2%2), 30+seed%11, 2+5*(seed%7), 4
	c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves, c.SplitLevels = 5, 4, 12, 100, 7
	c.BlockSteps, c.CarrySteps, c.CloseBlocks, c.RecordEpochs = c.EpochSteps()/16, c.EpochSteps()/7, 1+seed%2, 34
	c.CensorshipBudget, c.AbsenceBudget, c.PipelineTicks, c.VoteTicks = seed%2, seed%3, 2+seed%4, 2+seed%3
	c.Window, c.DormantTicks, c.LapseTicks = 18, 18, 72*(seed%2)
	if !fromGenesis {
		c.Rules, c.VoteTicks = 4, 0
	}
	w := &voters{newTwins(s, seed), map[chain.Account]int{}, false}
	w.sound = true
	return w
}

// vote is on some epochs, with the ledger's own inputs and confirmed ends. A version picks the other ends.
func (w *voters) vote(first, last uint64, version int) chain.Vote {
	m := w.model
	v := chain.Vote{First: first}
	if first > 0 && first <= m.confirmed+1 {
		v.Start = m.startOf(first)
	}
	for epoch := max(first, 1); epoch <= last; epoch++ {
		said := chain.VotedEpoch{End: w.outbox(epoch, pick(w.twins, 0, version)).claim.End}
		if epoch < m.open.epoch && w.random.IntN(20) > 0 {
			said.Inputs = m.inputsOf(epoch)
		}
		if epoch <= m.confirmed {
			said = chain.VotedEpoch{Inputs: pick(w.twins, said.Inputs, chain.Hash{}), End: m.outboxes[epoch-1].end}
		}
		v.Epochs = append(v.Epochs, said)
	}
	return v
}

// drawTally is mostly what a seat in its mood would send, and now and then is spoilt in one way.
func (w *voters) drawTally(accounts ...chain.Account) chain.Tally {
	m, seats := w.model, w.model.seatsByAccount()
	closed := m.open.epoch - 1
	first, last := min(m.confirmed+1, closed), closed
	if w.random.IntN(4) == 0 {
		first = w.near(first, m.recorded, m.keptRecord)
		last = min(pick(w.twins, first, closed, closed+1, m.confirmed), first+32, closed+1)
	}
	move := chain.Tally{Vote: w.vote(first, last, w.moods[accounts[0]]/mistaken)}
	if n := len(move.Vote.Epochs); n > 0 && w.random.IntN(15) == 0 {
		said := &move.Vote.Epochs[w.random.IntN(n)]
		*pick(w.twins, &move.Vote.Start[0], &said.Inputs[0], &said.End[0])++
	}
	for _, account := range accounts {
		signer := slices.Index(keys[:], seats[account].playing) + w.random.IntN(30)/29
		move.Signers = append(move.Signers, chain.Signer{Seat: account, Signature: move.Vote.Sign(m.id, secret(signer))})
	}
	return move
}

func (w *voters) drawBlock(amending bool) (entries []chain.Entry) {
	m := w.model
	seldom := func(n int) bool { return w.random.IntN(n) == 0 }
	lead := func(move chain.Move) { entries = append(entries, chain.Entry{Move: move}) }
	if seldom(20) {
		lead(chain.Roll{Height: m.height + 1, Restored: seldom(6), Absent: pick(w.twins, nil, nil, []chain.Account{liar})})
	}
	if m.height/30%4 > 0 { // There are idle stretches, whose ticks are not counted.
		entries = append(entries, w.entry(key(alice), chain.Withdraw{To: key(bob), Amount: 3}))
	}
	if e := w.drawEntry(); !e.Move.Kind().Game() {
		entries = append(entries, e)
	}
	if who := pick(w.twins, bob, honest, liar); seldom(10) {
		entries = append(entries, w.entry(key(who), pick[chain.Move](w.twins,
			chain.Stake{Amount: bond}, chain.Stake{Amount: bond}, chain.Unstake{Amount: 1<<64 - 1}, chain.Rekey{Key: key(pick(w.twins, who, 9))})))
	}
	for _, d := range w.ledger.Disputes() {
		id := d.Game.Epoch()
		claim := w.outbox(chain.EpochOf(id), w.random.IntN(12)/11).claim
		if claim.Epoch = id; m.height/50%3 > 0 && seldom(2) || seldom(20) {
			entries = append(entries, w.entry(key(pick(w.twins, honest, liar, lateLiar, lateLiar)), claim))
		}
		for _, move := range strategy.Moves(*m.played(), d.Game, w.outbox(chain.EpochOf(id), 0).history) {
			if move.Kind() != chain.KindClaim {
				entries = append(entries, w.entry(key(lateLiar), move))
			}
		}
	}
	accounts := slices.Sorted(maps.Keys(m.seatsByAccount()))
	for i, account := range accounts {
		if seldom(25) {
			w.moods[account] = pick(w.twins, prompt, prompt, prompt, prompt, silent, mistaken)
		}
		if w.moods[account] != silent {
			lead(w.drawTally(account))
		}
		if seldom(20) {
			lead(w.drawTally(account, accounts[pick(w.twins, 0, i, len(accounts)-1)]))
		}
	}
	if amending && m.announced == nil && seldom(30) {
		entries = append(entries, w.drawVoteTerms())
	}
	if seldom(5) {
		w.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	}
	for epoch := m.confirmed + 1; epoch <= m.open.epoch && !seldom(8); epoch++ {
		lead(chain.Settlement{Epoch: epoch, End: w.outbox(epoch, 1).claim.End})
		lead(chain.Settlement{Epoch: epoch, End: w.outbox(epoch, 0).claim.End})
	}
	for epoch := m.paid() + 1; epoch < m.open.epoch && !seldom(6); epoch++ {
		for version := range 2 {
			for _, page := range []chain.PayPage{w.outbox(epoch, version).pages[0], w.outbox(epoch, version).depositPages[0]} {
				page.Epoch = epoch
				entries = append(entries, w.entry(key(bob), page))
			}
		}
	}
	if w.appends && seldom(2) {
		entries = w.drawAppendix(entries, accounts)
	}
	if g := m.oldest(); g != nil && (!m.votes() || seldom(20)) {
		lead(w.drawAgreement(g, people))
	}
	return append(entries, w.entry(key(bob), chain.Pay{To: key(alice), Amount: 1}))
}

// drawVoteTerms turns votes on, or changes their constants, or changes something else.
func (w *voters) drawVoteTerms() chain.Entry {
	m := w.model
	t := *m.inForce().Terms
	t.Follows, t.Council, t.Quorum = m.inForce().Enactment, []chain.Key{key(alice)}, 1
	switch c := &t.Constants; w.random.IntN(6) {
	case 0, 1:
		c.VoteTicks = pick(w.twins, 0, 2+w.random.Uint64N(3)) // No terms of edition 5 may have 0.
	case 2:
		c.PipelineTicks = pick[uint64](w.twins, 2, 3, 5)
	case 3:
		c.Bond, c.Window = pick[uint64](w.twins, bond, 2*bond), pick[uint64](w.twins, 17, 18)
	default:
		c.Seats += uint64(2 - len(t.Defenders))
		t.Defenders, t.Stipend = []chain.Key{key(liar), key(honest)}, 1
	}
	if c := &t.Constants; c.Rules < 5 {
		c.Rules, c.VoteTicks = 5, 2+w.random.Uint64N(3)
	}
	move := chain.Amend{Serial: m.serial + 1, Terms: t.Encode()}
	move.Approvals = []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice), move.ToSign(m.id)))}}
	return w.entry(key(29), move)
}

func (w *voters) compareVoters() {
	m, reaches := w.model, w.ledger.Reaches()
	for key, s := range m.seats {
		got, _ := w.ledger.Seat(key)
		if _, voted := got.NextEnd(); got.Voted != s.voted || got.Spent != s.spent || got.Absent != s.absence || voted != (len(s.ends) > 0) {
			w.t.Fatalf("after block %d the ledger has %+v, and the model %+v", m.height, got, *s)
		}
		// The ledger's reach is for the next block, so it goes by that one's games.
		if m.gamesAtStart = m.pending; m.votes() && reaches(got.Voter) != m.reach(s.voter) {
			w.t.Fatalf("after block %d the ledger gives %+v a reach of %d, and the model %d", m.height, got, reaches(got.Voter), m.reach(s.voter))
		}
	}
}

// Both are offered tallies and settlements, legal or not, while seats lie, fall silent, come and go, and terms change.
func TestTheModelAndTheLedgerCountTheSameVotes(t *testing.T) {
	seen, seeds := sightings{}, uint64(12)
	if needs.Long() {
		seeds = 120
	}
	saw := seen.add
	for seed := range seeds {
		w := newVoters(t, seed, seed%3 < 2)
		for m := w.model; m.height < 400; {
			voted, recorded := m.votes(), m.recorded
			confirmed := w.offer(w.drawBlock(seed%3 > 0)).Confirmations()
			w.compareVoters()
			settled, dry := m.settledAt == m.height, false
			for _, s := range m.seats {
				dry = dry || m.votes() && m.tokens(s) == 0
			}
			saw("a settlement with a claim", settled && m.last.root != nil)
			saw("a settlement with no claim", settled && m.last.root == nil)
			saw("a settlement without a dry seat", settled && dry)
			saw("two settlements in a block", settled && len(confirmed) > 1)
			saw("a game's confirmation", voted && !settled && len(confirmed) > 0)
			saw("a spared tick", m.sparedTicks > 0)
			saw("a record", voted && m.recorded > recorded)
			saw("a stipend", voted && len(m.outcome.Stipends) > 0)
			saw("votes turned on", voted != m.votes())
		}
	}
	seen.want(t, 3)
}

// replayVotes has a new model follow some blocks, on a run whose notes say that no fault came.
func (w *voters) replayVotes(plant func(*model, []*chain.Block)) []Violation {
	c := &checker{Record: &record.Record{Genesis: w.Genesis, Note: record.Note{UpgradedThrough: w.Note.UpgradedThrough}}, constants: w.Genesis.Constants, id: w.Genesis.ID()}
	for _, b := range w.built {
		own := *b
		own.Entries = slices.Clone(b.Entries)
		c.blocks = append(c.blocks, &own)
	}
	m := newModel(w.Genesis, nil)
	plant(m, c.blocks)
	c.replay(m)
	return c.violations()
}

func hasRule(found []Violation, rule Rule) bool {
	return slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == rule })
}

func TestTheModelFindsPlantedErrorsInVotes(t *testing.T) {
	var chains []*voters
	for seed := range uint64(4) {
		w := newVoters(t, seed, true)
		for range 150 {
			w.offer(w.drawBlock(false))
		}
		// The random leader leaves out settlements, and a vacated seat may go on splitting.
		found := slices.DeleteFunc(w.replayVotes(func(*model, []*chain.Block) {}), func(v Violation) bool {
			return v.Rule == SlowSettlement || v.Rule == UnbondedMove
		})
		if chains = append(chains, w); len(found) > 0 {
			t.Fatalf("chain %d: %v", seed, found)
		}
	}
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"a signature is false": {WrongTally, inEach(func(m chain.Tally) chain.Move {
			m.Signers = slices.Clone(m.Signers)
			m.Signers[0].Signature[0]++
			return m
		})},
		"a vote is on another start": {WrongTally, inEach(func(m chain.Tally) chain.Move { m.Vote.Start[0]++; return m })},
		"a seat is tallied twice": {WrongTally, inBlocks(func(b *chain.Block) {
			if i := slices.IndexFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindTally }); i >= 0 {
				b.Entries = slices.Insert(b.Entries, i, b.Entries[i])
			}
		})},
		"an elector has not voted": {WrongSettlement, inBlocks(func(b *chain.Block) {
			b.Entries = slices.DeleteFunc(b.Entries, func(e chain.Entry) bool {
				tally, ok := e.Move.(chain.Tally)
				return ok && tally.Signers[0].Seat == honest
			})
		})},
		"nobody voted for the end":        {WrongSettlement, inEach(func(m chain.Settlement) chain.Move { m.End[0]++; return m })},
		"a settlement follows a restore":  {WrongSettlement, func(m *model, _ []*chain.Block) { m.wary = m.Window + 1 }},
		"a seat is passed over too early": {WrongSettlement, func(m *model, _ []*chain.Block) { m.VoteTicks += 4 }},
		"a move follows a settlement": {WrongSettlement, inBlocks(func(b *chain.Block) {
			if won := b.Outcome.Confirmed; won != nil && won.Settled() {
				b.Entries = append(b.Entries, chain.Entry{Sender: key(bob), Expiry: b.Height, Move: chain.Pay{To: key(alice), Amount: 1}})
			}
		})},
		"a chain without votes settles": {IllegalMove, func(m *model, _ []*chain.Block) { m.VoteTicks = 0 }},
		"a settlement is left out": {SlowSettlement, inBlocks(func(b *chain.Block) {
			if i := slices.IndexFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == chain.KindSettlement }); i >= 0 && b.Tick {
				b.Entries = b.Entries[:i]
			}
		})},
	} {
		if !slices.ContainsFunc(chains, func(w *voters) bool { return hasRule(w.replayVotes(planted.plant), planted.rule) }) {
			t.Errorf("%s, and no chain shows %s", name, planted.rule)
		}
	}
}

// The rules must keep that promise on random chains, whose seats fall silent amid disputes, restores and amendments.
func TestASilentSeatCostsOneWindow(t *testing.T) {
	seeds, planted := uint64(4), false
	if needs.Long() {
		seeds = 60
	}
	for seed := range seeds {
		w := newVoters(t, seed, seed%3 < 2)
		var sound, lenient checker
		all, others := silences{}, silences{}
		for m := w.model; m.height < 300; {
			w.offer(w.drawBlock(seed%3 > 0))
			b := w.built[len(w.built)-1]
			sound.checkBroken(all, b, m)
			refilled := *m
			refilled.seats = map[chain.Key]*seat{}
			for key, s := range m.seats {
				refilled.seats[key] = &seat{playing: s.playing, voter: voter{talliedAt: s.talliedAt}}
			}
			lenient.checkBroken(others, b, &refilled)
		}
		if planted = planted || hasRule(lenient.violations(), SecondWindow); len(sound.violations()) > 0 {
			t.Errorf("chain %d: %v", seed, sound.violations())
		}
	}
	if !planted {
		t.Error("buckets that never drain were not found")
	}
}

func TestASettlementIsFalseOnlyIfItsEndIs(t *testing.T) {
	for end, wrong := range map[chain.StateRoot]bool{{1}: false, {2}: true} {
		var c checker
		c.checkConfirmed(&epoch{confirmation: &chain.Confirmation{End: end}}, truth{span: chain.Span{7}, end: chain.StateRoot{1}})
		if hasRule(c.violations(), FalseClaim) != wrong {
			t.Errorf("end %s: %v", end, c.violations())
		}
	}
}

// The seat never votes, so it lacks more than the cover in block 231. Only faults beyond its budgets excuse that.
func TestAnHonestSeatMayRunLowOnlyBeyondItsBudgets(t *testing.T) {
	for faults, wrong := range map[uint64]bool{0: true, 210: true, 211: false} {
		c := emptyChain(300, record.Note{})
		c.constants.Rules, c.constants.VoteTicks, c.absent = 5, 30, heights{}
		s := new(seat)
		m := &model{Constants: c.constants, terms: enactments{{}}, open: inbox{epoch: 2}, counts: true, seats: map[chain.Key]*seat{key(honest): s}}
		all := budgets{seats: map[chain.Key]*budget{}}
		for _, b := range c.blocks {
			c.absent[b.Height] = b.Height > 1 && b.Height <= faults+1
			c.checkKept(&all, b, m)
			s.spent = min(s.spent+374, 270*374)
		}
		if hasRule(c.violations(), Outvoted) != wrong {
			t.Errorf("with %d faults: %v", faults, c.violations())
		}
	}
}

func TestTheCheckerDerivesTheBucketOfTheVotesPage(t *testing.T) {
	c := chain.ReferenceContinuous()
	c.VoteTicks = 30
	if got := bucketOf(&c); got != (bucket{grace: 30, shortGrace: 4, span: 600, token: 374, refill: 226, full: 270, cover: 230}) {
		t.Errorf("the bucket is %+v", got)
	}
}
