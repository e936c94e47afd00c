package terms_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

var (
	honest, liar, user = chain.Key{'h'}, chain.Key{'l'}, chain.Key{'u'}
	authority          = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// world is a ledger with the real judge and real guests. It is read back from its snapshot after every block.
type world struct {
	*testing.T
	*ledger.Ledger
	cache   *terms.Cache
	inboxes map[uint64][]chain.Hash
}

func newWorld(t *testing.T) (*world, *machine.State) {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.UnbondBlocks, c.Bond = 14, 4, 3, 100
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 12, 0, 0
	g := &genesis.Genesis{
		Constants: c, Guest: guest.ELF(), Authority: chain.KeyOf(authority),
		Accounts: []genesis.Account{{Key: honest}, {Key: liar}, {Key: user, Ledger: 100, Kestrel: 5000}},
		Seats:    []genesis.Seat{{Account: 0, Stake: 100}, {Account: 1, Stake: 1000}},
	}
	w := &world{T: t, inboxes: map[uint64][]chain.Hash{}}
	start, program, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	w.check(err)
	g.Program, g.Start = program, start.Root()
	w.check(g.Finalize())
	w.Ledger, err = ledger.New(g, judge.Check)
	w.check(err)
	w.cache = terms.NewCache(g.Terms(), func(_ context.Context, id parts.ID) ([]byte, error) {
		data, _ := w.Preimage(id.Hash)
		return data, nil
	})
	return w, start
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) block(entries ...chain.Entry) *chain.Block {
	d := w.Draft(0)
	d.Record(w.TargetEpoch())
	for _, e := range entries {
		e.Expiry = w.Height() + 1
		_ = d.Try(e) // Both sides may make the same move.
	}
	b, err := chain.DecodeBlock(d.BuildAndUndo().Encode())
	w.check(err)
	w.check(errors.Join(b.Verify(), w.Apply(b), w.Restore(w.Snapshot())))
	for _, m := range b.Outcome.Messages {
		w.inboxes[b.Outcome.Epoch] = append(w.inboxes[b.Outcome.Epoch], m.Chunk())
	}
	return b
}

func (w *world) send(m chain.Move) {
	w.Helper()
	if len(w.block(chain.Entry{Sender: user, Move: m}).Entries) != 1 {
		w.Fatalf("a %s was refused", m.Kind())
	}
}

// announce publishes a guest, with so many more pieces at the top of its memory, and waits out the notice.
func (w *world) announce(file []byte, padding int) {
	next := *w.Terms()
	pieces, err := image.Install(&next, file)
	w.check(err)
	for i := range padding {
		p := trace.Piece{Address: abi.Balances - uint64(padding-i)*chain.PieceSize, Data: slices.Repeat([]byte{byte(i + 1)}, chain.PieceSize)}
		pieces, next.Image = append(pieces, p), append(next.Image, chain.PieceAt{Address: p.Address, Hash: sha256.Sum256(p.Data)})
	}
	next.Follows, next.Guest = w.Amended().InForce, chain.GuestHash(next.Program, next.Image)
	m := chain.Amend{Serial: w.Amended().Serial + 1, Terms: next.Encode()}
	m.Approvals = []chain.Approval{{Key: chain.KeyOf(authority), Signature: chain.Signature(ed25519.Sign(authority, m.ToSign(w.ID())))}}
	w.send(m)
	for _, p := range pieces {
		w.send(chain.Piece{Data: p.Data})
	}
	for w.Amended().NoticeLeft > 0 {
		w.block()
	}
}

// close sends the honest seat a cent, and closes the epoch.
func (w *world) close() {
	w.send(chain.Transfer{To: honest, Amount: 1})
	for w.Game() == nil {
		w.block()
	}
}

// execute runs the pending epoch by the terms of any epoch.
func (w *world) execute(start *machine.State, as uint64) *history.History {
	t, err := w.cache.Of(w.Context(), w.Amended().InForce, as)
	w.check(err)
	h, err := history.New(start, t.Program, history.Options{Bits: t.Constants.TraceBits, Image: t.Install})
	w.check(err)
	w.Cleanup(h.Close)
	inbox := w.inboxes[w.Game().Epoch()]
	h.Append(inbox)
	h.CloseInbox()
	w.check(h.Wait(w.Context()))
	end, _, err := machine.Epoch{Start: start, Program: t.Program, Image: t.Install, Inbox: inbox, Bits: t.Constants.TraceBits}.Execute(w.Context())
	if w.check(err); end.Root() != h.End().Root() {
		w.Fatal("the epoch ends otherwise without a history")
	}
	return h
}

// play has the liar execute the pending epoch by the terms of another, and move first in every block. It returns the true end.
func (w *world) play(start *machine.State, liarsEpoch uint64) *machine.State {
	epoch, burnt := w.Game().Epoch(), w.Totals().Burnt
	truth, lie := w.execute(start, epoch), w.execute(start, liarsEpoch)
	inputs := w.Disputes()[0].Inputs
	if truth.Inputs() != inputs {
		w.Fatalf("the ledger has the inputs %+v, and the history %+v", inputs, truth.Inputs())
	}
	w.check(truth.Prove(w.Context(), 0, 3*trace.FrameLeaves))
	for i := range trace.OpeningSize {
		witness := truth.Witness(0)
		if witness[i] ^= 1; inputs.Install != (chain.Hash{}) && judge.Check(inputs, 0, truth.Base(0), truth.Span(0, 0), witness) == nil {
			w.Fatalf("the judge takes an opening with another byte %d", i)
		}
	}
	for w.Game() != nil {
		var entries []chain.Entry
		for i, h := range []*history.History{lie, truth} {
			for _, m := range strategy.Moves(w.Played(), w.Game(), h) {
				entries = append(entries, chain.Entry{Sender: []chain.Key{liar, honest}[i], Move: m})
			}
		}
		w.block(entries...)
	}
	if e, _ := w.Epoch(epoch); e.End != truth.End().Root() || e.Claimant != honest || w.Totals().Burnt != burnt+100 {
		w.Fatalf("epoch %d went to %c, and %d was burnt", epoch, e.Claimant[0], w.Totals().Burnt-burnt)
	}
	return truth.End()
}

func TestLiarsLoseWhoInstallAGuestTooSoonOrTooLate(t *testing.T) {
	w, state := newWorld(t)
	w.announce(guesttest.Minting(), chain.MaxPieces-1)
	w.close()
	state = w.play(state, 2)
	w.close()
	state = w.play(state, 1)
	w.announce(guest.ELF(), 0)
	w.close()
	state = w.play(state, 4)
	w.close()
	state = w.play(state, 3)

	// Only in epochs 2 and 3 was a cent credited as a hundred, and not debited.
	var top [1]byte
	if state.Read(abi.Balances-1, top[:]); machine.Balance(state, 0) != 202 || machine.Balance(state, 2) != 4998 || top[0] != 0 {
		t.Fatalf("the balances are %d and %d, and the old image has left %d", machine.Balance(state, 0), machine.Balance(state, 2), top[0])
	}
}

func TestTermsThatAreNotThoseNamedAreRefused(t *testing.T) {
	other := &chain.Terms{Constants: chain.Reference()}
	cache := terms.NewCache(other, func(context.Context, parts.ID) ([]byte, error) { return other.Encode(), nil })
	if _, err := cache.Of(t.Context(), chain.Enactment{Terms: chain.Hash{1}, Since: 2}, 2); !errors.Is(err, parts.ErrFalse) {
		t.Fatalf("it says %v", err)
	}
}

// Bug 1107. A council can announce other terms in every block, and validators and providers fetch each.
func TestTheCacheDoesNotGrowWithEveryAnnouncement(t *testing.T) {
	var announced chain.Terms
	fetches := 0
	cache := terms.NewCache(nil, func(context.Context, parts.ID) ([]byte, error) {
		fetches++
		return announced.Encode(), nil
	})
	const many = 1000
	for i := range uint64(many + 1) {
		announced.Stipend = i % many
		for range 2 {
			if got, err := cache.Named(t.Context(), announced.Hash()); err != nil || got.Stipend != announced.Stipend {
				t.Fatalf("it has %v: %v", got, err)
			}
		}
	}
	if fetches != many+1 {
		t.Errorf("it fetched %d times, so it kept the oldest terms or dropped the newest", fetches)
	}
}

// Bug 1051.
func TestAnImagesPiecesAreCountedBeforeTheyAreFetched(t *testing.T) {
	named, fetches := &chain.Terms{Image: make([]chain.PieceAt, chain.MaxPieces+1)}, 0
	cache := terms.NewCache(nil, func(context.Context, parts.ID) ([]byte, error) {
		fetches++
		return named.Encode(), nil
	})
	if _, err := cache.Of(t.Context(), chain.Enactment{Terms: named.Hash(), Since: 2}, 2); err == nil || fetches != 1 {
		t.Errorf("it fetched %d parts, and says %v", fetches, err)
	}
}
