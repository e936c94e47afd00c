package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	// defaultGateways serve a plan that names none, and keeps a rate above requestsPerSecond.
	defaultGateways = 10
	// gatherings is how many times in a block a gateway sends what it has, if it fills no batch sooner.
	gatherings = 40
	// straightSlack is how late the mix's moves may reach a gateway, so that one waking serves many. It counts in their waits.
	straightSlack = 2 * time.Millisecond
)

// gateway stands for an exchange or a wallet's server, which sends many users' envelopes in each call.
type gateway struct {
	send  record.Batcher
	queue chan queued
}

// newGateway streams its answers only for the mix, which fills blocks with moves of all kinds. Under any
// other load a move's time is that of its batch's slowest, as it is for whoever uses SubmitBatch.
func newGateway(c *client.Client, load Config) gateway {
	g := gateway{c.SubmitEach, make(chan queued, maxInFlight)}
	if load.mixes() {
		return g
	}
	g.send = func(ctx context.Context, envelopes []chain.Envelope, answered func(int, chain.Receipt)) error {
		receipts, err := c.SubmitBatch(ctx, envelopes)
		for i, r := range receipts {
			if err == nil || r.Reason != chain.OK || r.Height > 0 {
				answered(i, r)
			}
		}
		return err
	}
	return g
}

// queued is an envelope that waits at a gateway.
type queued struct {
	envelope *chain.Envelope
	due      time.Time
	answer   func(chain.Receipt)
}

// throughGateway sends an envelope again for as long as the ledger is busy.
func (r *loader) throughGateway(ctx context.Context, via int, e chain.Envelope, due time.Time) chain.Receipt {
	for answer := make(chan chain.Receipt, 1); ctx.Err() == nil; wait.For(ctx, r.blockTime/2) {
		select {
		case r.gateways[via%len(r.gateways)].queue <- queued{&e, due, func(receipt chain.Receipt) { answer <- receipt }}:
		case <-ctx.Done():
		}
		select {
		case receipt := <-answer:
			if receipt.Reason != chain.Busy {
				return receipt
			}
			due = time.Now().Add(r.blockTime / 2)
		case <-ctx.Done():
		}
	}
	return chain.Receipt{}
}

// goesStraight reports whether a request has nothing to wait for, and no other way to go than through a gateway.
func (r *loader) goesStraight(q *request) bool {
	return q.mixed && len(r.gateways) > 0 && r.crowd == nil && !r.awaitsApp(q)
}

// sendStraight is send for such a request. It needs a goroutine only if the ledger is busy.
func (r *loader) sendStraight(ctx context.Context, d dispatch, due time.Time) {
	a, e, via := reply{dispatch: d, due: due, late: time.Since(due)}, r.sign(d), int(d.salt)
	answer := func(receipt chain.Receipt) {
		if receipt.Reason != chain.Busy {
			r.report(ctx, a, receipt)
			return
		}
		r.senders.Go(func() {
			wait.For(ctx, r.blockTime/2)
			r.report(ctx, a, r.throughGateway(ctx, via, e, time.Now()))
		})
	}
	select {
	case r.gateways[via%len(r.gateways)].queue <- queued{&e, due, answer}:
	case <-ctx.Done():
	}
}

// gather makes batches until ctx ends. None waits for the answer to another.
func (r *loader) gather(ctx context.Context, g gateway) {
	var batch []queued
	var late <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-late:
		case next := <-g.queue:
			if batch = append(batch, next); len(batch) == 1 {
				late = time.After(r.blockTime / gatherings)
			}
			if len(batch) < api.MaxBatch {
				continue
			}
		}
		full := batch
		r.senders.Go(func() { r.sendBatch(ctx, g.send, full) })
		batch, late = nil, nil
	}
}

func (r *loader) sendBatch(ctx context.Context, send record.Batcher, batch []queued) {
	envelopes, due := make([]chain.Envelope, len(batch)), make([]time.Time, len(batch))
	for i, q := range batch {
		envelopes[i], due[i] = *q.envelope, q.due
	}
	// The client waits out every fault, so an error is a wrong answer. Only a replay can be older than the retention.
	answered := make([]bool, len(batch))
	err := r.writer.SubmitEach(ctx, send, envelopes, due, func(i int, receipt chain.Receipt) {
		answered[i] = true
		batch[i].answer(receipt)
	})
	var rest chain.Receipt
	if errors.Is(err, client.ErrUndecided) {
		rest.Reason = chain.Busy // It is sent again.
	} else if err != nil && !errors.Is(err, client.ErrPruned) {
		r.fail(fmt.Errorf("a gateway's batch: %w", err))
		return
	}
	for i, q := range batch {
		if !answered[i] {
			rest.ID = q.envelope.Entries()[0].ID(q.envelope.Chain)
			q.answer(rest)
		}
	}
}
