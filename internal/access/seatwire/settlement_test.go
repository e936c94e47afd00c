package seatwire_test

import (
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func longestBacking() seatwire.Backing {
	b := seatwire.Backing{Endorsement: seatwire.Endorsement{Epoch: 7, Signature: chain.Signature{1}}}
	b.Vote = seatwire.SignedVote{Vote: chain.Vote{First: 7, Start: chain.StateRoot{4}}, Signature: chain.Signature{5}}
	b.NextKeyVote = seatwire.NextKeyVote{Key: chain.Key{6}, Signature: chain.Signature{7}}
	for i := range byte(seatwire.MaxNodes) {
		b.Vote.Epochs = append(b.Vote.Epochs, chain.VotedEpoch{Inputs: chain.Hash{i}, End: chain.StateRoot{6}})
		b.Epochs = append(b.Epochs, worklist.Executed{Epoch: 7 + uint64(i), Start: chain.StateRoot{i}, Inbox: chain.Hash{2}, Span: chain.Span{3}, Setup: 1 + uint64(i)})
	}
	return b
}

func settlementWith(pending uint64) seatwire.Settlement {
	epoch := func(number uint64) seatwire.Epoch {
		return seatwire.Epoch{Inputs: seatwire.Inputs{Inbox: chain.Inbox{Epoch: number, Messages: 2, Root: chain.Hash{3}}}, Terms: chain.Enactment{Terms: chain.Hash{4}, Since: 2}, Withdrawals: 1}
	}
	s := seatwire.Settlement{Confirmed: 9, Paid: 8, Target: 7, TargetEnd: chain.StateRoot{1}, Latest: epoch(9), Before: chain.Hash{2}, Short: []uint64{5}, NextTerms: chain.Hash{5}}
	s.Previous = seatwire.Previous{Back: 3, Root: chain.StateRoot{8}}
	s.Between = []seatwire.Previous{{Back: 2, Root: chain.StateRoot{9}}, {Back: 1, Root: chain.StateRoot{10}}}
	s.Latest.Start, s.Latest.End = chain.StateRoot{6}, chain.StateRoot{7}
	for i := range pending {
		s.Pending = append(s.Pending, epoch(10+i))
	}
	return s
}

func readBack(s seatwire.Settlement) (seatwire.Settlement, error) {
	summary, err := seatwire.SummaryOf(place.Statement{Topic: place.OfHead, Body: seatwire.Summary{Settlement: s}.Encode()})
	return summary.Settlement, err
}

func TestAHeadCarriesOnlyPendingEpochsThatALedgerCouldHave(t *testing.T) {
	full := settlementWith(chain.MaxUnpaid)
	last := &full.Pending[chain.MaxUnpaid-1]
	last.Terms = chain.Enactment{Terms: chain.Hash{6}, Since: last.Inbox.Epoch}
	if got, err := readBack(full); err != nil || !reflect.DeepEqual(got, full) {
		t.Errorf("%+v is read as %+v: %v", full, got, err)
	}
	gap, overpaid, mixed := settlementWith(3), settlementWith(0), settlementWith(2)
	mixed.Pending[1].Terms.Since++
	gap.Pending[2].Inbox.Epoch++
	overpaid.Paid = 10
	for name, s := range map[string]seatwire.Settlement{"too many": settlementWith(chain.MaxUnpaid + 1), "a gap": gap, "paid early": overpaid, "two terms": mixed} {
		if _, err := readBack(s); err == nil {
			t.Errorf("%s: it is read", name)
		}
	}
}

func FuzzSettlement(f *testing.F) {
	f.Add(seatwire.Summary{Settlement: settlementWith(3)}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		summary, err := seatwire.SummaryOf(place.Statement{Topic: place.OfHead, Body: body})
		s := summary.Settlement
		if err != nil || s.Latest == (seatwire.Epoch{}) || reflect.DeepEqual(s, seatwire.SettlementOf(summary.Standing)) {
			return
		}
		if again, err := readBack(s); err != nil || !reflect.DeepEqual(again, s) {
			t.Errorf("%+v is read as %+v: %v", s, again, err)
		}
	})
}
