package check

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/sim"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

func try(d *ledger.Draft, e chain.Entry) chain.Reason {
	if e.Move.Kind().Leaders() {
		return d.Lead(e.Move)
	}
	return d.Try(e)
}

// Both are offered moves of every kind, with rolls and agreements, and most are illegal.
func TestTheModelAndTheLedgerKeepTheSameContinuousChain(t *testing.T) {
	var all Continuity
	for seed := range uint64(36) {
		s := newStage(t)
		s.Genesis.Program.Contract = []uint32{abi.FirstContract, abi.RefundContract}[seed/4%2]
		c := &s.Genesis.Constants
		c.TraceBits, c.ReservedWithdrawals, c.EpochBlocks = []int{14, 17, 24}[seed%3], 1+seed%5, 3+seed%11
		c.Window, c.CensorshipBudget, c.AbsenceBudget, c.MoveLifetime = 9, 0, 0, 4
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves = 4, 2+seed%3, 12, 100
		c.BlockSteps, c.CarrySteps, c.DormantTicks, c.CloseBlocks = c.EpochSteps()/8, c.EpochSteps()/7, 9+seed%2, 1+seed%3
		c.RecordEpochs, c.PipelineTicks = []uint64{0, 3, 20, 20}[seed%4], []uint64{0, 0, 2, 3}[seed%4]
		w := newTwins(s, seed)
		for range 300 {
			seats, recorded := slices.Collect(maps.Keys(w.model.seats)), w.model.recorded
			entries := w.drawContinuous()
			if o := w.offer(entries); o.Confirmed != nil && w.model.byID[w.model.last.Epoch].agreed != nil {
				all.AgreedEpochs++
			}
			if all.observe(new(chain.Block), w.model, seats); w.model.recorded > recorded {
				all.Records++
			}
		}
	}
	if all.AgreedEpochs < 100 || all.Records < 50 || all.PendingEpochsMax < 8 || all.DormantSeatsMax == 0 || all.SeatsVacated < 10 {
		t.Errorf("the chains reached only %+v", all)
	}
}

func (w *twins) drawContinuous() (entries []chain.Entry) {
	m := w.model
	for range w.random.IntN(12) {
		entries = append(entries, w.drawEntry())
	}
	entries = append(entries, w.entry(key(alice), chain.Call{Allowance: uint32(w.near(m.bucket, m.BlockSteps, 0, 0, 0, 0))}))
	entries = append(entries, w.entry(key(bob), chain.Pay{To: chain.Escrow, Amount: 1}))
	for _, d := range w.ledger.Disputes() {
		id := d.Game.Epoch()
		claim := w.outbox(chain.EpochOf(id), pick(w, 0, 0, 0, 0, 0, 0, 1, 2)).claim
		claim.Epoch = id
		entries = append(entries, w.entry(key(pick(w, honest, liar, lateLiar, lateLiar)), claim))
		for _, move := range strategy.Moves(m.Constants, d.Game, w.outbox(chain.EpochOf(id), 0).history) {
			entries = append(entries, w.entry(key(lateLiar), move))
		}
	}
	for epoch := m.paid() + 1; epoch <= min(m.confirmed, m.paid()+2); epoch++ {
		out := w.outbox(epoch, pick(w, 0, 0, 1, 2))
		for _, page := range []chain.PayPage{out.pages[0], out.depositPages[0]} {
			page.Epoch = epoch
			entries = append(entries, w.entry(key(bob), page))
		}
	}
	w.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })

	away := chain.Account(honest + m.height/25%3)
	if m.LapseTicks > 0 {
		away = chain.Account(honest + m.height/100%2)
	}
	roll := chain.Roll{Height: m.height + 1, Absent: []chain.Account{away}}
	if w.random.IntN(30) == 0 {
		roll = chain.Roll{Height: w.near(m.height + 1), Restored: w.random.IntN(2) == 0, Absent: pick(w, nil, nil, []chain.Account{liar, honest}, []chain.Account{honest, liar})}
	}
	entries = slices.Insert(entries, w.random.IntN(40)/39*len(entries), chain.Entry{Move: roll})
	if g := m.oldest(); g != nil && m.height/40%3 > 0 {
		entries = append(entries, chain.Entry{Move: w.drawAgreement(g, away)}, w.drawEntry())
	}
	return entries
}

// drawAgreement often leaves out the seat that is away, and now and then has a wrong signer.
func (w *twins) drawAgreement(g *game, away chain.Account) chain.Agreement {
	move, seats := chain.Agreement{Epoch: w.near(g.epoch), Span: w.outbox(g.epoch, pick(w, 0, 0, 0, 1)).claim.Span}, w.model.seatsByAccount()
	for _, account := range slices.Sorted(maps.Keys(seats)) {
		if account != away || w.random.IntN(2) == 0 {
			signer := slices.Index(keys[:], seats[account].playing) + w.random.IntN(20)/19
			move.Signers = append(move.Signers, chain.Signer{Seat: account, Signature: w.ledger.Endorsement(move.Span).Sign(secret(signer))})
		}
	}
	return move
}

