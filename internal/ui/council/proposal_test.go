package council

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
)

func TestABudgetThatIsTooShortAlreadyBlocksNoRepair(t *testing.T) { // bug 2217
	c := chain.Reference()
	c.AbsenceBudget = 1
	g := replicatest.Genesis(t, c)
	g.Trial = false
	p := &Proposal{Genesis: g, Serial: 1, Terms: g.Terms()}
	if err := p.Install(guest.ELF()); err != nil {
		t.Fatal(err)
	}
	if err := p.CheckBudget(); err != nil || p.shortBudget(p.Terms) == nil {
		t.Errorf("the repair has no warning, or is refused: %v", err)
	}
	if p.Terms.Constants.MoveFee++; p.CheckBudget() == nil {
		t.Error("terms that are no repair may keep that budget")
	}
}

func TestTheCouncilIsWarnedOfAGuestThatIgnoresKinds(t *testing.T) { // bug 2442
	for want, file := range map[bool][]byte{true: guesttest.FaultyWith(t, 1, " && m->kind != CALL", ""), false: guest.ELF()} {
		g := replicatest.Genesis(t, chain.ReferenceContinuous())
		p := &Proposal{Genesis: g, Serial: 1, Terms: g.Terms()}
		if err := p.Install(file); err != nil {
			t.Fatal(err)
		}
		if text := p.Describe(); strings.Contains(text, "tell data from a call") != want {
			t.Errorf("a warning is wanted: %v\n%s", want, text)
		}
	}
}

func TestRealMoneyIsAmendedToNoOldEdition(t *testing.T) {
	for trial, want := range map[bool]uint64{false: chain.ProgressRules, true: chain.ClearingRules} {
		g := replicatest.Genesis(t, chain.Reference())
		g.Trial = trial
		p := &Proposal{Genesis: g, Serial: 1, Terms: g.Terms()}
		if err := p.CheckEdition(); err != nil {
			t.Errorf("a proposal that keeps the edition: %v", err)
		}
		p.Terms = p.Terms.Upgraded()
		refused := p.CheckEdition() != nil
		if p.SkipOldEditions(); refused == trial || p.Terms.Constants.Rules != want {
			t.Errorf("on a trial %t, edition 3 is refused %t, and becomes %d", trial, refused, p.Terms.Constants.Rules)
		}
	}
}
