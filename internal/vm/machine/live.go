package machine

import (
	"encoding/binary"
	"iter"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Live executes epoch after epoch while their messages are still arriving. It
// hashes nothing on the way and keeps no history, so it can prove nothing; it is for
// those who want to know now what a confirmed claim will say later.
//
// It runs the guest until that asks for a message which has not arrived. A
// guest finishes each message before it reads the next, so memory then holds
// the balances, verdicts and records that the messages so far lead to.
//
// It serves one goroutine at a time. It holds the open
// inbox, and a copy of each tile that the guest has touched, unless it only read zeros there.
type Live struct {
	start *State
	bits  int
	cpu   *CPU

	inbox  []merkle.Hash
	closed bool

	// These are for CatchUp.
	cutOff      int
	preExecutor *PreExecutor // Its memory is always the same as the CPU's, unless it has gone wrong.
	shares      chan *share  // These are free.
	undo        []trace.Effect

	// OnBalance, if it is set, is told of every store to an account's balance.
	OnBalance func(account uint32)
	// OnAnswer, if it is set beside OnBalance, is told the address of every word that is stored among the verdicts and the result.
	OnAnswer func(address uint64)
}

// NewLive begins an epoch of 2^bits leaves in a state, which it does not change.
func NewLive(start *State, p trace.Program, bits int) (*Live, error) {
	if err := CheckBits(bits); err != nil {
		return nil, err
	}
	code, err := Decode(start, p)
	if err != nil {
		return nil, err
	}
	l := &Live{start: start, bits: bits, cpu: NewCPU(code)}
	registers := start.registers
	registers[0] = p.Entry
	l.cpu.Reset(Start{Registers: registers, Tile: start.ReadTile, Message: func(index uint32) merkle.Hash {
		return Message(l.inbox, index)
	}})
	return l, nil
}

// Append adds messages to the open inbox, without executing them.
func (l *Live) Append(messages ...merkle.Hash) { l.inbox = append(l.inbox, messages...) }

// Messages is how many the epoch holds so far.
func (l *Live) Messages() uint32 { return uint32(len(l.inbox)) }

// CloseInbox says that the epoch has no more messages, so that it can run to its end.
func (l *Live) CloseInbox() { l.closed = true }

// Steps is how many instructions the epoch has completed.
func (l *Live) Steps() uint64 { return l.cpu.steps }

// Ended reports whether the guest has halted, or used up the epoch's steps.
func (l *Live) Ended() bool { return l.cpu.halted || l.cpu.steps == trace.Steps(l.bits) }

// Registers is the pc, and then x1 to x31.
func (l *Live) Registers() trace.Registers { return l.cpu.registers() }

// Run executes at most the given number of steps. It reports true once there
// is nothing more to do: the guest waits for a message, or the epoch has ended.
func (l *Live) Run(steps uint64) (idle bool) {
	c := l.cpu
	end := c.steps + min(steps, trace.Steps(l.bits)-c.steps)
	var frame Frame
	for c.steps < end && !c.halted {
		first := trace.FrameSteps - uint(min(end-c.steps, trace.FrameSteps))
		stopped := c.execute(&frame, first)
		c.steps += uint64(stopped - first)
		l.report(frame[first:stopped])
		if stopped == trace.FrameSteps {
			continue
		}
		if !l.closed && c.loadsPast(len(l.inbox), opLoad) {
			return true
		}
		switch c.assist(&frame[stopped]) {
		case completed:
			c.steps++
			l.report(frame[stopped : stopped+1])
		case halted:
			c.halted = true
		case retry:
		}
	}
	return l.Ended()
}

// report follows some interpreted steps.
func (l *Live) report(effects []trace.Effect) {
	l.reportBalances(effects)
	if l.preExecutor == nil {
		return
	}
	for _, e := range effects {
		if e.Word.IsMemory() {
			l.preExecutor.memory.store(e.Word, e.Value)
		}
	}
}

func (l *Live) reportBalances(effects []trace.Effect) {
	if l.OnBalance == nil {
		return
	}
	for _, e := range effects {
		if account := uint32(e.Word) - abi.Balances/8; account < abi.MaxAccounts {
			l.OnBalance(account)
		} else if address := 8 * uint64(e.Word); l.OnAnswer != nil && abi.Verdicts <= address && address < abi.Result+8+abi.MaxResult {
			l.OnAnswer(address)
		}
	}
}

// loadsPast reports whether the next step loads from the inbox, past its first so many messages, and is of one kind.
func (c *CPU) loadsPast(messages int, kind op) bool {
	if int(c.pc/4) >= len(c.code.instructions) {
		return false
	}
	in := c.code.instructions[c.pc/4]
	address := c.x.a(in) + in.imm()
	return in.op() == kind && address >= abi.Inbox+uint64(messages)*abi.MessageSize && address < abi.InboxEnd
}

// NextEpoch begins the following epoch, with an empty inbox. It panics unless
// this one has ended.
func (l *Live) NextEpoch() {
	if !l.Ended() {
		panic("machine: the next epoch cannot begin before this one has ended")
	}
	c := l.cpu
	c.pc, c.steps, c.halted = uint32(c.code.program.Entry), 0, false
	l.inbox, l.closed = nil, false
	if l.preExecutor != nil {
		l.preExecutor.copied = 0
	}
}

// End hashes the state in which an epoch has ended. That is the last use of l.
func (l *Live) End() *State {
	l.stopPreExecutor()
	return l.cpu.End(l.start)
}

// Read fills buf from an address, as State.Read does. Until Run reports true,
// the guest may be half-way through a message.
func (l *Live) Read(address uint64, buf []byte) {
	for len(buf) > 0 && address < abi.MemoryEnd {
		tile := l.cpu.tiles[TileOf(address)]
		if tile == nil {
			tile = l.start.memory.find(TileOf(address))
		}
		n := copy(buf, tile[address%TileSize:])
		buf, address = buf[n:], address+uint64(n)
	}
	clear(buf)
}

// Touched yields every tile that may differ from the start state's, and some that do
// not. The caller must neither change a tile, nor keep it while l runs.
func (l *Live) Touched() iter.Seq2[TileID, *Tile] {
	return func(yield func(TileID, *Tile) bool) {
		for _, id := range l.cpu.used {
			if !yield(id, l.cpu.tiles[id]) {
				return
			}
		}
	}
}

// Memory is a State or a Live.
type Memory interface {
	Read(address uint64, buf []byte)
}

// Balance reads an account's balance in Kestrel.
func Balance(m Memory, account uint32) uint64 {
	var word [8]byte
	m.Read(abi.Balances+8*uint64(account), word[:])
	return binary.LittleEndian.Uint64(word[:])
}

// Status reads the status of a record of an epoch's outbox. It is abi.Unanswered if an older epoch left the record.
func Status(m Memory, epoch uint64, record uint32) uint32 {
	var word [4]byte
	m.Read(abi.Outbox+uint64(record)*abi.RecordSize, word[:])
	if binary.LittleEndian.Uint32(word[:]) != uint32(epoch)<<abi.StatusBits|uint32(word[0]) {
		return abi.Unanswered
	}
	return uint32(word[0])
}

// Payee reads whom a record of the outbox pays, and how much.
func Payee(m Memory, record uint32) (account uint32, amount uint64) {
	var b [abi.RecordSize]byte
	m.Read(abi.Outbox+uint64(record)*abi.RecordSize, b[:])
	return binary.LittleEndian.Uint32(b[4:]), binary.LittleEndian.Uint64(b[8:])
}

// DepositStatus is the Status of the record of an epoch's number'th deposit.
func DepositStatus(m Memory, epoch uint64, number uint32) uint32 {
	return Status(m, epoch, abi.FirstDepositRecord+number)
}

// Verdicts reads the statuses of an epoch's messages, from the first'th up to
// the end'th. Past the messages that were executed lie those of older epochs.
func Verdicts(m Memory, first, end uint32) []byte {
	statuses := make([]byte, end-first)
	m.Read(abi.Verdicts+uint64(first), statuses)
	return statuses
}
