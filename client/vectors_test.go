package client

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// -update rewrites the vectors that keep the two clients the same. It is off by default because the test must fail when they are
// out of date. Turn it on after a deliberate change to the Go client. No gain was measured. See "Keeping two clients the same" in
// journal/wallet-page.md.
var update = flag.Bool("update", false, "write the test vectors of the TypeScript package")

const vectorsFile = "../sdk/test/vectors.jsonl"

// TestTheTypeScriptVectorsAreCurrent holds the TypeScript package to what this
// client does. Its own tests read the file.
func TestTheTypeScriptVectorsAreCurrent(t *testing.T) {
	v := vectors{random: rand.New(rand.NewPCG(1, 1))}
	v.envelopes(t)
	v.addresses()
	v.amounts()
	v.bids()
	v.references(t)
	v.extras(t)
	v.kernel(t)
	v.assets(t)
	v.assetAmounts()
	if *update {
		if err := os.WriteFile(vectorsFile, v.text.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if kept, err := os.ReadFile(vectorsFile); !bytes.Equal(kept, v.text.Bytes()) {
		t.Fatalf("%s is out of date (%v); run go test ./client -run Vectors -update, and then sdk/check", vectorsFile, err)
	}
}

// vectors are JSON objects, one to a line. A 64-bit number is a string that ends in n, as in JavaScript.
type vectors struct {
	random *rand.Rand
	text   bytes.Buffer
}

type object = map[string]any

func (v *vectors) add(of string, o object) {
	o["of"] = of
	line, _ := json.Marshal(o) // it holds only plain values
	v.text.Write(append(line, '\n'))
}

func big(n uint64) string { return fmt.Sprint(n, "n") }

func (v *vectors) pick(choices ...uint64) uint64 { return choices[v.random.IntN(len(choices))] }

func (v *vectors) secret() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	for i := range seed {
		seed[i] = byte(v.random.Uint32())
	}
	return ed25519.NewKeyFromSeed(seed)
}

// move makes each kind of move that the package has, in turn.
func (v *vectors) move(turn int, to chain.Key, amount uint64) (chain.Move, object) {
	call := chain.Call{Allowance: uint32(v.pick(1, 1<<20, 1<<20+1, 1<<26, math.MaxUint32)), Argument: amount, Seed: v.random.Uint64()}
	moves := []chain.Move{
		chain.Pay{To: to, Amount: amount, MaxAccountFee: 1_00}, chain.Deposit{To: to, Amount: amount}, chain.Transfer{To: to, Amount: amount},
		chain.Withdraw{To: to, Amount: amount},
		chain.Stake{Amount: amount}, chain.Unstake{Amount: amount}, call, chain.Rekey{Key: to},
	}
	move := moves[turn%len(moves)]
	o := object{"kind": move.Kind().String(), "amount": big(amount)}
	if named, _ := chain.Money(move); named != (chain.Key{}) {
		o["to"] = to
	}
	if move.Kind() == chain.KindCall {
		o = object{"kind": "call", "allowance": big(uint64(call.Allowance)), "argument": big(amount), "seed": big(call.Seed)}
	}
	if move.Kind() == chain.KindRekey {
		o = object{"kind": "rekey", "key": to}
	}
	if pay, ok := move.(chain.Pay); ok {
		o["maxAccountFee"] = big(pay.MaxAccountFee)
	}
	return move, o
}

func (v *vectors) envelopes(t *testing.T) {
	for turn := range 32 {
		secret := v.secret()
		move, described := v.move(turn, chain.KeyOf(v.secret()), v.pick(1, 25_00, 1<<53+1, math.MaxUint64))
		o := Order{Chain: chain.ID(v.secret().Seed()), Sender: chain.KeyOf(secret), Expiry: v.random.Uint64(), Salt: v.random.Uint64(), Move: move}
		tip := v.pick(0, 7, math.MaxUint64)
		quotes := []object{}
		if w, ok := move.(chain.Withdraw); ok {
			for range turn / 8 * 4 / 3 { // None, one, two and then four.
				q, described := v.quote(o.Chain, w.Amount)
				w.Quotes, quotes = append(w.Quotes, q), append(quotes, described)
			}
			o.Move = w
		}
		e, err := o.Sign(secret, tip)
		if err != nil {
			t.Fatal(err)
		}
		v.add("envelope", object{
			"secret": hex.EncodeToString(secret.Seed()) + "\n", "order": o, "move": described, "tip": big(tip), "quotes": quotes,
			"envelope": hex.EncodeToString(e.Encode()),
		})
	}
}

// references signs each kind of move with a reference. The names show that nothing is trimmed or normalised.
func (v *vectors) references(t *testing.T) {
	for turn, name := range []string{"row-17", "row-17 ", "Row-17", "\u00e9", "e\u0301", "请求 🦅", "a\x00b", "\ufeff1"} {
		secret := v.secret()
		move, described := v.move(turn, chain.KeyOf(v.secret()), 25_00)
		o := Order{Chain: chain.ID(v.secret().Seed()), Sender: chain.KeyOf(secret), Expiry: v.random.Uint64(), Salt: v.random.Uint64(), Move: move}
		o.Reference = chain.HashReference(o.Sender, name)
		o.Conditions = chain.Conditions{RetrySpan: uint64(turn&1) * (1<<53 + 1), Free: turn&4 != 0, LeavesFee: turn == 3}
		if turn&2 != 0 {
			o.Conditions.SeenHeight, o.Conditions.SeenHash = uint64(turn&1)*77, chain.Hash{1, 2, 31: 3}
		}
		quotes := []object{}
		if w, ok := move.(chain.Withdraw); ok {
			q, described := v.quote(o.Chain, w.Amount)
			w.Quotes, quotes = []chain.Quote{q}, append(quotes, described)
			o.Move = w
		}
		e, err := o.Sign(secret, 7)
		if err != nil {
			t.Fatal(err)
		}
		v.add("reference", object{"sender": o.Sender, "name": name, "reference": o.Reference, "order": o, "intent": o.Intent().String()})
		v.add("envelope", object{
			"secret": hex.EncodeToString(secret.Seed()) + "\n", "order": o, "move": described, "tip": big(7), "quotes": quotes,
			"envelope": hex.EncodeToString(e.Encode()),
		})
	}
}

func (v *vectors) quote(id chain.ID, amount uint64) (chain.Quote, object) {
	next := v.random.Uint64
	q := chain.Quote{
		Seller: chain.Account(v.random.Uint32()), Price: next(), Height: next(), Block: chain.Hash(v.secret().Seed()),
		Expiry: next(), Cover: next(), Floor: next(),
	}.Sign(id, amount, v.secret())
	return q, object{
		"provider": q.Provider, "seller": q.Seller, "price": big(q.Price), "height": big(q.Height), "block": q.Block,
		"expiry": big(q.Expiry), "cover": big(q.Cover), "floor": big(q.Floor), "signature": hex.EncodeToString(q.Signature[:]),
	}
}

func (v *vectors) addresses() {
	good := chain.KeyOf(v.secret()).String()
	_, groups, _ := bech32.Decode(good)
	encoded := func(address string, _ error) string { return address }
	last := len(groups) - 1
	for _, text := range []string{
		good, strings.ToUpper(good), "K" + good[1:], "", good[1:], good + "q", good[:20] + good[21:22] + good[20:21] + good[22:], good[:62] + "b",
		encoded(bech32.Encode("kes", groups)), encoded(bech32.EncodeM("kez", groups)),
		encoded(bech32.EncodeM("kes", append([]byte{1}, groups[1:]...))),
		encoded(bech32.EncodeM("kes", append(groups[:last:last], groups[last]|1))),
	} {
		var key chain.Key
		if err := key.UnmarshalText([]byte(text)); err != nil {
			v.add("address", object{"text": text, "error": err.Error()})
		} else {
			v.add("address", object{"text": text, "key": hex.EncodeToString(key[:])})
		}
	}
}

func (v *vectors) amounts() {
	for text := range strings.SplitSeq("0|25|25.5|25.05|$25.00|007|1,000.00|$1,234,567.89|90071992547409.93|184467440737095516.15|"+
		"184467440737095516.16||.50|5.|1.005|1,000|1,00.00|-1|+1|1e3|0x10| 1|1\n|٣", "|") {
		if cents, err := phrase.ParseDollars(text); err != nil {
			v.add("amount", object{"text": text})
		} else {
			v.add("amount", object{"text": text, "cents": big(cents), "written": phrase.Dollars(cents)})
		}
	}
}

func (v *vectors) bids() {
	to := chain.KeyOf(v.secret())
	for turn := range 320 {
		c := chain.Reference()
		rates := &api.RatesResponse{Slot: v.pick(0, 1, 3, 100, 101), CallUnit: v.pick(0, 1, 40)}
		rates.WithdrawalSlot, rates.TransferSlot = uint64(turn%7/6*60), uint64(turn%11/10*70)
		sender := &api.Account{Balance: v.pick(0, 1, 4, 25_03, 26_04, 1e6, 1e6), FreeWithdrawal: v.pick(0, 1) == 1, Unbonding: v.pick(0, 24_99, 1e6)}
		move, described := v.move(turn, to, 25_00)
		maxTip, outbid := v.pick(0, 100, 100, 100, 1e6), int(v.pick(0, 1, 2, 3, 5, 30))
		tip := chooseTip(c, rates, sender, move, maxTip, outbid)
		v.add("bid", object{
			"constants": object{"moveFee": big(c.MoveFee)},
			"rates":     object{"slot": big(rates.Slot), "callUnit": big(rates.CallUnit), "withdrawalSlot": big(rates.WithdrawalSlot), "transferSlot": big(rates.TransferSlot)},
			"sender":    object{"balance": big(sender.Balance), "freeWithdrawal": sender.FreeWithdrawal, "unbonding": big(sender.Unbonding)},
			"move":      described, "maxTip": big(maxTip), "outbid": outbid, "tip": big(tip),
		})
	}
}

// extras signs each kind of move that has any, with a reference and without.
func (v *vectors) extras(t *testing.T) {
	for turn := range 16 {
		secret := v.secret()
		move, described := v.move(turn, chain.KeyOf(v.secret()), 25_00)
		o := Order{Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: 9, Move: chain.Extras{Tag: "ann-007", MaxAccountFee: 1_25, Data: "\x00\xff"}.On(move)}
		switch x := chain.ExtrasOf(o.Move); {
		case x.Data != "":
			described["data"] = "00ff"
		case x.Tag != "":
			described["tag"], described["maxAccountFee"] = x.Tag, big(AccountFeeLimit(o.Move))
		default:
			continue
		}
		if turn >= 8 {
			o.Reference, o.Conditions.RetrySpan = chain.HashReference(o.Sender, "a"), 5
			v.add("reference", object{"sender": o.Sender, "name": "a", "reference": o.Reference, "order": o, "intent": o.Intent().String()})
		}
		e, err := o.Sign(secret, 7)
		if err != nil {
			t.Fatal(err)
		}
		v.add("envelope", object{
			"secret": hex.EncodeToString(secret.Seed()) + "\n", "order": o, "move": described, "tip": big(7), "quotes": []object{},
			"envelope": hex.EncodeToString(e.Encode()),
		})
	}
}

// kernel signs and prices each move to the kernel.
func (v *vectors) kernel(t *testing.T) {
	app, room := chain.AppID{7, 31: 8}, chain.Room{Cells: 40, MaxFee: 1_00}
	image := appfile.Image{Code: bytes.Repeat([]byte{1}, 32), Constants: []byte("text")}.File()
	for _, c := range []struct {
		move      chain.Move
		described object
	}{
		{chain.Call{App: app, Allowance: 1 << 14}, object{"app": app, "allowance": big(1 << 14), "argument": big(0)}},
		{chain.Call{App: app, Allowance: 1<<14 + 1, Argument: 5, Limit: 6, Data: "\x00\xff", Room: room}, object{
			"app": app, "allowance": big(1<<14 + 1), "argument": big(5), "limit": big(6), "data": "00ff", "cells": big(40), "maxRoomFee": big(1_00),
		}},
		{chain.Deploy{Image: string(image)}, object{"image": hex.EncodeToString(image)}},
		{chain.Deploy{Image: string(image), Room: room}, object{"image": hex.EncodeToString(image), "cells": big(40), "maxRoomFee": big(1_00)}},
		{chain.BuyRoom{App: app, Room: room}, object{"app": app, "cells": big(40), "maxRoomFee": big(1_00)}},
	} {
		c.described["kind"] = c.move.Kind().String()
		v.signAndPrice(t, c.move, c.described)
		for _, sold := range []uint64{0, 1<<17 - 5, abi.HeapCells - 40} {
			v.add("room", object{"move": c.described, "sold": big(sold), "price": big(RoomPrice(c.move, &api.StatusResponse{CellsSold: sold}))})
		}
	}
}
