// Package guesttest checks a guest on the real machine: that it moves money as
// docs/machine.md says, fills in its tables, stays within every allowance, and
// halts only when its inbox is done. A guest other than the built-in one may
// reject any call, and its calls may move money, but not make any.
package guesttest

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/judgetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Chain is a guest between epochs, and a plain model of its balances.
type Chain struct {
	State    *machine.State
	program  trace.Program
	balances map[chain.Account]uint64
	builtIn  bool
	taken    big.Int // Calls have debited this much more than they have credited.
}

// New loads a guest whose first accounts hold the given balances.
func New(t testing.TB, elf []byte, balances ...uint64) *Chain {
	t.Helper()
	state, program, err := machine.Genesis(elf, balances)
	if err != nil {
		t.Fatal(err)
	}
	c := &Chain{State: state, program: program, balances: map[chain.Account]uint64{}, builtIn: guest.IsBuiltIn(sha256.Sum256(elf))}
	for i, balance := range balances {
		c.balances[chain.Account(i)] = balance
	}
	return c
}

// Epoch is an epoch that has been checked.
type Epoch struct {
	*judgetest.Epoch
	Verdicts []uint8
	Spent    []uint64 // the steps that each message took
}

// Run executes the next epoch, and fails the test if the guest broke a rule.
func (c *Chain) Run(t testing.TB, messages ...chain.Message) Epoch {
	t.Helper()
	inbox, budget := make([]merkle.Hash, len(messages)), uint64(abi.EpochOverhead)
	for i, m := range messages {
		inbox[i] = m.Chunk()
		budget += allowance(m)
	}
	e := Epoch{Epoch: judgetest.Run(t, c.State, c.program, bits.Len64(budget)+1, inbox)}
	live, err := machine.NewLive(c.State, c.program, bits.Len64(budget)+1)
	if err != nil {
		t.Fatal(err)
	}
	c.State = e.End()

	const ebreak = 0x0010_0073
	if pc := c.State.Registers()[0]; uint32(c.Word(pc)) != ebreak {
		t.Fatalf("the guest stopped at %#x, which is not an ebreak", pc)
	}
	overhead, began := e.Steps(), stepsBefore(e.StepOfMessage(0))
	for i, m := range messages {
		next := stepsBefore(e.StepOfMessage(i + 1))
		e.Spent, began = append(e.Spent, next-began), next
		if e.Spent[i] > allowance(m) {
			t.Fatalf("message %d, %+v, took %d steps", i, m, e.Spent[i])
		}
		overhead -= e.Spent[i]
	}
	if overhead > abi.EpochOverhead {
		t.Fatalf("starting and halting took %d steps", overhead)
	}
	e.Verdicts = c.checkResults(t, live, messages)
	return e
}

// Word is the 8 bytes at an address.
func (c *Chain) Word(address uint64) uint64 {
	var b [8]byte
	c.State.Read(address, b[:])
	return binary.LittleEndian.Uint64(b[:])
}

func allowance(m chain.Message) uint64 {
	if m.Kind == abi.Call {
		return uint64(max(m.Allowance, abi.BasicAllowance))
	}
	return abi.BasicAllowance
}

func stepsBefore(leaf uint64) uint64 { return leaf - leaf/trace.FrameLeaves }

// checkResults runs the epoch again in live, to see what each call did.
func (c *Chain) checkResults(t testing.TB, live *machine.Live, messages []chain.Message) (verdicts []uint8) {
	t.Helper()
	verdicts = make([]uint8, len(messages))
	c.State.Read(abi.Verdicts, verdicts)
	record, depositRecord := uint64(abi.Outbox), uint64(abi.Outbox+abi.FirstDepositRecord*abi.RecordSize)
	for i, m := range messages {
		status := c.apply(m)
		live.Append(m.Chunk())
		if m.Kind == abi.Call && !c.builtIn {
			live.Run(math.MaxUint32)
			status = min(max(verdicts[i], abi.Accepted), abi.Invalid)
			if err := c.adopt(live, m.From, status); err != nil {
				t.Fatalf("message %d, %+v, %v", i, m, err)
			}
		} else if m.IsData() && !c.builtIn {
			continue // Nobody reads its verdict.
		}
		if verdicts[i] != status {
			t.Fatalf("message %d, %+v, has status %d, want %d", i, m, verdicts[i], status)
		}
		if m.Kind == abi.Withdraw {
			epochAndStatus := uint32(m.Seed)<<abi.StatusBits | uint32(status)
			if c.Word(record) != uint64(m.To)<<32|uint64(epochAndStatus) || c.Word(record+8) != m.Amount {
				t.Fatalf("message %d, %+v, has the wrong record", i, m)
			}
			record += abi.RecordSize
		}
		if m.Kind == abi.Deposit && c.program.Contract == abi.RefundContract {
			if uint32(c.Word(depositRecord)) != uint32(m.Seed)<<abi.StatusBits|uint32(status) {
				t.Fatalf("message %d, %+v, has the wrong record", i, m)
			}
			depositRecord += abi.RecordSize
		}
	}
	for account, want := range c.balances {
		if got := c.Word(abi.Balances + 8*uint64(account)); got != want {
			t.Fatalf("account %d holds %d, want %d", account, got, want)
		}
	}
	return verdicts
}

