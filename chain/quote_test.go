package chain

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Bids are divided by units, so even a call that the ledger will refuse has one.
func TestEveryMoveHasAUnitAndACallHasOneForEachMillionStepsOrSo(t *testing.T) {
	for move, want := range map[Move]uint64{Pay{}: 1, Call{}: 1, Call{Allowance: 1 << 20}: 1, Call{Allowance: 1<<20 + 1}: 2, Call{Allowance: 1 << 26}: 64} {
		if got := Units(move); got != want {
			t.Errorf("%+v has %d units", move, got)
		}
	}
}

func TestOnlyAWithdrawalWithAQuoteIsQuoted(t *testing.T) {
	if !Quoted(Withdraw{Quotes: make([]Quote, 1)}) || Quoted(Withdraw{}) || Quoted(Pay{}) {
		t.Fatal("another move is")
	}
}

func TestTheLimitsOnQuotesAreThoseOfTheProtocol(t *testing.T) {
	if MaxQuotes != 4 || QuoteBlocks != 30 || MaxBlockSales != 4096 {
		t.Fatalf("they are %d, %d and %d", MaxQuotes, QuoteBlocks, MaxBlockSales)
	}
}

func TestAWithdrawalIsRefusedIfAnyByteOfAQuoteOrItsAmountIsChanged(t *testing.T) {
	secret, id := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ID{1}
	good := Quote{Price: 9}.Sign(id, 10, secret)
	open := func(amount uint64, q Quote) Reason {
		_, reason := Open(Envelope{Chain: id, Moves: []Move{Withdraw{Amount: amount, Quotes: []Quote{good, q}}}}.Sign(secret).Encode(), id)
		return reason
	}
	if open(10, good) != OK || open(11, good) != BadQuote || open(10, good.Sign(ID{2}, 10, secret)) != BadQuote {
		t.Error("a quote is not bound to just its chain and its amount")
	}
	for i := range quoteSize {
		var w wire.Writer
		good.write(&w)
		w[i] ^= 1
		if reason := open(10, readQuote(wire.NewReader(w))); reason != BadQuote {
			t.Errorf("with byte %d changed, it is answered %s", i, reason.String())
		}
	}
}
