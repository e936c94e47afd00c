package batchverify

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

// elements is a number modulo 2^255 - 19 in each lane. Each has five limbs, the lowest first, whose weights are the powers of 2^51.
// Every limb is below 2^52, since the processor multiplies only so many bits.
type elements [5][Lanes]uint64

const limbBits, limbMask = 51, 1<<51 - 1

//go:noescape
func mul(out, a, b *elements)

//go:noescape
func square(out, a *elements)

//go:noescape
func add(out, a, b *elements)

//go:noescape
func sub(out, a, b *elements)

// pick gives each lane the entry of the table that its digit names. A digit is below 16.
//
//go:noescape
func pick(out *addends, table *multiples, digits *[Lanes]uint8)

func (e *elements) setLane(lane int, v *field.Element) {
	b := v.Bytes()
	word := func(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
	for i, limb := range [...]uint64{word(0), word(6) >> 3, word(12) >> 6, word(19) >> 1, word(24) >> 12} {
		e[i][lane] = limb & limbMask
	}
}

func (e *elements) lane(lane int) (v field.Element) {
	var limbs [5]uint64
	for i := range limbs {
		limbs[i] = e[i][lane]
	}
	for carry := uint64(0); ; {
		for i := range limbs {
			limbs[i] += carry
			limbs[i], carry = limbs[i]&limbMask, limbs[i]>>limbBits
		}
		if carry *= 19; carry == 0 {
			break
		}
	}
	var b [32]byte
	for i := range 4 {
		binary.LittleEndian.PutUint64(b[8*i:], limbs[i]>>(13*i)|limbs[i+1]<<(limbBits-13*i))
	}
	_, _ = v.SetBytes(b[:]) // It refuses only another length.
	return v
}

func everyLane(v *field.Element) (e elements) {
	for lane := range Lanes {
		e.setLane(lane, v)
	}
	return e
}

// pair is two sets of elements on which the same steps are taken, so that the processor works on one while it waits for the other.
type pair [2]elements

// setSquaredTimes sets p to a^(2^n) * b. It may be a, but not b.
func (p *pair) setSquaredTimes(a *pair, n int, b *pair) {
	for range n {
		square(&p[0], &a[0])
		square(&p[1], &a[1])
		a = p
	}
	mul(&p[0], &a[0], &b[0])
	mul(&p[1], &a[1], &b[1])
}

// setRootPower sets p to x^(2^252 - 3), from which a square root follows. Each comment gives the n for which a result is x^(2^n - 1).
func (p *pair) setRootPower(x, s, t *pair) {
	s.setSquaredTimes(x, 1, x)   // 2
	p.setSquaredTimes(s, 2, s)   // 4
	s.setSquaredTimes(p, 1, x)   // 5
	t.setSquaredTimes(s, 5, s)   // 10
	s.setSquaredTimes(t, 10, t)  // 20
	p.setSquaredTimes(s, 20, s)  // 40
	s.setSquaredTimes(p, 10, t)  // 50
	t.setSquaredTimes(s, 50, s)  // 100
	p.setSquaredTimes(t, 100, t) // 200
	p.setSquaredTimes(p, 50, s)  // 250
	p.setSquaredTimes(p, 2, x)
}
