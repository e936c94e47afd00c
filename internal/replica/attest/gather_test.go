package attest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReceiptsForBalancesTakeTurnsAndHoldUpNoOther(t *testing.T) { // bug 1123
	synctest.Test(t, func(t *testing.T) {
		tokens, began := newGatherings(), time.Now()
		for range 3 {
			must(t, inTurn(t.Context(), tokens.balances, time.Second, func() error { return nil }))
			must(t, inTurn(t.Context(), tokens.moves, 0, func() error { return nil }))
		}
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("three of each took %v", took)
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
