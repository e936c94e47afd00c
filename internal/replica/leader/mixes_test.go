package leader

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// Each seed sends steady crowds of the longest and oddest moves, beside the seats' votes and pages. In every block:
//
//   - all fits the log at the first try, and the block replays;
//   - no tally is refused, and a settled epoch gets its pages;
//   - no move is left out for which there was room;
//   - if any move waits, a limit is named;
//   - a move that bids the rate gets in, unless the inbox's room has changed since the last block.
func TestRandomMixesOfMovesVotesAndPages(t *testing.T) {
	t.Parallel()
	playMixes(t, 0, 2)
}

func TestManyRandomMixesOfMovesVotesAndPages(t *testing.T) {
	needs.Time(t)
	playMixes(t, 2, 60)
}

func playMixes(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &mix{random: rand.New(rand.NewPCG(seed, 79)), seen: map[string]int{}}
			switch seed % 5 {
			case 0:
				m.world = newWorld(t, 2048, 8<<20)
			case 1:
				m.world = newWorld(t, 12_000, 8<<20)
			case 2:
				m.world = newWorld(t, 12_000, 8<<20, shortHistory)
			case 3:
				m.world = newWorld(t, 49_152, 8<<20)
			default: // Earlier releases founded such chains, whose bytes run out before their slots.
				m.world = newWorld(t, 100_000, 2<<20)
			}
			m.app, m.propose = m.deploy(), m.inspect
			for range max(2, min(6, 100_000/m.rules.Constants().BlockMoves)) {
				m.playCrowd()
			}
			if t.Log(m.seen); m.seen["moves wait"] == 0 {
				t.Error("nothing ran out")
			}
		})
	}
}

type mix struct {
	*world
	random *rand.Rand
	app    chain.AppID
	lane   hearing.Lane // of the block in the making
	seen   map[string]int
}

// sorts makes each sort of move. The first oneSlotSorts take one slot and no fuel.
func (m *mix) sorts() []func(sender int) chain.Move {
	asset, other := m.random.IntN(3), 1+m.random.IntN(2)
	fuel := uint32(m.rules.Constants().BlockFuel)
	return []func(int) chain.Move{
		func(int) chain.Move { return inAsset(asset, chain.Withdraw{To: user(0)}) },
		func(int) chain.Move { return inAsset(asset, chain.Transfer{To: user(0)}) },
		func(int) chain.Move { return inAsset(asset, chain.Deposit{To: user(0)}) },
		func(int) chain.Move { return inAsset(asset, chain.Pay{To: user(0)}) },
		func(i int) chain.Move { return m.sale(i, asset, user(0)) },
		func(i int) chain.Move { return m.sale(i, other, m.stranger()) },
		func(int) chain.Move { return inAsset(other, chain.Withdraw{To: m.stranger()}) },
		func(int) chain.Move { return inAsset(other, chain.Deposit{To: m.stranger()}) },
		func(int) chain.Move { return inAsset(other, chain.Pay{To: m.stranger()}) },
		func(int) chain.Move { return chain.Call{App: m.app, Allowance: 2000} },
		func(int) chain.Move { return chain.Call{App: m.app, Allowance: fuel / 4} },
		func(int) chain.Move {
			return chain.Call{App: m.app, Allowance: 30_000, Data: strings.Repeat("d", abi.MaxData)}
		},
		func(int) chain.Move { return deployment(1500) },
	}
}

const plainSorts, oneSlotSorts = 4, 9

// playCrowd sends the same traffic to four blocks. The first two may have votes and pages, and the last has moves at the rate.
func (m *mix) playCrowd() {
	type stream struct {
		move  func(int) chain.Move
		count int
		tip   uint64
	}
	var crowd []stream
	slots := int(m.rules.Constants().BlockMoves)
	for i, move := range m.sorts() {
		count := m.random.IntN(7)
		switch heavy := m.random.IntN(3) > 0; {
		case heavy && i < plainSorts:
			count = m.random.IntN(slots * 2 / 3)
		case heavy && i < oneSlotSorts:
			count = m.random.IntN(min(slots/2, chain.MaxBlockSales))
		}
		crowd = append(crowd, stream{move, count, []uint64{0, 1, 3, 50}[m.random.IntN(4)]})
	}
	for range m.random.IntN(70) { // Epochs pile up unsettled.
		m.send(0, 0, chain.Withdraw{To: user(0), Amount: 1})
		m.block(hearing.Lane{})
	}
	var roomBefore uint64
	for round := range 4 {
		for _, s := range crowd {
			for i := range s.count {
				move := s.move(i)
				m.send(i, s.tip*chain.Units(move), move)
			}
		}
		room := min(m.rules.RoomForTransfers(), 2*uint64(slots))
		switch {
		case round < 2:
			m.block(m.seatsLane())
		case round == 3 && room == roomBefore && room > 0:
			m.probe()
		default:
			m.block(hearing.Lane{})
		}
		roomBefore = room
	}
}

