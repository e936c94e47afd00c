package check

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The people on the stage, by their accounts.
const (
	alice = iota
	bob
	honest
	liar
	lateLiar
	people
)

const (
	bits   = 12
	levels = 4 // so the claim publishes height 8, and two splits the heights 4 and 0
	window = 20
	bond   = 1000
)

func secret(who int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(who)))
}

var keys = func() (keys [30]chain.Key) {
	for who := range keys {
		keys[who] = chain.KeyOf(secret(who))
	}
	return keys
}()

func key(who int) chain.Key { return keys[who] }

// at is the time of a block.
func at(height uint64) time.Time { return time.Unix(1_700_000_000+2*int64(height), 0) }

// stage writes records block by block. The model makes the outcomes, so a test
// that wants to pin one down says what it expects in numbers of its own.
type stage struct {
	*record.Record
	t     *testing.T
	start *machine.State
	model *model
	users *record.Client
	salt  uint64
	idle  bool // The leader makes no ticks.
}

func newStage(t *testing.T) *stage {
	t.Helper()
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.BlockMoves, c.LaneMoves, c.Seats, c.ClaimQuota = bits, 3, 12, 4, 3, 2
	c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget, c.Bond = window, 1, 2, 2, bond
	c.SplitLevels, c.UnbondBlocks = levels, 1
	g := &genesis.Genesis{Constants: c, Guest: guest.ELF(), Seats: []genesis.Seat{
		{Account: honest, Stake: bond}, {Account: liar, Stake: bond + 5}, {Account: lateLiar, Stake: 3 * bond},
	}}
	for who := range people {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(who), Ledger: 5000, Kestrel: 100})
	}
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	must(t, err)
	g.Program, g.Start = program, start.Root()
	must(t, g.Finalize())
	s := &stage{t: t, start: start, model: newModel(g, nil), users: &record.Client{Name: record.Users}}
	s.Record = &record.Record{
		Genesis: g, Clients: []*record.Client{s.users},
		Note: record.Note{Honest: []chain.Key{key(honest)}, Complete: true},
	}
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *stage) height() uint64 { return uint64(len(s.Blocks)) }

func (s *stage) sign(who int, move chain.Move) chain.Envelope {
	s.salt++
	return chain.Envelope{Chain: s.Genesis.ID(), Expiry: s.height() + 500, Salt: s.salt, Moves: []chain.Move{move}}.Sign(secret(who))
}

// block adds a block that holds the envelopes, legal or not, and records each
// as sent and acknowledged unless the honest validator sent it.
func (s *stage) block(envelopes ...chain.Envelope) *chain.Block {
	b := &chain.Block{Header: chain.Header{Height: s.height() + 1}}
	b.Time = at(b.Height).UnixMilli()
	for _, e := range envelopes {
		b.Entries = append(b.Entries, e.Entries()...)
		if e.Sender != key(honest) {
			s.submit(e, chain.Receipt{Height: b.Height})
		}
	}
	b.Tick = !s.idle && !laneOf(b).fills(s.Genesis.Constants)
	b.Outcome = s.model.step(b.Entries, b.Tick, func(chain.Entry, *breach) {})
	s.Blocks = append(s.Blocks, b)
	return b
}

// submit records an envelope as sent before the next block and answered after it.
func (s *stage) submit(e chain.Envelope, r chain.Receipt) {
	r.ID = e.Entries()[0].ID(e.Chain)
	if r.Saved() && !e.Reference.IsZero() {
		r.Salt = e.Salt
	}
	s.users.Submissions = append(s.users.Submissions, record.Submission{
		Envelope: e.Encode(), Sent: at(s.height() + 1).Add(-time.Second), Answered: at(s.height() + 1).Add(time.Millisecond),
		Replica: "r1", Attempts: 1, Receipts: []chain.Receipt{r},
	})
}

func (s *stage) idleUntil(height uint64) {
	for s.height() < height {
		s.block()
	}
}

func (s *stage) idleUntilConfirmed() {
	for s.block().Outcome.Confirmed == nil {
	}
}

// link makes the headers fit the blocks, as a ledger that erred would have.
func (s *stage) link() {
	parent := chain.Hash(s.Genesis.ID())
	for _, b := range s.Blocks {
		b.Parent, b.Body, b.Results = parent, chain.BodyDigest(b.Entries), b.Outcome.Digest()
		parent = b.Hash()
	}
}

func (s *stage) judge() *Report {
	s.t.Helper()
	report, err := Record(s.t.Context(), s.Record)
	must(s.t, err)
	return report
}

// execute is the history of the closed epoch 1, after edit has been at its inbox.
func (s *stage) execute(edit func(*chain.Message)) *history.History {
	h, err := history.New(s.start, s.Genesis.Program, history.Options{Bits: bits, Cores: 1})
	must(s.t, err)
	s.t.Cleanup(func() { h.Close() })
	for _, b := range s.Blocks[:3] {
		for _, m := range b.Outcome.Messages {
			edit(&m)
			h.Append([]chain.Hash{m.Chunk()})
		}
	}
	h.CloseInbox()
	must(s.t, h.Wait(s.t.Context()))
	return h
}

