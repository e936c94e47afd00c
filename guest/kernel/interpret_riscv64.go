package main

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// interpret runs instructions until the fuel is gone, or one needs more than the registers and the stack from low to
// top. It returns that instruction's address. The only memory that it writes is those registers and that stack.
//
// It calls nothing, and gets its constants as arguments, so that all its variables stay in the machine's registers.
// Go has no jump tables on this processor, so it finds an operation by testing its bits:
//
//	0xxxxx arithmetic   100xxx a branch or a jump   101xxx a load   1100xx a store
//
//go:nosplit
func interpret(pc uint64, fuel int64, registers, code, instructions, low, top uint64) (uint64, int64) {
	const next = appabi.InstructionSize
	for {
		if fuel -= appabi.StepFuel; fuel < 0 {
			return pc, fuel
		}
		in := at[appabi.Instruction](pc)
		op, constant, rd := uint64(in.Op), uint64(in.Constant), at[uint64](registers+uint64(in.Rd))
		a, b := *at[uint64](registers + uint64(in.Rs1)), *at[uint64](registers + uint64(in.Rs2))

		// Two in five instructions are additions, constants or copies.
		if op == appabi.Add {
			*rd, pc = a+b+constant, pc+next
			continue
		}

		if op&32 == 0 {
			b += constant
			if op&24 == 0 {
				if op&4 == 0 {
					switch op & 3 {
					case appabi.Sll & 3:
						*rd = a << (b & 63)
					case appabi.Srl & 3:
						*rd = a >> (b & 63)
					default: // And
						*rd = a & b
					}
				} else {
					switch op & 3 {
					case appabi.Or & 3:
						*rd = a | b
					case appabi.Xor & 3:
						*rd = a ^ b
					case appabi.Addw & 3:
						*rd = low32(a + b)
					default: // Sub
						*rd = a - b
					}
				}
				pc, fuel = pc+next, fuel-appabi.ArithmeticFuel
				continue
			}
			switch {
			case op&20 == 0:
				switch op & 3 {
				case appabi.Sra & 3:
					*rd = uint64(int64(a) >> (b & 63))
				case appabi.Slt & 3:
					*rd = oneIf(int64(a) < int64(b))
				case appabi.Sltu & 3:
					*rd = oneIf(a < b)
				default: // Subw
					*rd = low32(a - b)
				}
			case op&16 == 0:
				switch op & 3 {
				case appabi.Sllw & 3:
					*rd = low32(a << (b & 31))
				case appabi.Srlw & 3:
					*rd = low32(uint64(uint32(a) >> (b & 31)))
				case appabi.Sraw & 3:
					*rd = uint64(int32(a) >> (b & 31))
				default: // Mul
					*rd = a * b
				}
			case op&8 != 0:
				switch op & 3 {
				case appabi.Divw & 3:
					*rd = uint64(quotient(int32(a), int32(b)))
				case appabi.Divuw & 3:
					*rd = low32(uint64(quotient(uint32(a), uint32(b))))
				case appabi.Remw & 3:
					*rd = uint64(remainder(int32(a), int32(b)))
				default: // Remuw
					*rd = low32(uint64(remainder(uint32(a), uint32(b))))
				}
			case op&4 == 0:
				switch op & 3 {
				case appabi.Mulh & 3:
					*rd = high(a, b) - ifNegative(a, b) - ifNegative(b, a)
				case appabi.Mulhsu & 3:
					*rd = high(a, b) - ifNegative(a, b)
				case appabi.Mulhu & 3:
					*rd = high(a, b)
				default: // Mulw
					*rd = low32(a * b)
				}
			default:
				switch op & 3 {
				case appabi.Div & 3:
					*rd = uint64(quotient(int64(a), int64(b)))
				case appabi.Divu & 3:
					*rd = quotient(a, b)
				case appabi.Rem & 3:
					*rd = uint64(remainder(int64(a), int64(b)))
				default: // Remu
					*rd = remainder(a, b)
				}
			}
			pc, fuel = pc+next, fuel-appabi.RareFuel
			continue
		}

		if op&24 == 0 {
			// Branches come in pairs, of which the odd one is taken if the even one is not.
			fuel -= appabi.BranchFuel
			if op&4 == 0 {
				if op&2 == 0 {
					if oneIf(a == b) == op&1 {
						pc += next
						continue
					}
				} else if oneIf(int64(a) < int64(b)) == op&1 {
					pc += next
					continue
				}
			} else if op&2 == 0 {
				if oneIf(a < b) == op&1 {
					pc += next
					continue
				}
			} else {
				fuel -= appabi.JumpFuel - appabi.BranchFuel
				if op&1 == appabi.Jalr&1 {
					constant = (a + constant - appabi.Text) / 4
				}
				if in.Rd != 0 {
					*rd = textAddress(pc, code) + 4
				}
			}
			if constant >= instructions {
				return pc, fuel
			}
			pc = code + next*constant
			continue
		}

		address := a + constant
		if address < low || address >= top || address&(1<<(op&3)-1) != 0 {
			return pc, fuel
		}
		if op&16 != 0 {
			if op&12 != 0 {
				return pc, fuel // It is no store, but a system call or a trap.
			}
			switch op & 3 {
			case 0:
				*at[uint8](address) = uint8(b)
			case 1:
				*at[uint16](address) = uint16(b)
			case 2:
				*at[uint32](address) = uint32(b)
			default:
				*at[uint64](address) = b
			}
			pc, fuel = pc+next, fuel-appabi.StackStoreFuel
			continue
		}
		if op&4 == 0 {
			switch op & 3 {
			case 0:
				*rd = uint64(*at[int8](address))
			case 1:
				*rd = uint64(*at[int16](address))
			case 2:
				*rd = uint64(*at[int32](address))
			default:
				*rd = *at[uint64](address)
			}
		} else {
			switch op & 3 {
			case 0:
				*rd = uint64(*at[uint8](address))
			case 1:
				*rd = uint64(*at[uint16](address))
			default:
				*rd = uint64(*at[uint32](address))
			}
		}
		pc, fuel = pc+next, fuel-appabi.StackLoadFuel
	}
}

// textAddress is the address by which an application knows the instruction that lies at pc.
func textAddress(pc, code uint64) uint64 { return appabi.Text + (pc-code)/(appabi.InstructionSize/4) }

// low32 extends the sign of a number's low half.
func low32(v uint64) uint64 { return uint64(int32(v)) }

// high is the upper half of an unsigned product.
func high(a, b uint64) uint64 {
	hi, _ := bits.Mul64(a, b)
	return hi
}

// ifNegative is v if sign is negative, and otherwise 0.
func ifNegative(sign, v uint64) uint64 { return uint64(int64(sign)>>63) & v }

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

type integer interface {
	int32 | uint32 | int64 | uint64
}

// quotient and remainder divide by zero as RISC-V does.
func quotient[T integer](a, b T) T {
	if b == 0 {
		return ^T(0)
	}
	return a / b
}

func remainder[T integer](a, b T) T {
	if b == 0 {
		return a
	}
	return a % b
}
