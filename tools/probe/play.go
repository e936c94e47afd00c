package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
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

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// The first byte of each move.
const (
	pay      = 1
	stake    = 2
	transfer = 5
	withdraw = 6
	split    = 9
)

const (
	funds   = 50_000_000 // each user's, in Kestrel
	opening = 1          // what opens the account that a user's withdrawals go to
	fees    = 100_000    // each user's, on the ledger
)

// A user withdraws, one request at a time, to an account that nothing else pays.
// So the order of the requests is known, and with it what each must come to.
type user struct {
	number    int
	key, sink ed25519.PrivateKey
	index     uint32

	mu  sync.Mutex
	ids []string // of its saved withdrawals
}

type probe struct {
	*recorder
	replicas, watchers []string
	doors              []string
	status             answer // as it first was
	height, confirmed  atomic.Uint64
	users              []*user
}

func play(path, keyFile string, replicas, doors, watchers []string, users int, span time.Duration) error {
	text, err := os.ReadFile(keyFile)
	if err != nil {
		return err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return fmt.Errorf("%s does not hold a key", keyFile)
	}
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	defer out.Close()
	p := &probe{recorder: &recorder{began: time.Now(), out: json.NewEncoder(out)}, replicas: replicas, watchers: watchers}
	if p.doors = doors; len(doors) == 0 {
		p.doors = defaultDoors(replicas)
	}
	p.http.Timeout = 10 * time.Second
	p.status = p.ask("Ledger/Status", intent{}, nil)
	p.height.Store(p.status.Height)
	treasury := ed25519.NewKeyFromSeed(seed)
	p.fund(treasury, users)

	sending, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	defer time.AfterFunc(span, stop).Stop()
	reading, done := context.WithCancel(context.Background())
	var senders, readers sync.WaitGroup
	for _, node := range replicas {
		readers.Go(func() { p.every(reading, func() { p.readReplica(node) }) })
	}
	for _, node := range watchers {
		readers.Go(func() { p.every(reading, func() { p.readWatcher(node) }) })
	}
	senders.Go(func() { p.every(sending, func() { p.misbehave(treasury) }) })
	for _, u := range p.users {
		senders.Go(func() {
			p.every(sending, func() { p.withdraw(u) })
			p.awaitAll(u)
		})
	}
	senders.Wait()
	done()
	readers.Wait()
	return nil
}

