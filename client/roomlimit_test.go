package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestAStoredLimitOfZeroOnRoomStaysZero(t *testing.T) { // bug 5028
	needs.RealClock(t)
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	unlimited, err := json.Marshal(client.Order{Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Move: chain.BuyRoom{App: chain.AppID{1}, Room: chain.Room{Cells: 100}}})
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]uint64{string(unlimited): 125, strings.Replace(string(unlimited), `"cells"`, `"maxRoomFee":"0","cells"`, 1): 0} {
		var read, again client.Order
		readErr := json.Unmarshal([]byte(text), &read)
		stored, storeErr := json.Marshal(read)
		if err := errors.Join(readErr, storeErr, json.Unmarshal(stored, &again)); err != nil {
			t.Fatal(err)
		}
		if e, err := dial(t, regrown{}).Bid(t.Context(), secret, again); err != nil || chain.RoomOf(e.Moves[0]).MaxFee != want {
			t.Errorf("%s is signed as %+v: %v", text, e.Moves, err)
		}
	}
}
