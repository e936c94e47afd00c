package explorer

import (
	"encoding/binary"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const testBits = 10

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

// table is a mirror of a game about a program that sets a0 to 42, adds 1 and halts.
type table struct {
	*testing.T
	*mirror
	truth  *judgetest.Epoch
	played *game.Game // the ledger's game, which holds the published spans
}

func newTable(t *testing.T) table {
	code, _ := binary.Append(nil, binary.LittleEndian, []uint32{0x02a00513, 0x00150513, 0x00100073})
	state, program, err := machine.Load(machine.BuildELF(abi.MemoryStart, machine.ELFSegment{Address: abi.MemoryStart, Bytes: code}))
	must(t, err)
	c := chain.Reference()
	c.TraceBits, c.Window = testBits, 50
	c.SplitLevels = 3 // so the moves are at heights 10, 7, 4, 2 and 0
	m, err := newMirror(
		&api.StatusResponse{Height: 7, Constants: api.NewConstants(c), Program: &api.Program{Entry: program.Entry, DataStart: program.DataStart}},
		&api.Epoch{Number: 1, Closed: 7, Start: state.Root().String(), Inbox: chain.Hash{}.String()})
	must(t, err)
	return table{t, m, judgetest.Run(t, state, program, testBits, nil), game.New(1, state.Root(), testBits, c.Window)}
}

// lie is the true history with one false leaf.
func (t table) lie(at uint64, leaf chain.Span) strategy.History {
	return overlay.Leaf(t.truth, testBits, at, leaf)
}

// round is a block with every move that the players have due, but for the liars' proofs.
func (t table) round(players ...strategy.History) {
	b := &chain.Block{Header: chain.Header{Height: t.height + 1, Tick: true}}
	var due []chain.Entry
	for i, h := range players {
		for _, move := range strategy.Moves(t.constants, t.game, h) {
			if h == t.truth || move.Kind() != chain.KindProve {
				due = append(due, chain.Entry{Sender: chain.Key{byte(i)}, Move: move})
			}
		}
	}
	for _, e := range due {
		if t.played.Play(e.Move) == chain.OK { // two players may owe the same move
			b.Entries = append(b.Entries, e)
		}
	}
	b.Outcome.Game = t.played.EndBlock(true)
	must(t.T, t.follow(b))
}

func (t table) says(want string) {
	t.Helper()
	if g := t.describe(); !strings.Contains(g.Headline+" "+g.Story, want) {
		t.Fatalf("the game says %q and %q, not %q", g.Headline, g.Story, want)
	}
}

func (t table) fates() (fates []Fate) {
	for _, c := range t.describe().Claims {
		fates = append(fates, c.Fate)
	}
	return fates
}

func TestALieIsNarrowedDownAndProved(test *testing.T) {
	t := newTable(test)
	step1 := t.lie(1, trace.Effect{PC: abi.MemoryStart + 8, Word: 10, Value: 0x99}.Leaf())
	seal := t.lie(639, chain.Span{0xba, 0xd0})
	t.says("waits for a claim")
	t.round(step1)
	t.says("nobody disputes it. Unless a rival comes, it is confirmed in 50 more ticks")
	t.round(step1)
	t.round(step1, t.truth, seal)
	t.round(step1, t.truth, seal)
	t.says("3 claims disagree")
	equal(test, "fates before any proof", t.fates(), []Fate{Standing, Standing, Standing})
	equal(test, "the heights of moves", t.describe().MoveHeights, []int{10, 7, 4, 2, 0})
	equal(test, "rifts after the claims and one split", t.describe().Rifts, []Rift{{0, 4, false}, {624, 4, false}})

	for range testBits {
		t.round(step1, t.truth, seal)
	}
	t.says("refuted all but claim 2")
	equal(test, "rifts", t.describe().Rifts, []Rift{{1, 0, true}, {639, 0, true}})
	equal(test, "the step", t.step(1), &step{
		At: 1, Instruction: "addi a0, a0, 1", PC: "0x1004", Did: "a0 = 0x2b, pc = 0x1008", Said: []string{"a0 = 0x99, pc = 0x1008"},
	})
	equal(test, "the seal", t.step(639), &step{At: 639, Did: "root = " + t.truth.Span(639, 0).String(), Said: []string{"root = " + seal.Span(639, 0).String()}})

	// The later lie shares a first half with the truth for each 1 in its position,
	// which is 1001111111 in binary. The earlier lie shares only leaf 0.
	equal(test, "merges", t.describe().Merges, 8+1)
	// Each lie and the truth beside it are split three times. The three roots are
	// bisected, and then a true node and a false one for each lie at nine heights.
	if text := draw(t.describe(), nil); !strings.Contains(text, "after 39 bisections by the ledger") || !strings.Contains(text, "3 claims, 12 splits, 2 proofs") {
		t.Fatalf("the moves are miscounted:\n%s", text)
	}
	top := t.closeup(639, testBits)
	equal(test, "the claims", top.Rivals, []rival{{"bisected", []int{0, 0}}, {"refuted", []int{0, 1}}, {"refuted", []int{1, 2}}})
	equal(test, "sharers of each first half", []int{top.Halves[0][0].Shared, top.Halves[0][1].Shared}, []int{1, 0})
}

func TestALiarWhoWalksAwayLosesWithoutBeingCalledRefuted(test *testing.T) {
	t := newTable(test)
	t.round(t.lie(1, trace.Effect{PC: 4}.Leaf()))
	t.round()
	t.round()
	for !t.describe().Decided {
		t.round(t.truth)
	}
	t.says("Claim 2 beat 1 rival in")
	t.says("$100,000.00 in bonds was burnt. No rival gained more than 3 of the 50 ticks")
	equal(test, "fates", t.fates(), []Fate{Confirmed, Lost})
	equal(test, "rifts", t.describe().Rifts, []Rift{{0, 7, false}})
	if text := draw(t.describe(), nil); !strings.Contains(text, "|"+strings.Repeat("-", 4)+"?"+strings.Repeat("-", 59)+"|") {
		t.Fatalf("the lie is not drawn in the middle of the first eighth:\n%s", text)
	}
}

func TestAGameThatNobodyClaimsDoesNotGrow(test *testing.T) {
	t := newTable(test)
	for range 3 * maxBlocks {
		t.round()
	}
	equal(test, "blocks kept", len(t.describe().Blocks), maxBlocks)
}

// Epoch 2 closes while epoch 1 has two claims, and gets a game on each.
func TestAGameOnAPendingEpochIsFollowedToItsAgreement(test *testing.T) { // bug 1120
	t := newTable(test)
	start, honest, liar := t.start, chain.Key{1}, chain.Key{2}
	t.epoch, t.start = 2, chain.StateRoot{}
	t.follows(&api.Epoch{Closed: 6})
	block := func(outcome chain.Outcome, entries ...chain.Entry) {
		must(test, t.follow(&chain.Block{Header: chain.Header{Height: t.height + 1, Tick: true}, Entries: entries, Outcome: outcome}))
	}
	parent := chain.Confirmation{Epoch: 1, Span: chain.Span{1}, End: start, Claimant: honest}
	block(chain.Outcome{Game: chain.GameChanges{Claims: []chain.Span{{2}, {1}}}},
		chain.Entry{Sender: liar, Move: chain.Claim{Epoch: 1, Span: chain.Span{2}, End: start}},
		chain.Entry{Sender: honest, Move: chain.Claim{Epoch: 1, Span: parent.Span, End: start}})

	play := func(g *game.Game, sender chain.Key, h strategy.History) (chain.Entry, chain.LaterGame) {
		move := strategy.Moves(t.constants, g, h)[0]
		equal(test, "the move", g.Play(move), chain.OK)
		return chain.Entry{Sender: sender, Move: move}, chain.LaterGame{ID: g.Epoch(), GameChanges: g.EndBlock(true)}
	}
	lie := t.lie(1, trace.Effect{PC: 4}.Leaf())
	onFalse, onTrue := game.New(chain.GameID(2, 0), start, testBits, 50), game.New(chain.GameID(2, 1), start, testBits, 50)
	first, itsChanges := play(onFalse, liar, lie)
	second, otherChanges := play(onTrue, honest, t.truth)
	block(chain.Outcome{LaterGames: []chain.LaterGame{itsChanges, otherChanges}}, first, second)
	t.says("builds on a claim about epoch 1")

	block(chain.Outcome{Confirmed: &parent})
	equal(test, "the claimant on the confirmed parent", t.describe().Claims[0].Claimant, honest)
	rival, changes := play(onTrue, liar, lie)
	block(chain.Outcome{Game: changes.GameChanges}, rival)
	t.says("Epoch 2 is disputed")

	block(chain.Outcome{Confirmed: &chain.Confirmation{Epoch: 2, Span: second.Move.(chain.Claim).Span, Claimant: honest}})
	t.says("Epoch 2 is confirmed. Every seat that was awake signed the result. Claim 1 beat 1 rival in 4 blocks")
	equal(test, "fates", t.fates(), []Fate{Confirmed, Lost})
	equal(test, "decided", t.describe().Decided, true)
}

func TestAGameOnASettledEpochGoesOnUntilItIsSettledToo(test *testing.T) {
	t := newTable(test)
	start, honest := t.start, chain.Key{1}
	t.epoch, t.start = 2, chain.StateRoot{}
	t.follows(&api.Epoch{Closed: 6})
	block := func(outcome chain.Outcome, entries ...chain.Entry) {
		must(test, t.follow(&chain.Block{Header: chain.Header{Height: t.height + 1, Tick: true}, Entries: entries, Outcome: outcome}))
	}
	block(chain.Outcome{Game: chain.GameChanges{Claims: []chain.Span{{1}}}}, chain.Entry{Sender: honest, Move: chain.Claim{Epoch: 1, Span: chain.Span{1}, End: start}})
	g := game.New(chain.GameID(2, 0), start, testBits, 50)
	claim := strategy.Moves(t.constants, g, t.truth)[0]
	equal(test, "the move", g.Play(claim), chain.OK)
	block(chain.Outcome{LaterGames: []chain.LaterGame{{ID: g.Epoch(), GameChanges: g.EndBlock(true)}}}, chain.Entry{Sender: honest, Move: claim})
	block(chain.Outcome{Confirmed: &chain.Confirmation{Epoch: 1, End: start}})
	t.says("Epoch 2 has one claim")
	block(chain.Outcome{Confirmed: &chain.Confirmation{Epoch: 2}})
	t.says("Epoch 2 is confirmed. Every seat that is waited for voted for its result")
	equal(test, "decided", t.describe().Decided, true)
}

func TestAnEpochThatItsOwnBlockSettledNeedsNoReplay(t *testing.T) {
	root := chain.Hash{1}.String()
	m, err := newMirror(&api.StatusResponse{Height: 9, Constants: api.NewConstants(chain.Reference())}, &api.Epoch{Number: 2, Closed: 6, Confirmed: 6, Start: root, Inbox: root, End: root})
	must(t, err)
	equal(t, "settled", m.settled() && m.decided(), true)
}
