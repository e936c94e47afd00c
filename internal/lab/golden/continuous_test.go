package golden

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func (r *running) cursor(name string) string {
	text, err := os.ReadFile(r.Path("user", name+".cursor"))
	must(r.t, err)
	return strings.TrimSpace(string(text))
}

// converted is the upgrade step for a zero-padded cursor from after an outage: its refusal names the one to use.
func (r *running) converted(cursor string) string {
	if !strings.HasPrefix(cursor, "0") {
		return cursor
	}
	said, _ := r.command("feed", r.Payroll.String(), "--after", cursor)
	_, advice, found := strings.Cut(said, "use the cursor ")
	if !found {
		r.t.Fatalf("a padded cursor from after an outage gives:\n%s", said)
	}
	return strings.Fields(advice)[0]
}

// goOn has today's program finish a continuous chain's dispute and its notice, and use all that its user has stored.
func goOn(t *testing.T, s Stored) *running {
	r := open(t, s, program(t))
	r.startAll()
	must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers))) // The provider has not approved the application.
	r.expectAnswers("replica", r.Replicas...)
	r.expectAnswers("watcher", r.Watchers[0], r.Providers[0])
	receipts := []string{"paid", "balance"}
	if s.Release == SwapOfEdition4 || s.Release == BuiltInOfEdition4 {
		receipts = append(receipts, "typescript")
		r.expectTypeScriptPaidOnce()
	}
	for _, name := range receipts {
		r.run("verify", "user/"+name+".receipt", "--chain", r.Chain.String())
	}

	// Each of these repeats a stored command, and must pay nothing.
	named := r.Named.String()
	r.rerunStopped()
	r.run("withdraw", "70", "--to", named, "--reference", "row-17", "--tag", "customer-17")
	r.run("withdraw", "3", "--to", named, "--reference", "cafe\u0301")
	r.run("withdraw", "30000", "--to", named, "--reference", "replaced")
	r.run("payout", "user/rows.csv")

	pending := "pending.json"
	if s.Release == Swap {
		pending = r.proposeAsNextVersion(pending)
	}
	r.run("amend", "announce", pending, "--wait")
	r.await("the new terms", func() bool {
		r.depositACent()
		return r.status().Constants.MoveFee == 2
	})
	r.run("withdraw", "5", "--to", named, "--wait")
	r.expectWon(r.Epoch)
	r.expectBalances(map[chain.Key]uint64{r.Disputed: 41_00, r.Stopped: 61_00, r.Named: 30_079_00, r.Payroll: 24_00})

	for i := range r.Replicas {
		r.awaitWhole(i, 0)
	}
	r.moving = append(r.moving, "custom_guest")
	r.expectBackupOpens()
	return r
}

// expectTypeScriptPaidOnce repeats the payment of the TypeScript client, by its name.
func (r *running) expectTypeScriptPaidOnce() {
	var payee chain.Key
	must(r.t, payee.UnmarshalText([]byte(r.run("key", "show", "user/typescript.key"))))
	r.run("withdraw", "13", "--to", payee.String(), "--reference", "typescript", "--wait")
	r.expectBalances(map[chain.Key]uint64{payee: 14_00})
}

// proposeAsNextVersion sees that a stored proposal between two applications is held back (bug 2216), and signs one that says what it meant.
func (r *running) proposeAsNextVersion(stored string) (file string) {
	r.await("the notice's last block", func() bool { return r.status().Amendments.NoticeLeft == 1 })
	open := r.status().OpenEpoch
	r.await("a close", func() bool {
		r.depositACent()
		return r.status().OpenEpoch > open
	})
	if a := r.status().Amendments; a.Pending == "" || a.NoticeLeft != 1 {
		r.t.Fatalf("amendments stand at %v", a)
	}
	var proposal struct{ Guest []byte }
	text, err := os.ReadFile(r.Path(stored))
	must(r.t, err)
	must(r.t, json.Unmarshal(text, &proposal))
	must(r.t, os.WriteFile(r.Path("next.elf"), proposal.Guest, 0o644))
	r.run("amend", "propose", "again.json", "--replace", "--guest", "next.elf", "--scratch", "keep", "--set", "move_fee=2")
	r.run("amend", "sign", "again.json", "--key", "cluster/authority.key")
	return "again.json"
}

func TestGoldenApplicationKeepsItsStateAndItsCursors(t *testing.T) {
	needs.Time(t)
	forEach(t, []Release{Swap, SwapOfEdition4}, expectStateAndCursors)
}

func expectStateAndCursors(t *testing.T, s Stored) {
	r := goOn(t, s)
	if word := r.run("read", "0"); word != r.Word {
		t.Errorf("the pool held %s cents, and holds %s under the next version", r.Word, word)
	}
	if said := r.run("call", "2", "4000", "1"); !strings.Contains(said, "Result: 4063") {
		t.Errorf("selling tokens that the last version sold gives:\n%s", said)
	}
	for _, from := range []string{"replica", "watcher"} {
		events := r.run("feed", r.Payroll.String(), "--csv", "--after", r.converted(r.cursor(from)))
		if !strings.Contains(events, ",11.00,") || !strings.Contains(events, ",12.00,") || strings.Contains(events, ",1.00,") {
			t.Errorf("after the %s's stored cursor, the feed has:\n%s", from, events)
		}
	}
}

func TestGoldenRestoredChainTakesItsPendingGuest(t *testing.T) { // bug 2000
	needs.Time(t)
	forEach(t, []Release{BuiltIn, BuiltInOfEdition4}, expectCleanScratch)
}

func expectCleanScratch(t *testing.T, s Stored) {
	r := goOn(t, s)
	if said, err := r.command("call", "2", "1", "0", "--key", "user/stranger.key"); err == nil || !strings.Contains(said+err.Error(), "too few tokens") {
		t.Errorf("the stranger's sale of a token that he planted gives %v:\n%s", err, said)
	}
	if word := r.run("read", "0"); word != "0" {
		t.Errorf("the pool starts with %s cents", word)
	}
}
