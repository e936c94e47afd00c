package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

var openedChain = ID{7}

func unsignedWithdrawal(salt int) Envelope {
	return Envelope{Chain: openedChain, Expiry: 9, Salt: uint64(salt), Moves: []Move{Withdraw{Amount: 1}}}
}

func signedWithdrawals(n int) (all [][]byte) {
	for i := range n {
		all = append(all, unsignedWithdrawal(i).Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, 32))).Encode())
	}
	return all
}

// oddEnvelopes are those on which libraries of Ed25519 disagree, and others that are plainly bad, with the answer to each.
func oddEnvelopes(t *testing.T) map[string]Reason {
	odd := map[string]Reason{"": Malformed}
	var small [][]byte // points of small order; the last three are not canonical
	for _, text := range []string{
		"0100000000000000000000000000000000000000000000000000000000000000", "0000000000000000000000000000000000000000000000000000000000000080",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"0100000000000000000000000000000000000000000000000000000000000080", "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		point, _ := hex.DecodeString(text)
		small = append(small, point)
	}
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(small[0])
	pastBase := func(torsion []byte) []byte {
		p, err := new(edwards25519.Point).SetBytes(torsion)
		if err != nil {
			t.Fatal(err)
		}
		return p.Add(p, edwards25519.NewGeneratorPoint()).Bytes()
	}
	for _, key := range small {
		for _, nonce := range small {
			e := unsignedWithdrawal(0)
			e.Sender = Key(key)
			copy(e.Signature[:], nonce)
			odd[string(e.Encode())] = OK
			e.Signature[32] = 1
			odd[string(e.Encode())] = BadSignature

			// The secret and the nonce are both 1, and each point has a part of small order.
			e.Sender = Key(pastBase(key))
			digest := sha512.Sum512(slices.Concat(pastBase(nonce), e.Sender[:], e.ToSign()))
			s, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
			e.Signature = [64]byte(slices.Concat(pastBase(nonce), s.Add(s, one).Bytes()))
			odd[string(e.Encode())] = OK
		}
	}
	good := signedWithdrawals(1)[0]
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	odd[string(addToScalar(good, order))] = BadSignature
	for at := range good {
		flipped := slices.Clone(good)
		flipped[at] ^= 0x80
		if _, reason := Open(flipped, openedChain); reason != OK {
			odd[string(flipped)] = reason
		} else {
			t.Fatalf("byte %d is not signed", at)
		}
	}
	return odd
}

func addToScalar(envelope []byte, n *big.Int) []byte {
	changed := slices.Clone(envelope)
	s := changed[len(changed)-32:]
	slices.Reverse(s)
	sum := new(big.Int).SetBytes(s)
	slices.Reverse(sum.Add(sum, n).FillBytes(s))
	return changed
}

func expectOpenedAsAlone(t *testing.T, batch [][]byte) (reasons []Reason) {
	t.Helper()
	for got, reason := range OpenEach(batch, openedChain) {
		if alone, want := Open(batch[len(reasons)], openedChain); reason != want || !reflect.DeepEqual(got, alone) {
			t.Fatalf("%x is %v in a batch, and %v alone", batch[len(reasons)], reason, want)
		}
		reasons = append(reasons, reason)
	}
	return reasons
}

func TestABatchAcceptsExactlyWhatSingleChecksDo(t *testing.T) {
	good := signedWithdrawals(2*verifiedTogether + 1)
	all := slices.Clone(good)
	for odd, want := range oddEnvelopes(t) {
		if got := expectOpenedAsAlone(t, [][]byte{good[0], []byte(odd), good[1]}); !slices.Equal(got, []Reason{OK, want, OK}) {
			t.Errorf("around %x, which should be %v, a batch gives %v", odd, want, got)
		}
		all = append(all, []byte(odd))
	}
	if got := expectOpenedAsAlone(t, all); len(got) != len(all) {
		t.Errorf("%d envelopes have %d answers", len(all), len(got))
	}
}

func TestTwoBadSignaturesDoNotCancelInABatch(t *testing.T) {
	good := signedWithdrawals(2)
	got := expectOpenedAsAlone(t, [][]byte{addToScalar(good[0], big.NewInt(1)), addToScalar(good[1], big.NewInt(-1))})
	if !slices.Equal(got, []Reason{BadSignature, BadSignature}) {
		t.Errorf("they give %v", got)
	}
}

func BenchmarkOpenEach(b *testing.B) {
	const n = 256
	good, spoilt := signedWithdrawals(n), signedWithdrawals(n)
	for i := 0; i < n; i += verifiedTogether {
		spoilt[i] = addToScalar(spoilt[i], big.NewInt(1))
	}
	run := func(name string, all [][]byte, size int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for batch := range slices.Chunk(all, size) {
					OpenEach(batch, openedChain)(func(Envelope, Reason) bool { return true })
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/envelope")
		})
	}
	run("alone", good, 1)
	run("together", good, n)
	run("spoilt", spoilt, n)
}
