package witnessing

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// These repeat planted errors of proofs/witnesses. Package replica has the tests with real witnesses.

var (
	a, b, c = chain.Key{'a'}, chain.Key{'b'}, chain.Key{'c'}
	list    = chain.WitnessList{Serial: 1, Keys: []chain.Key{a, b, c}}
	present = chain.Incarnation{1}
	block10 = standing{Held: witness.Held{Head: witness.Head{Height: 10}, Incarnation: present, Stage: list.FirstStage()}}
)

func answered(r relation, height uint64, of chain.Incarnation) reply {
	held := witness.Held{Head: witness.Head{Height: height}, Incarnation: of}
	return reply{relation: r, Answer: witness.Answer{Held: held, Token: witness.Nonce()}}
}

func TestWhenAWitnessIsToldToTakeTheNewestBlock(t *testing.T) {
	vouches, earlier, blank := answered(inLog, 9, present), answered(inLog, 9, chain.Incarnation{2}), answered(empty, 0, chain.Incarnation{})
	lost, pruned := answered(conflict, 20, present), answered(unknown, 1, present)
	for name, test := range map[string]struct {
		own, b, c               reply
		firm, late, noList, due bool
	}{
		"its head is in the log":                      {own: earlier, late: true, due: true},
		"it has that block":                           {own: answered(inLog, 10, present)},
		"it has not answered":                         {b: vouches, c: vouches, firm: true},
		"a conflict, with a quorum":                   {own: lost, b: vouches, c: vouches},
		"a conflict, in a firm wait":                  {own: lost, firm: true, due: true},
		"the same, but the leader may be deposed":     {own: lost, firm: true, late: true},
		"it is empty, with a quorum":                  {own: blank, b: vouches, c: vouches, due: true},
		"the same, but it was emptied since the cut":  {own: blank, b: vouches, c: vouches, late: true},
		"the quorum is of two incarnations":           {own: blank, b: vouches, c: earlier},
		"a firm wait stands in for the quorum":        {own: blank, b: vouches, firm: true},
		"its head is pruned":                          {own: pruned, b: vouches},
		"its head is pruned, with a quorum":           {own: pruned, b: vouches, c: vouches, due: true},
		"there is no list, and one has not answered":  {own: blank, b: blank, noList: true},
		"there is no list, and one knows of another":  {own: blank, b: blank, c: lost, noList: true, firm: true},
		"there is no list, and none knows of another": {own: blank, b: blank, c: vouches, noList: true, due: true},
	} {
		n := round{block10, Heard{replies: map[chain.Key]reply{a: test.own, b: test.b, c: test.c}, offered: list}}
		if n.firm = test.firm; test.late {
			delete(n.before.replies, a)
		}
		if test.noList {
			n.Stage = chain.WitnessStage{}
		}
		if _, due := n.order(a, test.own); due != test.due {
			t.Errorf("%s: the order is due: %v", name, due)
		}
	}
}

func TestABlockIsWitnessedByAMajorityWithinOneIncarnation(t *testing.T) {
	for want, replies := range map[uint64]map[chain.Key]reply{
		8: {a: answered(inLog, 10, present), b: answered(inLog, 8, present), c: answered(inLog, 5, present)},
		5: {a: answered(inLog, 10, present), b: answered(conflict, 10, present), c: answered(inLog, 5, present)},
		0: {a: answered(inLog, 10, present), b: answered(inLog, 8, chain.Incarnation{2}), {'d'}: answered(inLog, 10, present)},
	} {
		if got := (Heard{replies: replies}).witnessed(block10); got != want {
			t.Errorf("block %d is witnessed, and not %d", got, want)
		}
	}
}
