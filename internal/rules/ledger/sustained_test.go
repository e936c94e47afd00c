package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// traffic plays the default constants block by block. Every message passes the real rules of admission, and every page takes its place in the lane.
type traffic struct {
	*world
	holdout      bool
	uploadBlocks uint64

	mix        []chain.Message
	next       int
	targetedAt uint64
}

// mixOf draws 60% transfers, 25% withdrawals, 10% deposits and 5% calls of 1,000 steps. Amounts are lognormal about $50.
func mixOf(count int) (mix []chain.Message) {
	r := rand.New(rand.NewPCG(1, 1))
	for range count {
		from := chain.Account(r.IntN(3_000_000))
		m := chain.Message{Allowance: abi.BasicAllowance, From: from, To: from, Amount: 1 + uint64(50_00*math.Exp(1.2*r.NormFloat64()))}
		switch share := r.IntN(100); {
		case share < 60:
			m.Kind, m.To = abi.Transfer, chain.Account(r.IntN(3_000_000))
		case share < 85:
			m.Kind = abi.Withdraw
		case share < 95:
			m.Kind, m.Seed = abi.Deposit, 1
		default:
			m.Kind, m.Allowance, m.Amount, m.Seed = abi.Call|1<<abi.KindBits, 1000, 0, r.Uint64()
		}
		mix = append(mix, m)
	}
	return mix
}

func newTraffic(t *testing.T, holdout bool) *traffic {
	c := chain.ReferenceContinuous().WithKernel()
	c.Bond = bond
	return &traffic{world: newWorld(t, c), holdout: holdout, uploadBlocks: 10, mix: mixOf(1 << 16)}
}

// acceptingOutbox is an end state whose pages all accept every record, and pay nothing.
func acceptingOutbox(epoch uint64) (story, chain.PayPage) {
	_, m := outbox(epoch, slices.Repeat([]chain.Record{accepted(0, 0)}, abi.PageRecords)...)
	chunk := merkle.Hash(m.Page[:32])
	span := merkle.Root(slices.Repeat([]merkle.Hash{chunk}, 1<<trace.PageHeight), trace.PageHeight)
	for level := range 15 { // The outbox has 2^15 pages.
		m.Path[level], span = span, merkle.Pair(span, span)
	}
	return story{32, trace.SealWithPage(0, m.Page, &m.Path)}, m
}

// block offers so many messages, and returns how many were admitted.
func (x *traffic) block(offered int) (saved int) {
	d := x.Draft(0)
	if x.TargetEpoch() == x.RecordedEpoch() {
		x.targetedAt = x.Height() + 1
	} else if x.Height() >= x.targetedAt+x.uploadBlocks {
		d.Record(x.TargetEpoch())
		x.targetedAt = x.Height() + 1
	}
	x.payPages(d)
	x.claim(d)
	for range offered {
		if x.next = (x.next + 1) % len(x.mix); d.Admit(x.mix[x.next]) {
			saved++
		}
	}
	x.vote(d)
	d.Keep()
	return saved
}

func (x *traffic) payPages(d *ledger.Draft) {
	for epoch := x.PaidEpoch() + 1; epoch <= x.ConfirmedEpoch(); epoch++ {
		_, m := acceptingOutbox(epoch)
		for _, m.Number = range x.UnpaidPages(epoch) {
			if reason := d.Try(x.entry(honest, m)); reason != chain.OK && reason != chain.Busy {
				x.t.Fatalf("page %d of epoch %d: %v", m.Number, epoch, reason)
			}
		}
	}
}

func (x *traffic) claim(d *ledger.Draft) {
	for _, g := range x.Disputes() {
		if id := g.Game.Epoch(); x.holdout && len(g.Game.Claims()) == 0 {
			end, _ := acceptingOutbox(chain.EpochOf(id))
			_ = d.Try(x.entry(honest, end.claim(id))) // The lane may be full.
		}
	}
}

func (x *traffic) vote(d *ledger.Draft) {
	if epoch := x.ConfirmedEpoch() + 1; !x.holdout && epoch < x.OpenEpoch() {
		end, _ := acceptingOutbox(epoch)
		for _, e := range []chain.Entry{x.tally(x.ballot(epoch, end), honestSeat, liarSeat), settles(epoch, end)} {
			if reason := d.Lead(e.Move); reason != chain.OK {
				x.t.Fatalf("the %s of epoch %d: %v", e.Move.Kind(), epoch, reason)
			}
		}
	}
}

// play offers so many moves a second for some windows. It returns the lowest rate of any minute, and the last window's rate.
func (x *traffic) play(perS, windows int) (worstMinute, lastWindow int) {
	const minute = 30
	var saved []int
	var peak uint64
	for range windows * int(x.Constants().Window) {
		saved, peak = append(saved, x.block(2*perS)), max(peak, x.UnrecordedWeight())
		if kept := len(x.SupersededEpochs()); peak > chain.GuardWeight || kept > chain.MaxKeptStates {
			x.t.Fatalf("block %d leaves %d bits unrecorded, and %d old states", x.Height(), peak, kept)
		}
	}
	rate := func(blocks []int) (sum int) {
		for _, n := range blocks {
			sum += n
		}
		return sum / len(blocks) / 2
	}
	worstMinute = perS
	for i := minute; i <= len(saved); i++ {
		worstMinute = min(worstMinute, rate(saved[i-minute:i]))
	}
	lastWindow = rate(saved[len(saved)-int(x.Constants().Window):])
	x.t.(*testing.T).Logf("of %d a second, the worst minute saved %d and the last window %d; at most %d MiB were unrecorded", perS, worstMinute, lastWindow, peak>>23)
	return worstMinute, lastWindow
}

func TestTheRulesSustainTheMixForHalfAnHour(t *testing.T) {
	needs.Time(t)
	for name, row := range map[string]struct {
		holdout bool
		perS    int
	}{"beside a holdout": {true, 11_500}, "when all vote": {false, 24_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newTraffic(t, row.holdout)
			if worst, _ := x.play(row.perS, 3); worst < row.perS*99/100 {
				t.Errorf("its worst minute saved %d a second", worst)
			}
			if pending := x.OpenEpoch() - 1 - x.ConfirmedEpoch(); row.holdout && pending < 10 {
				t.Errorf("only %d epochs are pending", pending)
			}
		})
	}
}

func TestTooMuchTrafficIsSlowedAndNotStopped(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	if worst, last := newTraffic(t, true).play(24_000, 4); worst < 4000 || last < 11_000 {
		t.Errorf("its worst minute saved %d a second, and its last window %d", worst, last)
	}
}
