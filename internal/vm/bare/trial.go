package bare

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// trialBits gives a trial's epochs far more steps than their messages allow, so
// that a guest which is too slow is told apart from one that never stops.
const trialBits = 20

// attempt is one message of a trial, and the status that it must get.
type attempt struct {
	what string
	chain.Message
	status uint32
}

func basic(kind uint32, from, to chain.Account, amount uint64) chain.Message {
	return chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: from, To: to, Amount: amount}
}

func withdrawal(epoch uint64, from, to chain.Account, amount uint64) chain.Message {
	m := basic(abi.Withdraw, from, to, amount)
	m.Seed = epoch
	return m
}

// In the trial, account 0 starts with $100 and account 1 with nothing. The second
// epoch shows that money outlasts a halt, and that the tables are written afresh.
var trialEpochs = [][]attempt{{
	{"a deposit of $100", basic(abi.Deposit, 0, 1, 100_00), abi.Accepted},
	{"a withdrawal of $60 of that deposit", withdrawal(1, 1, 0, 60_00), abi.Accepted},
	{"a second deposit, of $2", basic(abi.Deposit, 1, 0, 2_00), abi.Accepted},
}, {
	{"a withdrawal of $60 when $40 are left", withdrawal(2, 1, 1, 60_00), abi.Overdraft},
	{"a withdrawal of $30 of an earlier epoch's deposit", withdrawal(2, 1, 1, 30_00), abi.Accepted},
	{"a withdrawal of $30 of a balance from the genesis", withdrawal(2, 0, 1, 30_00), abi.Accepted},
	{"a later epoch's deposit of $3", basic(abi.Deposit, 0, 0, 3_00), abi.Accepted},
}}

// TryGuest deposits money with the guest in an ELF file, and withdraws it again.
// A chain whose guest fails here would keep its users' money for ever, or would
// refund deposits that it had also credited.
func TryGuest(file []byte) error {
	start, program, err := machine.Genesis(file, []uint64{100_00, 0})
	if err != nil {
		return err
	}
	live, err := machine.NewLive(start, program, trialBits)
	if err != nil {
		return err
	}
	for i, attempts := range trialEpochs {
		if err := tryEpoch(live, program, uint64(i+1), attempts); err != nil {
			return err
		}
		live.NextEpoch()
	}
	if program.Contract != abi.RefundContract {
		return nil
	}
	for i, unusual := range unusualMessages {
		if err := tryDepositAfter(live, uint64(len(trialEpochs)+1+i), unusual.Message); err != nil {
			return fmt.Errorf("given %s and then a deposit of $100, %w", unusual.what, err)
		}
		live.NextEpoch()
	}
	return nil
}

// A guest may answer these as it likes, or stop. But it must not lose count of the deposits' records.
var unusualMessages = []attempt{
	{what: "a deposit of a cent", Message: basic(abi.Deposit, 0, 1, 1)},
	{what: "a deposit of 2^56 cents", Message: basic(abi.Deposit, 0, 1, 1<<56)},
	{what: "a deposit to the last account", Message: basic(abi.Deposit, 0, abi.MaxAccounts-1, 100_00)},
	{what: "a transfer of $1", Message: basic(abi.Transfer, 0, 1, 1_00)},
	{what: "a call", Message: basic(abi.Call, 0, 0, 0)},
	{what: "a call's data", Message: basic(abi.Data|abi.DataSize<<abi.KindBits, 0, 0, 0)},
}

// tryDepositAfter runs an epoch of some message and an ordinary deposit. Each deposit must be credited or refunded, and not both.
func tryDepositAfter(live *machine.Live, epoch uint64, first chain.Message) error {
	type gain struct{ amount, gained uint64 }
	var gains []gain
	for _, m := range []chain.Message{first, basic(abi.Deposit, 0, 1, 100_00)} {
		if m.Type() != abi.Deposit {
			live.Append(m.Chunk())
			live.Run(trace.Steps(trialBits))
			continue
		}
		m.Seed = epoch
		before := machine.Balance(live, uint32(m.To))
		live.Append(m.Chunk())
		if err := recordsBeforeItCredits(live, m, uint32(len(gains))); err != nil {
			return err
		}
		gains = append(gains, gain{m.Amount, machine.Balance(live, uint32(m.To)) - before})
	}
	live.CloseInbox()
	live.Run(trace.Steps(trialBits))
	for n, g := range gains {
		var due uint64
		if machine.DepositStatus(live, epoch, uint32(n)) == abi.Accepted {
			due = g.amount
		}
		if g.gained != due {
			return fmt.Errorf("the recipient of deposit %d gained %d cents, and by its record should have gained %d", n, g.gained, due)
		}
	}
	return nil
}

