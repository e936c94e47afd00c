package drill

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

func TestMixturesOnASimulatedCluster(t *testing.T) {
	needs.Time(t)
	const common = `preset = "continuous"
accounts = 50
chain = { block_time = 0.5, block_moves = 1024, trace_bits = 22, window = 40, unbond_blocks = 10 }
validators.dishonest = 2
`
	for name, text := range map[string]string{
		"bug 1821: the bond rises": `load.phase = { for_s = 30, per_s = 2 }
amend = { at_s = 1, set = { bond = 20_000_000 } }
seats = { count = 2, join_s = 20 }
attack = { at_s = 20, members = 2, claims = 4 }
expect.at_least = { amendments = 1, seats_joined = 2, false_claims = 4, paid = 60 }`,
		"bug 1822: seats join after the load": `load.phase = { for_s = 3, per_s = 2 }
seats = { count = 2, join_s = 20 }
expect.at_least = { seats_joined = 2 }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			simnet.Test(t, func(t *testing.T) { simulate(t, common+text, out, rand.New(rand.NewPCG(1, 0)), func(*world) {}) })
		})
	}
}
