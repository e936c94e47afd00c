package chain

import "testing"

func TestABlockNamesTheFirstEncodingThatCanExpressIt(t *testing.T) {
	for want, blocks := range map[Encoding][]Block{
		FirstEncoding: {{}, {Entries: []Entry{{Move: Pay{MaxAccountFee: 1}}, {Move: PayPage{}}}, Outcome: Outcome{Payouts: []Payout{{}}, Closed: &Close{}}}},
		SectionsEncoding: {
			{Entries: []Entry{{Move: Withdraw{}, Reference: ReferenceHash{1}}}}, {Entries: []Entry{{Move: Pay{Tag: "a"}}}},
			{Entries: []Entry{{Move: Roll{}}}}, {Entries: []Entry{{Move: Piece{}}}}, {Outcome: Outcome{Refunds: []Refund{{}}}},
		},
		HoldsEncoding: {{Entries: []Entry{{Move: Roll{}}, {Move: Hold{}}}}},
	} {
		for i, b := range blocks {
			if got := b.Encoding(); got != want {
				t.Errorf("block %d of encoding %d names %d", i, want, got)
			}
		}
	}
	if len(kindNames) != int(KindHold)+1 {
		t.Error("a kind that a release lacks needs an encoding that it lacks, and so a new format of the archive's label")
	}
}
