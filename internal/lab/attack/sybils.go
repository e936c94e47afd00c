package attack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Sybils are many cheap accounts that try to shut the users' lane. They fill all
// three of the pool's queues, and keep them full: the bids with payments, the calls
// with ones so large that they wait for steps, and the free queue with overdrafts.
//
// A move stays in the pool when its sender hangs up. So the sybils wait only long
// enough to hear of a refusal, and can park far more moves than they have calls open.
// Run's goroutine owns the crowd, which decides what to send.
type Sybils struct {
	seed   uint64
	chain  chain.ID
	record *record.Writer
	crowd  *crowd

	parked     chan struct{}
	markParked func()
}

const (
	// sybilsPerSecond is about what two cores can sign, send and check.
	sybilsPerSecond = 6000
	// answerBlocks is how long a sybil waits for a refusal.
	answerBlocks = 2
	// pennilessOneIn of the sybils have no money, and send their bids all the same.
	pennilessOneIn = 8
)

func sybil(i int) int { return stuffer(stuffers + i) }

// sybilAccounts hold nothing in Kestrel, so each of their withdrawals is an overdraft.
func (p Plan) sybilAccounts(c chain.Constants) []genesis.Founder {
	accounts := make([]genesis.Founder, p.Sybils)
	moves := max(1<<12, 1<<28/uint64(max(p.Sybils, 1))) // that each can pay for
	const batch = 1 << 12
	var deriving sync.WaitGroup
	for first := 0; first < len(accounts); first += batch {
		deriving.Go(func() {
			for i := first; i < min(first+batch, len(accounts)); i++ {
				accounts[i].Key = chain.KeyOf(Secret(p.Seed, sybil(i)))
				if i%pennilessOneIn != pennilessOneIn-1 {
					accounts[i].Ledger = moves * (c.MoveFee + p.Tip + 1)
				}
			}
		})
	}
	deriving.Wait()
	return accounts
}

// NewSybils returns the plan's sybils. The genesis must hold the plan's Accounts.
func NewSybils(p Plan, g *genesis.Genesis, w *record.Writer) (*Sybils, error) {
	firstKey := chain.KeyOf(Secret(p.Seed, sybil(0)))
	first := slices.IndexFunc(g.Accounts, func(a genesis.Account) bool { return a.Key == firstKey })
	if first < 0 || p.Sybils == 0 || first+p.Sybils > len(g.Accounts) {
		return nil, errors.New("the genesis does not hold the sybils' accounts")
	}
	s := &Sybils{seed: p.Seed, chain: g.ID(), record: w, parked: make(chan struct{})}
	s.crowd = newCrowd(p, g.Constants, g.Accounts[first:first+p.Sybils])
	s.crowd.chain = s.chain
	s.markParked = sync.OnceFunc(func() { close(s.parked) })
	return s, nil
}

// Parked is closed once the free queue is as long as the sybils can make it.
func (s *Sybils) Parked() <-chan struct{} { return s.parked }

// Traffic says what the sybils did. Call it once Run has returned.
func (s *Sybils) Traffic() []SybilTraffic { return s.crowd.traffic[:] }

// Note says how much of the lane they took. Call it once Run has returned.
func (s *Sybils) Note() string {
	return fmt.Sprintf("while the sybils attacked, %d of %d blocks were full", s.crowd.fullBlocks, s.crowd.height)
}

// Run attacks the replicas at addrs until ctx ends.
func (s *Sybils) Run(ctx context.Context, addrs []string, options ...client.Option) error {
	var clients []*client.Client // each starts at another replica
	for i := range addrs {
		c, err := client.Dial(slices.Concat(addrs[i:], addrs[:i]), append(options, client.InOrder())...)
		if err != nil {
			return err
		}
		defer c.Close()
		clients = append(clients, c)
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	// A sender whose refusal finds no room here drops it, and the crowd thinks that its move waits.
	refusals := make(chan refusal, 1<<16)
	var head uint64
	for b, err := range clients[0].Follow(ctx, 1, client.OnHead(func(h uint64) { head = h })) {
		if err != nil {
			break
		}
		for len(refusals) > 0 {
			s.crowd.refused(<-refusals)
		}
		if s.crowd.follow(b); b.Height < head {
			continue
		}
		batch := s.crowd.next()
		if s.crowd.parked {
			s.markParked()
		}
		for i, shot := range batch {
			senders.Go(func() {
				wait.For(ctx, s.crowd.blockTime()*time.Duration(i)/time.Duration(len(batch)))
				s.send(ctx, clients[i%len(clients)], shot, refusals)
			})
		}
	}
	return nil
}

func (s *Sybils) send(ctx context.Context, c *client.Client, shot shot, refusals chan<- refusal) {
	if ctx.Err() != nil {
		return
	}
	ctx, hangUp := context.WithTimeout(ctx, max(answerBlocks*s.crowd.blockTime(), time.Second))
	defer hangUp()
	shot.envelope.Chain = s.chain
	// A private key is its seed and its public key. To work that out again would cost as much as the signature.
	secret := slices.Concat(keySeed(s.seed, sybil(shot.from)), s.crowd.accounts[shot.from].Key[:])
	receipts, _ := s.record.Submit(ctx, c, shot.envelope.Sign(secret).Encode())
	if len(receipts) == 1 && !receipts[0].Saved() {
		select {
		case refusals <- refusal{shot, receipts[0].Reason}:
		default:
		}
	}
}