// replayStretch has the model follow a simulated chain. Its histories are made up, so any proof passes.
func replayStretch(r sim.ContinuousResult, plant func(*model, []*chain.Block)) []Violation {
	c := &checker{Record: &record.Record{Genesis: r.Genesis}, constants: r.Genesis.Constants, id: r.Genesis.ID()}
	for _, b := range r.Chain {
		own := *b
		own.Entries = slices.Clone(b.Entries)
		c.blocks = append(c.blocks, &own)
	}
	m := newModel(r.Genesis, nil)
	m.judge = func(trace.EpochInputs, uint64, chain.Base, chain.Span, []byte) error { return nil }
	plant(m, c.blocks)
	c.replay(m)
	// A simulation has no port, so a vacated seat goes on splitting.
	return slices.DeleteFunc(c.violations(), func(v Violation) bool { return strings.HasSuffix(v.Evidence, "no seat in this game") })
}

func inEach[M chain.Move](change func(M) chain.Move) func(*model, []*chain.Block) {
	return inBlocks(func(b *chain.Block) {
		for i, e := range b.Entries {
			if move, ok := e.Move.(M); ok {
				b.Entries[i].Move = change(move)
			}
		}
	})
}

func inBlocks(change func(*chain.Block)) func(*model, []*chain.Block) {
	return func(_ *model, blocks []*chain.Block) {
		for _, b := range blocks {
			change(b)
		}
	}
}

func TestTheModelFollowsSimulatedChainsAndFindsPlantedErrors(t *testing.T) {
	var stretches []sim.ContinuousResult
	for game := range uint64(40) {
		r := sim.PlayContinuous(sim.DrawContinuous(1, game, sim.Flaws{Overspend: game%2 == 1}))
		if found := replayStretch(r, func(*model, []*chain.Block) {}); len(found) > 0 {
			t.Fatalf("stretch %d: %v", game, found)
		}
		stretches = append(stretches, r)
	}

	// A model with a stricter constant sees a ledger that has broken that rule.
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"an awake seat has not signed": {WrongAgreement, inEach(func(m chain.Agreement) chain.Move { m.Signers = m.Signers[len(m.Signers)/2:]; return m })},
		"a signature is false": {WrongAgreement, inEach(func(m chain.Agreement) chain.Move {
			m.Signers = slices.Clone(m.Signers)
			m.Signers[0].Signature[0]++
			return m
		})},
		"an agreement is for a later epoch":    {WrongAgreement, inEach(func(m chain.Agreement) chain.Move { m.Epoch++; return m })},
		"an agreement follows a restore":       {WrongAgreement, func(m *model, _ []*chain.Block) { m.wary = m.Window + 1 }},
		"a seat is excused a tick early":       {WrongAgreement, func(m *model, _ []*chain.Block) { m.DormantTicks++ }},
		"a roll is replayed":                   {WrongRoll, inEach(func(m chain.Roll) chain.Move { m.Height--; return m })},
		"a claim forgets its parent":           {WrongOutcome, inEach(func(m chain.Claim) chain.Move { m.Epoch %= serialUnit; return m })},
		"a seat passes its quota":              {IllegalMove, func(m *model, _ []*chain.Block) { m.ClaimQuota-- }},
		"closes come too close":                {WrongOutcome, func(m *model, _ []*chain.Block) { m.PipelineTicks += min(m.PipelineTicks, 1) }},
		"a target comes early":                 {WrongOutcome, func(m *model, _ []*chain.Block) { m.RecordEpochs += min(m.RecordEpochs, 1) }},
		"a record is not of the target":        {WrongOutcome, inBlocks(func(b *chain.Block) { b.Recorded = max(b.Recorded, b.Outcome.Progress.Paid) })},
		"a later confirmation is left out":     {WrongOutcome, inBlocks(func(b *chain.Block) { b.Outcome.AlsoConfirmed = nil })},
		"a later game is left out":             {WrongOutcome, inBlocks(func(b *chain.Block) { b.Outcome.LaterGames = nil })},
		"a field has no comparison of its own": {WrongOutcome, inBlocks(func(b *chain.Block) { b.Outcome.Stipends = []chain.Stipend{{}} })},
		"no bond is burnt":                     {Conservation, inBlocks(func(b *chain.Block) { b.Outcome.Burnt = 0 })},
	} {
		if !slices.ContainsFunc(stretches, func(r sim.ContinuousResult) bool {
			return slices.ContainsFunc(replayStretch(r, planted.plant), func(v Violation) bool { return v.Rule == planted.rule })
		}) {
			t.Errorf("%s, and no stretch shows %s", name, planted.rule)
		}
	}
}

func TestTheCheckerDerivesTheBoundsOfTheProtocolPage(t *testing.T) {
	if c := chain.ReferenceContinuous(); requestBound(c) != 700 || budgetSpan(c) != 600 {
		t.Errorf("the bound is %d, and the span %d", requestBound(c), budgetSpan(c))
	}
}

