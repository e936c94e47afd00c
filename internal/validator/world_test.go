package validator_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// Accounts 0 and 1 are honest validators, the next four lie, and the rest are users.
const (
	firstLiar = 2
	firstUser = 6
	accounts  = 16
	funds     = 1_000_000

	bits        = 17
	withdrawals = 130 // This many in an epoch make two pages.
)

func TestMain(m *testing.M) {
	partclient.Pack(parts.ID{Kind: parts.OfMemory}, []byte{1}) // It makes a channel at its first use, which no test's false clock may own.
	os.Exit(m.Run())
}

// world is a small chain whose blocks the test makes, and its true history, worked out
// apart from the validator. Its clock is false, and computing takes no time by it.
type world struct {
	*testing.T
	*sparring.Ledger
	genesis *genesis.Genesis
	secrets []ed25519.PrivateKey
	timing  seatwire.Timing
	over    chan struct{} // It is closed when the test ends, and what hangs for ever then returns.

	messages []chain.Hash   // These are the open epoch's.
	state    *machine.State // It comes after the last closed epoch.
	closed   chain.Close
	truth    *history.History
	spans    map[uint64]chain.Span // These are the true ones, by epoch.
	liars    []*sparring.Liar

	mu     sync.Mutex
	before func(sparring.Step) // It may be nil.
	wants  []parts.ID          // A validator has asked for these since it was last started.
}

// play runs a test in a new world.
func play(t *testing.T, test func(*world), changes ...func(*chain.Constants)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newWorld(t, changes...)) })
}

func newWorld(t *testing.T, changes ...func(*chain.Constants)) *world {
	return newWorldOf(t, guest.ELF(), changes...)
}

func newWorldOf(t *testing.T, program []byte, changes ...func(*chain.Constants)) *world {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = bits, 3
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 24, 5, 5
	for _, change := range changes {
		change(&c)
	}
	w := &world{T: t, genesis: &genesis.Genesis{Constants: c, Authority: chain.KeyOf(council), Guest: program}, spans: map[uint64]chain.Span{}, timing: seatwire.TimingOf(time.Duration(c.BlockTime)), over: make(chan struct{})}
	t.Cleanup(func() {
		close(w.over)
		time.Sleep(time.Minute) // Whatever was left behind now ends.
	})
	g := w.genesis
	for i := range chain.Account(accounts) {
		w.secrets = append(w.secrets, ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(i))))
		g.Accounts = append(g.Accounts, genesis.Account{Key: w.key(i), Ledger: funds, Kestrel: funds})
		if i < firstLiar {
			g.Seats = append(g.Seats, genesis.Seat{Account: i, Stake: c.Bond})
		} else if i < firstUser {
			g.Seats = append(g.Seats, genesis.Seat{Account: i, Stake: 100 * c.Bond})
		}
	}
	var err error
	w.state, g.Program, err = machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	w.must(err)
	g.Start = w.state.Root()
	w.must(g.Finalize())
	w.Ledger, err = sparring.New(g)
	w.must(err)
	w.Supply(w.state)
	w.Before = w.step
	return w
}

func (w *world) step(s sparring.Step) {
	w.mu.Lock()
	if want, ok := s.Message.(seatwire.Want); ok {
		w.wants = append(w.wants, parts.ID(want))
	}
	before := w.before
	w.mu.Unlock()
	if before != nil {
		before(s)
	}
}

// intercept has a function called before each step on a connection.
func (w *world) intercept(before func(sparring.Step)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.before = before
}

// wanted lists the parts of some kinds that have been asked for since the last start.
func (w *world) wanted(kinds ...parts.Kind) []parts.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.wants), func(id parts.ID) bool { return !slices.Contains(kinds, id.Kind) })
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) key(a chain.Account) chain.Key { return chain.KeyOf(w.secrets[a]) }

// options are those of validator 0, on an empty disk.
func (w *world) options() (_ validator.Options, dataDir string) {
	dataDir = w.TempDir()
	return validator.Options{
		Seat: w.Seat(w.secrets[0]), Disk: cache.Dir(dataDir), Cores: 2,
		Log: slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}, dataDir
}

func (w *world) start(o validator.Options) *sparring.Player {
	w.mu.Lock()
	w.wants = nil
	w.mu.Unlock()
	p := sparring.Start(w.Context(), o)
	w.Cleanup(func() { _ = p.Stop() }) // A test that cares has asked already.
	return p
}

// startAfresh starts validator 0 on an empty disk.
func (w *world) startAfresh() *sparring.Player {
	o, _ := w.options()
	return w.start(o)
}

func (w *world) offer(from chain.Account, move chain.Move) {
	w.Helper()
	if reason := w.Offer(w.key(from), move); reason != chain.OK {
		w.Fatalf("%s: %v", move.Kind(), reason)
	}
}

// block plays one block time. The seats are asked early in it, and the liars move at its end.
func (w *world) block() *chain.Block {
	w.Helper()
	began := time.Now()
	time.Sleep(w.timing.Sweep)
	round, cancel := context.WithTimeout(w.Context(), w.timing.Block*3/4)
	defer cancel()
	_, err := w.Ask(round)
	w.must(err)
	time.Sleep(w.timing.Block - time.Since(began))
	w.Play(w.liars)
	b, err := w.Commit()
	w.must(err)
	for _, m := range b.Outcome.Messages {
		w.messages = append(w.messages, m.Chunk())
	}
	if b.Outcome.Closed != nil {
		w.execute(*b.Outcome.Closed)
	}
	synctest.Wait()
	return b
}

