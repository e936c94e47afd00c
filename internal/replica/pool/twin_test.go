package pool_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The chains are small and short of steps, so that every rule of the lane decides some block.
func TestTheUsersLaneAnswersAsAPlainListWould(t *testing.T) {
	for seed := range uint64(800) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := withSlots(2 + random.Uint64N(10))
		c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 13+random.IntN(4), 2+random.Uint64N(5), random.Uint64N(5)
		c.BlockSteps = max(c.ReleasedSteps(1+random.Uint64N(2)), abi.BasicAllowance)
		m := newMarket(t, c, 0)
		twin := &plainLane{ledger: m.ledger, lastTurn: map[chain.Key]uint64{}}
		kinds, tips := 2+random.IntN(5), 1+random.Uint64N(3)
		for range 12 {
			for range random.Uint64N(2 * c.BlockMoves) {
				call := chain.Call{Allowance: uint32(abi.BasicAllowance + random.Uint64N(c.BlockSteps-abi.BasicAllowance+1))}
				move := []chain.Move{exit, pay, chain.Transfer{To: pay.To, Amount: 1}, call, call, exit}[random.IntN(kinds)]
				e := m.entry(random.IntN(1+random.IntN(40)), random.Uint64N(tips)*random.Uint64N(2), move)
				if m.pool.Add(m.ledger, e, fmt.Sprint(e.Salt)) == chain.OK {
					twin.add(e)
				}
			}
			if seed >= 500 && m.ledger.Height() > 0 {
				for range random.Uint64N(c.BlockMoves) {
					seller := 50 + random.IntN(10) // These make no calls, so their quotes hold.
					e := m.entry(seller, random.Uint64N(tips), m.sale(seller))
					m.send(chain.OK, fmt.Sprint(e.Salt), e)
					twin.add(e)
				}
			}
			if want, got := twin.block(), m.block(); !slices.Equal(got, want) {
				t.Fatalf("seed %d: block %d answers %v, want %v", seed, m.ledger.Height(), got, want)
			}
		}
	}
}

// plainLane is the users' lane as one list, which is sorted again for each slot. It knows
// only moves of one unit that their senders can afford, and that do not expire.
type plainLane struct {
	ledger   *ledger.Ledger
	waiting  []*plainMove // in the order of arrival
	turn     uint64
	spare    uint64 // the steps that lower calls may take while one waits for its own
	lastTurn map[chain.Key]uint64
}

type plainMove struct {
	chain.Entry
	queue string
	turn  uint64
}

func (p *plainLane) add(e chain.Entry) {
	if !p.holds(func(m *plainMove) bool { return m.Sender == e.Sender }) {
		delete(p.lastTurn, e.Sender)
	}
	queue := cmp.Or(map[chain.Kind]string{chain.KindCall: "calls", chain.KindTransfer: "transfers", chain.KindWithdraw: "withdrawals"}[e.Move.Kind()], "bids")
	if chain.Quoted(e.Move) {
		queue = "quoted"
	}
	m := &plainMove{e, queue, max(p.turn, p.lastTurn[e.Sender]+1)}
	if p.makeFree(m); m.queue != "free" {
		p.lastTurn[e.Sender] = m.turn
	}
	p.waiting = append(p.waiting, m)
}

func (p *plainLane) holds(is func(*plainMove) bool) bool { return slices.ContainsFunc(p.waiting, is) }

// makeFree moves a withdrawal to the free queue, if it is its sender's free one.
func (p *plainLane) makeFree(m *plainMove) {
	quote, _ := p.ledger.Estimate(m.Entry)
	if quote.Free && !p.holds(func(o *plainMove) bool { return o.Sender == m.Sender && o.queue == "free" }) {
		account, _ := p.ledger.Account(m.Sender)
		if m.queue, m.turn = "free", account.LastFree; !p.holds(func(o *plainMove) bool { return o.Sender == m.Sender && o != m }) {
			delete(p.lastTurn, m.Sender)
		}
	}
}

// inOrder lists the moves of some queues, the first to be served first.
func (p *plainLane) inOrder(queues ...string) []*plainMove {
	moves := slices.DeleteFunc(slices.Clone(p.waiting), func(m *plainMove) bool { return !slices.Contains(queues, m.queue) })
	slices.SortStableFunc(moves, func(a, b *plainMove) int { return cmp.Or(cmp.Compare(b.Tip, a.Tip), cmp.Compare(a.turn, b.turn)) })
	return moves
}

