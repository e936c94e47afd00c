package load

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// mostCores leaves a quarter of them to send the requests on time.
func mostCores() int { return max(runtime.GOMAXPROCS(0)*3/4, 1) }

// sending is a request of a batch.
type sending struct {
	dispatch
	earlier  chan struct{} // It is closed once all that its user sent before is answered, and is nil if there is none.
	answered chan struct{}

	signing  sync.Once
	envelope chain.Envelope
}

func (r *loader) signed(s *sending) chain.Envelope {
	r.moveOf(s.request) // A call waits for its application here, since a wait behind a mutex would stop a simulated clock.
	s.signing.Do(func() { s.envelope = r.sign(s.dispatch) })
	return s.envelope
}

func (r *loader) send(ctx context.Context, s *sending, due time.Time) {
	defer close(s.answered)
	defer await(s.earlier)
	a := reply{dispatch: s.dispatch, due: due, late: time.Since(due)}
	d := s.dispatch // A signer may be reading the original.
	d.since = due
	if s.earlier != nil && (s.role == overdraft || s.role == replay && s.original.fast) {
		await(s.earlier)
		d.since = time.Now()
	}
	if ctx.Err() != nil {
		return
	}
	deliver := r.deliver
	if s.named {
		deliver = r.payFromThreeMachines
	}
	r.report(ctx, a, deliver(ctx, d, r.signed(s)))
}

// report tells the director how a request ended.
func (r *loader) report(ctx context.Context, a reply, receipt chain.Receipt) {
	a.receipt, a.took = receipt, time.Since(a.due)
	if ctx.Err() == nil {
		select {
		case r.answers <- a:
		case <-ctx.Done():
		}
	}
}

func (r *loader) sign(d dispatch) chain.Envelope {
	e := chain.Envelope{Chain: r.chain, Expiry: d.expiry, Salt: d.salt, Reference: d.reference(), Moves: []chain.Move{r.moveOf(d.request)}}
	if !d.move.Kind().Game() {
		e.Tip = r.tip * chain.Units(e.Moves[0])
	}
	if d.mixed {
		return signQuickly(e, keySeed(r.seed, d.from), r.director.author.accounts[d.from].Key)
	}
	// A private key is its seed and its public key. To work that out again would cost as much as the signature.
	e = e.Sign(slices.Concat(keySeed(r.seed, d.from), r.director.author.accounts[d.from].Key[:]))
	if d.role == badSignature {
		e = missign(e, Secret(r.seed, d.from+1))
	}
	return e
}

// deliver sends one envelope until it is saved, or refused for good. With OwnConnections it is sent only once.
func (r *loader) deliver(ctx context.Context, d dispatch, e chain.Envelope) chain.Receipt {
	via := int(d.salt)
	if d.original != nil {
		via = int(d.original.salt) + 1 // another replica than the first time
	}
	c := r.clients[via%len(r.clients)]
	if d.fast {
		if receipt := r.sell(ctx, c, d, e); receipt.Saved() {
			return receipt
		}
	}
	switch plan := &r.director.author.Plan; {
	case d.epoch == 0:
		return r.submit(ctx, c, d, e)
	case plan.OwnConnections && len(r.gateways) == 0:
		return r.alone(r.crowd.submit(ctx, r.writer, via, e.Encode(), d.since))
	case plan.OwnConnections && r.crowd.sockets.TryAcquire(1):
		defer r.crowd.sockets.Release(1)
		return r.alone(r.crowd.submit(ctx, r.writer, via, e.Encode(), d.since))
	case plan.OwnConnections:
		r.diverted.Add(1)
	case among(via, plan.OwnShare) && r.crowd.sockets.Acquire(ctx, 1) == nil:
		defer r.crowd.sockets.Release(1)
		return r.alone(r.crowd.insist(ctx, r.writer, via, e.Encode(), d.since, r.blockTime))
	case len(r.gateways) == 0:
		return r.submit(ctx, c, d, e)
	}
	return r.throughGateway(ctx, via, e, d.since)
}

// among picks a share of the numbers, evenly, and in step with no count of replicas or gateways.
func among(number int, share float64) bool {
	_, place := math.Modf(float64(uint32(number)) * math.Phi)
	return place < share
}

// alone takes how a request on its own connection ended.
func (r *loader) alone(receipt chain.Receipt, err error) chain.Receipt {
	if r.connected.Add(1); err != nil {
		r.fail(err)
	}
	r.reader.saw(receipt.Height)
	return receipt
}

// submit sends an envelope again for as long as it has no answer, or the ledger is busy.
func (r *loader) submit(ctx context.Context, c *client.Client, d dispatch, e chain.Envelope) chain.Receipt {
	for encoded := e.Encode(); ctx.Err() == nil; wait.For(ctx, r.blockTime/2) {
		receipts, err := r.writer.Submit(ctx, c, encoded)
		var receipt chain.Receipt
		if len(receipts) == 1 {
			receipt = receipts[0]
		} else if d.role == replay && errors.Is(err, client.ErrPruned) {
			return receipt // The original is older than the retention, and no answer will come.
		} else if !errors.As(err, &receipt.Reason) {
			continue
		}
		if receipt.Reason != chain.Busy {
			return receipt
		}
	}
	return chain.Receipt{}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func await(done <-chan struct{}) {
	if done != nil {
		<-done
	}
}
