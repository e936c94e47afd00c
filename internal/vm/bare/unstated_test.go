package bare_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

func TestOnlyPlayMoneyTakesAGuestWithNoStatementOnData(t *testing.T) { // bug 2621
	swap, err := os.ReadFile("../../../examples/swap/swap.elf")
	if err != nil {
		t.Fatal(err)
	}
	serving := func(condition string) []byte {
		return guesttest.FaultyWith(t, 1, "status = call(m);", "status = "+condition+" ? call(m) : INVALID;")
	}
	right, robbable := serving("m->kind == CALL"), serving("m->seed >> 32 == 0x12345678")
	for name, c := range map[string]struct {
		file  []byte
		trial bool
		want  error
	}{
		"the header with no mark":                 {bytes.ReplaceAll(swap, []byte(guest.HeaderMark), make([]byte, len(guest.HeaderMark))), false, bare.ErrDataUnstated},
		"a right guest on a trial":                {right, true, nil},
		"a right guest for real money":            {right, false, bare.ErrDataUnstated},
		"a robbable guest with the header's text": {append(bytes.Clone(robbable), "allowance is low"...), false, bare.ErrDataUnstated},
	} {
		if withheld, err := bare.WithholdsData(chain.ReferenceContinuous(), c.file, nil, c.trial); withheld || !errors.Is(err, c.want) {
			t.Errorf("%s: data is withheld: %v, and the error is %v", name, withheld, err)
		}
	}
}