// seatsLane has the pages that are due, and the votes on the next epoch, with or without its pages.
func (m *mix) seatsLane() (lane hearing.Lane) {
	if m.rules.ConfirmedEpoch()+1 < m.rules.OpenEpoch() {
		if lane = m.votes(); m.random.IntN(3) == 0 {
			lane.EarlyPages = nil
		}
	}
	due := m.rules.UnpaidPages(m.rules.PaidEpoch() + 1)
	for _, page := range m.prove(m.rules.PaidEpoch()+1, due[:min(len(due), int(m.rules.Constants().LanePages()))]) {
		lane.Entries = append(lane.Entries, hearing.Entry{Seat: replicatest.Account(0), Move: page})
	}
	return lane
}

// probe adds one move of each small sort, at the rate that a client would bid.
func (m *mix) probe() {
	going, first := m.rates(), m.sent+1
	for i, sort := range m.sorts()[:oneSlotSorts+1] {
		move := sort(i)
		_, hasPurse := m.rules.Purse(chain.Recipient(move).Key, 1)
		m.send(i, going.ForMove(move.Kind(), !hasPurse && !move.Kind().Fuelled()), move)
	}
	m.block(hearing.Lane{})
	for salt := first; salt <= m.sent; salt++ {
		if m.seen["probes"]++; !m.saved(salt) && going.Limit.GetName() != "guard_calls" {
			m.Errorf("%s: block %d leaves out sort %d at the rates %v, which then are %v", m.Name(), m.last.Height, salt-first, going, m.going)
		}
	}
}

func (m *mix) block(lane hearing.Lane) {
	m.lane = lane
	clear(m.answers)
	m.commit(lane)
	left := len(m.waiting) > 0
	for _, reason := range m.answers {
		left = left || reason == chain.Busy
	}
	limit := m.rates().Limit
	if left {
		m.seen["moves wait"]++
		if m.seen["limit "+limit.GetName()]++; limit == nil {
			m.Errorf("moves wait after block %d, and no limit is named", m.last.Height)
		}
	}
	if m.proposed > pool.MaxBlockBytes/100*95 {
		m.seen["bytes run out"]++
	}
	if c := m.last.Outcome.Confirmed; c != nil && len(lane.EarlyPages) > 0 {
		m.seen["settled with pages"]++
		if m.rules.PaidEpoch() < c.Epoch && len(lane.Entries)+len(lane.EarlyPages) < int(m.rules.Constants().LanePages()) {
			m.Errorf("block %d settles epoch %d, and leaves out its pages", m.last.Height, c.Epoch)
		}
	}
}

// inspect is the log.
func (m *mix) inspect(ctx context.Context, term uint64, data []byte) error {
	if err := m.checkRoomUsed(data); err != nil {
		m.Error(err)
	}
	return m.mustTake(ctx, term, data)
}

// checkRoomUsed drafts a block again as far as its last user's move, and tries there each move that was left out.
func (m *mix) checkRoomUsed(data []byte) error {
	_, encoded := rates.Cut(data)
	b, err := chain.DecodeBlock(encoded)
	must(m.T, err)
	if end := slices.IndexFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind().Leaders() }); end >= 0 {
		b.Entries = b.Entries[:end]
	}
	d, spareBytes, taken := m.rules.Draft(b.Time), pool.MaxBlockBytes-pool.EndingBytes, map[uint64]bool{}
	defer func() { d.End().Undo() }()
	for _, e := range b.Entries {
		if reason := d.Try(e); reason != chain.OK {
			m.Fatal(reason)
		}
		spareBytes, taken[e.Salt] = spareBytes-e.Size(), true
	}
	ownPages := chain.Pages(uint32(min(seatwire.MaxOfferMessages, m.rules.Constants().BlockMoves))) + 1
	pages := len(m.lane.EarlyPages) + int(ownPages)
	spareBytes -= pages*chain.Entry{Move: chain.PayPage{}}.Size() + len(m.lane.Votes)*(chain.MaxVoteSize+200)
	for salt, e := range m.waiting {
		// A call may have to leave fuel to a higher one.
		if !taken[salt] && !e.Move.Kind().Fuelled() && d.Room() > pages && e.Size() < spareBytes && d.Try(e) == chain.OK {
			return fmt.Errorf("block %d leaves out a %s that tips %d, with %d slots to spare", b.Height, e.Move.Kind(), e.Tip, d.Room()-pages)
		}
	}
	return nil
}

// The planted leader loses one move that bids the rate.
func TestALeaderThatLeavesOutABidIsFoundIfThereWasRoom(t *testing.T) {
	const slots = 2048
	for crowd, room := range map[int]bool{slots / 2: true, 2 * slots: false} {
		for _, loses := range []bool{false, true} {
			m := &mix{world: newWorld(t, slots, 8<<20)}
			var found error
			m.propose = func(ctx context.Context, term uint64, data []byte) error {
				found = m.checkRoomUsed(data)
				return m.mustTake(ctx, term, data)
			}
			move := inAsset(0, chain.Transfer{To: user(0)})
			for i := range crowd {
				m.send(i, 0, move)
			}
			if tip := m.rates().ForMove(move.Kind(), false); loses {
				m.waiting[m.sent+1] = chain.Entry{Sender: user(1), Expiry: m.rules.Height() + 100, Salt: m.sent + 1, Tip: tip, Move: move}
			} else {
				m.send(1, tip, move)
			}
			if m.commit(hearing.Lane{}); (found != nil) != (loses && room) {
				t.Errorf("beside %d moves, where losing the bid is %t, the check says %v", crowd, loses, found)
			}
		}
	}
}
