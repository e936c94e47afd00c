package drill

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// Bug 2160. The checker finds an illegal move that is in a block, but cannot tell that none was tried.
func TestAContinuousChainRefusesEveryTrick(t *testing.T) {
	needs.Time(t)
	text, err := os.ReadFile("../../../scenarios/illegal.toml")
	must(t, err)
	out := t.TempDir()
	simnet.Test(t, func(t *testing.T) {
		refused, wrongAnswers := map[chain.Reason]int{}, 0
		for _, group := range simulate(t, string(text), out, rand.New(rand.NewPCG(1, 0)), func(*world) {}) {
			for reason, count := range group.Refused {
				refused[reason] += count
			}
			wrongAnswers += group.WrongAnswers
			for _, note := range group.Notes {
				t.Errorf("in epoch %d, %s", group.Epoch, note)
			}
		}
		t.Log(refused, wrongAnswers)
		// The public port calls a seat's late move wrong_port, as it does any other of a dispute.
		for _, reason := range []chain.Reason{chain.Unbonded, chain.WrongPort, chain.Expired, chain.Locked, chain.Early, chain.BadProof} {
			if refused[reason] == 0 {
				t.Errorf("no move was refused as %v", reason)
			}
		}
		if wrongAnswers == 0 {
			t.Error("no illegal move was given at the seats' port")
		}
	})
}
