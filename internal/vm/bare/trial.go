package bare

import (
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
}, {
	{"a withdrawal of $60 when $40 are left", withdrawal(2, 1, 1, 60_00), abi.Overdraft},
	{"a withdrawal of $30 of an earlier epoch's deposit", withdrawal(2, 1, 1, 30_00), abi.Accepted},
	{"a withdrawal of $30 of a balance from the genesis", withdrawal(2, 0, 1, 30_00), abi.Accepted},
}}

// TryGuest deposits money with the guest in an ELF file, and withdraws it again.
// The ledger takes a deposit into escrow whatever the guest does with it, so a
// chain whose guest fails here would keep its users' money for ever.
func TryGuest(file []byte) error {
	start, program, err := machine.Genesis(file, []uint64{100_00, 0})
	if err != nil {
		return err
	}
	live, err := machine.NewLive(start, program, trialBits)
	if err != nil {
		return err
	}
	for _, epoch := range trialEpochs {
		if err := tryEpoch(live, program, epoch); err != nil {
			return err
		}
		live.NextEpoch()
	}
	return nil
}

func tryEpoch(live *machine.Live, program trace.Program, attempts []attempt) error {
	var withdrawals []attempt
	for i, a := range attempts {
		live.Append(a.Chunk())
		if err := runGuest(live, program); err != nil {
			return fmt.Errorf("given %s, %w", a.what, err)
		}
		if a.Kind == abi.Withdraw {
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
