package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// nameCase is a case of client/testdata/names.json, which the TypeScript client runs too.
type nameCase struct {
	Case, Name, Saves string
	Is                int
	Taken, Odd        bool
	Saved             []struct {
		Name     string
		Try      int
		Replaces *int
		Amount   uint64
		Rejected bool
	}
}

// stage gives a new key the case's saved moves, and returns their ids.
func (c nameCase) stage(term *terminal, keyFile string) (secret ed25519.PrivateKey, ids []string) {
	term.run("kestrel pay $(kestrel key new " + keyFile + ") 1")
	ledger, secret := term.ledger(), term.secret(keyFile)
	me := chain.KeyOf(secret)
	fund := "kestrel transfer " + me.String() + " 100 --anew --watchers="
	for _, s := range c.Saved {
		if !s.Rejected {
			term.run(fund)
		}
		o, err := ledger.Prepare(term.ctx, me, chain.Withdraw{To: me, Amount: s.Amount})
		must(term.t, err)
		if o.Reference = chain.HashReference(me, s.Name); s.Replaces != nil {
			o.Reference = chain.HashReference(me, "\x00replaces "+ids[*s.Replaces])
		}
		for range s.Try {
			o.Reference = chain.HashReference(me, "\x00follows "+o.Reference.String())
		}
		_, err = ledger.SendOrder(term.ctx, secret, o)
		must(term.t, err)
		ids = append(ids, o.ID().String())
	}
	return secret, ids
}

// A payer withdraws $7 under a name. It returns the id that it reports, or "taken", or "odd".
type payer func(term *terminal, keyFile, name string) string

func byCommand(script string) payer {
	return func(term *terminal, keyFile, name string) string {
		out, complaint, _ := term.try(fmt.Sprintf("export KESTREL_KEY=%s; name='%s'; %s", keyFile, name, script))
		if strings.Contains(complaint, "that of another move") {
			return "taken"
		} else if strings.Contains(complaint, client.ErrOddName.Error()) {
			return "odd"
		}
		return anID.FindString(out + complaint)
	}
}

func reported(t *testing.T, r chain.Receipt, err error) string {
	if r.Reason == chain.ReferenceTaken || errors.Is(err, chain.ReferenceTaken) {
		return "taken"
	} else if errors.Is(err, client.ErrOddName) {
		return "odd"
	}
	must(t, err)
	return r.ID.String()
}

var payers = map[string]payer{
	"withdraw": byCommand(`kestrel withdraw 7 --force --json --reference "$name"`),
	"payout": byCommand(`printf 'reference,to,amount\n%s,%s,7.00\n' "$name" $(kestrel key show $KESTREL_KEY) >$KESTREL_KEY.csv
		kestrel payout $KESTREL_KEY.csv --force --json`),
	"SendOnce": func(term *terminal, keyFile, name string) string {
		secret := term.secret(keyFile)
		r, err := term.ledger().SendOnce(term.ctx, secret, name, chain.Withdraw{To: chain.KeyOf(secret), Amount: 700})
		return reported(term.t, r, err)
	},
	"Payout": func(term *terminal, keyFile, name string) string {
		secret := term.secret(keyFile)
		results, err := term.ledger().Payout(term.ctx, secret, []client.PayoutRow{{Reference: name, To: chain.KeyOf(secret), Amount: 700}}, nil)
		return reported(term.t, results[0].Receipt, errors.Join(err, results[0].OddName))
	},
}

