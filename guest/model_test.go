package guest_test

import (
	"encoding/binary"
	"maps"
	"math/big"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// This file is a second statement of what a call does and costs. It shares only constants with the kernel:
// its memory is a map of bytes, its arithmetic is on big numbers, and a failed call is undone by dropping a copy.

// modelApp is all that lasts of an application.
type modelApp struct {
	code        []appabi.Instruction
	constants   []byte
	storage     map[uint64]byte // the bytes that have been changed
	cells       map[modelCell]bool
	room, cents uint64
	holdings    map[uint64]uint64 // of other assets
}

// modelCell names 32 bytes of the kernel's memory. Data has the level 0, and the cells above it 1 to 7.
type modelCell struct {
	level int
	index uint64
}

// The cells of holdings have the levels from holdingLevel up.
const headerLevel, balanceLevel, zeroLevel, holdingLevel = appabi.Levels + 1, appabi.Levels + 2, appabi.Levels + 3, appabi.Levels + 4

func (a modelApp) clone() modelApp {
	a.storage, a.cells, a.holdings = maps.Clone(a.storage), maps.Clone(a.cells), maps.Clone(a.holdings)
	return a
}

func (a modelApp) storedAt(address uint64) byte {
	b, changed := a.storage[address]
	if offset := address - appabi.Globals; !changed && offset < uint64(len(a.constants)) {
		return a.constants[offset]
	}
	return b
}

// modelRun is a call in progress, on copies of the application and the balances. Once it has a status, it changes nothing that counts.
type modelRun struct {
	modelApp
	balances []uint64
	purses   map[uint64]uint64 // the asset of each
	in       appabi.Input

	x                     [32]uint64
	pc, fuel, low, writes uint64
	stack                 map[uint64]byte
	reached, changed      modelCell

	status uint8
	cause  uint32
	result []byte
	events [][4]uint64
}

func runModel(app modelApp, balances []uint64, purses map[uint64]uint64, in appabi.Input) *modelRun {
	m := &modelRun{modelApp: app.clone(), balances: slices.Clone(balances), purses: purses, in: in, low: appabi.InputStart, stack: map[uint64]byte{}}
	m.reached.level, m.changed.level, m.x[sp], m.x[a0] = -1, -1, appabi.InputStart, appabi.InputStart
	input, _ := binary.Append(nil, binary.LittleEndian, in)
	for i, b := range input {
		m.stack[appabi.InputStart+uint64(i)] = b
	}
	for m.charge(abi.CallFuel); m.status == 0; {
		m.step(m.code[m.pc])
	}
	if m.status != abi.Accepted {
		m.modelApp, m.balances, m.events = app, balances, nil
	}
	return m
}

func (m *modelRun) end(status uint8, cause uint32) {
	if m.status == 0 {
		m.status, m.cause = status, cause
	}
}

func (m *modelRun) charge(fuel uint64) {
	if m.status != 0 {
		return
	}
	if m.fuel += fuel; m.fuel > uint64(m.in.Allowance) {
		m.end(abi.OutOfFuel, 0)
	}
}

func (m *modelRun) step(in appabi.Instruction) {
	op, rd, a, b, c := in.Op&63, in.Rd/8, m.x[in.Rs1/8], m.x[in.Rs2/8], uint64(in.Constant)
	m.pc++
	switch {
	case op < appabi.AddConstant:
		m.x[rd] = arithmetic(op, a, b+c)
		m.charge(appabi.StepFuel)
	case op == appabi.AddConstant:
		m.x[rd] = a + c
		m.charge(appabi.ConstantFuel)
	case op >= appabi.Beq && op < appabi.Jal:
		if []bool{a == b, a != b, int64(a) < int64(b), int64(a) >= int64(b), a < b, a >= b}[op-appabi.Beq] {
			m.jump(c, 0, appabi.StepFuel)
		} else {
			m.charge(appabi.ConstantFuel)
		}
	case op == appabi.Jal:
		m.jump(c, rd, appabi.JumpFuel)
	case op == appabi.Jalr:
		m.jump((a+c-appabi.Text)/4, rd, appabi.JumpFuel)
	case op >= appabi.Load && op < appabi.Store+4:
		m.access(op, rd, a+c, b)
	case op == appabi.Sys:
		m.charge(appabi.SlowFuel)
		m.system(m.x[a0], m.x[a1], m.x[a2])
	default:
		m.charge(appabi.SlowFuel)
		m.end(abi.Fault, appabi.BadInstruction)
	}
}

func arithmetic(op uint8, a, b uint64) uint64 {
	bits := uint(64)
	if wide, isNarrow := map[uint8]uint8{
		appabi.Addw: appabi.Add, appabi.Subw: appabi.Sub, appabi.Sllw: appabi.Sll, appabi.Srlw: appabi.Srl, appabi.Sraw: appabi.Sra,
		appabi.Mulw: appabi.Mul, appabi.Divw: appabi.Div, appabi.Divuw: appabi.Divu, appabi.Remw: appabi.Rem, appabi.Remuw: appabi.Remu,
	}[op]; isNarrow {
		op, bits = wide, 32
	}
	signed := func(v uint64) *big.Int { return big.NewInt(int64(v<<(64-bits)) >> (64 - bits)) }
	unsigned := func(v uint64) *big.Int { return new(big.Int).SetUint64(v << (64 - bits) >> (64 - bits)) }
	x, y, z, shift := signed(a), signed(b), new(big.Int), uint(b)%bits
	if slices.Contains([]uint8{appabi.Srl, appabi.Sltu, appabi.Mulhu, appabi.Divu, appabi.Remu}, op) {
		x, y = unsigned(a), unsigned(b)
	} else if op == appabi.Mulhsu {
		y = unsigned(b)
	}
	binary := map[uint8]func(x, y *big.Int) *big.Int{
		appabi.Add: z.Add, appabi.Sub: z.Sub, appabi.And: z.And, appabi.Or: z.Or, appabi.Xor: z.Xor, appabi.Mul: z.Mul,
		appabi.Div: z.Quo, appabi.Divu: z.Quo, appabi.Rem: z.Rem, appabi.Remu: z.Rem,
	}
	switch {
	case y.Sign() == 0 && (op == appabi.Div || op == appabi.Divu):
		z.SetInt64(-1)
	case y.Sign() == 0 && (op == appabi.Rem || op == appabi.Remu):
		z.Set(x)
	case binary[op] != nil:
		binary[op](x, y)
	case op == appabi.Sll:
		z.Lsh(x, shift)
	case op == appabi.Srl, op == appabi.Sra:
		z.Rsh(x, shift)
	case op == appabi.Slt, op == appabi.Sltu:
		z.SetInt64(int64(max(y.Cmp(x), 0)))
	default:
		z.Rsh(z.Mul(x, y), 64)
	}
	return uint64(signed(z.And(z, new(big.Int).SetUint64(1<<64-1)).Uint64()).Int64())
}

func (m *modelRun) jump(to uint64, link uint8, fuel uint64) {
	if link != 0 {
		m.x[link] = appabi.Text + 4*m.pc
	}
	if m.pc = to; to >= uint64(len(m.code)) {
		m.charge(appabi.SlowFuel)
		m.end(abi.Fault, appabi.BadJump)
	}
	m.charge(fuel)
}

func (m *modelRun) access(op, rd uint8, address, value uint64) {
	size, isStore := uint64(1)<<(op%4), op >= appabi.Store
	inStack := address >= appabi.StackStart && address < appabi.StackEnd
	if !inStack || address < m.low || address%size != 0 {
		m.charge(appabi.SlowFuel)
	}
	var old func(uint64) byte
	memory := m.stack
	switch {
	case address%size != 0:
		m.end(abi.Fault, appabi.Misaligned)
		return
	case inStack:
		for ; m.low > address; m.low -= abi.CellSize {
			m.charge(appabi.GrowFuel)
		}
		old = func(at uint64) byte { return m.stack[at] }
		m.charge(map[bool]uint64{false: appabi.StepFuel, true: appabi.StackStoreFuel}[isStore])
	case address >= appabi.Storage && address < appabi.Storage+appabi.StorageSize:
		if cell := (modelCell{0, (address - appabi.Storage) / abi.CellSize}); cell != m.reached {
			m.reached = cell
			m.charge(appabi.WalkFuel)
		}
		old, memory = m.storedAt, m.storage
	case address >= appabi.Constants && address < appabi.Constants+uint64(len(m.constants)) && !isStore:
		old = func(at uint64) byte { return m.constants[at-appabi.Constants] }
	default:
		m.end(abi.Fault, appabi.BadAddress)
		return
	}
	var loaded uint64
	for i := range size {
		loaded |= uint64(old(address+i)) << (8 * i)
	}
	switch unused := 64 - 8*size; {
	case op < appabi.Load+4:
		m.x[rd] = uint64(int64(loaded<<unused) >> unused)
	case !isStore:
		m.x[rd] = loaded
	case loaded != value<<unused>>unused:
		for i := range size {
			memory[address+i] = byte(value >> (8 * i))
		}
		if !inStack {
			if !m.cells[m.reached] {
				m.makeCells(m.reached, appabi.Levels)
			}
			m.write(m.reached)
		}
	}
}

// makeCells takes the missing ones on the way to a cell under so many levels. Each changes the room, the heap's end and a link.
func (m *modelRun) makeCells(leaf modelCell, levels int) {
	parent := modelCell{level: headerLevel}
	for level := levels; level >= 0; level-- {
		cell := modelCell{leaf.level + level, leaf.index >> (3 * level)}
		if m.charge(appabi.LevelFuel); !m.cells[cell] {
			if m.room == 0 {
				m.end(abi.NoRoom, 0)
			}
			m.room, m.cells[cell] = m.room-1, true
			m.write(m.changed)
			m.write(m.changed)
			m.write(parent)
		}
		parent = cell
	}
}

func (m *modelRun) write(cell modelCell) {
	if cell != m.changed {
		m.changed = cell
		m.charge(appabi.ScatterFuel)
	}
	m.charge(appabi.WriteFuel)
	if m.writes++; m.writes > appabi.MaxWrites {
		m.end(abi.Fault, appabi.TooManyWrites)
	}
}

func (m *modelRun) system(first, second, third uint64) {
	switch number := m.x[a7]; number {
	case appabi.SysExit:
		m.exit(first, second, third)
	case appabi.SysTake, appabi.SysPay:
		m.charge(appabi.WalkFuel)
		m.x[a0] = m.moveMoney(number == appabi.SysTake, first, second, third)
	case appabi.SysBalance:
		m.charge(appabi.WalkFuel)
		if m.x[a0] = 0; first == m.purses[second] && second < accounts {
			m.x[a0] = m.balances[second]
		}
	case appabi.SysHolds:
		if m.x[a0] = 0; first == 0 {
			m.x[a0] = m.cents
		} else if first < abi.MaxAssets {
			m.charge(appabi.WalkFuel)
			m.x[a0] = m.holdings[first]
		}
	case appabi.SysAssetOf:
		m.charge(appabi.WalkFuel)
		if m.x[a0] = m.purses[first]; first >= accounts {
			m.x[a0] = abi.MaxAssets
		}
	case appabi.SysEmit:
		m.charge(appabi.EventFuel)
		if m.events = append(m.events, [4]uint64(m.x[a0:])); len(m.events) > appabi.MaxEvents {
			m.end(abi.Fault, appabi.TooManyEvents)
		}
	default:
		m.end(abi.Fault, appabi.BadSystemCall)
	}
}

func (m *modelRun) moveMoney(takes bool, asset, account, amount uint64) uint64 {
	switch {
	case asset != m.purses[account] || account >= accounts || takes && account != uint64(m.in.Payer):
		return abi.Invalid
	case takes && amount > m.in.Limit:
		return abi.OverLimit
	}
	holding, held := m.reachHolding(takes, asset)
	switch balance := (modelCell{balanceLevel, account / 4}); {
	case takes && amount > m.balances[account], !takes && amount > held:
		return abi.Overdraft
	case takes:
		m.write(balance)
		m.write(holding)
		m.balances[account], held, m.in.Limit = m.balances[account]-amount, held+amount, m.in.Limit-amount
	default:
		m.write(holding)
		m.write(balance)
		m.balances[account], held = m.balances[account]+amount, held-amount
	}
	if asset == appabi.Dollars {
		m.cents = held
	} else {
		m.holdings[asset] = held
	}
	return abi.Accepted
}

// reachHolding returns the cell in which the application holds an asset, and how much. Only a take makes that cell.
func (m *modelRun) reachHolding(takes bool, asset uint64) (modelCell, uint64) {
	cell := modelCell{holdingLevel, asset / 4}
	switch {
	case asset == appabi.Dollars:
		return modelCell{level: headerLevel}, m.cents
	case takes:
		m.makeCells(cell, appabi.HoldingLevels)
		return cell, m.holdings[asset]
	}
	if m.charge(appabi.WalkFuel); !m.cells[cell] {
		return modelCell{level: zeroLevel}, 0
	}
	return cell, m.holdings[asset]
}

func (m *modelRun) exit(status, address, length uint64) {
	if !slices.Contains([]uint64{abi.Accepted, abi.Overdraft, abi.Overflow, abi.Invalid, abi.OverLimit}, status) || length > abi.MaxResult {
		m.end(abi.Fault, appabi.BadSystemCall)
		return
	}
	var result []byte
	for i := range length {
		if at := address + i; at >= m.low && at < appabi.StackEnd {
			result = append(result, m.stack[at])
		} else if at >= appabi.Constants && at < appabi.Constants+uint64(len(m.constants)) {
			result = append(result, m.constants[at-appabi.Constants])
		} else {
			m.end(abi.Fault, appabi.BadAddress)
		}
	}
	if m.charge(length * appabi.ResultByteFuel); m.status == 0 {
		m.status, m.result = uint8(status), result
	}
}
