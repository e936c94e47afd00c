package chain

import "testing"

// The notice of any other amendment stands while there is a debt, and only edition 5 can write one off.
func TestARepairMayLengthenAWindowThatIsTooShortForVotes(t *testing.T) { // bug 3380
	old := &Terms{Constants: ReferenceContinuousOf(ProgressRules)}
	for old.Constants.CensorshipBudget = 150; old.Constants.Validate() != nil; {
		old.Constants.CensorshipBudget--
	}
	next := &Terms{Constants: old.Constants, WriteOff: []Key{{1}}}
	next.Constants.Rules = KnownRules
	next.Constants = next.Constants.WithWindowForVotes()
	if err := next.Constants.Validate(); err != nil || next.Constants.Window <= old.Constants.Window || !next.Repairs(old) {
		t.Errorf("terms with a window of %d are no repair, or are not valid: %v", next.Constants.Window, err)
	}
	next.Constants.Window++
	if next.Constants = next.Constants.FitWindow(); next.Repairs(old) {
		t.Error("a window that is longer than votes need is a repair")
	}
}
