package batchverify

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"golang.org/x/sys/cpu"
)

// Available says whether this processor can run Verify.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// workspace is all that one check writes. On the heap it starts at a cache line, as it would not on a stack.
type workspace struct {
	keys          multiples // of the negated keys
	negated       [2]points // the keys, and the signatures' R
	sum           points
	addend        addends
	scratch       scratch
	uv, power     pair
	lower, higher pair
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

var baseMultiples = sync.OnceValue(func() *multiples {
	x, y, z, t := edwards25519.NewGeneratorPoint().ExtendedCoordinates()
	m := new(multiples)
	m.set(&points{everyLane(x), everyLane(y), everyLane(z), everyLane(t)}, new(points), new(scratch))
	return m
})

// Verify checks up to Lanes signatures, each by itself, in the time that two would take singly. It may be called only if Available.
//
// A signature (R, s) by the key A is good if 8(sB - kA - R) is the neutral point, where k is the hash of R, A and the message.
func Verify(batch []Signed) (good [Lanes]bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var s, k digits
	good = w.decode(batch)
	for lane := range batch {
		good[lane] = good[lane] && setScalars(&s, &k, lane, &batch[lane])
	}

	base := baseMultiples()
	w.keys.set(&w.negated[0], &w.sum, &w.scratch)
	w.sum.setNeutral()
	for i := len(s) - 1; i >= 0; i-- {
		w.sum.double(4, &w.scratch)
		pick(&w.addend, base, &s[i])
		w.sum.add(&w.addend, &w.scratch)
		pick(&w.addend, &w.keys, &k[i])
		w.sum.add(&w.addend, &w.scratch)
	}
	w.addend.set(&w.negated[1])
	w.sum.add(&w.addend, &w.scratch)
	w.sum.double(3, &w.scratch)

	for lane := range batch {
		good[lane] = good[lane] && w.sum.isNeutral(lane)
	}
	return good
}

// decode sets the negated points, and says in which lanes both are on the curve. The other lanes then hold numbers that mean nothing.
func (w *workspace) decode(batch []Signed) (onCurve [Lanes]bool) {
	var decodings [Lanes][2]decoding
	for lane := range batch {
		for i, encoded := range [2][]byte{batch[lane].Key[:], batch[lane].Signature[:32]} {
			uv := decodings[lane][i].begin(encoded)
			w.uv[i].setLane(lane, &uv)
		}
	}
	w.power.setRootPower(&w.uv, &w.lower, &w.higher)
	for lane := range batch {
		onCurve[lane] = true
		for i := range w.negated {
			power := w.power[i].lane(lane)
			x, ok := decodings[lane][i].finish(&power)
			w.negated[i].setLane(lane, &x, &decodings[lane][i].y)
			onCurve[lane] = onCurve[lane] && ok
		}
	}
	for i := range w.negated {
		p := &w.negated[i]
		mul(&p.t, &p.x, &p.y)
	}
	return onCurve
}

// digits is a scalar in each lane, in base 16, with the lowest digit first.
type digits [64][Lanes]uint8

func (d *digits) setLane(lane int, scalar []byte) {
	for i, b := range scalar {
		d[2*i][lane], d[2*i+1][lane] = b&15, b>>4
	}
}

// setScalars reports whether the signature's s is below the order of the group.
func setScalars(s, k *digits, lane int, signed *Signed) bool {
	var scalar edwards25519.Scalar
	if _, err := scalar.SetCanonicalBytes(signed.Signature[32:]); err != nil {
		return false
	}
	s.setLane(lane, signed.Signature[32:])
	hashed := append(make([]byte, 0, 128), signed.Signature[:32]...)
	digest := sha512.Sum512(append(append(hashed, signed.Key[:]...), signed.Message...))
	_, _ = scalar.SetUniformBytes(digest[:]) // It refuses only another length.
	k.setLane(lane, scalar.Bytes())
	return true
}
