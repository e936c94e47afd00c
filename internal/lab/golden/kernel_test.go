package golden

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The first is hourly, and has the first build of the built-in guest. In the second, a stranger has written into scratch, and another guest is pending.
func TestAGoldenChainMovesToTheKernelByOneAmendment(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEach(t, []Release{Releases[0], BuiltInOfEdition4}, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		r.startAll()
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		r.announceKernel()
		r.await("the kernel", func() bool {
			r.depositACent()
			return r.status().Constants.BlockFuel > 0
		})

		must(t, os.WriteFile(r.Path("swap.app"), samples.Swap(), 0o644))
		r.run("app", "deploy", "swap.app", "--reference", "swap")
		var app struct{ ID string }
		out := r.run("app", "deploy", "swap.app", "--reference", "swap", "--json")
		must(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &app))
		r.run("withdraw", "2", "--to", s.Disputed.String(), "--wait")

		// Every daemon must find the kernel and the application again, and the validator with no disk.
		for _, d := range r.Daemons() {
			d.Kill()
		}
		must(t, os.RemoveAll(r.Validators[0].Data()))
		for _, d := range r.Daemons() {
			must(t, d.Start())
		}
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		if said := r.run("call", "--app", app.ID, "--limit", "10.00", "1", "1000", "0"); !strings.Contains(said, "Result: 999") {
			t.Errorf("the first purchase gives:\n%s", said)
		}
		r.run("withdraw", "3", "--to", s.Disputed.String(), "--wait")
		r.expectWon(s.Epoch)
		r.expectBalances(map[chain.Key]uint64{s.Disputed: 46_00})
		if said, err := r.command("amend", "propose", "back.json", "--built-in-guest"); err == nil || !strings.Contains(said, "kernel") {
			t.Errorf("going back to the built-in guest gives %v:\n%s", err, said)
		}
	})
}

// Eight users transfer and withdraw without a pause, from before the proposal until the kernel has been in force for a while.
func TestAChainOfTheLastReleaseMovesToTheKernelUnderLoad(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEach(t, []Release{BuiltInOfEdition4}, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		r.startAll()
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		users := make([]*busyUser, 8)
		for i := range users {
			users[i] = &busyUser{running: r, secret: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(100 + i)}, ed25519.SeedSize))}
			key := chain.KeyOf(users[i].secret).String()
			r.run("pay", key, "1000")
			r.run("transfer", key, "100")
		}
		var stop atomic.Bool
		working, failed := errgroup.WithContext(t.Context())
		defer stop.Store(true)
		for i, u := range users {
			working.Go(func() error { return u.work(users[(i+1)%len(users)], &stop) })
		}
		awaitRounds := func(n uint64) {
			for _, u := range users {
				before := u.rounds.Load()
				r.await("a user's payments", func() bool {
					must(t, context.Cause(failed)) // A user who has failed makes no more rounds.
					return u.rounds.Load() >= before+n
				})
			}
		}
		awaitRounds(3)
		r.announceKernel()
		r.await("the kernel", func() bool {
			must(t, context.Cause(failed))
			return r.status().Constants.BlockFuel > 0
		})
		awaitRounds(10)
		stop.Store(true)
		must(t, working.Wait())

		watcher, withdrawals := client.DialWatcher(r.Watchers[0].API), 0
		defer watcher.Close()
		for i, u := range users {
			u.expectPaid(watcher, users[(i+len(users)-1)%len(users)].rounds.Load())
			withdrawals += len(u.withdrawals)
		}
		t.Logf("%d withdrawals and as many transfers were made across the move", withdrawals)
	})
}

// busyUser has $100 in Kestrel. In each round it transfers a cent to the next user, and withdraws two.
type busyUser struct {
	*running
	secret      ed25519.PrivateKey
	rounds      atomic.Uint64
	withdrawals []chain.MoveID
}

func (u *busyUser) work(next *busyUser, stop *atomic.Bool) error {
	for ; !stop.Load(); u.rounds.Add(1) {
		if _, err := u.ledger.Send(u.ctx, u.secret, chain.Transfer{To: chain.KeyOf(next.secret), Amount: 1}); err != nil {
			return err
		}
		receipt, err := u.ledger.Send(u.ctx, u.secret, chain.Withdraw{To: chain.KeyOf(u.secret), Amount: 2})
		if err != nil {
			return err
		}
		u.withdrawals = append(u.withdrawals, receipt.ID)
	}
	return nil
}

func (u *busyUser) expectPaid(watcher *client.Watcher, received uint64) {
	for _, id := range u.withdrawals {
		var w *api.Withdrawal
		u.await("a payout", func() bool {
			said, _ := u.ledger.Move(u.ctx, id)
			w = said.GetMove().GetWithdrawal()
			return w.GetStage().Final()
		})
		if w.Stage != api.Stage_STAGE_PAID || w.Payout.Amount != 2 {
			u.t.Errorf("a withdrawal ended as %v", w)
		}
	}
	holder, err := u.ledger.Account(u.ctx, chain.KeyOf(u.secret))
	must(u.t, err)
	var balance *api.BalanceResponse
	u.await("a balance", func() bool {
		balance, _ = watcher.NewestBalance(u.ctx, u.status().ChainID(), chain.Account(holder.Account.Index))
		return balance.GetUnconfirmed() != nil
	})
	if want := 100_00 + received - 3*u.rounds.Load(); balance.Unconfirmed.Balance != want {
		u.t.Errorf("a user holds %d cents, want %d", balance.Unconfirmed.Balance, want)
	}
}

func (r *running) announceKernel() {
	r.await("a watcher that vouches", func() bool {
		said, err := r.command("amend", "propose", "kernel.json", "--kernel", "--replace")
		if err != nil && !strings.Contains(said, "the kernel repairs nothing") {
			r.t.Fatalf("the proposal is refused: %s", said)
		}
		return err == nil
	})
	r.run("amend", "sign", "kernel.json", "--key", "cluster/authority.key")
	r.run("amend", "announce", "kernel.json", "--wait")
}
