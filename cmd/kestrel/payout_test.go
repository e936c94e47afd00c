package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// payroll opens a shop's account with $1, and writes rows.csv with so many rows of $1 for it.
func (term *terminal) payroll(rows int) (shop string) {
	shop = term.run("kestrel key new shop.key")
	term.run(fmt.Sprintf(`kestrel pay %s 1; { echo reference,to,amount; seq -f 'row-%%.0f,%[1]s,1.00' %d; } >rows.csv`, shop, rows))
	return shop
}

func TestEachRowIsPaidOnceFromMachinesThatCrashAndShareNothing(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.BlockMoves, p.Constants.LaneMoves = 64, 32 })
	shop := term.payroll(600)
	// Two runs are killed as soon as they have saved some rows. Three more then race.
	term.run(`for run in 1 2; do ` + inNewBox + `kestrel payout rows.csv >said$run & until grep -qs 'are done\|result is' said$run; do sleep 0.02; done; kill -9 $! || true; done
		for run in 1 2 3; do ` + inNewBox + `kestrel payout rows.csv --wait --out $run.csv & pids="${pids:-} $!"; done
		for pid in $pids; do wait $pid; done; cmp 1.csv 2.csv; cmp 1.csv 3.csv; test $(grep -c ,1.00,paid, 1.csv) = 600`)
	term.holds(shop, 601)
	term.run("kestrel withdraw 1 --reference row-7 --to "+shop+"; kestrel payout rows.csv", "Saved before: 600 rows, $600.00. To pay now: 0 rows")

	term.run(`sed -i '/^row-118,/s/1.00$/1.01/' rows.csv; echo "=new,` + shop + `,5" >>rows.csv`)
	term.fail("kestrel payout rows.csv", "row 119: it has been changed", "a withdrawal of $1.00", "sent nothing")
	term.run("cat rows.results.csv", "602,'=new,"+shop+",5.00,unsent", ",1.01,refused,")
	term.run(`sed -i 's/1.01$/1.00/' rows.csv; kestrel payout rows.csv --wait --json | tail -1`, `"reference":"=new"`, `"result":"paid"`)
	term.holds(shop, 606)
}

func TestAPayoutIsCheckedWholeBeforeAnythingIsSent(t *testing.T) {
	term := startChain(t)
	shop := term.payroll(2)
	for row, complaint := range map[string]string{
		"x," + term.run("kestrel key new new.key") + ",1": "row 4: the recipient has no account",
		"x," + shop + ",1.000":                            "row 4: the amount",
		"x," + shop + ",99999999":                         "overdraft",
	} {
		term.fail("{ cat rows.csv; echo "+row+"; } >bad.csv; kestrel payout bad.csv", complaint)
	}
	term.fail("kestrel payout rows.csv --out ./rows.csv", "overwrite")
	term.fail(typed("n", "kestrel payout rows.csv"), "2 rows, $2.00", "did not agree")
	term.fail("kestrel status --reference row-1", "has no move")

	term.fail("echo big,"+shop+",99999999 >>rows.csv; kestrel payout rows.csv --force --wait", "row 4: Kestrel rejected it (overdraft)")
	term.holds(shop, 3)

	// The ledger has no row "old", and this key's directory says that it was sent longer ago than the ledger remembers.
	term.run("echo old," + shop + ",1 >old.csv")
	hash := chain.HashReference(chain.KeyOf(term.secret(setup.TreasuryKey)), "old")
	term.run(`logs=treasury.key.orders/payouts-$(cat treasury.key.orders/chain); mkdir $logs; printf '` + hexEscapes(hash[:]) + `' >$logs/0-test`)
	forgetful := term.link("/Status", forgetsAfter(t, 1))
	term.fail("kestrel payout old.csv --replicas "+forgetful, "row 1: it was sent at block 0")
}

func hexEscapes(data []byte) string {
	var text strings.Builder
	for _, b := range data {
		fmt.Fprintf(&text, `\x%02x`, b)
	}
	return text.String()
}

// forgetsAfter changes how long a Status says that references are remembered.
func forgetsAfter(t *testing.T, blocks uint64) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		answer, status := httptest.NewRecorder(), new(api.StatusResponse)
		replica.ServeHTTP(answer, r)
		if err := proto.Unmarshal(answer.Body.Bytes(), status); err != nil {
			t.Error(err)
		}
		status.ReferenceBlocks = blocks
		body, _ := proto.Marshal(status)
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(body)
	}
}

func TestABadEnvelopeOfABatchRefusesOnlyItself(t *testing.T) {
	term := startChain(t)
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	me := chain.KeyOf(secret)
	var batch []chain.Envelope
	for _, move := range []chain.Move{chain.Pay{To: me, Amount: 1}, chain.Pay{To: me, Amount: 2}, chain.Pay{To: me, Amount: 9 * treasury}, chain.Withdraw{To: me, Amount: 3}} {
		e, err := ledger.Sign(term.ctx, secret, move)
		must(t, err)
		batch = append(batch, e)
	}
	batch[1].Signature[0]++
	for _, saved := range []chain.Reason{chain.OK, chain.Duplicate} {
		receipts, err := ledger.SubmitBatch(term.ctx, batch)
		must(t, err)
		for i, want := range []chain.Reason{saved, chain.BadSignature, chain.NoFunds, saved} {
			if receipts[i].Reason != want || receipts[i].Saved() != (want == saved) {
				t.Errorf("envelope %d has %+v, want %s", i, receipts[i], want.String())
			}
		}
	}
	if _, err := ledger.SubmitBatch(term.ctx, slices.Repeat(batch[:1], api.MaxBatch+1)); err == nil || !strings.Contains(err.Error(), "at most 256") {
		t.Errorf("too long a batch gives %v", err)
	}
}
