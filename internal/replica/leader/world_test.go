package leader

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

const worldSeats, worldUsers = 200, 16

var (
	worldAssets = []chain.Listing{{Symbol: "EUR", Issuer: user(0)}, {Symbol: "XAU", Issuer: user(0)}}
	longestTag  = chain.Tag(strings.Repeat("t", chain.MaxTag))
)

func user(i int) chain.Key { return chain.Key{'u', byte(i % worldUsers)} }

// world is a leader on a chain with votes, the kernel and assets. Its log is one replica that executes each proposal afresh.
// Every epoch ends in the empty state.
type world struct {
	*testing.T
	*Leader
	rules  *ledger.Ledger
	end    machine.State
	sent   uint64
	prompt bool // Every seat votes in time for an appendix.

	longest  int // The log refuses a longer proposal.
	proposed int // the length of the last that it took
	last     *chain.Block
	going    rates.Rates
	waiting  map[uint64]chain.Entry // by salt
	answers  map[uint64]chain.Reason
}

func newWorld(t *testing.T, blockMoves, laneBytes uint64, changes ...func(*chain.Constants)) *world {
	c := chain.Continuous.Base()
	c.BlockMoves, c.LaneBytes = blockMoves, laneBytes
	for _, change := range changes {
		change(&c)
	}
	g := &genesis.Genesis{Constants: chain.Continuous.Fill(c).WithKernel(), Assets: worldAssets, Authority: replicatest.Account(0)}
	g.Program.Contract = abi.KernelContract
	for i := range worldSeats {
		g.Accounts = append(g.Accounts, genesis.Account{Key: replicatest.Account(i)})
		g.Seats = append(g.Seats, genesis.Seat{Account: chain.Account(i), Stake: c.Bond})
	}
	for asset := range chain.AssetNumber(1 + len(worldAssets)) {
		for i := range worldUsers {
			g.Accounts = append(g.Accounts, genesis.Account{Key: user(i), Asset: asset, Ledger: 1 << 40})
		}
	}
	rules, err := ledger.New(g, nil)
	must(t, err)
	w := &world{T: t, rules: rules, longest: consensus.MaxEntry, waiting: map[uint64]chain.Entry{}, answers: map[uint64]chain.Reason{}}
	unread := prometheus.ObserverFunc(func(float64) {})
	w.Leader = New(Config{
		Applied: &applied.Chain{Ledger: rules}, Room: new(room.Guard), Log: slog.New(slog.DiscardHandler),
		HeldByMajority: rules.TargetEpoch, Now: func(context.Context) time.Time { return time.Time{} },
		Metrics: Metrics{
			BuildSeconds: unread, CommitSeconds: unread, AcceptedSeconds: unread, MissedSeconds: unread,
			PoolMoves: prometheus.NewGauge(prometheus.GaugeOpts{}),
		},
	}, 1)
	w.propose = w.take
	w.commit(hearing.Lane{}) // Quotes must name a block.
	return w
}

// take is the log.
func (w *world) take(_ context.Context, term uint64, data []byte) error {
	if len(data) > w.longest {
		return consensus.ErrTooLarge
	}
	w.proposed = len(data)
	w.going, data = rates.Cut(data)
	b, err := chain.DecodeBlock(data)
	must(w.T, err)
	w.last, err = w.rules.Execute(b.Header, b.Entries)
	must(w.T, err)
	w.Applied.Committed.Set(archive.LogPosition{Height: b.Height, Position: consensus.Position{Term: term}})
	return nil
}

// send gives the leader a move with a reference. Its salt is then w.sent.
func (w *world) send(sender int, tip uint64, move chain.Move) {
	w.sent++
	salt := w.sent
	e := chain.Entry{Sender: user(sender), Expiry: w.rules.Height() + 100, Salt: salt, Tip: tip, Move: move}
	binary.LittleEndian.PutUint64(e.Reference[:], salt)
	w.waiting[salt] = e
	w.admit(NewPending(NewSubmission(w.rules.ID(), e), func(d Decision) {
		delete(w.waiting, salt)
		w.answers[salt] = d.Receipts[0].Reason
	}))
}

// commit builds a block as Run does.
func (w *world) commit(lane hearing.Lane) {
	w.Helper()
	lane.Tick, lane.MaySettle = true, true
	w.pool.EndWith(func(d *ledger.Draft) {
		if w.tally(d, lane.Votes) {
			w.Errorf("block %d refuses a tally", w.rules.Height()+1)
		}
		w.settle(d, lane)
	})
	must(w.T, w.commitBlock(w.Context(), time.Time{}, func(d *ledger.Draft) { w.place(d, lane) }, func(b *chain.Block) *chain.Block {
		return w.offer(w.Context(), w, lane, b, time.Now().Add(time.Hour))
	}))
}

