// Command answers sends moves straight to each replica of a trial chain on loopback, and holds every answer against the blocks.
// They are new moves, repeats, rivals for a reference, and moves with odd or false signatures. It exits 1 if an answer was false.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"filippo.io/edwards25519"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/receipt"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }

// told is what a replica said of a move, as of a height.
type told struct {
	entry   chain.Entry
	receipt chain.Receipt
	height  uint64
}

type trial struct {
	secret   ed25519.PrivateKey
	chain    chain.ID
	lifetime uint64
	replicas []api.LedgerClient

	mu     sync.Mutex
	height uint64
	sent   []chain.Envelope
	told   []told
	counts map[string]int
	wrong  int
}

// fail is called with the lock held.
func (t *trial) fail(format string, args ...any) {
	if t.wrong++; t.wrong <= 20 {
		fmt.Printf("WRONG: "+format+"\n", args...)
	}
}

// twist signs with a point of order 4 added to R. That holds under ZIP 215, and fails the standard library's check.
func twist(e chain.Envelope, secret ed25519.PrivateKey) chain.Envelope {
	seed, nonce := sha512.Sum512(secret.Seed()), sha512.Sum512(append(secret.Seed(), e.ToSign()...))
	a, r := must(new(edwards25519.Scalar).SetBytesWithClamping(seed[:32])), must(new(edwards25519.Scalar).SetUniformBytes(nonce[:]))
	point := new(edwards25519.Point).ScalarBaseMult(r)
	point.Add(point, must(new(edwards25519.Point).SetBytes(make([]byte, 32))))
	digest := sha512.Sum512(slices.Concat(point.Bytes(), e.Sender[:], e.ToSign()))
	k := must(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
	copy(e.Signature[:], append(point.Bytes(), k.MultiplyAdd(k, a, r).Bytes()...))
	return e
}

// draw makes an envelope with a good signature.
func (t *trial) draw() chain.Envelope {
	t.mu.Lock()
	height, sent := t.height, t.sent
	t.mu.Unlock()
	self := chain.KeyOf(t.secret)
	e := chain.Envelope{Chain: t.chain, Expiry: height + pick([]uint64{1, 2, 3, t.lifetime / 2, t.lifetime + 1, t.lifetime + 2}), Salt: rand.Uint64()}
	e.Moves = []chain.Move{pick([]chain.Move{chain.Pay{To: self, Amount: 1}, chain.Pay{To: self, Amount: 2}, chain.Withdraw{To: self, Amount: 1}})}
	switch kind := rand.N(8); {
	case kind < 4 && len(sent) > 0:
		old := sent[len(sent)-1-rand.N(min(len(sent), 1<<rand.N(22)))]
		if kind < 2 {
			return old
		}
		e.Reference = old.Reference
	case kind < 6:
		e.Reference = chain.HashReference(self, fmt.Sprint(e.Salt))
	}
	if e = e.Sign(t.secret); rand.N(20) == 0 {
		e = twist(e, t.secret)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent = append(t.sent, e)
	return e
}

// spoil makes two false envelopes of good ones. In the first case their errors cancel in a plain sum.
func spoil(pair [][]byte) {
	first, second := pair[0][len(pair[0])-32:], pair[1][len(pair[1])-32:]
	switch rand.N(3) {
	case 0:
		first[0]++
		second[0]--
	case 1:
		first[31] |= 0x80
		pair[1] = pair[1][:rand.N(len(pair[1]))]
	default:
		clear(pair[0][len(pair[0])-64:])
		pair[1] = append(pair[1], 0)
	}
}

// round sends one batch, and at once asks other replicas about one of its moves.
func (t *trial) round(size int) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	request, entries, bad := new(api.SubmitBatchRequest), []chain.Entry{}, rand.N(4*size)
	for range size {
		e := t.draw()
		request.Envelopes, entries = append(request.Envelopes, e.Encode()), append(entries, e.Entries()[0])
	}
	if bad+1 < size {
		spoil(request.Envelopes[bad:])
	}
	response, err := pick(t.replicas).SubmitBatch(ctx, request)
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	var answers []told
	t.mu.Lock()
	for i, a := range response.Answers {
		if spoilt := bad+1 < size && (i == bad || i == bad+1); spoilt != (a.Refusal != "") {
			t.fail("an envelope that was spoilt (%v) had the refusal %q", spoilt, a.Refusal)
		}
		if len(a.Receipts) == 0 {
			t.counts["whole "+a.Refusal]++
			continue
		}
		r := must(a.Chain())[0]
		t.counts[r.Reason.String()]++
		t.height, answers = max(t.height, a.Height), append(answers, told{entries[i], r, a.Height})
	}
	t.told = append(t.told, answers...)
	t.mu.Unlock()
	t.readBack(ctx, pick(answers))
}

func (t *trial) readBack(ctx context.Context, a told) {
	e := a.entry
	move, err1 := pick(t.replicas).Move(ctx, &api.MoveRequest{Id: a.receipt.ID.String()})
	unsigned := chain.Envelope{Chain: t.chain, Sender: e.Sender, Expiry: e.Expiry, Salt: e.Salt, Reference: e.Reference, Moves: []chain.Move{e.Move}}
	signed, err2 := pick(t.replicas).Attest(ctx, &api.AttestRequest{Majority: true, About: &api.AttestRequest_Envelope{Envelope: unsigned.Encode()}})
	t.mu.Lock()
	defer t.mu.Unlock()
	if err1 == nil {
		t.counts["read"]++
		if move.Height < a.height || a.receipt.Saved() && move.Move.GetSaved().GetHeight() != a.receipt.Height {
			t.fail("after %+v a read said %v", a, move)
		}
	}
	if err2 != nil {
		return
	}
	fact := signed.Receipt.GetStatement()["fact"]
	t.counts["signed "+fact]++
	if fact == receipt.Expired {
		t.told = append(t.told, told{e, chain.Receipt{ID: e.ID(t.chain), Reason: chain.Expired}, signed.Height})
	}
	if fact == "" && a.receipt.Saved() && a.receipt.ID == e.ID(t.chain) || fact != "" && receipt.Verify(signed.Receipt, t.chain) != nil {
		t.fail("after %+v the receipt was %v", a, signed)
	}
}

func (t *trial) check(ctx context.Context, ledger *client.Client) {
	heights, named := map[chain.MoveID]uint64{}, map[chain.ReferenceHash]chain.Entry{}
	for b, err := range ledger.Follow(ctx, 1) {
		for _, e := range must(b, err).Entries {
			if e.Move.Kind().Game() || e.Move.Kind().Leaders() {
				continue
			}
			if _, used := named[e.Reference]; used && !e.Reference.IsZero() || heights[e.ID(t.chain)] != 0 {
				t.fail("block %d pays %+v again", b.Height, e)
			}
			heights[e.ID(t.chain)], named[e.Reference] = b.Height, e
		}
		if b.Height > t.height+t.lifetime+2 {
			break
		}
	}
	for _, a := range t.told {
		var wrong bool
		at, holder := heights[a.receipt.ID], named[a.entry.Reference]
		switch reason := a.receipt.Reason; {
		case a.receipt.Saved():
			wrong = at != a.receipt.Height || a.receipt.ID != a.entry.ID(t.chain) && (holder.Move == nil || holder.Intent() != a.entry.Intent())
		case errors.Is(reason, chain.Expired):
			wrong = at != 0 || a.height < a.entry.Expiry
		case errors.Is(reason, chain.ReferenceTaken):
			wrong = at != 0 || holder.Move == nil || holder.Intent() == a.entry.Intent()
		default:
			wrong = at != 0 && at <= a.height
		}
		if wrong {
			t.fail("%+v, and the blocks have it at %d", a, at)
		}
	}
	fmt.Printf("%d moves are saved, and %d of %d answers were wrong: %v\n", len(heights), t.wrong, len(t.told), t.counts)
}

func main() {
	length, size := flag.Duration("for", time.Minute, "how long to send"), flag.Int("batch", 40, "envelopes in a call")
	flag.Parse()
	ctx, addrs := context.Background(), strings.Split(os.Getenv("KESTREL_REPLICAS"), ",")
	ledger := must(client.Dial(addrs))
	status := must(ledger.Status(ctx))
	t := &trial{secret: must(client.ReadKey(os.Getenv("KESTREL_KEY"))), chain: status.ChainID(), lifetime: status.Constants.MoveLifetime, counts: map[string]int{}}
	for _, addr := range addrs {
		t.replicas = append(t.replicas, api.NewLedgerClient(http.DefaultClient, "http://"+addr))
	}
	var callers sync.WaitGroup
	end := time.Now().Add(*length)
	for range 12 {
		callers.Go(func() {
			for time.Now().Before(end) {
				t.round(*size)
			}
		})
	}
	callers.Wait()
	t.check(ctx, ledger)
	os.Exit(min(t.wrong, 1))
}
