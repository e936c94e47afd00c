package worklist

import (
	"testing"
	"testing/quick"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A follower judges proofs by the list that it has read. Every field is random, so none can be forgotten.
func TestAListCarriesAllThatTheJudgeNeeds(t *testing.T) {
	if err := quick.Check(func(inputs trace.EpochInputs) bool {
		inputs.Bits = 32
		var w wire.Writer
		(&List{Games: []Game{{Inputs: inputs}}}).Write(&w)
		return Read(wire.NewReader(w)).Games[0].Inputs == inputs
	}, nil); err != nil {
		t.Error(err)
	}
}
