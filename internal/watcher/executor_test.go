package watcher

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
	"github.com/kestrel-bridge/kestrel/internal/watcher/rawguest"
)

var alice, bob, seated = chain.Key{'a'}, chain.Key{'b'}, chain.Key{'s'}

// world is a real ledger, in which alice starts with 100 in Kestrel.
type world struct {
	*testing.T
	ledger  *ledger.Ledger
	genesis *genesis.Genesis
	start   *machine.State
	blocks  []*chain.Block
	record  uint64         // The next blocks record this epoch.
	floor   uint64         // A stand-in for a replica says that the blocks below this are pruned.
	replays bool           // A watcher can make the first state.
	old     []audit.Cursor // A stand-in for a replica keeps these states.
	trusted uint64         // The last watcher was left taking this epoch on trust.
}

func newWorld(t *testing.T) *world { return newWorldOf(t, guest.ELF()) }

func newWorldOf(t *testing.T, program []byte, changes ...func(*chain.Constants)) *world {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 16, 2, 12, 1, 1, 1
	for _, change := range changes {
		change(&c)
	}
	w := &world{T: t, genesis: &genesis.Genesis{
		Constants: c, Authority: chain.KeyOf(council), Guest: program, Seats: []genesis.Seat{{Account: 2, Stake: 3 * c.Bond}},
		Accounts: []genesis.Account{{Key: alice, Ledger: 1000, Kestrel: 100}, {Key: bob, Ledger: 100}, {Key: seated}},
	}}
	var err error
	w.start, w.genesis.Program, err = machine.Genesis(program, w.genesis.Balances(), w.genesis.AssetTable()...)
	w.must(err)
	w.genesis.Start = w.start.Root()
	w.must(w.genesis.Finalize())
	w.ledger, err = ledger.New(w.genesis, nil)
	w.must(err)
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) block(sender chain.Key, moves ...chain.Move) *chain.Block {
	d := w.ledger.Draft(0)
	d.Record(w.record)
	for i, m := range moves {
		if reason := d.Try(chain.Entry{Sender: sender, Expiry: w.ledger.Height() + 1, Salt: uint64(i), Move: m}); reason != chain.OK {
			w.Fatal(reason)
		}
	}
	b := d.BuildAndUndo()
	w.must(w.ledger.Apply(b))
	w.blocks = append(w.blocks, b)
	return b
}

// executor has caught up with a block, as a session does, from the state that the block names.
func (w *world) executor(at *chain.Block, state *machine.State) *executor {
	s := at.Outcome.Standing
	inboxes := map[uint64][]chain.Hash{}
	for _, b := range w.blocks[:at.Height] {
		for _, m := range b.Outcome.Messages {
			inboxes[b.Outcome.Epoch] = append(inboxes[b.Outcome.Epoch], m.Chunk())
		}
	}
	rulebook := terms.NewCache(w.genesis.Terms(), func(_ context.Context, id parts.ID) ([]byte, error) {
		data, _ := w.ledger.Preimage(id.Hash)
		return data, nil
	})
	e, err := newExecutor(w.Context(), rulebook, at.Outcome.Amended.InForce, epoch{number: s.RecordedEpoch(), end: state})
	w.must(err)
	var closed []unrecorded
	for n := s.RecordedEpoch() + 1; n < s.Open.Epoch; n++ {
		said, _ := w.ledger.Epoch(n)
		u := unrecorded{inbox: chain.Inbox{Epoch: n}, messages: inboxes[n], end: said.End}
		for _, b := range w.blocks[:at.Height] {
			u.paidOut = append(u.paidOut, paidOut(&b.Outcome)[n]...)
		}
		closed = append(closed, u)
	}
	w.must(e.join(w.Context(), at, closed, inboxes[s.Open.Epoch]))
	return e
}

func (w *world) feed(f *executor, blocks ...*chain.Block) error {
	for _, b := range blocks {
		if err := f.follow(w.Context(), b); err != nil {
			return err
		}
		w.must(f.finish(w.Context(), b))
	}
	return nil
}

func selling(amount uint64) chain.Withdraw { return chain.Withdraw{To: bob, Amount: amount} }

// firstEpoch has alice withdraw 60, and returns the true state after that.
func (w *world) firstEpoch() *machine.State {
	inbox := []chain.Hash{w.block(alice, selling(60)).Outcome.Messages[0].Chunk()}
	w.block(alice)
	end, _, err := machine.Epoch{Start: w.start, Program: w.genesis.Program, Inbox: inbox, Bits: 16}.Execute(w.Context())
	w.must(err)
	return end
}

func (w *world) claim(end chain.StateRoot) {
	w.block(seated, overlay.BlankClaim(w.genesis.Constants, 1, end))
}

func (w *world) confirm() {
	for w.block(alice).Outcome.Confirmed == nil {
	}
}

