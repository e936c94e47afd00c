package batchverify

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

func needsLanes(t testing.TB) {
	t.Helper()
	if !Available {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func (e *elements) number(lane int) *big.Int {
	n := new(big.Int)
	for i := len(e) - 1; i >= 0; i-- {
		n.Add(n.Lsh(n, limbBits), new(big.Int).SetUint64(e[i][lane]))
	}
	return n.Mod(n, modulus)
}

func littleEndian(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

// edgyElements has mostly the limbs at which a carry could be lost.
func edgyElements(r *rand.Rand) (e elements) {
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 1, limbMask, limbMask + 1, limbMask + 1<<15, 1<<52 - 2, 1<<52 - 1}
	for lane := range Lanes {
		for i := range e {
			if e[i][lane] = edges[r.IntN(len(edges))]; r.IntN(Lanes) < lane {
				e[i][lane] = r.Uint64N(1 << 52)
			}
		}
	}
	return e
}

func TestTheArithmeticIsExactAndKeepsItsLimbsShort(t *testing.T) {
	needsLanes(t)
	r := rand.New(rand.NewPCG(1, 2))
	var largest elements
	for i := range largest {
		largest[i] = [Lanes]uint64(slices.Repeat([]uint64{1<<52 - 1}, Lanes))
	}
	for name, op := range map[string]struct {
		lanes func(out, a, b *elements)
		exact func(out, a, b *big.Int) *big.Int
	}{
		"mul": {mul, (*big.Int).Mul}, "add": {add, (*big.Int).Add}, "sub": {sub, (*big.Int).Sub},
		"square": {func(out, a, _ *elements) { square(out, a) }, func(out, a, _ *big.Int) *big.Int { return out.Mul(a, a) }},
	} {
		cases := [][2]elements{{largest, largest}, {{}, largest}, {largest, {}}}
		for range 5000 {
			cases = append(cases, [2]elements{edgyElements(r), edgyElements(r)})
		}
		for _, c := range cases {
			got := c[0]
			op.lanes(&got, &got, &c[1])
			for lane := range Lanes {
				want := op.exact(new(big.Int), c[0].number(lane), c[1].number(lane))
				if got.number(lane).Cmp(want.Mod(want, modulus)) != 0 {
					t.Fatalf("%s of %v gives %v in lane %d", name, c, got, lane)
				}
			}
			for _, limbs := range got {
				if slices.Max(limbs[:]) >= 1<<51+1<<15 {
					t.Fatalf("%s of %v gives a long limb: %v", name, c, got)
				}
			}
		}
	}
}

func TestALaneIsReadAndWrittenExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		e, copied := edgyElements(r), elements{}
		for lane := range Lanes {
			v := e.lane(lane)
			copied.setLane(lane, &v)
			if want := e.number(lane); littleEndian(v.Bytes()).Cmp(want) != 0 || copied.number(lane).Cmp(want) != 0 {
				t.Fatalf("lane %d of %v is read as %x, and written as %v", lane, e, v.Bytes(), copied)
			}
		}
	}
}

func signedAtRandom(r *rand.ChaCha8) Signed {
	seed, message := make([]byte, ed25519.SeedSize), make([]byte, r.Uint64()%200)
	_, _ = r.Read(seed) // It never fails.
	_, _ = r.Read(message)
	secret := ed25519.NewKeyFromSeed(seed)
	return Signed{[32]byte(secret[32:]), message, [64]byte(ed25519.Sign(secret, message))}
}

// expectAsSingly checks signatures in batches of every size, and returns how many are good.
func expectAsSingly(t *testing.T, all []Signed) (good int) {
	t.Helper()
	for size := Lanes; len(all) > 0; size = size%Lanes + 1 {
		batch := all[:min(size, len(all))]
		var want [Lanes]bool
		for lane, s := range batch {
			if want[lane] = ed25519consensus.Verify(s.Key[:], s.Message, s.Signature[:]); want[lane] {
				good++
			}
		}
		if got := Verify(batch); got != want {
			t.Fatalf("%x gives %v, not %v", batch, got, want)
		}
		all = all[len(batch):]
	}
	return good
}

