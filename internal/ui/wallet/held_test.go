package wallet

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// indexed is a ledger at block 900, whose one account a restore may give to a stranger.
type indexed struct {
	noMemory
	restored *atomic.Bool
}

func (l indexed) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	if l.restored.Load() {
		return &api.AccountResponse{Height: 900, Account: &api.Account{Key: "a stranger"}}, nil
	}
	return &api.AccountResponse{Height: 900, Account: &api.Account{Key: "its owner"}}, nil
}

// saying is a watcher that gives one balance, or none if that is nil.
type saying struct {
	api.UnimplementedWatcherHandler
	answer *api.BalanceResponse
	asked  *atomic.Bool
}

func (s saying) Balance(context.Context, *api.BalanceRequest) (*api.BalanceResponse, error) {
	if s.asked.Store(true); s.answer == nil {
		return nil, errors.New("it is down")
	}
	return s.answer, nil
}

func TestNoCommandGoesByOneWatchersBalanceOrByAnIndexThatIsLost(t *testing.T) { // bugs 5260 and 5013
	needs.RealClock(t)
	holds := func(confirmed, newest, height uint64) *api.BalanceResponse {
		return &api.BalanceResponse{Balance: confirmed, Unconfirmed: &api.UnconfirmedBalance{Balance: newest, Height: height}}
	}
	for name, c := range map[string]struct {
		first         *api.BalanceResponse
		restore       bool
		failure, note string
	}{
		"they agree":                        {first: holds(5, 7, 901)},
		"one is down":                       {note: "it is down"},
		"one lies about the newest":         {first: holds(5, 1, 900), failure: "disagree"},
		"one lies about the confirmed":      {first: holds(1, 7, 900), failure: "disagree"},
		"one lies, and names a later block": {first: holds(5, 1, 999), failure: "disagree"},
		"the index has gone to another":     {first: holds(5, 7, 900), restore: true, failure: client.ErrRestored.Error()},
	} {
		for command, run := range map[string]func(context.Context, *Wallet) error{
			"balance": func(ctx context.Context, w *Wallet) error { return w.Balance(ctx, w.Key()) },
			"withdraw all": func(ctx context.Context, w *Wallet) error {
				_, err := w.WholeBalance(ctx)
				return err
			},
		} {
			t.Run(command+" when "+name, func(t *testing.T) {
				t.Parallel()
				asked, restored := new(atomic.Bool), new(atomic.Bool)
				if c.restore {
					restored = asked
				}
				ledger := indexed{noMemory{onePage{page: &api.FeedResponse{Height: 900}}}, restored}
				w := walletOf(t, ledger, saying{answer: c.first, asked: asked}, saying{answer: holds(5, 7, 900), asked: asked})
				var notes strings.Builder
				w.Notes, w.Timeout = &notes, time.Minute
				err := run(t.Context(), w)
				if (err == nil) != (c.failure == "") || err != nil && !strings.Contains(err.Error(), c.failure) || !strings.Contains(notes.String(), c.note) {
					t.Errorf("it returns %v, and notes %q", err, notes.String())
				}
			})
		}
	}
}
