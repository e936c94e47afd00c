package leader

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

const notice, councillor = 10, 1

// held is a pipelined ledger of an old edition, whose blocks get the holds that a leader would give them.
type held struct {
	*ledger.Ledger
	t *testing.T
}

func newHeld(t *testing.T, first []byte) held {
	c := chain.Reference()
	c.TraceBits, c.Window, c.CensorshipBudget, c.AbsenceBudget, c.UnbondBlocks = 20, 20, 0, 0, notice
	c = chain.Continuous.Fill(c)
	c.Rules = 0
	g := replicatest.Genesis(t, c)
	g.Authority, g.GuestDigest = replicatest.Account(councillor), sha256.Sum256(first)
	l, err := ledger.New(g, nil)
	must(t, err)
	return held{l, t}
}

func (h held) block(m chain.Move) {
	h.t.Helper()
	d := h.Draft()
	reason := d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 1, Move: m})
	if action, due := holdFor(h.Ledger, false, refusals{}); due && reason == chain.OK {
		reason = d.Lead(chain.Hold{Height: h.Height() + 1, Action: action})
	}
	if reason != chain.OK {
		h.t.Fatalf("a block with a %s: %v", m.Kind(), reason)
	}
	b, err := chain.DecodeBlock(d.BuildAndUndo(0).Encode())
	must(h.t, err)
	must(h.t, h.Apply(b))
	must(h.t, h.Restore(h.Snapshot()))
}

var pay, transfer = chain.Pay{To: replicatest.Account(2), Amount: 1}, chain.Transfer{To: replicatest.Account(2), Amount: 1}

// announce installs a guest, unless that is nil.
func (h held) announce(file []byte, change func(*chain.Terms)) *chain.Terms {
	next := *h.Terms()
	var pieces trace.Image
	if change(&next); file != nil {
		var err error
		pieces, err = image.Install(&next, file)
		must(h.t, err)
	}
	m := chain.Amend{Serial: 1, Terms: next.Encode()}
	signature := ed25519.Sign(replicatest.Secret(councillor), m.ToSign(h.ID()))
	m.Approvals = []chain.Approval{{Key: replicatest.Account(councillor), Signature: chain.Signature(signature)}}
	h.block(m)
	for _, p := range pieces {
		h.block(chain.Piece{Data: p.Data})
	}
	return &next
}

// enacts waits out one notice, and closes an epoch.
func (h held) enacts() bool {
	for range notice {
		h.block(pay)
	}
	for open := h.OpenEpoch(); h.OpenEpoch() == open; {
		h.block(transfer)
	}
	return h.PendingTerms() == nil
}

func TestNoOldEditionStartsAnApplicationOnTheBuiltInGuestsScratch(t *testing.T) { // bug 2000
	h := newHeld(t, guest.ELF())
	signed := h.announce(guesttest.Minting(), func(*chain.Terms) {})
	if h.enacts() {
		t.Fatal("validators got no notice of the new edition")
	}
	if !h.enacts() || !h.Terms().Clears() || h.Amended().InForce.Terms != signed.UpgradedByHold().Hash() {
		t.Errorf("after a second notice the terms are %+v", h.Terms())
	}

	h = newHeld(t, []byte("an application"))
	if signed = h.announce(guesttest.Minting(), func(*chain.Terms) {}); !h.enacts() || h.Terms().Clears() || h.Terms().Hash() != signed.Hash() {
		t.Errorf("an application's next version has the terms %+v", h.Terms())
	}
}

