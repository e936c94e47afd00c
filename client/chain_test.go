package client_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

func TestAnOrderOfAnotherChainIsNeitherLookedUpNorSent(t *testing.T) {
	c := dial(t, &named{id: chain.ID{1}})
	if _, err := c.Status(t.Context()); err != nil {
		t.Fatal(err)
	}
	o := client.Order{Chain: chain.ID{2}, Sender: chain.KeyOf(payer), Move: chain.Stake{Amount: 1}}
	if _, err := c.FindOrder(t.Context(), o); !errors.Is(err, client.ErrOtherChain) {
		t.Errorf("looking it up gives %v", err)
	}
	if _, err := c.SendOrder(t.Context(), payer, o); !errors.Is(err, client.ErrOtherChain) {
		t.Errorf("sending it gives %v", err)
	}
}

// The TypeScript client writes such a limit, and 0 otherwise stands for the usual one.
func TestAStoredLimitOfNothingStaysSo(t *testing.T) {
	for _, o := range []client.Order{{Move: chain.Pay{Amount: 1}, NoAccountFee: true}, {Move: chain.Pay{Amount: 1}}} {
		text, err := json.Marshal(o)
		var read client.Order
		if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil || read != o {
			t.Errorf("%s is read as %+v, %v", text, read, err)
		}
	}
}