// spans is a history, true or not.
type spans func(start uint64, height int) chain.Span

func (span spans) Span(start uint64, height int) chain.Span { return span(start, height) }

// lieAt is a history that differs from h only in the seal of one frame.
func lieAt(h *history.History, frame uint64) spans {
	return lieAtLeaf(h, (frame+1)*trace.FrameLeaves-1, chain.Span{1, 2, 3})
}

func lieAtLeaf(h interface{ Span(uint64, int) chain.Span }, leaf uint64, value chain.Span) spans {
	var span spans
	span = func(start uint64, height int) chain.Span {
		switch {
		case leaf < start || leaf >= start+1<<height:
			return h.Span(start, height)
		case height == 0:
			return value
		}
		joined, _ := trace.Join(start, height, span(start, height-1), span(start+1<<(height-1), height-1))
		return joined
	}
	return span
}

// below lists the spans that lie so many levels under a place.
func (span spans) below(start uint64, height, levels int) (parts []chain.Span) {
	for i := range uint64(1) << levels {
		parts = append(parts, span(start+i<<(height-levels), height-levels))
	}
	return parts
}

func (span spans) claim() chain.Claim { return span.claimOfWidth(levels) }

func (span spans) claimOfWidth(levels int) chain.Claim {
	c := chain.Claim{Epoch: 1, Span: span(0, bits), Spans: span.below(0, bits, levels), End: chain.StateRoot(span(1<<bits-1, 0))}
	for height := range bits - levels {
		c.Path = append(c.Path, span(1<<bits-2<<height, height))
	}
	return c
}

// node is the node of a history that has a height and holds a leaf.
func (s *stage) node(span spans, leaf uint64, height int) chain.Node {
	n := chain.Node{Epoch: 1, Height: bits, Base: s.Genesis.Start.Base(), Span: span(0, bits)}
	for n.Height > height {
		halves := span.below(n.Start, n.Height, 1)
		left, right := chain.Bisection{Node: n, Left: halves[0], Right: halves[1]}.Children()
		n = left
		if leaf >= right.Start {
			n = right
		}
	}
	return n
}

// path is the splits from the claim down to a leaf, and that leaf's node.
func (s *stage) path(span spans, leaf uint64) (moves []chain.Split, last chain.Node) {
	for height := bits - levels; height > 0; height -= levels {
		n := s.node(span, leaf, height)
		moves = append(moves, chain.Split{Node: n, Spans: span.below(n.Start, height, levels)})
	}
	return moves, s.node(span, leaf, 0)
}

func payPage(h *history.History) chain.PayPage {
	page, path := h.End().Page(0)
	return chain.PayPage{Epoch: 1, Page: &page, Path: path}
}

// fill plays blocks 1 to 3, in which epoch 1 gets three withdrawals and
// closes. Alice's second is an overdraft, and Bob's is covered only by her
// transfer. It returns the true history.
func (s *stage) fill() *history.History {
	s.block(
		s.sign(alice, chain.Withdraw{To: key(alice), Amount: 60}),
		s.sign(alice, chain.Withdraw{To: key(bob), Amount: 41}),
	)
	s.block(
		s.sign(alice, chain.Deposit{To: key(alice), Amount: 10}),
		s.sign(alice, chain.Transfer{To: key(bob), Amount: 50}),
		s.sign(bob, chain.Withdraw{To: key(bob), Amount: 150}),
		s.sign(bob, chain.Call{Allowance: 1000, Seed: 7}),
	)
	s.block()
	return s.execute(func(*chain.Message) {})
}

// dispute plays on to block 10: the liar claims in block 4 and the honest
// validator in block 7, they split together, and the true leaf is proved.
func (s *stage) dispute(truth *history.History) {
	last := s.narrow(truth)
	s.block(s.sign(honest, chain.Prove{Node: last, Witness: truth.Witness(last.Start)}))
}

// narrow is dispute without the proof. It returns the true leaf that is disputed.
func (s *stage) narrow(truth *history.History) chain.Node {
	const leaf = trace.FrameLeaves - 1
	lie := lieAt(truth, 0)
	s.block(s.sign(liar, lie.claim()))
	s.Note.Faulted = []uint64{4}
	s.idleUntil(6)
	s.block(s.sign(honest, spans(truth.Span).claim()))
	ours, last := s.path(truth.Span, leaf)
	theirs, _ := s.path(lie, leaf)
	for i := range ours {
		s.block(s.sign(honest, ours[i]), s.sign(liar, theirs[i]))
	}
	return last
}

// play is a whole epoch, from its first request to its payout.
func (s *stage) play() *history.History {
	truth := s.fill()
	s.dispute(truth)
	s.idleUntilConfirmed()
	s.block(s.sign(honest, payPage(truth)))
	s.Note.Epochs = 1
	return truth
}
