package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// faultyChain runs guesttest.Faulty. Its user has $1,000 on the ledger, and the treasury makes the trouble.
type faultyChain struct {
	*terminal
	ledger   *client.Client
	watcher  *client.Watcher
	id       chain.ID
	treasury ed25519.PrivateKey
	user     ed25519.PrivateKey
}

func startFaulty(t *testing.T, contract uint32) faultyChain {
	return startWithGuest(t, guesttest.Faulty(t, contract))
}

func startWithGuest(t *testing.T, elf []byte, changes ...func(*chain.Constants)) faultyChain {
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Guest = elf
		for _, change := range changes {
			change(&p.Constants)
		}
	})
	term.run("kestrel pay $(kestrel key new user.key) 1000")
	c := faultyChain{terminal: term, ledger: term.ledger(), watcher: client.DialWatcher(term.chain.Watchers[0].API), treasury: term.secret(setup.TreasuryKey), user: term.secret("user.key")}
	t.Cleanup(c.watcher.Close)
	status, err := c.ledger.Status(term.ctx)
	must(t, err)
	c.id = status.ChainID()
	return c
}

func (c faultyChain) send(sender ed25519.PrivateKey, move chain.Move) *api.Move {
	c.t.Helper()
	receipt, err := c.ledger.Send(c.ctx, sender, move)
	must(c.t, err)
	answer, err := c.ledger.Move(c.ctx, receipt.ID)
	must(c.t, err)
	return answer.Move
}

// holdAnEpochOpen stops the validator until it is called back, and with that the next epoch from closing.
func (c faultyChain) holdAnEpochOpen() (release func()) {
	c.chain.Validators[0].Kill()
	epoch := c.send(c.treasury, guesttest.Lock.Call(0, 0)).Message.Epoch
	c.run(fmt.Sprintf("until (( $(kestrel status --json | jq -r .open_epoch) > %d )); do sleep 0.1; done", epoch))
	return func() { must(c.t, c.chain.Validators[0].Start()) }
}

// feed reads all of the user's feed from the watcher, a few events at a time, and waits while that is unavailable.
func (c faultyChain) feed(newestFirst bool) (events []*api.Event) {
	c.t.Helper()
	request := &api.FeedRequest{Key: chain.KeyOf(c.user).String(), Limit: 3, NewestFirst: newestFirst}
	for more := true; more; {
		page, err := c.watcher.Feed(c.ctx, request)
		if err != nil && strings.Contains(err.Error(), "unavailable") && c.ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		must(c.t, err)
		events, request.Cursor, more = append(events, page.Events...), page.Cursor, page.More
	}
	return events
}

// expectMoney checks the user's balances, and that its feed adds up to them.
func (c faultyChain) expectMoney(onLedger, inKestrel uint64) (events []*api.Event) {
	c.t.Helper()
	var ledgerSum, sum uint64
	events = c.feed(false)
	for _, e := range events {
		ledgerSum, sum = ledgerSum+e.LedgerIn-e.LedgerOut, sum+e.Received-e.Sent
		if e.Move.GetSender() == chain.KeyOf(c.user).String() && !e.Settles() {
			sum -= e.Move.Fee + e.Move.Tip
		}
	}
	account, err := c.ledger.Account(c.ctx, chain.KeyOf(c.user))
	must(c.t, err)
	balance, err := c.watcher.NewestBalance(c.ctx, c.id, chain.Account(account.Account.Index))
	for balance.GetUnconfirmed() == nil && c.ctx.Err() == nil {
		balance, err = c.watcher.NewestBalance(c.ctx, c.id, chain.Account(account.Account.Index))
	}
	must(c.t, err)
	if account.Account.Balance != onLedger || ledgerSum != onLedger || balance.Unconfirmed.Balance != inKestrel || sum != onLedger+inKestrel {
		c.t.Fatalf("it holds %d and %d, and should hold %d and %d; its feed adds up to %d on the ledger and %d in all:\n%v",
			account.Account.Balance, balance.Unconfirmed.Balance, onLedger, inKestrel, ledgerSum, sum, events)
	}
	return events
}