// block returns the salts of the moves that the next block takes or turns away, and leaves the ledger as it was.
func (p *plainLane) block() []string {
	c, paying := p.ledger.Constants(), []string{"quoted", "bids", "withdrawals", "transfers", "calls"}
	if epoch, _ := p.ledger.Epoch(p.ledger.OpenEpoch() - 1); epoch.ClosedAt == p.ledger.Height() {
		for _, m := range p.inOrder("withdrawals") {
			p.makeFree(m)
		}
	}
	b := &plainBlock{plainLane: p, draft: p.ledger.Draft(0), passed: map[*plainMove]bool{}, stopped: map[string]bool{}}
	defer b.draft.BuildAndUndo()
	half := int(c.BlockMoves+1) / 2
	sure, most := min(half, int(c.BlockReserve()/abi.BasicAllowance+1)/2), int(c.BlockMoves)
	if p.holds(func(m *plainMove) bool { return m.Tip > 0 }) {
		most = max(sure, 1, int(c.ReleasedSteps(1)/8/abi.BasicAllowance))
	}
	// A sale goes first if it would have a slot and its steps though every higher bid were taken too.
	messages, _ := p.ledger.Room()
	waitingFree := len(p.inOrder("free"))
	bids := p.inOrder(paying...)
	for _, m := range bids[:max(min(len(bids), b.draft.Room()-min(half, most, waitingFree), int(messages)-min(sure, waitingFree)), 0)] {
		if m.queue == "quoted" {
			b.serve(1, "quoted")
		}
	}
	sold := len(b.taken)
	b.serve(sure, "free")
	free := len(b.taken) - sold
	b.serve(b.draft.Room()-min(min(half, most)-free, len(p.inOrder("free"))), paying...)
	b.serve(min(b.draft.Room(), most-free), "free")
	b.serve(b.draft.Room(), paying...)
	for _, m := range p.inOrder("quoted") {
		b.taken = append(b.taken, fmt.Sprint(m.Salt, " busy"))
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(m *plainMove) bool { return m.queue == "quoted" })
	return b.taken
}

type plainBlock struct {
	*plainLane
	draft   *ledger.Draft
	taken   []string
	passed  map[*plainMove]bool
	stopped map[string]bool // the queues that wait behind their first move
	spent   uint64          // the steps of the calls that were taken
	kept    uint64          // the steps of the first call that was passed
	saving  bool            // a call waits for its steps
}

func (b *plainBlock) serve(slots int, queues ...string) {
	for _, m := range b.inOrder(queues...) {
		if slots <= 0 || b.passed[m] || b.stopped[m.queue] {
			continue
		}
		call, isCall := m.Move.(chain.Call)
		steps := uint64(call.Allowance)
		_, released := b.ledger.Room()
		leavesKeptSteps := !isCall || b.kept == 0 || b.kept+steps <= released
		if b.saving {
			leavesKeptSteps = steps <= b.spare
		}
		c := b.ledger.Constants()
		open, _ := b.ledger.Epoch(b.ledger.OpenEpoch())
		delaysClaim := b.ledger.Height()+1 == open.DueAt(c) && b.spent+steps > max(c.BlockSteps/4, c.ReleasedSteps(1))
		switch {
		case leavesKeptSteps && !delaysClaim && b.draft.Try(m.Entry) == chain.OK:
			if b.spent += steps; b.saving {
				b.spare -= steps
			}
			if slots--; m.queue != "free" {
				b.turn = max(b.turn, m.turn)
			}
			b.taken = append(b.taken, fmt.Sprint(m.Salt))
			b.waiting = slices.DeleteFunc(b.waiting, func(o *plainMove) bool { return o == m })
		case steps > c.EpochSteps()/2, isCall && b.saving:
			b.passed[m] = true
		case isCall && (b.kept > 0 || steps <= released):
			b.passed[m], b.kept = true, cmp.Or(b.kept, steps)
		case isCall:
			b.passed[m], b.saving, b.spare = true, true, min(b.spare+(c.ReleasedSteps(1)-min(c.ReleasedSteps(1), b.spent))/4, released)
		default:
			b.stopped[m.queue] = true
		}
	}
}
