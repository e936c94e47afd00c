package replaced

import (
	"maps"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestANoteLastsAsLongAsThePaymentsNewestReplacement(t *testing.T) {
	under := func(sender, reference byte) payment {
		return payment{chain.Key{sender}, chain.ReferenceHash{reference}}
	}
	second, third := replacement{chain.ReferenceHash{2}, 20}, replacement{chain.ReferenceHash{3}, 30}
	all := notes{}
	for _, n := range []note{{under(1, 1), second}, {under(9, 1), second}, {under(1, 2), third}, {under(1, 1), second}} {
		all.add(n)
	}
	if !all.prune(30) || !maps.Equal(all, notes{under(1, 1): third, under(1, 2): third}) {
		t.Errorf("it keeps %v", all)
	}
	if all.prune(31); len(all) > 0 {
		t.Errorf("it still keeps %v", all)
	}
}