func (c faultyChain) awaitAlarm(words string) {
	c.awaitStatus(c.chain.Watchers[0], func(s *api.WatcherStatus) bool { return strings.Contains(s.GetAlarm(), words) })
}

// A call makes the guest follow a null pointer, between two deposits of one epoch (bug 600).
func TestADepositComesBackWhenTheGuestStopsBeforeIt(t *testing.T) {
	c := startFaulty(t, abi.RefundContract)
	me := chain.KeyOf(c.user)
	before, err := c.ledger.Status(c.ctx)
	must(t, err)
	release := c.holdAnEpochOpen()
	c.send(c.user, chain.Deposit{To: me, Amount: 10_00})
	c.send(c.treasury, guesttest.Fault.Call(0, 0))
	late := c.send(c.user, chain.Deposit{To: me, Amount: 700_00})
	c.awaitAlarm("has stopped early")
	c.fail("kestrel status "+late.Id, "stopped before it had answered", "goes back to its sender")
	c.expectMoney(289_98, 10_00)

	release()
	c.awaitRecord(int(late.Message.Epoch))
	if events := c.expectMoney(989_98, 10_00); events[len(events)-1].Kind != api.EventKind_EVENT_KIND_REFUND || events[len(events)-1].Move.Id != late.Id {
		t.Errorf("its feed is %v", events)
	}
	c.run("kestrel feed --key user.key --watchers=", "refund", "+$700.00", "rejected: unanswered")
	c.fail("kestrel status --watchers= "+late.Id, "is back in its sender's ledger balance")

	// The next epoch is sound again, and what was refunded cannot also be withdrawn.
	c.send(c.user, chain.Withdraw{To: me, Amount: 700_00})
	c.awaitRecord(int(c.send(c.user, chain.Deposit{To: me, Amount: 5_00}).Message.Epoch))
	c.expectMoney(984_97, 15_00)
	c.awaitStatus(c.chain.Watchers[0], func(s *api.WatcherStatus) bool { return s.GetReady() && s.Alarm == "" })
	if after, err := c.ledger.Status(c.ctx); err != nil || after.Escrow != before.Escrow+15_00 {
		t.Errorf("the escrow went from %d to %d: %v", before.Escrow, after.GetEscrow(), err)
	}
}

// The guest stops between a record's status and its amount, so the record pays nothing (bug 1365).
func TestAFeedAddsUpThoughTheGuestStopsInTheMiddleOfARecord(t *testing.T) {
	c := startWithGuest(t, guesttest.FaultyWith(t, abi.RefundContract, "r->to = m->to,", "r->to = m->to, m->amount == 1400 ? fault() : (void)0,"))
	me := chain.KeyOf(c.user)
	c.send(c.user, chain.Deposit{To: me, Amount: 100_00})
	c.awaitRecord(int(c.send(c.user, chain.Withdraw{To: me, Amount: 14_00}).Message.Epoch))
	c.expectMoney(899_99, 86_00)
	c.awaitAlarm("of $14.00, was taken from its sender")
}

func TestAWatcherRaisesALastingAlarmWhenAGuestWithNoRefundsLosesADeposit(t *testing.T) {
	c := startFaulty(t, abi.FirstContract)
	me, watcher := chain.KeyOf(c.user), c.chain.Watchers[0]
	release := c.holdAnEpochOpen()
	c.send(c.treasury, guesttest.Fault.Call(0, 0))
	lost := c.send(c.user, chain.Deposit{To: me, Amount: 700_00})
	c.awaitAlarm("of $700.00, was not credited")
	c.fail("kestrel status "+lost.Id, "stays in the escrow")
	release()
	c.awaitRecord(int(lost.Message.Epoch))
	c.awaitRecord(int(c.send(c.user, chain.Deposit{To: me, Amount: 5_00}).Message.Epoch))
	c.expectMoney(294_98, 5_00)

	must(t, watcher.Stop())
	must(t, watcher.Start())
	c.awaitAlarm("of $700.00, was not credited")
	must(t, watcher.Stop())
	must(t, os.Remove(filepath.Join(watcher.Data(), "mishandled-deposit")))
	must(t, watcher.Start())
	c.awaitStatus(watcher, func(s *api.WatcherStatus) bool { return s.GetReady() && s.Alarm == "" })
}

