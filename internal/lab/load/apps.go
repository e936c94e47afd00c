package load

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/hostile"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Under the kernel every call names an application. So the load's richest user first deploys
// the plan's applications, and the calls then go to each in turn.

// usualFuel is enough for a swap's first purchase.
const usualFuel = 24_000

// mostLimit is the most that a call lets its application take, in cents.
const mostLimit = 1_00

// ReadApps returns the image for each name, which is swap, loop, one of package hostile's, or a file that is looked for from dir.
func ReadApps(names []string, dir string) (images [][]byte, err error) {
	for _, name := range names {
		image := map[string][]byte{"swap": samples.Swap(), "loop": samples.Loop()}[name]
		if app, err := hostile.Named(name); err == nil {
			image = app.Image(rand.New(rand.NewPCG(1, 1))).File()
		}
		if path := name; image == nil {
			if !filepath.IsAbs(path) {
				path = filepath.Join(dir, path)
			}
			if image, err = os.ReadFile(path); err != nil {
				return nil, err
			}
		}
		if _, err := appfile.Parse(image); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		images = append(images, image)
	}
	return images, nil
}

// timedCalls are the calls that a phase asks for by their number.
func (a *author) timedCalls(n int) []*request {
	calls := make([]*request, n)
	for i := range calls {
		calls[i] = a.newRequest(call, a.busyUser())
		calls[i].move = chain.Call{Allowance: cmp.Or(a.CallFuel, usualFuel)}
	}
	return calls
}

// priceCall makes a call one to the kernel. Its data is what a swap takes: usually a purchase within the call's limit, and
// otherwise a sale. Any other application makes of that what it will, so the call may cost its sender the limit, or nothing.
func (a *author) priceCall(r *request) {
	m := r.move.(chain.Call)
	cost := (a.limits.MoveFee + a.Tip) * (uint64(m.Allowance)/chain.UnitFuel + 3)
	if a.purse(r.from).fees+cost > a.accounts[r.from].Ledger/2 {
		r.from = a.user(0)
	}
	p := a.purse(r.from)
	m.Seed, m.Limit = 0, min(2+a.random.Uint64N(mostLimit-1), p.balance/uint64(p.toCome+2))
	words := []uint64{1, m.Limit, 0}
	if a.random.IntN(4) == 0 && p.unsure > 0 {
		words = []uint64{2, 2, 0}
	}
	if p.fees == 0 && m.Allowance > abi.CallFuel { // A user's first call may need new cells.
		m.Allowance = max(m.Allowance, uint32(min(usualFuel, a.limits.BlockSteps)))
	}
	p.fees, p.balance, p.unsure = p.fees+cost, p.balance-m.Limit, p.unsure+m.Limit
	if m.Allowance > abi.CallFuel {
		data, _ := binary.Append(nil, binary.LittleEndian, words) // It cannot fail.
		m.Data = string(data)
	}
	m.Allowance = max(m.Allowance, uint32(a.leastAllowance(m)))
	r.move = m
}

// deployment is the plan's applications on the chain. Calls are not signed until it is done.
type deployment struct {
	requests []*request
	ids      []chain.AppID
	done     chan struct{}
}

// planDeployment shares the script's calls among the plan's applications. A plan that has calls and names no application gets the loop.
func (r *loader) planDeployment() {
	a := r.director.author
	var calls []*request
	for _, s := range r.director.script {
		calls = append(calls, slices.DeleteFunc(slices.Clone(s.requests), func(q *request) bool { return q.role != call })...)
	}
	images := a.Images
	if !a.limits.Kernel() || len(images)+len(calls) == 0 && !r.director.mixer.mixesCalls() {
		return
	} else if len(images) == 0 {
		images = [][]byte{samples.Loop()}
	}
	r.apps = &deployment{ids: make([]chain.AppID, len(images)), done: make(chan struct{})}
	// A swap keeps a word for each account.
	cells := cmp.Or(a.AppCells, min(uint64(a.Accounts)/3+256, abi.HeapCells/2/uint64(len(images))))
	for _, image := range images {
		q := a.newRequest(call, a.user(0))
		q.move = chain.Deploy{Image: string(image), Room: chain.Room{Cells: cells, MaxFee: math.MaxUint64}}
		r.apps.requests = append(r.apps.requests, q)
	}
	for i, q := range calls {
		q.app = i
	}
}

// deploy returns once the applications are deployed. If the kernel is yet to come, or the load has the mix, whose
// moves are timed from when they are due, it returns at once, and only the calls wait.
func (r *loader) deploy(ctx context.Context) error {
	switch r.planDeployment(); {
	case r.apps == nil:
		return nil
	case !r.director.author.AwaitsKernel && !r.director.author.mixes():
		return r.deployAll(ctx)
	}
	r.senders.Go(func() {
		for status, _ := r.clients[0].Status(ctx); status.GetConstants().GetBlockFuel() == 0 && wait.For(ctx, r.blockTime); {
			status, _ = r.clients[0].Status(ctx) // It fails only once ctx has ended.
		}
		if err := r.deployAll(ctx); err != nil {
			r.fail(err)
		}
	})
	return nil
}

func (r *loader) deployAll(ctx context.Context) error {
	defer close(r.apps.done)
	errs := make([]error, len(r.apps.ids))
	var deploying sync.WaitGroup
	for i, q := range r.apps.requests {
		deploying.Go(func() { r.apps.ids[i], errs[i] = r.deployOne(ctx, q) })
	}
	deploying.Wait()
	return cmp.Or(errs...)
}

// awaitsApp reports whether a request is a call that cannot be signed yet.
func (r *loader) awaitsApp(q *request) bool {
	_, isCall := q.move.(chain.Call)
	return isCall && r.apps != nil && !isClosed(r.apps.done)
}

// moveOf is a request's move. Under the kernel a call waits to be told its application's id.
func (r *loader) moveOf(q *request) chain.Move {
	m, isCall := q.move.(chain.Call)
	if !isCall || r.apps == nil {
		return q.move
	}
	<-r.apps.done
	m.App = r.apps.ids[q.app%len(r.apps.ids)]
	return m
}

func (r *loader) deployOne(ctx context.Context, q *request) (chain.AppID, error) {
	for c := r.clients[0]; ; {
		status, err := c.Status(ctx)
		if err != nil {
			return chain.AppID{}, fmt.Errorf("asking how the ledger stands: %w", err)
		}
		d := dispatch{request: q, expiry: status.Height + r.director.author.limits.MoveLifetime}
		switch receipt := r.submit(ctx, c, d, r.sign(d)); {
		case receipt.Saved():
			return chain.AppID(receipt.ID), nil
		case ctx.Err() != nil:
			return chain.AppID{}, context.Cause(ctx)
		case receipt.Reason != chain.Expired:
			return chain.AppID{}, fmt.Errorf("deploying an application: %w", receipt.Reason)
		}
	}
}
