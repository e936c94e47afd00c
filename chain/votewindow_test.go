package chain

import "testing"

func TestAChainWhoseBudgetsFillItsWindowGetsALongerOneWithVotes(t *testing.T) { // bug 3325
	for censorship, longer := range map[uint64]bool{90: false, 150: true} {
		old := ReferenceContinuousOf(ProgressRules)
		old.CensorshipBudget = censorship
		for old.Validate() != nil {
			old.CensorshipBudget--
		}
		next := old
		next.Rules = KernelRules
		if next = next.WithWindowForVotes(); next.Validate() != nil || next.MayFollow(old) != nil || next.Window > old.Window != longer {
			t.Errorf("with a censorship budget of %d, the window becomes %d: %v", old.CensorshipBudget, next.Window, next.Validate())
		}
	}
}
