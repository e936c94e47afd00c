package chain_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestExtrasSurviveAnEnvelopeAndABlock(t *testing.T) {
	for _, m := range []chain.Move{
		chain.Pay{Amount: 1, MaxAccountFee: 2, Tag: "a"}, chain.Deposit{Tag: "b-7"}, chain.Transfer{MaxAccountFee: 3},
		chain.Withdraw{MaxAccountFee: 4, Tag: chain.Tag(strings.Repeat("c", chain.MaxTag))}, chain.Call{Data: strings.Repeat("\x00\xff", 120)},
	} {
		for _, reference := range []chain.ReferenceHash{{}, {1}} {
			e := chain.Envelope{Reference: reference, Moves: []chain.Move{m}}
			if got, reason := chain.DecodeEnvelope(e.Encode()); !reflect.DeepEqual(got, e) {
				t.Errorf("%+v is read as %+v: %v", m, got.Moves, reason)
			}
			empty, b := new(chain.Block), &chain.Block{Entries: e.Entries()}
			if got, err := chain.DecodeBlock(b.Encode()); err != nil || !reflect.DeepEqual(got.Entries, b.Entries) || len(b.Encode())-len(empty.Encode()) != b.Entries[0].Size() {
				t.Errorf("a block with %+v is read as %+v: %v", m, got, err)
			}
		}
	}
}

func TestTagsAndDataTellPaymentsApartAndLimitsDoNot(t *testing.T) {
	for _, c := range []struct {
		a, b chain.Move
		same bool
	}{
		{chain.Pay{}, chain.Pay{Tag: "1"}, false}, {chain.Withdraw{Tag: "a"}, chain.Withdraw{Tag: "A"}, false},
		{chain.Call{Data: "a"}, chain.Call{Data: "a\x00"}, false}, {chain.Transfer{}, chain.Transfer{MaxAccountFee: 1}, true},
		{chain.Deposit{Tag: "1", MaxAccountFee: 2}, chain.Deposit{Tag: "1"}, true},
	} {
		a, b := chain.Entry{Move: c.a}, chain.Entry{Move: c.b}
		if a.Intent() == b.Intent() != c.same || a.ID(chain.ID{}) == b.ID(chain.ID{}) != c.same {
			t.Errorf("%+v and %+v should be the same: %t", c.a, c.b, c.same)
		}
	}
}

func TestExtrasThatNoMoveCanHaveAreMalformed(t *testing.T) {
	encode := func(m chain.Move) []byte { return chain.Envelope{Moves: []chain.Move{m}}.Encode() }
	const kindAt = 32 + 32 + 3*8 + 4
	taggedStake := encode(chain.Transfer{Tag: "a"})
	taggedStake = append(append(taggedStake[:kindAt], 0x80|byte(chain.KindStake)), taggedStake[kindAt+1+32:]...)
	bad := [][]byte{taggedStake, encode(chain.Call{Data: strings.Repeat("x", 241)})}
	for _, tag := range []string{" 1", "1\n", "=1", "-1", "é", "a,b", strings.Repeat("1", 65)} {
		bad = append(bad, encode(chain.Pay{Tag: chain.Tag(tag)}))
	}
	for i, envelope := range bad {
		if _, reason := chain.DecodeEnvelope(envelope); reason != chain.Malformed {
			t.Errorf("envelope %d is answered %v", i, reason)
		}
	}
}