// adopt takes what a call did to its sender, and to the other accounts that the model knows.
func (c *Chain) adopt(live *machine.Live, sender chain.Account, status uint8) error {
	if sender < abi.MaxAccounts {
		c.balances[sender] += 0
	}
	for account, before := range c.balances {
		after := machine.Balance(live, uint32(account))
		if after != before && status != abi.Accepted {
			return errors.New("was rejected, and yet moved money")
		}
		c.taken.Add(&c.taken, new(big.Int).SetUint64(before)).Sub(&c.taken, new(big.Int).SetUint64(after))
		c.balances[account] = after
	}
	if c.taken.Sign() < 0 {
		return errors.New("made money")
	}
	return nil
}

// Pace fails if an epoch full of one of the calls could keep a validator from proving a step in time.
// Give it your costliest before you pass --timed-guest. A Seed of 0 stands for any.
func Pace(elf []byte, calls ...chain.Call) error { return bare.TryPace(elf, calls...) }

// apply is the table in docs/machine.md.
func (c *Chain) apply(m chain.Message) (status uint8) {
	debits := m.Kind == abi.Transfer || m.Kind == abi.Withdraw
	credits := m.Kind == abi.Transfer || m.Kind == abi.Deposit
	switch {
	case m.Kind == abi.Call && m.From < abi.MaxAccounts && m.Allowance >= abi.BasicAllowance:
		return abi.Accepted
	case !debits && !credits, debits && m.From >= abi.MaxAccounts, credits && m.To >= abi.MaxAccounts:
		return abi.Invalid
	case debits && c.balances[m.From] < m.Amount:
		return abi.Overdraft
	case m.Kind == abi.Transfer && m.From == m.To:
		return abi.Accepted
	case credits && c.balances[m.To] > math.MaxUint64-m.Amount:
		return abi.Overflow
	}
	if debits {
		c.balances[m.From] -= m.Amount
	}
	if credits {
		c.balances[m.To] += m.Amount
	}
	return abi.Accepted
}

// Messages draws n messages, valid or not, that meet on few accounts and favour edges.
func Messages(seed uint64, n int) []chain.Message {
	r := rand.New(rand.NewPCG(seed, 0))
	messages := make([]chain.Message, n)
	for i := range messages {
		accounts := []chain.Account{0, 0, 1, 1, 2, 2, abi.ScratchWords, abi.MaxAccounts - 1, abi.MaxAccounts, 1 << 29, math.MaxUint32}
		messages[i] = chain.Message{
			Kind:      pick[uint32](r, abi.Deposit, abi.Transfer, abi.Transfer, abi.Withdraw, abi.Call, abi.Call+1, 1<<31|abi.Deposit),
			Allowance: pick(r, 0, abi.BasicAllowance-1, abi.BasicAllowance, r.Uint32N(3000), r.Uint32N(3000)),
			From:      pick(r, accounts...),
			To:        pick(r, accounts...),
			Amount:    pick(r, 0, 1, r.Uint64N(8), r.Uint64(), 1<<63, math.MaxUint64),
			Seed:      r.Uint64(),
		}
	}
	return messages
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// Check runs several epochs of random messages, and puts every leaf of two
// short ones to the judge. It includes Covers, and the trial that kestrel init gives a guest.
func Check(t *testing.T, elf []byte) {
	if err := errors.Join(Covers(elf), bare.TryGuest(elf)); err != nil {
		t.Error(err)
	}
	c := New(t, elf, 5, math.MaxUint64-3)
	c.Run(t, Messages(1, 40)...).ProveAll(t)
	c.Run(t).ProveAll(t)
	var verdicts []uint8
	for seed := range uint64(3) {
		verdicts = append(verdicts, c.Run(t, Messages(2+seed, 1000)...).Verdicts...)
	}
	for _, status := range []uint8{abi.Accepted, abi.Overdraft, abi.Overflow, abi.Invalid} {
		if !slices.Contains(verdicts, status) {
			t.Errorf("no message had status %d", status)
		}
	}
}

// Fuzz looks for an inbox on which the guest breaks a rule. So that each try
// is short, calls have allowances below 2^16.
func Fuzz(f *testing.F, elf []byte) {
	for seed := range uint64(4) {
		var inbox []byte
		for _, m := range Messages(seed, 8) {
			chunk := m.Chunk()
			inbox = append(inbox, chunk[:]...)
		}
		f.Add(uint64(1)<<(21*seed), inbox)
	}
	f.Fuzz(func(t *testing.T, balance uint64, inbox []byte) {
		var messages []chain.Message
		for ; len(inbox) >= abi.MessageSize; inbox = inbox[abi.MessageSize:] {
			m := chain.ParseMessage(merkle.Hash(inbox))
			if m.Kind == abi.Call {
				m.Allowance %= 1 << 16
			}
			if m.Kind != abi.End {
				messages = append(messages, m)
			}
		}
		New(t, elf, balance, -balance).Run(t, messages...)
	})
}
