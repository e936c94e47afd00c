package client

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// assets signs and prices each move that assets add.
func (v *vectors) assets(t *testing.T) {
	to, app, euros, yen := chain.KeyOf(v.secret()), chain.AppID{7}, chain.AssetID{1, 31: 2}, chain.AssetID{3, 31: 4}
	sum, units := chain.Sum{Asset: euros, Units: 1<<53 + 1}, big(1<<53+1)
	for _, c := range []struct {
		move      chain.Move
		described object
	}{
		{chain.Pay{To: to, InAsset: sum, MaxAccountFee: 2_50}, object{"to": to, "asset": euros, "units": units, "maxAccountFee": big(2_50)}},
		{chain.Deposit{To: to, InAsset: sum}, object{"to": to, "asset": euros, "units": units}},
		{chain.Transfer{To: to, InAsset: sum, Tag: "t"}, object{"to": to, "asset": euros, "units": units, "tag": "t"}},
		{chain.Withdraw{To: to, InAsset: sum, MaxAccountFee: 9}, object{"to": to, "asset": euros, "units": units, "maxAccountFee": big(9)}},
		{chain.Mint{To: to, Sum: sum, Tag: "t", MaxAccountFee: 9}, object{"to": to, "asset": euros, "units": units, "tag": "t", "maxAccountFee": big(9)}},
		{chain.Mint{To: to, Sum: chain.Cents(1_00)}, object{"to": to, "amount": big(1_00)}},
		{chain.Burn{Sum: sum, Tag: "t"}, object{"asset": euros, "units": units, "tag": "t"}},
		{chain.Burn{Sum: chain.Cents(1_03)}, object{"amount": big(1_03)}},
		{chain.Call{App: app, Allowance: 9000, InAsset: sum}, object{"app": app, "allowance": big(9000), "argument": big(0), "asset": euros, "limitUnits": units}},
		{chain.Call{App: app, Allowance: 9000, Limit: 6, Payee: chain.Holder{Key: to}}, object{"app": app, "allowance": big(9000), "argument": big(0), "limit": big(6), "payee": to}},
		{
			chain.Call{App: app, Allowance: 9000, InAsset: chain.Sum{Asset: euros}, Payee: chain.Holder{Key: to, Asset: yen}, MaxAccountFee: 60, Room: chain.Room{Cells: 4, MaxFee: 38}},
			object{
				"app": app, "allowance": big(9000), "argument": big(0), "asset": euros, "payee": to, "payeeAsset": yen,
				"maxAccountFee": big(60), "cells": big(4), "maxRoomFee": big(38),
			},
		},
	} {
		c.described["kind"] = c.move.Kind().String()
		v.signAndPrice(t, c.move, c.described)
	}
}

// signAndPrice signs a move under a reference, and bids for it with little money and with much.
func (v *vectors) signAndPrice(t *testing.T, move chain.Move, described object) {
	secret, rates := v.secret(), &api.RatesResponse{Slot: 2, CallUnit: 3}
	o := Order{Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: 9, Move: move, Reference: chain.HashReference(chain.KeyOf(secret), "a")}
	e, err := o.Sign(secret, 7)
	if err != nil {
		t.Fatal(err)
	}
	v.add("reference", object{"sender": o.Sender, "name": "a", "reference": o.Reference, "order": o, "intent": o.Intent().String()})
	v.add("envelope", object{
		"secret": hex.EncodeToString(secret.Seed()) + "\n", "order": o, "move": described, "tip": big(7), "quotes": []object{},
		"envelope": hex.EncodeToString(e.Encode()),
	})
	for _, balance := range []uint64{1_05, 1e6} {
		v.add("bid", object{
			"constants": object{"moveFee": big(1)}, "rates": object{"slot": big(rates.Slot), "callUnit": big(rates.CallUnit)},
			"sender": object{"balance": big(balance)}, "move": described, "maxTip": big(100), "outbid": 0,
			"tip": big(chooseTip(chain.Reference(), rates, &api.Account{Balance: balance}, move, 100, 0)),
		})
	}
}

func (v *vectors) assetAmounts() {
	for _, decimals := range []uint8{0, 2, 3, 12} {
		d := chain.Listing{Symbol: "GOLD", Decimals: decimals}.Denomination()
		for text := range strings.SplitSeq("0|25|25.5|1.005|$25|1,000|1,000.00|1,000.000|0.000000000001|18446744073709551615|.5|5.|25 GOLD", "|") {
			vector := object{"text": text, "asset": object{"id": d.ID, "symbol": d.Symbol, "decimals": decimals}}
			if units, err := d.Parse(text); err != nil {
				vector["error"] = err.Error()
			} else {
				vector["units"], vector["written"], vector["plain"] = big(units), d.Format(units), d.Plain(units)
			}
			v.add("asset amount", vector)
		}
	}
}
