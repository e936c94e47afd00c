package links

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func TestALinkCarriesTheWorkListOfAnyConstants(t *testing.T) { // bug 2050
	ofAClaim := worklist.Game{Movers: make([]worklist.Slot, chain.MaxUnpaid), Work: game.Work{Due: make([]game.WorkNode, 2), Claims: make([]game.WorkClaim, 1)}}
	list := worklist.List{
		Games:   slices.Repeat([]worklist.Game{ofAClaim}, 1+chain.MaxClaims+chain.MaxSeats*chain.MaxUnpaid),
		Seats:   make([]worklist.Seat, chain.MaxSeats),
		Payouts: []worklist.Payout{{Pages: make([]uint32, chain.Pages(chain.MaxEpochMessages)+1)}},
	}
	var body wire.Writer
	list.Write(&body)
	call := statement{Statement: place.Statement{Topic: place.OfCall, Body: body}}
	got, err := decodeAll(encode(t, []message{call, call}, unchanged)) // The second is compressed.
	if !errors.Is(err, io.EOF) || len(got) != 2 || !bytes.Equal(got[1].(statement).Body, body) {
		t.Errorf("of two lists of %d bytes, %d arrived: %v", len(body), len(got), err)
	}
}
