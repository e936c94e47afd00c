package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	funds   = 50_000_000 // Each user has this much in Kestrel.
	opening = 1          // This opens the account that a user's withdrawals go to.
	fees    = 100_000    // Each user has this much on the ledger.
)

// A user withdraws, one order at a time, to an account that nothing else pays.
// So the order of the requests is known, and with it what each must come to.
type user struct {
	number    int
	key, sink ed25519.PrivateKey
	index     uint32

	mu    sync.Mutex
	saved []order
}

func (u *user) orders() []order {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.saved
}

type probe struct {
	*recorder
	plan
	status            answer // This is the first status that was read.
	height, confirmed atomic.Uint64
	everyone          []*user
	owner             ed25519.PrivateKey // This key takes a seat, and gives it up at once.
}

func play(plan plan) error {
	text, err := os.ReadFile(plan.key)
	if err != nil {
		return err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return fmt.Errorf("%s does not hold a key", plan.key)
	}
	out, err := os.Create(plan.record)
	if err != nil {
		return err
	}
	defer out.Close()
	r, err := newRecorder(out, plan.ca)
	if err != nil {
		return err
	}
	p := &probe{recorder: r, plan: plan, owner: newKey()}
	p.status = p.ask("Ledger/Status", intent{}, nil)
	p.height.Store(p.status.Height)
	p.fund(ed25519.NewKeyFromSeed(seed))

	sending, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	defer time.AfterFunc(p.span, stop).Stop()
	reading, done := context.WithCancel(context.Background())
	var senders, readers sync.WaitGroup
	for _, node := range p.replicas {
		readers.Go(func() { p.every(reading, func() { p.readReplica(node) }) })
	}
	for _, node := range p.watchers {
		readers.Go(func() { p.every(reading, func() { p.readWatcher(node) }) })
	}
	senders.Go(func() { p.every(sending, p.misbehave) })
	for _, u := range p.everyone {
		sent, allSent := context.WithCancel(context.Background())
		senders.Go(func() {
			defer allSent()
			p.every(sending, func() { p.withdraw(u) })
		})
		senders.Go(func() { p.awaitAll(sent, u) })
		readers.Go(func() { p.followFeed(reading, p.replicas, "Ledger/Feed", u, u.sink) })
		if len(p.watchers) > 0 {
			readers.Go(func() { p.followFeed(reading, p.watchers, "Watcher/Feed", u, u.key) })
		}
	}
	senders.Wait()
	done()
	readers.Wait()
	return nil
}

// fund opens the users' accounts, and starts the owner's bond on its way back.
func (p *probe) fund(treasury ed25519.PrivateKey) {
	var wg sync.WaitGroup
	wg.Go(func() {
		bond := p.status.Constants.Bond
		p.deliver(intent{}, treasury, payTo(p.owner, bond+fees))
		p.deliver(intent{}, p.owner, binary.LittleEndian.AppendUint64([]byte{stake}, bond))
		p.deliver(intent{Owner: true}, p.owner, binary.LittleEndian.AppendUint64([]byte{unstake}, bond))
	})
	for i := range p.users {
		u := &user{number: i + 1, key: newKey(), sink: newKey()}
		p.everyone = append(p.everyone, u)
		wg.Go(func() {
			p.deliver(intent{}, treasury, payTo(u.key, fees))
			p.deliver(intent{}, treasury, payTo(u.sink, opening))
			p.deliver(intent{}, treasury, money(transfer, u.key, funds))
			u.index = p.ask("Ledger/Account", intent{}, byKey(u.key)).Account.Index
		})
	}
	wg.Wait()
}

// every calls f until ctx ends, and rests for up to half a block between calls.
func (p *probe) every(ctx context.Context, f func()) {
	for ctx.Err() == nil {
		f()
		p.rest()
	}
}

func (p *probe) rest() { time.Sleep(rand.N(time.Duration(p.status.Constants.BlockTime / 2))) }

// withdraw offers half of the withdrawals for sale. A third of those race a copy that has no quote.
func (p *probe) withdraw(u *user) {
	about := intent{User: u.number, Number: len(u.orders()) + 1, Amount: 1 + rand.N[uint64](10_000)}
	if rand.N(10) == 0 {
		about.Amount += funds
	}
	plain := withdrawTo(u.sink, about.Amount)
	moves := [2][]byte{plain, plain}
	if len(p.providers) > 0 && rand.N(2) == 0 {
		request := map[string]any{"chain": p.status.Chain, "seller": u.index, "amount": about.Amount}
		a, _ := p.call(pick(p.providers), "Provider/Quote", about, request)
		if a.Quote.Price > 0 {
			about.Price = a.Quote.Price
			moves[0] = withdrawTo(u.sink, about.Amount, a.Quote)
		}
		if rand.N(3) > 0 {
			moves[1] = moves[0]
		}
	}
	o := p.race(about, u.key, moves, plain)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.saved = append(u.saved, o)
}

// awaitAll asks about each of u's withdrawals until it is settled or overdue. It keeps
// up with the epochs, since a replica may prune a withdrawal soon after it is settled.
func (p *probe) awaitAll(sent context.Context, u *user) {
	for next := 0; sent.Err() == nil || next < len(u.orders()); {
		orders := u.orders()
		if next == len(orders) {
			p.rest()
			continue
		}
		a, ok := p.find(pick(p.replicas), u, next)
		w := a.Withdrawal
		overdue := w.Closed.Height > 0 && a.Height > w.Closed.Height+p.status.allowedWait()
		if a.Pruned || ok && (w.Stage == "" || w.Settled.Height > 0 || overdue) {
			next++
		} else {
			p.rest()
		}
	}
	p.ask("Ledger/Account", intent{User: u.number}, byKey(u.sink))
}