func TestWhileTheEscrowIsShortOnlyTheGuestCanChange(t *testing.T) { // bug 2010
	for name, c := range map[string]struct {
		guest  []byte
		change func(*chain.Terms)
		repair bool
	}{
		"a fee":                 {nil, func(t *chain.Terms) { t.Constants.MoveFee++ }, false},
		"a guest and a fee":     {guest.ELF(), func(t *chain.Terms) { t.Constants.MoveFee++ }, false},
		"a guest and a council": {guest.ELF(), func(t *chain.Terms) { t.Council = []chain.Key{replicatest.Account(2)} }, false},
		"a guest":               {guest.ELF(), func(t *chain.Terms) { t.Constants.Rules = chain.ClearingRules }, true},
	} {
		h := newHeld(t, guesttest.Minting())
		page := chain.PayPage{Epoch: 1, Page: new(chain.Page)}
		copy(page.Page[:], chain.Record{Status: abi.Accepted, To: 2, Amount: h.Totals().Escrow + 5}.Append(nil, 1))
		for h.block(chain.Withdraw{To: replicatest.Account(2), Amount: 1}); h.OpenEpoch() == 1; {
			h.block(pay)
		}
		for h.block(overlay.BlankClaim(h.Constants(), 1, trace.SealWithPage(0, page.Page, &page.Path))); h.ConfirmedEpoch() == 0; {
			h.block(pay)
		}
		h.block(page)
		if h.announce(c.guest, c.change); h.enacts() != c.repair || h.Shortfall() != 5 {
			t.Errorf("%s: the escrow lacks %d, and amendments stand at %+v", name, h.Shortfall(), h.Amended())
		}
		if h.block(chain.Pay{To: chain.Escrow, Amount: 5}); !c.repair && (h.Amended().NoticeLeft != notice-1 || !h.enacts()) {
			t.Errorf("%s: once the escrow is whole, amendments stand at %+v", name, h.Amended())
		}
	}
}

func TestANoticeStandsWhileAnApplicationsUsersCannotCallIt(t *testing.T) { // bug 2215
	for want, first := range map[bool][]byte{true: guesttest.Minting(), false: guest.ELF()} {
		h := newHeld(t, first)
		h.announce(nil, func(t *chain.Terms) { t.Constants.MoveFee++ })
		if action, due := holdFor(h.Ledger, false, refusals{calls: true}); due != want || action != chain.PauseNotice {
			t.Errorf("with an application %v, hold %d is due: %v", want, action, due)
		}
	}
}

func TestAGuestFromBeforeCallsHadDataGetsNone(t *testing.T) { // bug 2101
	for name, c := range map[string]struct {
		first, next []byte
		rules       uint64
		want        chain.Reason
	}{
		"a kept application": {guesttest.Minting(), nil, chain.ClearingRules, chain.NotEnabled},
		"an application whose terms a hold upgrades from rules 0": {guest.ELF(), guesttest.Minting(), 0, chain.NotEnabled}, // bug 2210
		"an application whose terms a hold upgrades from rules 2": {guest.ELF(), guesttest.Minting(), chain.StreamRules, chain.OK},
		"a kept application that has had data":                    {guesttest.Minting(), nil, chain.StreamRules, chain.OK}, // bug 2211
		"a reinstalled application":                               {guesttest.Minting(), guesttest.Minting(), chain.ClearingRules, chain.OK},
		"the built-in guest":                                      {guest.ELF(), nil, chain.ClearingRules, chain.OK},
	} {
		h := newHeld(t, c.first)
		old := h.Terms()
		if signed := h.announce(c.next, func(t *chain.Terms) { t.Constants.Rules = c.rules }); !h.enacts() && (!guest.InheritsOpenScratch(old, signed) || !h.enacts()) {
			t.Fatal("the edition has not changed")
		}
		call := chain.Entry{Sender: replicatest.Account(2), Expiry: h.Height() + 1, Move: chain.Call{Allowance: 4000, Data: "data"}}
		if got := pool.Screen(h.Ledger, call); got != c.want {
			t.Errorf("with %s, a call with data is answered %s", name, got.String())
		}
	}
}

func TestAGuestThatAnEarlierReleaseGaveDataIsTriedFirst(t *testing.T) {
	h, bug := newHeld(t, []byte("a guest that can pass no trial")), known.Bug(t, 2101)
	if h.announce(nil, func(t *chain.Terms) { t.Constants.Rules = chain.StreamRules }); !h.enacts() {
		t.Fatal("the edition has not changed")
	}
	if pool.Screen(h.Ledger, chain.Entry{Sender: replicatest.Account(2), Expiry: h.Height() + 1, Move: chain.Call{Allowance: 4000, Data: "data"}}) == chain.OK {
		bug.Errorf("it gets data")
	}
}

func TestNoOldEditionStartsAnApplicationOnAnothersScratch(t *testing.T) {
	h, bug := newHeld(t, []byte("another application")), known.Bug(t, 2216)
	if h.announce(guesttest.Minting(), func(*chain.Terms) {}); h.enacts() && !h.Terms().Clears() {
		bug.Errorf("scratch is kept, though the council never said that this is the next version")
	}
}
