package chain_test

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAnAddressIsReadBackAndAnyOneSlipIsRefused(t *testing.T) {
	key := chain.Key(sha256.Sum256(nil))
	address := key.String()
	if want := "kes1quwcvgs5clswpfxhm7nyfjmaeysn6us0yvjdexn9yjkv3k7zjhp2sw55trx"; address != want {
		t.Errorf("the address is %s, want %s", address, want)
	}
	for _, text := range []string{address, strings.ToUpper(address)} {
		var got chain.Key
		if err := got.UnmarshalText([]byte(text)); err != nil || got != key {
			t.Errorf("%s is read as %x, %v", text, got[:], err)
		}
	}

	_, groups, _ := bech32.Decode(address)
	encode := func(with func(string, []byte) (string, error), prefix string, change func([]byte)) string {
		changed := append([]byte(nil), groups...)
		change(changed)
		text, _ := with(prefix, changed)
		return text
	}
	wrong := []string{
		"", chain.Hash(key).String(),
		encode(bech32.Encode, "kes", func([]byte) {}),
		encode(bech32.EncodeM, "btc", func([]byte) {}),
		encode(bech32.EncodeM, "kes", func(g []byte) { g[0] = 1 }),
		encode(bech32.EncodeM, "kes", func(g []byte) { g[len(g)-1] |= 1 }),
	}
	for i := range len(address) {
		wrong = append(wrong, address[:i]+address[i+1:])
		if i > 0 {
			wrong = append(wrong, address[:i-1]+address[i:i+1]+address[i-1:i]+address[i+1:])
		}
		for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789" {
			wrong = append(wrong, address[:i]+string(c)+address[i+1:], address[:i]+string(c)+address[i:])
		}
	}
	for _, text := range wrong {
		if err := new(chain.Key).UnmarshalText([]byte(text)); text != address && !errors.Is(err, chain.ErrAddress) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzAddress(f *testing.F) {
	f.Add(chain.Key{7}.String())
	f.Fuzz(func(t *testing.T, text string) {
		var key chain.Key
		if key.UnmarshalText([]byte(text)) == nil && !strings.EqualFold(key.String(), text) {
			t.Fatalf("%q is a second address for %s", text, key)
		}
	})
}

func TestSmallOrderAgreesWithTheCurve(t *testing.T) {
	// Taking the part of prime order from a point leaves one of small order.
	eight, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{8}, make([]byte, 31)...))
	eighth := new(edwards25519.Scalar).Invert(eight)
	var candidates []chain.Key
	for i := range byte(255) {
		key := sha256.Sum256([]byte{i})
		if p, err := new(edwards25519.Point).SetBytes(key[:]); err == nil {
			prime := new(edwards25519.Point).ScalarMult(eighth, new(edwards25519.Point).MultByCofactor(p))
			candidates = append(candidates, key, chain.Key(p.Subtract(p, prime).Bytes()))
		}
		// These include every y that has a second encoding, and that encoding.
		high := chain.Key([]byte(strings.Repeat("\xff", 32)))
		high[0] = i + 1
		candidates = append(candidates, chain.Key{i}, high)
	}
	small := map[chain.Key]bool{}
	for _, key := range candidates {
		for range 2 {
			key[31] ^= 0x80
			p, err := new(edwards25519.Point).SetBytes(key[:])
			want := err == nil && p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
			if key.SmallOrder() != want {
				t.Errorf("%x: SmallOrder is not %v", key[:], want)
			}
			if want {
				small[key] = true
			}
		}
	}
	if len(small) != 14 {
		t.Errorf("tried %d encodings of small order, but there are 14", len(small))
	}
}

func TestASoundChecksumOverTooFewBytesIsNoAddress(t *testing.T) {
	for _, groups := range []int{0, 1 + 8, 1 + 56} {
		text, _ := bech32.EncodeM("kes", make([]byte, groups))
		if new(chain.Key).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%s was read", text)
		}
	}
}
