package attest

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
)

func TestACallsReceiptNamesItsApplicationAndClaimsNoPayment(t *testing.T) {
	s := stateMove(&api.Move{Kind: "call", App: "ab", Limit: 12_34, Saved: new(api.Moment)}, new(uint64))
	if s["app"] != "ab" || s["limit_dollars"] != "12.34" || s["dollars"] != "" {
		t.Errorf("the statement is %v", s)
	}
}