func TestKnowsWhatEachAccountHeldAfterItsLastBlock(t *testing.T) {
	w := newWorld(t)
	e := w.executor(w.block(alice), w.start)
	var views []kestrel
	steps := []struct {
		moves      []chain.Move
		alice, bob uint64
	}{
		{[]chain.Move{selling(101), selling(30), chain.Transfer{To: bob, Amount: 30}}, 40, 30}, // this block closes the epoch
		{[]chain.Move{selling(6)}, 34, 30},
		{[]chain.Move{chain.Deposit{To: bob, Amount: 5}}, 34, 35},
	}
	for _, step := range steps {
		w.must(w.feed(e, w.block(alice, step.moves...)))
		views = append(views, e.kestrel)
	}
	for i, step := range steps { // No later block has changed an earlier view.
		b := w.blocks[1+i]
		for account, want := range map[chain.Account]uint64{0: step.alice, 1: step.bob, 2: 0, 1 << 23: 0, 1<<32 - 1: 0} {
			if got := views[i].holding(account); got != (market.Holding{Account: account, Balance: want, Height: b.Height, Block: b.Hash()}) {
				t.Errorf("after block %d it has %+v, want %d", b.Height, got, want)
			}
		}
	}
	if !bytes.Equal(e.closed().verdicts, []byte{abi.Overdraft, abi.Accepted, abi.Accepted}) || !bytes.Equal(e.open.verdicts, []byte{abi.Accepted, abi.Accepted}) {
		t.Errorf("its verdicts are %v and %v", e.closed().verdicts, e.open.verdicts)
	}
}

func TestTakesNoBlockThatItsLastHashDoesNotCommitTo(t *testing.T) {
	w := newWorld(t)
	first, spend, overdraft := w.block(alice), w.block(alice, selling(100)), w.block(alice, selling(100))
	hidden := *spend
	hidden.Outcome.Messages = []chain.Message{{Kind: spend.Outcome.Messages[0].Kind, From: 1, Amount: 100}}
	rehashed := hidden
	rehashed.Results = hidden.Outcome.Digest()
	for name, blocks := range map[string][]*chain.Block{
		"a false outcome": {&hidden, overdraft}, "a false block": {&rehashed, overdraft}, "a block left out": {overdraft},
	} {
		if err := w.feed(w.executor(first, w.start), blocks...); err == nil {
			t.Errorf("it goes on after %s", name)
		}
	}
}

// A watcher may start at any block, and must then know what one that never stopped knows.
func TestCatchesUpAtEveryStageAndOwesExactlyTheEscrow(t *testing.T) {
	w := newWorld(t)
	end := w.firstEpoch()
	w.block(alice, selling(60), selling(15), chain.Deposit{To: bob, Amount: 7})
	w.claim(end.Root())
	w.confirm()
	w.block(alice, chain.Transfer{To: bob, Amount: 3})
	page, path := end.Page(0)
	w.block(alice, chain.PayPage{Epoch: 1, Page: &page, Path: path})
	w.record = 1
	w.block(alice, selling(1)) // which closes epoch 2
	w.block(alice, selling(2))

	stages := map[chain.Stage]bool{}
	for i, at := range w.blocks {
		s := at.Outcome.Standing
		stages[s.Stage] = true
		e := w.executor(at, map[chain.StateRoot]*machine.State{w.start.Root(): w.start, end.Root(): end}[s.State])
		for _, b := range w.blocks[i+1:] {
			if e.owed != e.escrow {
				t.Errorf("from block %d, it finds %d owed after block %d, and %d in escrow", at.Height, e.owed, e.height, e.escrow)
			}
			w.must(w.feed(e, b))
		}
		if e.alarm != nil || e.owed != 47 || e.balances.of(0) != 19 || e.balances.of(1) != 10 || e.confirmed.end.Root() != end.Root() ||
			!bytes.Equal(e.closed().verdicts, []byte{abi.Overdraft, abi.Accepted, abi.Accepted, abi.Accepted, abi.Accepted}) {
			t.Errorf("from block %d, it ends with %v, %d owed, balances of %d and %d, and the verdicts %v",
				at.Height, e.alarm, e.owed, e.balances.of(0), e.balances.of(1), e.closed().verdicts)
		}
	}
	if len(stages) != 4 {
		t.Errorf("it started only in the stages %v", stages)
	}
}

func TestRaisesTheAlarmAtAFalseConfirmationWheneverItStarted(t *testing.T) {
	w := newWorld(t)
	w.firstEpoch()
	w.claim(chain.StateRoot{1})
	w.confirm()
	for i, at := range w.blocks {
		e := w.executor(at, w.start)
		if err := w.feed(e, w.blocks[i+1:]...); err != nil || !errors.Is(e.alarm, errFalseConfirmed) || e.confirmed.number != 0 {
			t.Errorf("from block %d: the alarm is %v, and the error %v", at.Height, e.alarm, err)
		}
	}
}