// The user's calls move its money, and so do a stranger's, and the end of an epoch (bug 602).
func TestAFeedAddsUpWhenCallsMoveMoney(t *testing.T) {
	c := startFaulty(t, abi.RefundContract)
	me, watcher := chain.KeyOf(c.user), c.chain.Watchers[0]
	account, err := c.ledger.Account(c.ctx, me)
	must(t, err)
	index := chain.Account(account.Account.Index)
	c.send(c.user, chain.Deposit{To: me, Amount: 500_00})
	c.send(c.user, guesttest.Lock.Call(100_00, 0))
	c.send(c.user, guesttest.Unlock.Call(50_00, 0))
	c.send(c.user, guesttest.Lock.Call(9999_00, 0))
	for range 4 {
		c.send(c.treasury, guesttest.Give.Call(1_00, index))
	}
	c.awaitRecord(int(c.send(c.treasury, guesttest.Bequeath.Call(20_00, index)).Message.Epoch))
	c.holdAnEpochOpen()
	c.send(c.treasury, guesttest.Give.Call(3_00, index))
	c.send(c.user, chain.Transfer{To: chain.KeyOf(c.treasury), Amount: 2_00})

	brief := func(events []*api.Event) (lines []string) {
		for _, e := range events {
			lines = append(lines, fmt.Sprint(e.Cursor, e.Kind, e.At.Time.AsTime(), e.Received, e.Sent))
		}
		return lines
	}
	want := brief(c.expectMoney(499_95, 475_00))
	backwards := brief(c.feed(true))
	if slices.Reverse(backwards); !slices.Equal(backwards, want) {
		t.Errorf("newest first it lists\n%v, and not\n%v", backwards, want)
	}
	c.run("kestrel feed --key user.key", "-$100.00", "+$50.00", "adjustment +$20.00", "adjustment +$3.00")

	for _, lose := range []string{"nothing", "changes", "."} {
		watcher.Kill()
		must(t, os.RemoveAll(filepath.Clean(filepath.Join(watcher.Data(), lose))))
		must(t, c.chain.Start(c.ctx, c.chain.Watchers))
		if got := brief(c.expectMoney(499_95, 475_00)); !slices.Equal(got, want) {
			t.Errorf("having lost %q it lists\n%v, and not\n%v", lose, got, want)
		}
	}
}

func TestATopUpLetsAChainGoOnAfterItsGuestHasMadeMoney(t *testing.T) {
	c := startFaulty(t, abi.RefundContract)
	me := chain.KeyOf(c.user)
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	c.send(c.user, guesttest.Mint.Call(status.Escrow+40_00, 0))
	epoch := c.send(c.user, chain.Withdraw{To: me, Amount: status.Escrow + 40_00}).Message.Epoch
	c.run(`until kestrel status --json | jq -e '.alarm // "" | contains("$40.00")'; do sleep 0.1; done`)
	c.run("kestrel pay escrow 40")
	c.awaitRecord(int(epoch))
	if after, err := c.ledger.Status(c.ctx); err != nil || after.Escrow != 0 || after.Accounts != status.Accounts {
		t.Errorf("the chain stands at %v: %v", after, err)
	}
}

