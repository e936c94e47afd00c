package check

import (
	"crypto/ed25519"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestOnlyARiseAfterTheBlockThatAMoveNamesExcusesFeeRaised(t *testing.T) { // bug 2381
	const enacting = 3
	for name, c := range map[string]struct {
		fee, seen uint64
		excused   bool
	}{
		"it was signed before the rise": {2, enacting - 1, true},
		"it was signed after the rise":  {2, enacting, false},
		"the new terms kept the fee":    {1, enacting - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.Genesis.Authority = key(alice)
			must(t, s.Genesis.Finalize())
			s.model = newModel(s.Genesis, nil)
			next := s.Genesis.Terms()
			next.Constants.MoveFee = c.fee
			amend := chain.Amend{Serial: 1, Terms: next.Encode()}
			amend.Approvals = []chain.Approval{{Key: key(alice), Signature: chain.Signature(ed25519.Sign(secret(alice), amend.ToSign(s.Genesis.ID())))}}
			s.block(s.sign(bob, chain.Transfer{To: key(alice), Amount: 1}), s.sign(alice, amend))
			for s.height() < enacting {
				s.block()
			}
			signed := s.named(5)
			signed.Conditions = chain.Conditions{SeenHeight: c.seen, SeenHash: chain.Hash{1}}
			sold := s.sign(bob, chain.Withdraw{To: key(bob), Amount: 5, Quotes: []chain.Quote{{Height: c.seen}}})
			for _, e := range []chain.Envelope{signed.Sign(secret(alice)), sold} {
				s.submit(e, chain.Receipt{Reason: chain.FeeRaised})
			}
			s.block()
			s.link()
			if r := s.judge(); !c.excused {
				wantViolation(t, r, WrongRefusal)
			} else if !r.OK {
				t.Error(r)
			}
		})
	}
}