func (w *world) execute(c chain.Close) {
	var t terms.Epoch
	var err error
	w.Look(func(l *ledger.Ledger) {
		t, err = terms.NewCache(w.genesis.Terms(), func(_ context.Context, id parts.ID) ([]byte, error) {
			data, _ := l.Preimage(id.Hash)
			return data, nil
		}).Of(w.Context(), l.EnactmentOf(c.Epoch), c.Epoch)
	})
	w.must(err)
	h, err := history.New(w.state, t.Program, history.Options{Image: t.Install, Streamed: t.Constants.Streamed(), Bits: t.Constants.TraceBits, Cores: 1})
	w.must(err)
	defer h.Close()
	h.Append(w.messages)
	h.CloseInbox()
	w.must(h.Wait(w.Context()))
	w.closed, w.truth, w.state, w.messages, w.spans[c.Epoch] = c, h, h.End(), nil, h.Span(0, t.Constants.TraceBits)
}

// until plays blocks until the ledger is at a stage.
func (w *world) until(stage chain.Stage) {
	w.Helper()
	for blocks := 0; w.Standing().Stage != stage; blocks++ {
		if blocks == 1000 {
			w.Fatalf("the ledger is still %s, and not %s", w.Standing().Stage, stage)
		}
		w.block()
	}
}

// traffic offers an epoch's messages. The first user withdraws a cent at a time.
func (w *world) traffic() {
	for range withdrawals {
		w.offer(firstUser, chain.Withdraw{To: w.key(firstUser), Amount: 1})
	}
	w.offer(firstUser+1, chain.Call{Allowance: 10_000, Seed: w.closed.Epoch})
}

// closeEpoch fills the open epoch and closes it. The one before must be confirmed.
func (w *world) closeEpoch() {
	w.Helper()
	w.traffic()
	w.until(chain.Disputing)
}

// lie adds a liar for each position.
func (w *world) lie(positions ...uint64) {
	for i, at := range positions {
		key := w.key(chain.Account(firstLiar + i%(firstUser-firstLiar)))
		w.liars = append(w.liars, sparring.NewLiar(key, w.genesis.Constants, w.closed, w.truth, at))
	}
}

// lieEverywhere lies at the first step, a seal, mid-way, after the halt and in the end state.
func (w *world) lieEverywhere() {
	w.lie(0, 63, w.truth.HaltLeaf()/2, w.truth.HaltLeaf()+100, 1<<bits-1)
}

// decide plays until a claim is confirmed.
func (w *world) decide() chain.Confirmation {
	w.Helper()
	for range 1000 {
		if c := w.block().Outcome.Confirmed; c != nil {
			w.liars = nil
			return *c
		}
	}
	w.Fatal("no claim was confirmed")
	return chain.Confirmation{}
}

func (w *world) confirmTruth() {
	w.Helper()
	span := w.truth.Span(0, bits)
	if c := w.decide(); c.Span != span {
		w.Fatalf("%s was confirmed, but %s is true", c.Span, span)
	}
}

// win plays until the true claim is confirmed, and all is paid in the next block.
func (w *world) win() {
	w.Helper()
	w.confirmTruth()
	if paid := len(w.block().Outcome.Payouts); paid != withdrawals {
		w.Fatalf("the block after the confirmation paid %d withdrawals, want %d", paid, withdrawals)
	}
}

// claimAsAStranger has another seat claim the truth.
func (w *world) claimAsAStranger() {
	w.offer(firstLiar, strategy.Claim(w.genesis.Constants, w.closed.Epoch, w.truth))
}

// payAsAStranger has another seat prove the confirmed epoch's pages.
func (w *world) payAsAStranger() {
	var unpaid []uint32
	w.Look(func(l *ledger.Ledger) { unpaid = l.UnpaidPages(w.closed.Epoch) })
	for _, number := range unpaid {
		page, path := w.state.Page(number)
		w.offer(firstLiar, chain.PayPage{Epoch: w.closed.Epoch, Number: number, Page: &page, Path: path})
	}
}

// passEpochs has another seat see some epochs through, and leaves the last to be recorded by the next block.
func (w *world) passEpochs(epochs int) {
	for range epochs {
		w.closeEpoch()
		w.claimAsAStranger()
		w.confirmTruth()
		w.payAsAStranger()
		w.Supply(w.state)
		w.block()
	}
}

// due lists the true nodes that wait for a move.
func (w *world) due() (nodes []chain.Node) {
	w.Look(func(l *ledger.Ledger) {
		for _, d := range strategy.Due(l.Game(), w.truth.Span(0, bits)) {
			nodes = append(nodes, d.Node)
		}
	})
	return nodes
}

// blockAnswersAll plays a block, which must answer every node that is due.
func (w *world) blockAnswersAll() {
	w.Helper()
	due, b := w.due(), w.block()
	if len(due) == 0 {
		w.Fatal("no node is due")
	}
	for _, n := range due {
		if !slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Sender == w.key(0) && chain.NameOf(e.Move).Node == n }) {
			w.Fatalf("block %d does not answer %+v", b.Height, n)
		}
	}
}

// blockHoldsTheClaim plays a block, which must hold the true claim from validator 0.
func (w *world) blockHoldsTheClaim() {
	w.Helper()
	name, b := chain.NameOf(chain.Claim{Epoch: w.closed.Epoch, Span: w.truth.Span(0, bits)}), w.block()
	if !slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Sender == w.key(0) && chain.NameOf(e.Move) == name }) {
		w.Fatalf("block %d holds %v, and not the true claim", b.Height, b.Entries)
	}
}