func TestFindsThatAGuestHasMadeMoney(t *testing.T) {
	w := newWorldOf(t, guesttest.Minting())
	e := w.executor(w.block(alice), w.start)
	if e.shortfall() != nil {
		t.Fatal(e.shortfall())
	}
	b := w.block(alice, chain.Deposit{To: bob, Amount: 30})
	w.must(w.feed(e, b))
	for _, e := range []*executor{e, w.executor(b, w.start)} {
		if e.uncovered() != 70 || !errors.Is(e.shortfall(), errUncovered) {
			t.Errorf("it finds %d uncovered: %v", e.uncovered(), e.shortfall())
		}
	}
}

func TestDoubtsAGameOnceALieCouldWin(t *testing.T) {
	const closedAt, stall = 100, 8
	closed := epoch{number: 1, end: new(machine.State)}
	truth := func(total uint64) *api.Claim { return &api.Claim{End: closed.end.Root().String(), Total: total} }
	lie := func(total uint64) *api.Claim { return &api.Claim{End: chain.StateRoot{1}.String(), Total: total} }
	refuted := truth(stall + 1)
	refuted.Refuted = true
	for name, c := range map[string]struct {
		asOf, now uint64
		claims    []*api.Claim
		want      error
		leads     bool
	}{
		"the truth alone, for long":        {120, 121, []*api.Claim{truth(19)}, nil, true},
		"a lie within the budgets":         {120, 120, []*api.Claim{lie(stall), truth(3)}, nil, false},
		"a lie beyond them":                {120, 120, []*api.Claim{lie(stall + 1), truth(19)}, errLieAhead, true},
		"a lie that may be by now":         {120, 121, []*api.Claim{lie(stall), truth(19)}, errClaimsUnknown, true},
		"two that end in the true state":   {120, 120, []*api.Claim{truth(stall + 1), truth(19)}, errLieAhead, true},
		"a refuted one that does":          {120, 120, []*api.Claim{refuted}, errLieAhead, false},
		"no claim, in time":                {108, 108, nil, nil, true},
		"no claim, too late":               {109, 109, nil, errUnclaimed, true},
		"lies that only rival each other":  {109, 109, []*api.Claim{lie(0), lie(0)}, errUnclaimed, false},
		"no answer since the close":        {0, 108, nil, nil, true},
		"no answer since the close, later": {0, 109, nil, errClaimsUnknown, true},
		"no answer for long":               {110, 119, []*api.Claim{truth(9)}, errClaimsUnknown, true},
	} {
		got := claims{epoch: 1, closedAt: closedAt, asOf: closedAt}
		if c.asOf > 0 {
			got.asOf, got.tally = c.asOf, api.NewTally(c.claims, closed.end.Root().String())
		}
		if err := got.doubt(c.now, stall); !errors.Is(err, c.want) || got.truthLeads() != c.leads {
			t.Errorf("with %s it has %+v, and its doubt is %v", name, got, err)
		}
	}
}

func TestOneThatStartsBetweenTwoPagesRaisesNoFalseAlarm(t *testing.T) {
	w := newWorld(t)
	first := w.block(alice, chain.Deposit{To: alice, Amount: 1})
	w.block(alice, slices.Concat([]chain.Move{selling(1)}, slices.Repeat([]chain.Move{selling(500)}, abi.PageRecords))...)
	e := w.executor(first, w.start)
	w.must(w.feed(e, w.blocks[1:]...))
	w.claim(e.closed().end.Root())
	w.confirm()
	page, path := e.closed().end.Page(0)
	b := w.block(alice, chain.PayPage{Epoch: 1, Page: &page, Path: path})
	if late := w.executor(b, w.start); b.Outcome.Standing.Stage != chain.Paying || late.shortfall() != nil {
		t.Errorf("while %s it says %v", b.Outcome.Standing.Stage, late.shortfall())
	}
}

func TestGivesNoVerdictThatAStoppedGuestLeftFromAnOlderEpoch(t *testing.T) {
	w := newWorldOf(t, machine.BuildELF(0x10000, machine.ELFSegment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: make([]byte, 4)}))
	old := w.start.Clone()
	old.Write(abi.Verdicts, []byte{abi.Accepted})
	if e := w.executor(w.block(alice, selling(1)), old); !e.open.stopped || !bytes.Equal(e.open.verdicts, []byte{rawguest.StoppedFirst}) {
		t.Errorf("stopped is %t, and the verdicts are %v", e.open.stopped, e.open.verdicts)
	}
}

// started gives a session what start would, once it has its executor.
func started(s *session) *session {
	s.ends, s.executor.onConfirmed = newEnds(), s.keepConfirmed
	s.keepConfirmed(s.executor.confirmed)
	return s
}