// Offer implements offerer.
func (w *world) Offer(_ context.Context, o hearing.Offer) *hearing.Acceptance {
	if !w.prompt {
		return nil
	}
	vote := chain.Vote{First: o.Epoch, Start: o.Start, Epochs: []chain.VotedEpoch{{Inputs: o.Inputs, End: w.end.Root()}}}
	a := &hearing.Acceptance{Vote: vote, Signatures: map[chain.Key]chain.Signature{}, Pages: w.prove(o.Epoch, o.Pages)}
	for i := range worldSeats {
		a.Signatures[replicatest.Account(i)] = vote.Sign(w.rules.ID(), replicatest.Secret(i))
	}
	return a
}

func (w *world) prove(epoch uint64, numbers []uint32) (pages []chain.PayPage) {
	for _, number := range numbers {
		page, path := w.end.Page(number)
		pages = append(pages, chain.PayPage{Epoch: epoch, Number: number, Page: &page, Path: path})
	}
	return pages
}

// votes settles the oldest pending epoch, and has its pages. Each seat gives every later epoch an end of its own.
func (w *world) votes() (lane hearing.Lane) {
	oldest, _ := w.rules.Epoch(w.rules.ConfirmedEpoch() + 1)
	lane.EarlyPages = w.prove(oldest.Number, chain.PagesOf(oldest.Withdrawals, oldest.Deposits))
	for i := range worldSeats {
		vote := chain.Vote{First: oldest.Number, Start: w.rules.ConfirmedState()}
		for epoch, end := oldest.Number, w.end.Root(); epoch < w.rules.OpenEpoch(); epoch, end = epoch+1, (chain.StateRoot{byte(i)}) {
			vote.Epochs = append(vote.Epochs, chain.VotedEpoch{Inputs: w.rules.InputsOf(epoch), End: end})
		}
		signed := chain.Tally{Vote: vote, Signers: []chain.Signer{{Signature: vote.Sign(w.rules.ID(), replicatest.Secret(i))}}}
		lane.Votes = append(lane.Votes, hearing.Entry{Seat: replicatest.Account(i), Playing: replicatest.Account(i), Move: signed})
	}
	return lane
}

// inAsset gives a move an amount of dollars, or of one of the worldAssets, and all the extras that it can have.
func inAsset(asset int, move chain.Move) chain.Move {
	sum := chain.Cents(1000)
	if asset > 0 {
		sum.Asset = worldAssets[asset-1].ID()
	}
	if pay, ok := move.(chain.Pay); ok {
		pay.Tag, pay.MaxAccountFee = longestTag, math.MaxUint32
		return chain.WithSum(pay, sum)
	}
	return chain.Extras{Tag: longestTag, MaxAccountFee: math.MaxUint32}.On(chain.WithSum(move, sum))
}

// sale is the longest move of one slot. Its seller is its provider.
func (w *world) sale(seller, asset int, to chain.Key) chain.Move {
	source, _ := w.rules.Purse(user(seller), chain.AssetNumber(asset))
	q := chain.Quote{
		Provider: user(seller), Seller: source.Index, Price: 1000, Height: w.rules.Height(), Block: w.rules.Head().Hash(), Expiry: math.MaxUint64, Cover: math.MaxUint64,
	}
	return inAsset(asset, chain.Withdraw{To: to, Quotes: []chain.Quote{q, q, q, q}})
}

// mustTake is the log for a leader that must never need a second try.
func (w *world) mustTake(ctx context.Context, term uint64, data []byte) error {
	if len(data) > consensus.MaxEntry {
		w.Fatalf("block %d takes %d bytes, and the log takes %d", w.rules.Height()+1, len(data), consensus.MaxEntry)
	}
	return w.take(ctx, term, data)
}

// stranger is a key that has no account.
func (w *world) stranger() (key chain.Key) {
	key[0], key[31] = 's', 1
	binary.LittleEndian.PutUint64(key[1:], w.sent)
	return key
}

func deployment(pieces int) chain.Deploy {
	return chain.Deploy{Image: string(appfile.Image{Code: make([]byte, pieces*abi.DataSize)}.File()), Room: chain.Room{MaxFee: math.MaxUint32}}
}

// deploy takes a block.
func (w *world) deploy() chain.AppID {
	w.send(0, 0, deployment(1))
	w.commit(hearing.Lane{})
	return w.rules.ApplicationAt(1).ID
}

// rates are what a client would be told now.
func (w *world) rates() *api.RatesResponse {
	return &api.RatesResponse{
		Slot: w.going.Slot, CallUnit: w.going.CallUnit, WithdrawalSlot: w.going.WithdrawalSlot, TransferSlot: w.going.TransferSlot,
		Limit: forecast.Of(w.rules, forecast.Observed{}).Limit(w.rules, w.going, false),
	}
}

func (w *world) saved(salt uint64) bool {
	reason, answered := w.answers[salt]
	return answered && reason == chain.OK
}
