package council

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// repairOf is the repair that propose writes for a short escrow, on a chain that init founded in edition 4, with a raw guest.
func repairOf(t *testing.T, replicas int) *Proposal {
	t.Helper()
	c := chain.ReferenceContinuousOf(chain.ProgressRules)
	for params.CheckAbsence(c, c, params.UsualHardware().With(replicas), true) != nil {
		c.AbsenceBudget, c.Window = c.AbsenceBudget+1, c.Window+1
		c = c.FitWindow()
	}
	g := replicatest.Genesis(t, c)
	g.Trial = false
	p := &Proposal{Genesis: g, Serial: 1, Terms: g.Terms(), Replicas: replicas}
	if err := p.Install(guest.ELF()); err != nil {
		t.Fatal(err)
	}
	p.raiseEdition()
	return p
}

func TestAChainWithATightBudgetCanBeRepaired(t *testing.T) { // bug 3620
	for _, replicas := range []int{3, 5} {
		if p := repairOf(t, replicas); p.CheckBudget() != nil || !p.Terms.Repairs(p.old()) {
			t.Errorf("with %d replicas the terms are no repair, or are refused: %v", replicas, p.CheckBudget())
		}
	}
}

func TestEveryRepairBringsDebts(t *testing.T) { // bug 3621
	for replicas, longer := range map[int]bool{3: true, 5: false} {
		p := repairOf(t, replicas)
		c, old := p.Terms.Constants, p.old().Constants
		if !c.Has(chain.Debts) || c.MayFollow(old) != nil || p.shortBudget(p.Terms) != nil || c.AbsenceBudget > old.AbsenceBudget != longer {
			t.Errorf("with %d replicas, the repair of %+v has %+v", replicas, old, c)
		}
	}
}
