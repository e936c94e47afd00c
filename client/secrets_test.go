package client_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

func TestNoMoveIsSignedThatHoldsItsSecretKey(t *testing.T) { // bug 5033
	seed := [ed25519.SeedSize]byte([]byte("thirty-two bytes that are secret"))
	secret, app := ed25519.NewKeyFromSeed(seed[:]), chain.AppID{1}
	me := chain.KeyOf(secret)
	sign := func(move chain.Move) error {
		_, err := client.Order{Chain: chain.ID{1}, Sender: me, Expiry: 9, Move: move}.Sign(secret, 0)
		return err
	}
	for name, move := range map[string]chain.Move{
		"application":   chain.Call{App: seed, Allowance: 5000},
		"room":          chain.BuyRoom{App: seed, Room: chain.Room{Cells: 1}},
		"asset":         chain.WithSum(chain.Pay{To: me}, chain.Sum{Asset: seed, Units: 1}),
		"payee's asset": chain.Call{App: app, Allowance: 5000, Payee: chain.Holder{Key: me, Asset: seed}},
		"bytes":         chain.Call{App: app, Allowance: 5000, Data: "a" + string(seed[:])},
		"text":          chain.Call{App: app, Allowance: 5000, Data: "key " + strings.ToUpper(hex.EncodeToString(seed[:]))},
	} {
		if err := sign(move); !errors.Is(err, client.ErrSecretInMove) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := sign(chain.Call{App: app, Allowance: 5000, Data: "no secret"}); err != nil {
		t.Error(err)
	}
}

func TestNoTagIsSignedThatHoldsHalfOfItsSecretKey(t *testing.T) { // bug 5482
	seed := []byte("thirty-two bytes that are secret")
	secret, digits := ed25519.NewKeyFromSeed(seed), hex.EncodeToString(seed)
	for _, tag := range []string{digits[:63], strings.ToUpper(digits[1:]), digits[:31] + "x" + digits[32:], "id-" + digits[32:]} {
		if err := client.CheckTag(secret, chain.Tag(tag)); !errors.Is(err, client.ErrSecretTag) {
			t.Errorf("%s: %v", tag, err)
		}
	}
	if err := client.CheckTag(secret, chain.Tag(strings.Repeat("0123456789abcdef", 4))); err != nil {
		t.Error(err)
	}
}
