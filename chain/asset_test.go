package chain_test

import (
	"math"
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

var (
	euro = chain.Listing{Symbol: "EUR", Decimals: 2, Issuer: chain.Key{7}}.Denomination()
	yen  = chain.Listing{Symbol: "JPY", Issuer: chain.Key{7}}.Denomination()
	gold = chain.Listing{Symbol: "XAU", Decimals: chain.MaxDecimals, Issuer: chain.Key{7}}.Denomination()
)

func TestEachAssetIsWrittenAndReadInItsOwnUnits(t *testing.T) {
	for text, amount := range map[string]chain.Amount{
		"$2,400.05": {Units: 240005}, "$0.00": {}, "2,400.05 EUR": euro.Of(240005), "0.07 EUR": euro.Of(7), "100,000 JPY": yen.Of(100000), "0 JPY": yen.Of(0),
		"0.000000000001 XAU": gold.Of(1), "18,446,744.073709551615 XAU": gold.Of(math.MaxUint64),
	} {
		if units, err := amount.Asset.Parse(amount.Plain()); amount.String() != text || err != nil || units != amount.Units {
			t.Errorf("%s is written %s, and %s is read as %d, %v", text, amount, amount.Plain(), units, err)
		}
	}
	for d, texts := range map[chain.Denomination][]string{
		euro: {"$25", "1.005", "1,000", "1,000.5", "1000,000.00", "1,00.00", ",100.00", "1.2.3", "1 0", ".5", "5.", "-1", "1e3", "", "25 EUR"}, yen: {"1.0", "1,000"}, gold: {"18446744.073709551616"},
	} {
		for _, text := range texts {
			if units, err := d.Parse(text); err == nil {
				t.Errorf("%q is read as %s", text, d.Format(units))
			}
		}
	}
}

func movesOfAnyAsset() []chain.Move {
	to := chain.Key{1}
	return []chain.Move{
		chain.Pay{To: to, MaxAccountFee: 3, Tag: "a"}, chain.Deposit{To: to, MaxAccountFee: 3}, chain.Transfer{To: to, Tag: "a"}, chain.Withdraw{To: to},
		chain.Call{App: chain.AppID{1}, Allowance: 9000, Data: "data"}, chain.Mint{To: to, MaxAccountFee: 3, Tag: "a"}, chain.Burn{Tag: "a"},
		chain.Call{App: chain.AppID{1}, Allowance: 9000, Payee: chain.Holder{Key: to, Asset: yen.ID}, MaxAccountFee: 3},
	}
}

func TestAMoveSignsItsAssetAndShowsNoCentsForAnother(t *testing.T) {
	ids, intents := map[chain.MoveID]bool{}, map[chain.Intent]bool{}
	for _, plain := range movesOfAnyAsset() {
		for _, d := range []chain.Denomination{{}, euro, yen} {
			move := chain.WithSum(plain, d.Of(500).Sum())
			read, reason := chain.DecodeEnvelope(chain.Envelope{Moves: []chain.Move{move}}.Encode())
			if reason != chain.OK || !reflect.DeepEqual(read.Moves[0], move) || chain.CheckFields(move) != nil || chain.Size(move) != len(chain.AppendMove(nil, move)) {
				t.Fatalf("%+v is read as %+v, %v", move, read.Moves, reason)
			}
			if _, cents := chain.Money(move); chain.SumOf(move) != d.Of(500).Sum() || cents != 0 && !d.IsDollars() {
				t.Errorf("%+v names %v, and %d cents", move, chain.SumOf(move), cents)
			}
			e := read.Entries()[0]
			if ids[e.ID(chain.ID{})] || intents[e.Intent()] {
				t.Errorf("%+v has the id or the intent of another move", move)
			}
			ids[e.ID(chain.ID{})], intents[e.Intent()] = true, true
		}
	}
}

func TestAMoveHasOneAssetAndOneEncoding(t *testing.T) {
	for _, move := range []chain.Move{
		chain.Pay{Amount: 1, InAsset: euro.Of(1).Sum()}, chain.Pay{InAsset: chain.Cents(1)}, chain.Call{InAsset: euro.Of(1).Sum()},
		chain.Call{App: chain.AppID{1}, MaxAccountFee: 1},
	} {
		if chain.CheckFields(move) == nil {
			t.Errorf("%+v may be signed", move)
		}
	}
	const firstByte = 32 + 32 + 8 + 8 + 8 + 4
	encoded := chain.Envelope{Moves: []chain.Move{chain.WithSum(chain.Withdraw{}, euro.Of(1).Sum())}}.Encode()
	clear(encoded[firstByte+1:][:32])
	if _, reason := chain.DecodeEnvelope(encoded); reason != chain.Malformed {
		t.Errorf("dollars in the form of another asset are %v", reason)
	}
}

func TestNoSymbolPassesForDollarsOrAnother(t *testing.T) {
	for _, symbol := range []string{"USD", "DOLLARS", "usd", "$", "E", "EUR ", "EUR\n", "1EUR", "ЕUR", "ABCDEFGHIJKLM", ""} {
		if (chain.Listing{Symbol: symbol, Issuer: chain.Key{7}}).Validate() == nil {
			t.Errorf("%q may be listed", symbol)
		}
	}
}
