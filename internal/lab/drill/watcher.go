package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	watcherPause    = 200 * time.Millisecond
	watcherPatience = 10 * time.Second
)

// savedMessage is a message to ask a watcher about.
type savedMessage struct {
	epoch  uint64
	number uint32
	from   chain.Account
}

// askWatcher records what a watcher says, for the checker to judge. It asks in turn about
// the newest message, which is where a stale answer would show, and about one of any age.
func (r *runner) askWatcher(options ...client.Option) error {
	watcher := client.DialWatcher(r.cluster.Watchers[0].URL(), options...)
	defer watcher.Close()
	var saved wait.Latest[[]savedMessage] // It grows by at most one message for each block.
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() {
		var all []savedMessage
		kernel := r.Chain.Kernel() || r.LoadPlan().AwaitsKernel
		for b, err := range r.direct.Fork(0).Follow(r.ctx, 1, client.GameOnly()) {
			if err != nil || len(b.Outcome.Messages) == 0 {
				continue
			}
			i := rand.N(len(b.Outcome.Messages))
			// The checker has no model of a raw guest's call, or of the verdicts on what the kernel gets before a move's own message.
			if m := b.Outcome.Messages[i]; kernel && m.NamesAccounts() && (m.Type() != abi.Call || m.App() > 0) || !kernel && m.Type() != abi.Call {
				all = append(all, savedMessage{b.Outcome.Epoch, b.Outcome.FirstMessage + uint32(i), m.From})
				saved.Set(all)
			}
		}
	})
	for round := 0; wait.For(r.ctx, watcherPause); round++ {
		all, _ := saved.Get()
		if len(all) == 0 {
			continue
		}
		m := all[len(all)-1]
		if round%2 == 1 {
			m = all[rand.N(len(all))]
		}
		// A watcher may fail to answer while the ledger is down, but must never answer wrongly.
		if read, err := r.readWatcher(watcher, m); err == nil {
			r.record.Read(read)
		}
	}
	return nil
}

func (r *runner) readWatcher(watcher *client.Watcher, m savedMessage) (record.Read, error) {
	ctx, cancel := context.WithTimeout(r.ctx, watcherPatience)
	defer cancel()
	id := r.genesis.ID()
	verdict, verdictErr := watcher.Verdict(ctx, &api.MessageID{Chain: id.String(), Epoch: m.epoch, Number: m.number})
	began := time.Now()
	balance, balanceErr := watcher.NewestBalance(ctx, id, m.from)
	ended := time.Now()
	status, statusErr := watcher.Status(ctx)
	if err := errors.Join(verdictErr, balanceErr, statusErr); err != nil {
		return record.Read{}, err
	}
	if balance.Unconfirmed == nil {
		return record.Read{}, errors.New("it has not executed the newest block")
	}
	return record.Read{Replica: watcher.Addr(), Began: began, Ended: ended, Height: balance.Unconfirmed.Height, Watched: &record.Watched{
		Epoch: m.epoch, Number: m.number, Accepted: verdict.Accepted, Rejection: verdict.Rejection, Alarm: status.Alarm,
		Account: m.from, Balance: balance.Unconfirmed.Held(), ConfirmedEpoch: balance.Epoch, ConfirmedBalance: balance.Held(),
	}}, nil
}
