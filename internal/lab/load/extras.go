package load

import (
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// addExtras gives a priced script its tags, new recipients and data. It makes its own draws, so the rest of the script is as without them.
func (a *author) addExtras(script []epochScript) {
	random, limit := rand.New(rand.NewPCG(a.Seed, 7)), 2*a.limits.AccountFee
	offered, openings := map[int]uint64{}, 0
	for _, s := range script {
		for _, r := range s.requests {
			if r.role == replay {
				r.move = r.original.move
				continue
			}
			var x chain.Extras
			if random.Float64() < a.Tags {
				x.Tag = chain.Tag(fmt.Sprintf("%0*d", 1+random.IntN(chain.MaxTag), r.salt))
			}
			switch m := r.move.(type) {
			case chain.Withdraw:
				affords := offered[r.from]+limit <= a.accounts[r.from].Ledger/2 && (!r.fast || m.Amount > 2*limit)
				if random.Float64() < a.Openings && affords {
					m.To = chain.KeyOf(Secret(a.Seed, a.Accounts+openings/2)) // Two requests race to open each.
					r.move, x.MaxAccountFee = m, limit
					offered[r.from] += limit
					openings++
				}
			case chain.Call:
				if random.Float64() < a.CallData {
					data := make([]byte, 1+random.IntN(abi.MaxData))
					for i := range data {
						data[i] = byte(random.Uint32())
					}
					if m.Data = string(data); uint64(m.Allowance) > a.leastAllowance(m) {
						x.Data = m.Data
					}
				}
			}
			if x != (chain.Extras{}) {
				r.move = x.On(r.move)
			}
		}
	}
}

// leastAllowance is for a call that does not yet name its application.
func (a *author) leastAllowance(m chain.Call) uint64 {
	if a.limits.Kernel() {
		m.App = chain.AppID{1}
	}
	return m.LeastAllowance()
}
