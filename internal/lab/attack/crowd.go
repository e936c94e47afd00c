package attack

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// crowd decides what the sybils send, from the blocks and the refusals. It does no I/O.
type crowd struct {
	chain.Constants
	chain    chain.ID
	accounts []genesis.Account
	tip      uint64
	random   *rand.Rand

	height, period uint64   // the last block, and the period of free withdrawals that is open after it
	hadFreeIn      []uint64 // for each sybil, the period of its last free withdrawal
	sentFreeAt     []uint64 // and the height at which it sent the one that may be waiting
	lostBefore     uint64   // moves sent before this height are not in the pool any more
	cursor         int      // the next sybil to send a free withdrawal
	parked         bool
	app            chain.AppID // Under the kernel, their calls go to the first application that anyone deploys.
	fullBlocks     uint64

	landed  [queues]uint64 // in the last block
	fullAt  [queues]uint64 // the height at which each queue last refused a move as busy
	traffic [queues]SybilTraffic
}

// queue is one of the pool's.
type queue int

const (
	bids queue = iota
	calls
	free
	queues
)

// SybilTraffic counts the sybils' moves of one kind. The rest were refused for
// other reasons, or were left waiting.
type SybilTraffic struct {
	Kind    string `json:"kind"`
	Sent    int    `json:"sent"`
	Applied int    `json:"applied"`
	Busy    int    `json:"busy"` // their queue was full
}

// shot is a move to sign and send. Its salt ends in its sender's number.
type shot struct {
	from     int
	queue    queue
	envelope chain.Envelope
}

type refusal struct {
	shot
	reason chain.Reason
}

func newCrowd(p Plan, c chain.Constants, accounts []genesis.Account) *crowd {
	return &crowd{
		Constants: c, period: 1, accounts: accounts, tip: p.Tip, random: rand.New(rand.NewPCG(p.Seed, math.MaxUint64)),
		hadFreeIn: make([]uint64, len(accounts)), sentFreeAt: make([]uint64, len(accounts)),
		traffic: [queues]SybilTraffic{bids: {Kind: "payments"}, calls: {Kind: "calls"}, free: {Kind: "free_overdrafts"}},
	}
}

func (c *crowd) blockTime() time.Duration { return time.Duration(c.BlockTime) }

func (c *crowd) follow(b *chain.Block) {
	c.height, c.landed = b.Height, [queues]uint64{}
	for _, e := range b.Entries {
		if e.Move.Kind() == chain.KindDeploy && c.app.IsZero() {
			c.app = chain.AppID(e.ID(c.chain))
		}
		from := int(uint32(e.Salt))
		if from >= len(c.accounts) || c.accounts[from].Key != e.Sender {
			continue
		}
		q := bids
		if kind := e.Move.Kind(); kind == chain.KindCall {
			q = calls
		} else if kind == chain.KindWithdraw {
			q, c.hadFreeIn[from], c.sentFreeAt[from] = free, c.period, 0
		}
		c.landed[q]++
		c.traffic[q].Applied++
	}
	if c.Continuous() && b.Height%c.EpochBlocks == 0 || !c.Continuous() && b.Outcome.Closed != nil {
		c.period++
	}
	if uint64(len(b.Entries)) >= c.BlockMoves {
		c.fullBlocks++
	} else if c.landed[free] == 0 { // none can be waiting, so a new leader has an empty pool
		c.lostBefore = c.height
	}
}

func (c *crowd) refused(r refusal) {
	if r.queue == free {
		c.sentFreeAt[r.from] = 0
	}
	if r.reason == chain.Busy {
		c.fullAt[r.queue] = c.height
		c.traffic[r.queue].Busy++
		c.parked = c.parked || r.queue == free
	}
}

// next is what to send during the next block, in a random order.
func (c *crowd) next() (batch []shot) {
	for range c.quota(bids, c.BlockMoves) {
		to := c.accounts[c.random.IntN(len(c.accounts))].Key
		batch = append(batch, c.aim(c.random.IntN(len(c.accounts)), bids, chain.Pay{To: to, Amount: 1}))
	}
	largest := chain.Call{App: c.app, Allowance: uint32(min(c.BlockSteps, c.EpochSteps()-c.BlockReserve(), math.MaxUint32))}
	for range c.quota(calls, c.BlockMoves/2) {
		if seed := c.random.Uint64(); !c.Kernel() {
			largest.Seed = seed
		}
		batch = append(batch, c.aim(c.random.IntN(len(c.accounts)), calls, largest))
	}
	batch = append(batch, c.overdrafts(c.quota(free, c.BlockMoves*7/4))...)
	c.random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	return batch
}

// quota is how many moves to send to a queue. While it fills, that is more than a
// block can take from it. Once it is full, a little more than has left it will do.
func (c *crowd) quota(q queue, filling uint64) uint64 {
	n := filling
	if c.fullAt[q] > 0 && c.height <= c.fullAt[q]+2*answerBlocks {
		n = min(n, c.landed[q]+filling/16)
	}
	const all = 3 // the three quotas come to about this many blocks' worth
	affordable := c.blockTime().Seconds() * sybilsPerSecond / float64(all*c.BlockMoves)
	return max(1, uint64(float64(n)*min(affordable, 1)))
}

// overdrafts come from the next sybils who have a free withdrawal, and none waiting.
func (c *crowd) overdrafts(most uint64) (batch []shot) {
	ago := func(blocks uint64) uint64 { return c.height - min(c.height, blocks) }
	lost := max(min(c.lostBefore, ago(2*answerBlocks)), ago(c.MoveLifetime), 1) // the newest may still be on their way
	for range c.accounts {
		if uint64(len(batch)) == most {
			return batch
		}
		from := c.cursor
		if c.cursor++; c.cursor == len(c.accounts) {
			c.cursor, c.parked = 0, true
		}
		if c.hadFreeIn[from] < c.period && c.sentFreeAt[from] < lost {
			c.sentFreeAt[from] = c.height
			batch = append(batch, c.aim(from, free, chain.Withdraw{To: c.accounts[from].Key, Amount: 1}))
		}
	}
	return batch
}

func (c *crowd) aim(from int, q queue, move chain.Move) shot {
	c.traffic[q].Sent++
	e := chain.Envelope{Expiry: c.height + c.MoveLifetime, Salt: c.random.Uint64()<<32 | uint64(from), Moves: []chain.Move{move}}
	if q != free {
		e.Tip = c.tip * chain.Units(move)
	}
	return shot{from, q, e}
}