func TestANameMeansTheSameToEveryPayer(t *testing.T) { // bugs 2029, 2031, 3013 and 3017
	var table struct{ Cases []nameCase }
	text, err := os.ReadFile("../../client/testdata/names.json")
	must(t, errors.Join(err, json.Unmarshal(text, &table)))
	for name, pay := range payers {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			for i, c := range table.Cases {
				if name == "payout" && strings.HasSuffix(c.Name, " ") {
					continue // The cells of a file are trimmed.
				}
				keyFile := fmt.Sprintf("%d.key", i)
				secret, ids := c.stage(term, keyFile)
				got, want := pay(term, keyFile, c.Name), "taken"
				if me := chain.KeyOf(secret); c.Saves != "" {
					saved, err := term.ledger().FindReference(term.ctx, me, chain.HashReference(me, c.Saves))
					must(t, err)
					want = saved.GetMove().GetId()
				} else if c.Odd {
					want = "odd"
				} else if !c.Taken {
					want = ids[c.Is]
				}
				if got != want || got == "" {
					t.Errorf("%s: it reports %q, want %q", c.Case, got, want)
				}
			}
		})
	}
}

// user gives the terminal a new key, with so many dollars in Kestrel and $5 on the ledger.
func (term *terminal) user(dollars int) (address string) {
	address = term.run("kestrel key new user.key")
	term.run(fmt.Sprintf("kestrel pay %s 5; kestrel transfer %[1]s %d", address, dollars))
	term.env = append(term.env, "KESTREL_KEY=user.key")
	return address
}

func TestAReplacementsReferenceFollowsFromItsNameAlone(t *testing.T) { // bug 2029
	term := startChain(t)
	term.user(1)
	me := chain.KeyOf(term.secret("user.key"))
	reference := chain.HashReference(me, "rent")
	for range 4 {
		term.fail(inNewBox+"kestrel withdraw 7 --reference rent --force --anew", "rejected: overdraft", "the hash "+reference.String())
		reference = chain.HashReference(me, "\x00follows "+reference.String())
	}
	term.fail("kestrel withdraw 7 --reference rent --force --anew", "sent nothing", "give it another")
}

func TestAReplacementOfAllWithdrawsWhatTheAccountNowHolds(t *testing.T) { // bug 2038
	term := startChain(t)
	me := term.user(70)
	const sweep = "kestrel withdraw all --reference sweep"
	term.fail("kestrel withdraw 100 --reference sweep --force", "rejected: overdraft")
	term.fail(sweep, "--anew")
	term.run("kestrel transfer " + me + " 900 --key treasury.key")
	term.run(sweep+" --anew", "a withdrawal of $970.00")
	term.run("kestrel transfer " + me + " 5 --key treasury.key")
	term.run(inNewBox+sweep+" --anew", "already made this move", "a withdrawal of $970.00")
}

func TestANamedPaymentThatWasPrintedIsNotMadeAgainOnceItIsForgotten(t *testing.T) { // bug 2030
	needs.Time(t)
	needs.Program(t, "curl")
	term := startPruningChain(t)
	shop, pay := term.shop()
	term.run("kestrel pay $(kestrel key new other.key) 1000")
	term.run(pay+" --reference mine --print | curl -sS ${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Submit --json @-", `"ok"`)
	term.run(inNewBox + pay + " --reference theirs; " + pay + " --reference theirs --print")
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	term.awaitFloor(status.Height)
	for _, name := range []string{"mine", "theirs"} {
		term.repeat(pay+" --print --reference "+name, "may have been made")
	}
	term.holds(shop, 20)
}

func TestABondIsStakedOnceThoughItsAmountChanges(t *testing.T) { // bug 2192
	term := startChain(t)
	ledger := term.ledger()
	dearer := connect.NewUnaryHandlerSimple(api.LedgerStatusProcedure, func(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
		status, err := ledger.Status(ctx)
		if err == nil {
			status.Constants.Bond *= 2
		}
		return status, err
	})
	amended := " --replicas " + term.link("/Status", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { dearer.ServeHTTP(w, r) })
	term.killOnceSaved("kestrel bond")
	term.repeat("kestrel bond"+amended, "already made this move")
	term.repeat("kestrel bond" + amended)
	term.run("kestrel bond --reference two; kestrel bond --reference two"+amended, "already made this move")
	term.run("kestrel balance --json", `"stake":20000000`)
}