func TestAnyChangedBitSpoilsOnlyItsOwnSignature(t *testing.T) {
	needsLanes(t)
	r := rand.NewChaCha8([32]byte{1})
	var all []Signed
	for bit := range 8 * (32 + 64 + 1) {
		spoilt := signedAtRandom(r)
		switch at, flip := bit/8, byte(1)<<(bit%8); {
		case at < 32:
			spoilt.Key[at] ^= flip
		case at < 96:
			spoilt.Signature[at-32] ^= flip
		default:
			spoilt.Message = append(spoilt.Message, flip)
		}
		all = append(all, spoilt, signedAtRandom(r))
	}
	if good := expectAsSingly(t, all); good != len(all)/2 {
		t.Errorf("%d of %d are good", good, len(all))
	}
}

// oddPoints has the points of small order, and every y that is not below the modulus, with either sign. Some are not on the curve.
func oddPoints(t *testing.T) (all [][32]byte) {
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	eighth, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for p, i := edwards25519.NewIdentityPoint(), 0; i < 8; p, i = p.Add(p, eighth), i+1 {
		all = append(all, [32]byte(p.Bytes()))
	}
	for above := range int64(19) {
		y := new(big.Int).Add(modulus, big.NewInt(above)).FillBytes(make([]byte, 32))
		slices.Reverse(y)
		all = append(all, [32]byte(y))
	}
	for _, p := range all {
		p[31] ^= 0x80
		all = append(all, p)
	}
	return all
}

func TestOddPointsAreJudgedAsZIP215Says(t *testing.T) {
	needsLanes(t)
	var all []Signed
	for _, key := range oddPoints(t) {
		for _, nonce := range oddPoints(t) {
			all = append(all, Signed{key, []byte("m"), [64]byte(append(nonce[:], make([]byte, 32)...))})
		}
	}
	// ZIP 215 lists 14 encodings of points of small order, and this has some of them twice.
	if good := expectAsSingly(t, all); good < 14*14 || good == len(all) {
		t.Errorf("%d of %d are good", good, len(all))
	}
}

func TestAPartOfSmallOrderSpoilsNothing(t *testing.T) {
	needsLanes(t)
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	pastBase := func(small [32]byte) []byte {
		p, _ := new(edwards25519.Point).SetBytes(small[:])
		return p.Add(p, edwards25519.NewGeneratorPoint()).Bytes()
	}
	var all []Signed
	for _, a := range oddPoints(t)[:8] {
		for _, r := range oddPoints(t)[:8] { // The secret and the nonce are both 1.
			digest := sha512.Sum512(slices.Concat(pastBase(r), pastBase(a)))
			s, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
			all = append(all, Signed{[32]byte(pastBase(a)), nil, [64]byte(slices.Concat(pastBase(r), s.Add(s, one).Bytes()))})
		}
	}
	if good := expectAsSingly(t, all); good != len(all) {
		t.Errorf("%d of %d are good", good, len(all))
	}
}

func TestAScalarAboveTheOrderIsRefused(t *testing.T) {
	needsLanes(t)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := signedAtRandom(rand.NewChaCha8([32]byte{2}))
	slices.Reverse(order.Add(order, littleEndian(s.Signature[32:])).FillBytes(s.Signature[32:]))
	if expectAsSingly(t, []Signed{s}) != 0 {
		t.Error("it is taken")
	}
}

func FuzzVerify(f *testing.F) {
	needsLanes(f)
	s := signedAtRandom(rand.NewChaCha8([32]byte{3}))
	f.Add(slices.Concat(s.Key[:], s.Signature[:], s.Message))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= 96 {
			expectAsSingly(t, []Signed{s, {[32]byte(data), data[96:], [64]byte(data[32:])}})
		}
	})
}

// BenchmarkVerify reports the time for each signature in lanes, in the library's batches of 16, and singly.
func BenchmarkVerify(b *testing.B) {
	needsLanes(b)
	r, all := rand.NewChaCha8([32]byte{4}), make([]Signed, 16)
	for i := range all {
		all[i] = signedAtRandom(r)
	}
	for name, check := range map[string]func() bool{
		"lanes": func() bool { return Verify(all[:Lanes])[0] && Verify(all[Lanes:])[0] },
		"library": func() bool {
			batch := ed25519consensus.NewPreallocatedBatchVerifier(len(all))
			for i := range all {
				batch.Add(all[i].Key[:], all[i].Message, all[i].Signature[:])
			}
			return batch.Verify()
		},
		"singly": func() bool {
			return !slices.ContainsFunc(all, func(s Signed) bool { return !ed25519consensus.Verify(s.Key[:], s.Message, s.Signature[:]) })
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !check() {
					b.Fatal("a good signature is refused")
				}
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(all)), "µs/signature")
		})
	}
}
