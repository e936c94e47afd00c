package api

import (
	"encoding/json"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The TypeScript client is held to the same cases (bug 2028).
func TestOnlyNewMoneyFromAnotherIsCredited(t *testing.T) {
	var cases []struct {
		Name    string
		Credit  uint64
		Account chain.Key
		Own     []chain.Key
		Event   json.RawMessage
	}
	text, err := os.ReadFile("testdata/credits.json")
	if err == nil {
		err = json.Unmarshal(text, &cases)
	}
	if err != nil || len(cases) == 0 {
		t.Fatal("no cases:", err)
	}
	for _, c := range cases {
		var e Event
		if err := protojson.Unmarshal(c.Event, &e); err != nil {
			t.Fatal(err)
		}
		if got := e.Credit(c.Account, c.Own...); got != c.Credit {
			t.Errorf("%s is credited with %d, and not %d", c.Name, got, c.Credit)
		}
	}
}
