package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// This file reads a balance in Kestrel that is shown or paid. Nothing proves one, so every watcher is asked.

var errBalancesDiffer = errors.New("the watchers disagree about the balance, so one of them may lie; kestrel receipt proves a confirmed one")

// agreedBalance is the newest that any watcher gives, if none contradicts it. A watcher that is down or behind is passed over.
func (w *Wallet) agreedBalance(ctx context.Context, a *api.Account) (*api.BalanceResponse, error) {
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return nil, err
	}
	// Honest watchers differ if a block that touches the account comes between their answers.
	for giveUp := time.Now().Add(min(w.Timeout, verdictPatience)); ; {
		answers, silence := w.askEveryBalance(ctx, status.ChainID(), chain.Account(a.Index))
		if len(answers) == 0 {
			return nil, cmp.Or(silence, errNoWatcher)
		}
		newest, agreed := newestOf(answers, status.Height)
		if agreed {
			if silence != nil {
				w.note("Not every watcher has given the balance: %v.", silence)
			}
			return newest, w.checkIndex(ctx, a)
		}
		if time.Now().After(giveUp) || !wait.For(ctx, askAgainAfter) {
			return nil, errBalancesDiffer
		}
	}
}

// askEveryBalance returns the answers, and why the first watcher that gave none did not. Once one has answered, it waits only a little for the rest.
func (w *Wallet) askEveryBalance(ctx context.Context, id chain.ID, account chain.Account) (answers []*api.BalanceResponse, silence error) {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(verdictPatience, cancel) })
	all, failures := make([]*api.BalanceResponse, len(w.Watchers)), make([]error, len(w.Watchers))
	var asking sync.WaitGroup
	for i, watcher := range w.Watchers {
		asking.Go(func() {
			if all[i], failures[i] = watcher.NewestBalance(ctx, id, account); all[i].GetUnconfirmed() != nil {
				hurry()
			}
		})
	}
	asking.Wait()
	for i, answer := range all {
		if failures[i] == nil {
			answers = append(answers, answer)
		} else {
			silence = cmp.Or(silence, fmt.Errorf("the watcher at %s: %w", w.Watchers[i].Addr(), failures[i]))
		}
	}
	return answers, silence
}

// newestOf also reports whether all the answers have the same confirmed sum, and all that have reached a height the same unconfirmed one.
// Their own epochs and heights excuse no difference, since a liar would name later ones.
func newestOf(answers []*api.BalanceResponse, height uint64) (newest *api.BalanceResponse, agreed bool) {
	newest, agreed = answers[0], true
	for _, a := range answers {
		if a.Unconfirmed != nil && (newest.Unconfirmed == nil || a.Unconfirmed.Height > newest.Unconfirmed.Height) {
			newest = a
		}
	}
	for _, a := range answers {
		behind := a.Unconfirmed == nil || a.Unconfirmed.Height < height
		agreed = agreed && a.Held() == newest.Held() && (behind || a.Unconfirmed.Held() == newest.Unconfirmed.Held())
	}
	return newest, agreed
}

// checkIndex follows a watcher's answer about an account's index, which a restore can give to another key or asset.
func (w *Wallet) checkIndex(ctx context.Context, a *api.Account) error {
	answer, err := askOf(ctx, w, w.Ledger.AccountAt, chain.Account(a.Index))
	if now := answer.GetAccount(); err == nil && (now.GetKey() != a.Key || now.GetAsset().GetId() != a.Asset.GetId()) {
		return client.ErrRestored
	}
	return err
}