// fund opens the users' accounts, and gives the treasury a seat.
func (p *probe) fund(treasury ed25519.PrivateKey, users int) {
	var wg sync.WaitGroup
	wg.Go(func() {
		p.deliver(intent{}, treasury, binary.LittleEndian.AppendUint64([]byte{stake}, p.status.Constants.Bond))
	})
	for i := range users {
		u := &user{number: i + 1, key: newKey(), sink: newKey()}
		p.users = append(p.users, u)
		wg.Go(func() {
			p.deliver(intent{}, treasury, money(pay, u.key, fees))
			p.deliver(intent{}, treasury, money(pay, u.sink, opening))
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

func (p *probe) withdraw(u *user) {
	about := intent{User: u.number, Number: len(u.ids) + 1, Amount: 1 + rand.N[uint64](10_000)}
	if rand.N(10) == 0 {
		about.Amount += funds
	}
	id := p.deliver(about, u.key, withdrawTo(u.sink, about.Amount))
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ids = append(u.ids, id)
}

// awaitAll asks about each of u's withdrawals until it is settled or overdue.
func (p *probe) awaitAll(u *user) {
	for i, id := range u.ids {
		for {
			a := p.ask("Ledger/Withdrawal", intent{User: u.number, Number: i + 1}, map[string]any{"id": id})
			w := a.Withdrawal
			overdue := w.Closed.Height > 0 && a.Height > w.Closed.Height+p.status.Constants.Window+p.status.Bound
			if w.Stage == "" || w.Settled.Height > 0 || overdue {
				break
			}
			time.Sleep(time.Second)
		}
	}
	p.ask("Ledger/Account", intent{User: u.number}, byKey(u.sink))
}

// misbehave sends moves that must be refused. A withdrawal that got through
// all the same would show in the balance of the account that it names.
func (p *probe) misbehave(seated ed25519.PrivateKey) {
	u := p.users[rand.N(len(p.users))]
	move, expiry := withdrawTo(u.sink, 7), p.expiry()
	bad := map[string][]byte{
		"expired":       envelope(p.status.Chain, u.key, p.height.Load()-1, move),
		"wrong_chain":   envelope(strings.Repeat("ab", 32), u.key, expiry, move),
		"malformed":     envelope(p.status.Chain, u.key, expiry, append(move, 0)),
		"bad_signature": envelope(p.status.Chain, u.key, expiry, move),
		"unbonded":      envelope(p.status.Chain, u.key, expiry, madeUpSplit(p.confirmed.Load()+1)),
	}
	bad["bad_signature"][128] ^= 1
	if decided := p.confirmed.Load(); decided > 0 {
		late := madeUpSplit(decided)
		for _, door := range p.doors {
			if p.offer(door, intent{Refuse: "late"}, seated, late) {
				break
			}
		}
	}
	for reason, e := range bad {
		p.call(p.anyReplica(), "Ledger/Submit", intent{Refuse: reason}, map[string]any{"envelope": e})
	}
}

func (p *probe) readReplica(node string) {
	if a, ok := p.call(node, "Ledger/Status", intent{}, nil); ok {
		raise(&p.height, a.Height)
		raise(&p.confirmed, a.Confirmed)
	}
	u := p.users[rand.N(len(p.users))]
	p.call(node, "Ledger/Account", intent{User: u.number}, byKey(u.sink))
	u.mu.Lock()
	ids := u.ids
	u.mu.Unlock()
	if len(ids) > 0 {
		for _, i := range []int{len(ids) - 1, rand.N(len(ids))} {
			p.call(node, "Ledger/Withdrawal", intent{User: u.number, Number: i + 1}, map[string]any{"id": ids[i]})
		}
	}
}

func (p *probe) readWatcher(node string) {
	u := p.users[rand.N(len(p.users))]
	p.call(node, "Watcher/Status", intent{}, nil)
	p.call(node, "Watcher/Balance", intent{User: u.number}, map[string]any{"chain": p.status.Chain, "account": u.index})
}

// deliver sends a move to two replicas at a time until it is saved, and returns
// its id. It signs the move anew only once it has been refused as expired.
func (p *probe) deliver(about intent, key ed25519.PrivateKey, move []byte) string {
	for e := envelope(p.status.Chain, key, p.expiry(), move); ; p.rest() {
		answers := make(chan answer, 2)
		for range cap(answers) {
			request := map[string]any{"envelope": e}
			go func() {
				a, _ := p.call(p.anyReplica(), "Ledger/Submit", about, request)
				answers <- a
			}()
		}
		for range cap(answers) {
			a := <-answers
			raise(&p.height, a.Height)
			reason, height := a.verdict()
			if height > 0 {
				return a.Receipts[0].ID
			}
			if reason == "expired" {
				e = envelope(p.status.Chain, key, p.expiry(), move)
			}
		}
	}
}

// ask tries one replica after another until one answers.
func (p *probe) ask(method string, about intent, request map[string]any) answer {
	for {
		if a, ok := p.call(p.anyReplica(), method, about, request); ok {
			return a
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (p *probe) anyReplica() string { return p.replicas[rand.N(len(p.replicas))] }
func (p *probe) expiry() uint64     { return p.height.Load() + p.status.Constants.Lifetime/2 }

func raise(x *atomic.Uint64, to uint64) {
	for old := x.Load(); old < to && !x.CompareAndSwap(old, to); {
		old = x.Load()
	}
}

// envelope signs one move, as "Signing without Go" in docs/api.md describes.
func envelope(chain string, key ed25519.PrivateKey, expiry uint64, move []byte) []byte {
	id, _ := hex.DecodeString(chain) // a bad id is refused by the ledger
	e := append(id, public(key)...)
	e = binary.LittleEndian.AppendUint64(e, expiry)
	e = binary.LittleEndian.AppendUint64(e, rand.Uint64())
	e = binary.LittleEndian.AppendUint64(e, 0) // no tip
	e = append(binary.LittleEndian.AppendUint32(e, 1), move...)
	digest := sha256.Sum256(e)
	return append(e, ed25519.Sign(key, append([]byte("kestrel envelope\x00"), digest[:]...))...)
}

func withdrawTo(to ed25519.PrivateKey, amount uint64) []byte {
	return binary.LittleEndian.AppendUint32(money(withdraw, to, amount), 0) // no quotes
}

func money(kind byte, to ed25519.PrivateKey, amount uint64) []byte {
	return binary.LittleEndian.AppendUint64(append([]byte{kind}, public(to)...), amount)
}

// madeUpSplit publishes two spans below a made-up node of height 1 at the start of an epoch.
func madeUpSplit(epoch uint64) []byte {
	node := slices.Concat(binary.LittleEndian.AppendUint64(nil, epoch), make([]byte, 8), []byte{1}, make([]byte, 2*32))
	return slices.Concat([]byte{split}, node, binary.LittleEndian.AppendUint32(nil, 2), make([]byte, 2*32))
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // it cannot fail
	return key
}

func public(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func byKey(key ed25519.PrivateKey) map[string]any {
	groups, _ := bech32.ConvertBits(public(key), 8, 5, true) // these fail only for wrong widths
	address, _ := bech32.EncodeM("kes", append([]byte{0}, groups...))
	return map[string]any{"key": address}
}