func tryEpoch(live *machine.Live, program trace.Program, epoch uint64, attempts []attempt) error {
	var withdrawals []attempt
	var deposits uint32
	for i, a := range attempts {
		if a.Type() == abi.Deposit && program.Contract == abi.RefundContract {
			a.Seed = epoch
		}
		live.Append(a.Chunk())
		if a.Refundable() {
			if err := recordsBeforeItCredits(live, a.Message, deposits); err != nil {
				return fmt.Errorf("given %s, %w", a.what, err)
			}
			deposits++
		}
		if err := runGuest(live, program); err != nil {
			return fmt.Errorf("given %s, %w", a.what, err)
		}
		if a.Type() == abi.Withdraw {
			withdrawals = append(withdrawals, a)
		}
		if live.Ended() {
			return fmt.Errorf("given %s, it halted without reading on to the end of its inbox", a.what)
		}
		if err := checkAnswers(live, attempts[:i+1], withdrawals); err != nil {
			return fmt.Errorf("before it read the next message, %w", err)
		}
	}
	live.CloseInbox()
	if err := runGuest(live, program); err != nil {
		return fmt.Errorf("at the end of its inbox, %w", err)
	}
	if allowed := uint64(len(attempts))*abi.BasicAllowance + abi.EpochOverhead; live.Steps() > allowed {
		return fmt.Errorf("it took %d steps for %d messages, which allow it %d, so a full epoch would be cut short", live.Steps(), len(attempts), allowed)
	}
	if err := checkAnswers(live, attempts, withdrawals); err != nil {
		return fmt.Errorf("when it halted, %w", err)
	}
	for n := range deposits {
		if machine.DepositStatus(live, epoch, n) != abi.Accepted {
			return fmt.Errorf("when it halted, the record of deposit %d of epoch %d did not say that it was accepted", n, epoch)
		}
	}
	return nil
}

// recordsBeforeItCredits looks after every step, since an epoch's steps can run out at any of them.
func recordsBeforeItCredits(live *machine.Live, deposit chain.Message, number uint32) error {
	before := machine.Balance(live, uint32(deposit.To))
	for idle := false; !idle; {
		idle = live.Run(1)
		if machine.Balance(live, uint32(deposit.To)) != before && machine.DepositStatus(live, deposit.Seed, number) != abi.Accepted {
			return errors.New("it credited the money before it had written the record, so the ledger could refund that too; every deposit takes a record's place, accepted or not")
		}
	}
	return nil
}

func runGuest(live *machine.Live, program trace.Program) error {
	live.Run(trace.Steps(trialBits))
	if live.Steps() == trace.Steps(trialBits) {
		return ErrNoHalt
	}
	if why := fault(live, live.Registers(), program); live.Ended() && why != "" {
		return fmt.Errorf("it faulted at %#x: %s", live.Registers()[0], why)
	}
	return nil
}

// checkAnswers lets a guest write no verdicts at all, since no money depends on them.
func checkAnswers(live *machine.Live, attempts, withdrawals []attempt) error {
	var page chain.Page
	live.Read(abi.Outbox, page[:])
	for i, a := range withdrawals {
		if got, want := chain.RecordAt(&page, i, a.Seed), (chain.Record{Status: a.status, To: a.To, Amount: a.Amount}); got != want {
			return fmt.Errorf("the outbox's record for %s was %+v, and should be %+v and name epoch %d", a.what, got, want, a.Seed)
		}
	}
	for i, status := range machine.Verdicts(live, 0, uint32(len(attempts))) {
		if a := attempts[i]; status != 0 && uint32(status) != a.status {
			return fmt.Errorf("the verdict on %s was %d, and should be %d", a.what, status, a.status)
		}
	}
	return nil
}
