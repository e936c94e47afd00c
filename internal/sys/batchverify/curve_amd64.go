package batchverify

import "filippo.io/edwards25519/field"

// The formulas are those of RFC 8032, sections 5.1.3 and 5.1.4. They hold for every point of the curve.

var (
	zero, one = new(field.Element), new(field.Element).One()
	// curveD is -121665/121666.
	curveD = ratio(new(field.Element).Negate(new(field.Element).Mult32(one, 121665)), new(field.Element).Mult32(one, 121666))
	// rootOfMinusOne is either of the two.
	rootOfMinusOne, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(one), one)

	ones, twiceD = everyLane(one), everyLane(new(field.Element).Add(curveD, curveD))
)

func ratio(a, b *field.Element) *field.Element { return a.Multiply(a, b.Invert(b)) }

// points is a point in each lane, in extended coordinates.
type points struct{ x, y, z, t elements }

// addends is points in the form in which they are added to others.
type addends struct{ yPlusX, yMinusX, twiceZ, twiceDT elements }

// multiples is 0 to 15 times some points.
type multiples [16]addends

// scratch is the intermediate values of one formula.
type scratch struct{ a, b, c, d, e, f, g, h elements }

func (p *points) setNeutral() { *p = points{y: ones, z: ones} }

func (p *points) isNeutral(lane int) bool {
	x, y, z := p.x.lane(lane), p.y.lane(lane), p.z.lane(lane)
	return x.Equal(zero) == 1 && y.Equal(&z) == 1 && z.Equal(zero) == 0
}

func (q *addends) set(p *points) {
	add(&q.yPlusX, &p.y, &p.x)
	sub(&q.yMinusX, &p.y, &p.x)
	add(&q.twiceZ, &p.z, &p.z)
	mul(&q.twiceDT, &p.t, &twiceD)
}

// add adds q to p.
func (p *points) add(q *addends, s *scratch) {
	sub(&s.a, &p.y, &p.x)
	add(&s.b, &p.y, &p.x)
	mul(&s.c, &p.t, &q.twiceDT)
	mul(&s.d, &p.z, &q.twiceZ)
	mul(&s.a, &s.a, &q.yMinusX)
	mul(&s.b, &s.b, &q.yPlusX)
	sub(&s.f, &s.d, &s.c)
	add(&s.g, &s.d, &s.c)
	sub(&s.e, &s.b, &s.a)
	add(&s.h, &s.b, &s.a)
	mul(&p.z, &s.f, &s.g)
	mul(&p.x, &s.e, &s.f)
	mul(&p.y, &s.g, &s.h)
	mul(&p.t, &s.e, &s.h)
}

// double doubles p so many times, which is at least once. Only the last needs to work out t.
func (p *points) double(times int, s *scratch) {
	for range times {
		add(&s.d, &p.x, &p.y)
		square(&s.a, &p.x)
		square(&s.b, &p.y)
		square(&s.c, &p.z)
		square(&s.d, &s.d)
		add(&s.h, &s.a, &s.b)
		sub(&s.g, &s.a, &s.b)
		add(&s.c, &s.c, &s.c)
		sub(&s.e, &s.h, &s.d)
		add(&s.f, &s.c, &s.g)
		mul(&p.y, &s.g, &s.h)
		mul(&p.x, &s.e, &s.f)
		mul(&p.z, &s.f, &s.g)
	}
	mul(&p.t, &s.e, &s.h)
}

// set overwrites sum.
func (m *multiples) set(p, sum *points, s *scratch) {
	sum.setNeutral()
	m[0].set(sum)
	m[1].set(p)
	*sum = *p
	for i := 2; i < len(m); i++ {
		sum.add(&m[1], s)
		m[i].set(sum)
	}
}

// setLane leaves t to be worked out.
func (p *points) setLane(lane int, x, y *field.Element) {
	p.x.setLane(lane, x)
	p.y.setLane(lane, y)
	p.z.setLane(lane, one)
}

// decoding is a point whose x is still to be found, as a square root of u/v.
type decoding struct {
	y, u, v field.Element
	sign    int
}

// begin returns the number whose root power finish needs. As ZIP 215 requires, y need not be below the modulus.
func (d *decoding) begin(encoded []byte) (uv field.Element) {
	_, _ = d.y.SetBytes(encoded) // It refuses only another length.
	d.sign = int(encoded[31] >> 7)
	d.u.Square(&d.y)
	d.v.Add(d.v.Multiply(&d.u, curveD), one)
	d.u.Subtract(&d.u, one)
	uv.Multiply(&d.u, &d.v)
	return uv
}

// finish returns the x of the point's negative, if there is such a point. It checks the root, and so does not rely on the power.
func (d *decoding) finish(power *field.Element) (x field.Element, ok bool) {
	isRoot := func() bool {
		var check field.Element
		return check.Multiply(check.Square(&x), &d.v).Equal(&d.u) == 1
	}
	if x.Multiply(&d.u, power); !isRoot() {
		if x.Multiply(&x, rootOfMinusOne); !isRoot() {
			return x, false
		}
	}
	if x.IsNegative() == d.sign {
		x.Negate(&x)
	}
	return x, true
}