// A cent that is lost first must not hide the deposits after it (bug 761).
func TestAnAlarmAccountsForEveryLostDepositAndStaysCleared(t *testing.T) {
	c := startFaulty(t, abi.FirstContract)
	me, watcher := chain.KeyOf(c.user), c.chain.Watchers[0]
	var lost *api.Move
	for _, amount := range []uint64{700_00, 200_00} {
		release := c.holdAnEpochOpen()
		c.send(c.treasury, guesttest.Fault.Call(0, 0))
		c.send(c.treasury, chain.Deposit{To: me, Amount: 1})
		lost = c.send(c.user, chain.Deposit{To: me, Amount: amount})
		release()
		c.awaitRecord(int(lost.Message.Epoch))
	}
	c.expectMoney(99_98, 0)
	must(t, watcher.Stop())
	file := filepath.Join(watcher.Data(), "mishandled-deposit")
	if text, err := os.ReadFile(file); !strings.Contains(string(text), "$700.01") || !strings.Contains(string(text), "$200.01") {
		t.Errorf("the operator is told: %s (%v)", text, err)
	}

	// The lost changes make it execute those epochs again.
	must(t, os.Remove(file))
	must(t, os.RemoveAll(filepath.Join(watcher.Data(), "changes")))
	must(t, c.chain.Start(c.ctx, c.chain.Watchers))
	c.expectMoney(99_98, 0)
	if status, err := c.watcher.Status(c.ctx); err != nil || status.Alarm != "" {
		t.Errorf("after the alarm was cleared it says %v, %v", status, err)
	}
}

// The recorded state still has an older epoch's "accepted" in the place of a deposit that the guest never reached (bug 650).
func TestARestartedWatcherTakesNoVerdictFromAStoppedGuestsState(t *testing.T) {
	c := startFaulty(t, abi.FirstContract)
	deposit := chain.Deposit{To: chain.KeyOf(c.user), Amount: 1_00}
	var last *api.Move
	for _, op := range []guesttest.Op{guesttest.Lock, guesttest.Fault} {
		release := c.holdAnEpochOpen()
		c.send(c.treasury, op.Call(0, 0))
		last = c.send(c.user, deposit)
		release()
		c.awaitRecord(int(last.Message.Epoch))
	}
	must(t, c.chain.Watchers[0].Stop())
	must(t, c.chain.Start(c.ctx, c.chain.Watchers))
	c.expectMoney(997_98, 1_00)
	c.fail("kestrel status "+last.Id, "stays in the escrow")
}

// Before edition 5 such a chain has no top-up, so only a deposit ends its shortfall, and the shortfall is an alarm (bug 764).
func TestAForcedDepositCoversTheShortfallOfAGuestWithNoRefunds(t *testing.T) {
	c := startWithGuest(t, guesttest.Faulty(t, abi.FirstContract), firstEdition)
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	c.send(c.user, guesttest.Mint.Call(status.Escrow+40_00, 0))
	epoch := c.send(c.user, chain.Withdraw{To: chain.KeyOf(c.user), Amount: status.Escrow + 40_00}).Message.Epoch
	c.run(`until kestrel status --json | jq -e '.alarm // "" | contains("$40.00")'; do sleep 0.1; done`)
	c.fail("kestrel deposit 40", "nothing was deposited")
	c.run("kestrel deposit 40 --despite-alarm 2>&1", "ALARM")
	c.awaitRecord(int(epoch))
	if after, err := c.ledger.Status(c.ctx); err != nil || after.Escrow != 0 || after.Alarm != "" {
		t.Errorf("the chain stands at %v: %v", after, err)
	}
}

// From edition 5 a deposit would stand behind the debts, so it is refused even if forced. The escrow takes a top-up under any guest instead.
func TestATopUpCoversTheDebtsOfAGuestWithNoRefunds(t *testing.T) {
	c := startFaulty(t, abi.FirstContract)
	status, err := c.ledger.Status(c.ctx)
	must(t, err)
	c.send(c.user, guesttest.Mint.Call(status.Escrow+40_00, 0))
	epoch := c.send(c.user, chain.Withdraw{To: chain.KeyOf(c.user), Amount: status.Escrow + 40_00}).Message.Epoch
	c.run(`until kestrel status --json | jq -e '.debts and (.alarm // "" | contains("$40.00"))'; do sleep 0.1; done`)
	c.fail("kestrel deposit 40", "nothing was deposited")
	c.fail("kestrel deposit 40 --despite-alarm", "escrow_short")
	c.run("kestrel pay escrow 40")
	c.awaitRecord(int(epoch))
	if after, err := c.ledger.Status(c.ctx); err != nil || after.Escrow != 0 || after.Debts != 0 || after.Alarm != "" {
		t.Errorf("the chain stands at %v: %v", after, err)
	}
}