func (p *probe) find(node string, u *user, i int) (answer, bool) {
	o := u.orders()[i]
	return p.call(node, "Ledger/Withdrawal", intent{User: u.number, Number: i + 1}, map[string]any{"id": o.id(), "expiry": o.expiry})
}

// followFeed reads the feed of one of u's accounts, and takes each page from another node.
func (p *probe) followFeed(ctx context.Context, nodes []string, method string, u *user, account ed25519.PrivateKey) {
	request := byKey(account)
	p.every(ctx, func() {
		request["limit"] = 1 + rand.N(100)
		if a, ok := p.call(pick(nodes), method, intent{User: u.number}, request); ok {
			request["cursor"] = a.Cursor
		}
	})
}

// misbehave sends moves that must be refused, and an old order at a new price. A withdrawal
// that got through all the same would show in the balance of the account that it names.
func (p *probe) misbehave() {
	u := pick(p.everyone)
	move := withdrawTo(u.sink, 7)
	good := p.order(u.key, move)
	late, foreign := good, good
	late.expiry, foreign.chain = p.height.Load()-1, strings.Repeat("ab", 32)
	forged := quote{Provider: address(u.key), Seller: u.index, Price: 6, Block: strings.Repeat("00", 32), Signature: make([]byte, 64)}
	bad := map[string][]byte{
		"expired":       late.sign(move, 0),
		"wrong_chain":   foreign.sign(move, 0),
		"malformed":     good.sign(append(slices.Clone(move), 0), 0),
		"bad_signature": good.sign(move, 0),
		"bad_quote":     good.sign(withdrawTo(u.sink, 7, forged), 0),
		"unbonded":      good.sign(madeUpSplit(p.confirmed.Load()+1), 0),
	}
	bad["bad_signature"][128] ^= 1
	for reason, e := range bad {
		p.submit(intent{Refuse: reason}, e)
	}
	if orders := u.orders(); len(orders) > 0 {
		i := rand.N(len(orders))
		p.submit(intent{User: u.number, Number: i + 1, Again: true}, orders[i].sign(orders[i].move, 1+rand.N[uint64](9)))
	}
}

func (p *probe) readReplica(node string) {
	if a, ok := p.call(node, "Ledger/Status", intent{}, nil); ok {
		raise(&p.height, a.Height)
		raise(&p.confirmed, a.Confirmed)
	}
	u := pick(p.everyone)
	p.call(node, "Ledger/Account", intent{User: u.number}, byKey(u.sink))
	p.call(node, "Ledger/Account", intent{Owner: true}, byKey(p.owner))
	if count := len(u.orders()); count > 0 {
		p.find(node, u, count-1)
		p.find(node, u, rand.N(count))
	}
}

func (p *probe) readWatcher(node string) {
	u := pick(p.everyone)
	p.call(node, "Watcher/Status", intent{}, nil)
	p.call(node, "Watcher/Balance", intent{User: u.number}, map[string]any{"chain": p.status.Chain, "account": u.index, "unconfirmed": true})
	if count := len(u.orders()); count > 0 {
		p.askVerdict(node, u, count-1)
		p.askVerdict(node, u, rand.N(count))
	}
}

func (p *probe) askVerdict(node string, u *user, i int) {
	o, about := u.orders()[i], intent{User: u.number, Number: i + 1}
	a, _ := p.call(pick(p.replicas), "Ledger/Move", about, map[string]any{"id": o.id(), "expiry": o.expiry})
	if a.Move.Message != nil {
		p.call(node, "Watcher/Verdict", about, a.Move.Message)
	}
}

func (p *probe) deliver(about intent, key ed25519.PrivateKey, move []byte) {
	p.race(about, key, [2][]byte{move, move}, move)
}

// race sends two copies of one order at once, each with its own tip and to its own replica, and
// then plain copies until it is saved. It makes a new order only once that one has expired.
func (p *probe) race(about intent, key ed25519.PrivateKey, moves [2][]byte, plain []byte) order {
	for o := p.order(key, plain); ; p.rest() {
		about.ID = o.id()
		answers := make(chan answer, len(moves))
		for _, move := range moves {
			go func(about intent, o order) {
				answers <- p.submit(about, o.sign(move, rand.N[uint64](maxTip+1)))
			}(about, o)
		}
		saved, expired := false, false
		for range moves {
			a := <-answers
			raise(&p.height, a.Height)
			reason, height := a.verdict()
			saved, expired = saved || height > 0, expired || reason == "expired"
		}
		if saved {
			return o
		}
		if expired {
			o = p.order(key, plain)
		}
		moves = [2][]byte{plain, plain}
	}
}

func (p *probe) submit(about intent, envelope []byte) answer {
	a, _ := p.call(pick(p.replicas), "Ledger/Submit", about, map[string]any{"envelope": envelope})
	return a
}

// ask tries one replica after another until one answers.
func (p *probe) ask(method string, about intent, request map[string]any) answer {
	for {
		if a, ok := p.call(pick(p.replicas), method, about, request); ok {
			return a
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (p *probe) order(key ed25519.PrivateKey, move []byte) order {
	return order{p.status.Chain, key, p.height.Load() + p.status.Constants.Lifetime/2, rand.Uint64(), move}
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func raise(x *atomic.Uint64, to uint64) {
	for old := x.Load(); old < to && !x.CompareAndSwap(old, to); {
		old = x.Load()
	}
}
