package main

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// A validator whose key had owned its seat was started with a new key and no owner, and a lie won (bug 561).
func TestPlayingKeySaysWhichOwnerTheValidatorMustName(t *testing.T) {
	term := startChain(t)
	owner := term.run("kestrel key show owner1.key")
	term.run("kestrel playing-key --key owner1.key $(kestrel key new next.key) 2>&1", "Saved", `owner = "`+owner+`"`, "do not overwrite")
}

// Squatters once took every empty seat with money that came back at once. The honest operator could
// change its key only by leaving its seat, which they took for a tip of 5 cents, and a lie then won.
func TestSquattersCannotTakeTheSeatOfAValidatorThatChangesItsKey(t *testing.T) {
	const squatters, seed = 198, 77
	bond := chain.Reference().Bond
	term := startChainWith(t, func(p *setup.Plan) {
		p.Others = attack.Plan{Seed: 1, Dishonest: 1}.Accounts(p.Constants)
		for i := range squatters + 1 {
			p.Users = append(p.Users, genesis.Account{Key: chain.KeyOf(attack.Secret(seed, i)), Ledger: bond + 10})
		}
	})
	ledger := term.ledger()
	send := func(squatter int, m chain.Move) error {
		_, err := ledger.Send(term.ctx, attack.Secret(seed, squatter), m)
		return err
	}
	sendAll := func(m chain.Move) {
		errs := make([]error, squatters)
		var all sync.WaitGroup
		for i := range errs {
			all.Go(func() { errs[i] = send(i, m) })
		}
		all.Wait()
		must(t, errors.Join(errs...))
	}
	sendAll(chain.Stake{Amount: bond})

	next := term.run("kestrel key new next.key")
	sendAll(chain.Rekey{Key: chain.KeyOf(term.secret("next.key"))})
	term.fail("kestrel unbond --key validator1/validator.key", "has no account")
	term.run("kestrel playing-key --key owner1.key " + next)
	term.run("kestrel balance --key owner1.key", "Player   "+next)
	if err := send(squatters, chain.Stake{Amount: bond}); !errors.Is(err, chain.SeatsFull) {
		t.Fatalf("one more squatter is answered %v", err)
	}
	validator := term.chain.Validators[0]
	must(t, validator.Stop())
	must(t, validator.ReplacePlayingKey(term.secret("next.key")))
	must(t, term.chain.Start(term.ctx, term.chain.Validators))

	term.run("kestrel attack --genesis genesis --members 1 --claims 1 --lies 1 --lie-at withdrawal --lie-kind steal --start soonest --epoch 1 2>attack.log &" +
		" sleep 1; kestrel withdraw 25 --wait; wait $!")
	status, err := ledger.Status(term.ctx)
	must(t, err)
	if status.Escrow != treasury-25_00 || status.Burnt != bond {
		t.Fatalf("the escrow holds %d, and %d is burnt", status.Escrow, status.Burnt)
	}

	sendAll(chain.Unstake{Amount: bond})
	if err := send(0, chain.Pay{To: chain.KeyOf(attack.Secret(seed, 1)), Amount: 100}); !errors.Is(err, chain.NoFunds) {
		t.Fatalf("a squatter that spends its stake at once is answered %v", err)
	}
	term.run(fmt.Sprint("kestrel balance ", chain.KeyOf(attack.Secret(seed, 0))), "Leaving  $99,999.99")
}
