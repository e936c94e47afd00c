package flood

import (
	"context"
	"crypto/ed25519"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
)

// junkBatches holds calls of SubmitBatch of which nothing can reach a block.
type junkBatches struct {
	madeAt uint64
	calls  []call
}

// submitBatches sends one full batch after another.
func (l *line) submitBatches(ctx context.Context) error {
	return l.keepCalling(ctx, func(c caller) error {
		v, _ := l.view.Get()
		return c.post(ctx, l.junkBatch(v), io.Discard)
	})
}

func (f *flood) junkBatch(v view) call {
	f.junk.mu.Lock()
	defer f.junk.mu.Unlock()
	j := &f.junk.batches
	if j.calls == nil || v.height > j.madeAt+f.Genesis.Constants.MoveLifetime/4 {
		j.madeAt, j.calls = v.height, f.makeBatches(v)
	}
	return j.calls[rand.N(len(j.calls))]
}

func (f *flood) makeBatches(v view) (calls []call) {
	secret := attack.Secret(f.Seed, 0)
	unpaid := f.sign(secret, v, chain.Pay{To: chain.KeyOf(secret), Amount: math.MaxInt64})
	forged := slices.Clone(unpaid)
	forged[len(forged)-ed25519.SignatureSize/2]++
	for _, pattern := range [][][]byte{
		{forged},         // Each is checked twice.
		{unpaid},         // Each is looked for in the archive.
		{unpaid, forged}, // Both are.
		{nil},            // These have the longest answer for their length.
	} {
		envelopes := slices.Repeat(pattern, api.MaxBatch/len(pattern))
		calls = append(calls, unary(api.LedgerSubmitBatchProcedure, &api.SubmitBatchRequest{Envelopes: envelopes}))
	}
	// As many empty envelopes as a request holds take far more memory than bytes.
	return append(calls, unary(api.LedgerSubmitBatchProcedure, &api.SubmitBatchRequest{Envelopes: make([][]byte, (largestRequest-1<<10)/2)}))
}