func TestBudgetsSlideOverCountedTicksAlone(t *testing.T) {
	got := slidingLoss(heightsOf([]uint64{1, 2, 5, 6, 7}), heightsOf([]uint64{1, 2, 3, 6}), 7, 3)
	if want := []uint64{0, 1, 2, 2, 2, 2, 2, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// emptyChain is a checker with so many ticks of the reference's continuous chain.
func emptyChain(blocks uint64, note record.Note) *checker {
	note.Complete = true
	c := &checker{Record: &record.Record{Note: note}, constants: chain.ReferenceContinuous(), honest: map[chain.Key]bool{key(honest): true}}
	c.keys = func() []chain.Key { return keys[:] }
	for height := uint64(1); height <= blocks; height++ {
		c.blocks = append(c.blocks, &chain.Block{Header: chain.Header{Height: height, Tick: true, Time: at(height).UnixMilli()}})
	}
	return c
}

func TestAWithdrawalIsDue700BlocksAfterItIsSaved(t *testing.T) {
	for _, test := range []struct {
		settled, lost uint64
		late          bool
	}{{710, 210, false}, {711, 210, true}, {711, 211, false}, {0, 0, true}} {
		c := emptyChain(720, record.Note{})
		c.checkRequests(&epoch{number: 1, terms: &terms{Terms: &chain.Terms{Constants: c.constants}}}, []settlement{{saved: 10, settled: test.settled}}, slices.Repeat([]uint64{test.lost}, 721), 0)
		if found := c.violations(); len(found) > 0 != test.late {
			t.Errorf("%+v: %v", test, found)
		}
	}
}

func TestANewGameIsAllowed2000BlocksAndANewFee700(t *testing.T) { // bug 2066
	fee, game := func(c *chain.Constants) { c.MoveFee++ }, func(c *chain.Constants) { c.Bond++ }
	for name, test := range map[string]struct {
		change            func(*chain.Constants)
		paid, closed, due uint64
	}{
		"a new fee":                  {fee, 600, 610, 710},
		"quick uploads":              {game, 600, 610, 1310},
		"uploads of three windows":   {game, 100, 1000, 1400},
		"a dispute that outlasts it": {game, 900, 1500, 2010},
	} {
		for _, settled := range []uint64{test.due, test.due + 1} {
			c := emptyChain(2020, record.Note{})
			next := &terms{Terms: &chain.Terms{Constants: c.constants}, Enactment: chain.Enactment{Since: 2}}
			test.change(&next.Constants)
			c.terms = enactments{{Terms: &chain.Terms{Constants: c.constants}}, next}
			e := &epoch{number: 2, terms: next, closed: test.closed}
			c.checkRequests(e, []settlement{{saved: 10, settled: settled}}, make([]uint64, 2021), c.heldUntil(e, test.paid))
			if found := c.violations(); len(found) > 0 != (settled > test.due) {
				t.Errorf("%s: settled in block %d: %v", name, settled, found)
			}
		}
	}
}

func TestEach1500PagesBeyondAFullEpochAddABlock(t *testing.T) {
	c := emptyChain(4, record.Note{})
	c.block(1).Outcome = chain.Outcome{FirstWithdrawal: 1 << 21, Closed: &chain.Close{Withdrawals: 1 << 21}}
	c.block(2).Outcome.FirstWithdrawal = 1500 * abi.PageRecords
	c.block(3).Outcome.FirstWithdrawal, c.block(3).Outcome.Messages = 1500*abi.PageRecords, []chain.Message{{Kind: abi.Withdraw}}
	c.block(4).Outcome = chain.Outcome{FirstWithdrawal: 1500*abi.PageRecords + 1, Payouts: make([]chain.Payout, 1)}
	for i, want := range []uint64{0, 1, 2, 1} {
		if got := c.furtherBlocks(uint64(i + 1)); got != want {
			t.Errorf("a withdrawal of block %d is given %d more blocks, not %d", i+1, got, want)
		}
	}
}

func TestARollMayListAnHonestSeatOnlyBeforeItMovesOrAfterAFault(t *testing.T) {
	for _, test := range []struct {
		listed  chain.Account
		at      uint64
		faulted []uint64
		wrong   bool
	}{{honest, 9, nil, true}, {liar, 9, nil, false}, {honest, 4, nil, false}, {honest, 9, []uint64{7}, false}, {honest, 9, []uint64{1}, true}} {
		c := emptyChain(10, record.Note{Faulted: test.faulted})
		c.block(5).Entries = []chain.Entry{{Sender: key(honest), Move: chain.Claim{}}}
		c.block(test.at).Entries = []chain.Entry{{Move: chain.Roll{Absent: []chain.Account{test.listed}}}}
		if c.checkRolls(); len(c.violations()) > 0 != test.wrong {
			t.Errorf("%+v: %v", test, c.violations())
		}
	}
}
