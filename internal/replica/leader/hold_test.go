package leader

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/replica/storedguest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

const notice, councillor = 10, 1

// held is a pipelined ledger of an old edition, whose blocks get the holds that a leader would give them.
type held struct {
	*ledger.Ledger
	t      *testing.T
	blocks map[uint64]*chain.Block // that block has made
}

func newHeld(t *testing.T, first []byte) held {
	c := chain.Reference()
	c.TraceBits, c.Window, c.CensorshipBudget, c.AbsenceBudget, c.UnbondBlocks = 20, 20, 0, 0, notice
	c = chain.Continuous.Fill(c)
	c.Rules = 0
	return newHeldOf(t, c, first)
}

func newHeldOf(t *testing.T, c chain.Constants, first []byte) held {
	return newHeldUnder(t, c, first, replicatest.Genesis(t, c).Program.Contract)
}

func newHeldUnder(t *testing.T, c chain.Constants, first []byte, contract uint32) held {
	g := replicatest.Genesis(t, c)
	g.Program.Contract = contract
	g.Authority, g.Guest, g.GuestDigest = replicatest.Account(councillor), first, sha256.Sum256(first)
	l, err := ledger.New(g, nil)
	must(t, err)
	return held{l, t, map[uint64]*chain.Block{}}
}

func (h held) block(m chain.Move) {
	h.t.Helper()
	refused := refusalsBefore(h.Ledger, refusals{})
	d := h.Draft(0)
	reason := d.Try(chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 1, Move: m})
	if action, due := holdFor(h.Ledger, false, refused); due && reason == chain.OK {
		reason = d.Lead(chain.Hold{Height: h.Height() + 1, Action: action})
	}
	if reason != chain.OK {
		h.t.Fatalf("a block with a %s: %v", m.Kind(), reason)
	}
	b, err := chain.DecodeBlock(d.BuildAndUndo().Encode())
	must(h.t, err)
	must(h.t, h.Apply(b))
	h.blocks[b.Height] = b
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
	m := chain.Amend{Serial: h.Amended().Serial + 1, Terms: next.Encode()}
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
}

// overdraw confirms an epoch that pays 5 cents more than the escrow holds.
func (h held) overdraw() { h.block(h.confirmPayout(h.Totals().Escrow + 5)) }

// confirmPayout confirms a first epoch that pays an amount, and returns its page.
func (h held) confirmPayout(amount uint64) chain.PayPage {
	page := chain.PayPage{Epoch: 1, Page: new(chain.Page)}
	copy(page.Page[:], chain.Record{Status: abi.Accepted, To: 2, Amount: amount}.Append(nil, 1))
	for h.block(chain.Withdraw{To: replicatest.Account(2), Amount: 1}); h.OpenEpoch() == 1; {
		h.block(pay)
	}
	for h.block(overlay.BlankClaim(h.Constants(), 1, trace.SealWithPage(0, page.Page, &page.Path))); h.ConfirmedEpoch() == 0; {
		h.block(pay)
	}
	return page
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
		h.overdraw()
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
		"a kept application": {swap(t), nil, chain.ClearingRules, chain.NotEnabled},
		"an application whose terms a hold upgrades from rules 0": {guest.ELF(), swap(t), 0, chain.NotEnabled}, // bug 2210
		"an application whose terms a hold upgrades from rules 2": {guest.ELF(), swap(t), chain.StreamRules, chain.OK},
		"a kept application that has had data":                    {swap(t), nil, chain.StreamRules, chain.OK}, // bug 2211
		"a reinstalled application":                               {swap(t), swap(t), chain.ClearingRules, chain.OK},
		"the built-in guest":                                      {guest.ELF(), nil, chain.ClearingRules, chain.OK},
	} {
		h := newHeld(t, c.first)
		old := h.Terms()
		if signed := h.announce(c.next, func(t *chain.Terms) { t.Constants.Rules = c.rules }); !h.enacts() && (!guest.InheritsOpenScratch(old, signed) || !h.enacts()) {
			t.Fatal("the edition has not changed")
		}
		if got := h.screenData(); got != c.want {
			t.Errorf("with %s, a call with data is answered %s", name, got.String())
		}
	}
}

func swap(t *testing.T) []byte {
	file, err := os.ReadFile("../../../examples/swap/swap.elf")
	must(t, err)
	return file
}

func (h held) screenData() chain.Reason { return h.screenDataUnder(storedguest.Statements{}) }

// screenDataUnder is the answer of a leader's pool to a call with data.
func (h held) screenDataUnder(stated storedguest.Statements) chain.Reason {
	users := pool.New[int]()
	users.TurnAway(refuseEarlyTopUp)
	users.WithholdData((&storedguest.Gate{Statements: stated, Log: slog.New(slog.DiscardHandler)}).Withholds)
	call := chain.Entry{Sender: replicatest.Account(replicatest.Seated), Expiry: h.Height() + 1, Move: chain.Call{Allowance: 4000, Data: "data"}}
	if reason := users.Add(h.Ledger, call, 0); reason != chain.OK {
		return reason
	}
	_, answers := users.Build(h.Ledger, 0, func(*ledger.Draft) {})
	if len(answers) != 1 {
		h.t.Fatalf("the answers are %+v", answers)
	}
	return answers[0].Receipt.Reason
}

func TestAGuestThatAnEarlierReleaseGaveDataIsTriedFirst(t *testing.T) { // bug 2101
	pays := guesttest.FaultyWith(t, 1, "status = call(m);", "status = m->seed == 1 ? call(m) : move(&balances[m->from], &balances[m->to], m->amount);")
	for name, c := range map[string]struct{ first, next []byte }{
		"kept":                      {pays, nil},
		"installed":                 {guest.ELF(), pays},
		"pays only for other seeds": {guesttest.Faulty(t, 1), nil},
		"cannot be loaded":          {[]byte("no guest"), nil},
	} {
		h := newHeld(t, c.first)
		if h.announce(c.next, func(t *chain.Terms) { t.Constants.Rules = chain.StreamRules }); !h.enacts() && (c.next == nil || !h.enacts()) {
			t.Fatal("the edition has not changed")
		}
		if got := h.screenData(); got != chain.NotEnabled {
			t.Errorf("%s: a call with data is answered %s", name, got.String())
		}
	}
}

func TestNoOldEditionStartsAnApplicationOnAnothersScratch(t *testing.T) { // bug 2216
	for _, keep := range []bool{false, true} {
		h := newHeld(t, []byte("another application"))
		if h.announce(guesttest.Minting(), func(*chain.Terms) {}); h.enacts() {
			t.Fatal("scratch is kept, though the council never said that this is the next version")
		}
		h.announce(guesttest.Minting(), func(t *chain.Terms) { t.Constants.Rules, t.KeepScratch = chain.ClearingRules, keep })
		if !h.enacts() || h.Terms().Clears() == keep {
			t.Errorf("the council has said that keeping is %v, and the terms are %+v", keep, h.Terms())
		}
	}
}

func TestANoticeThatEndsAnApplicationStandsWhileCallsHaveNoRoom(t *testing.T) { // bug 2300
	for _, keep := range []bool{false, true} {
		h := newHeld(t, guesttest.Minting())
		for h.overdraw(); pool.RoomForCalls(h.Ledger); {
			h.buyAllSteps()
		}
		h.announce(swap(t), func(t *chain.Terms) { t.Constants.Rules, t.KeepScratch = chain.ClearingRules, keep })
		for range notice {
			h.block(pay)
		}
		if ran := h.Amended().NoticeLeft == 0; ran != keep {
			t.Errorf("with keep_scratch %v, amendments stand at %+v", keep, h.Amended())
		}
	}
}

func hourly() chain.Constants {
	c := chain.Reference()
	c.TraceBits, c.Window, c.CensorshipBudget, c.AbsenceBudget, c.UnbondBlocks, c.EpochBlocks = 16, 20, 0, 0, notice, 4*notice
	return c
}

// buyAllSteps makes a block with the largest call that fits.
func (h held) buyAllSteps() {
	d := h.Draft(0)
	largest := d.LargestCall()
	if d.BuildAndUndo(); largest < abi.BasicAllowance {
		h.block(pay)
	} else {
		h.block(chain.Call{Allowance: uint32(largest)})
	}
}

func TestASoldOutEpochEnactsTermsWhoseNoticeHasRunOut(t *testing.T) { // bug 2440
	h := newHeldOf(t, hourly(), guesttest.Minting())
	for h.announce(nil, func(t *chain.Terms) { t.Constants.MoveFee++ }); h.Amended().NoticeLeft > 0; {
		h.block(pay)
	}
	if _, due := holdFor(h.Ledger, false, refusalsBefore(h.Ledger, refusals{calls: true, withdrawals: true})); due {
		t.Error("full disks take back a notice that users have had")
	}
	for h.OpenEpoch() == 1 {
		h.buyAllSteps()
	}
	if h.PendingTerms() != nil {
		t.Errorf("after a close, amendments stand at %+v", h.Amended())
	}
}

func TestANoticeStandsWhileThePoolKeepsTheLastStepsForWithdrawals(t *testing.T) { // bug 2443
	c := params.ForAnyGuest(chain.Reference(), params.UsualHardware())
	h := newHeldOf(t, c, guesttest.Minting())
	for h.overdraw(); h.UsedSteps() < c.EpochSteps()/4*3; {
		h.buyAllSteps()
	}
	h.announce(guest.ELF(), func(*chain.Terms) {})
	if h.block(pay); h.Amended().NoticeLeft != c.UnbondBlocks {
		t.Errorf("amendments stand at %+v", h.Amended())
	}
}

// serving is a guest that makes its calls only for some messages.
func serving(t *testing.T, condition string) []byte {
	return guesttest.FaultyWith(t, 1, "status = call(m);", "status = "+condition+" ? call(m) : INVALID;")
}

// givenData raises the edition under a guest of rules 0, either by installing it again, or as an earlier release did.
func givenData(t *testing.T, file []byte, installed bool) held {
	h := newHeld(t, file)
	if installed {
		h.announce(file, func(t *chain.Terms) { t.Constants.Rules, t.KeepScratch = chain.ClearingRules, true })
	} else {
		h.announce(nil, func(t *chain.Terms) { t.Constants.Rules = chain.StreamRules })
	}
	if !h.enacts() {
		t.Fatal("the edition has not changed")
	}
	return h
}

const looksAtKindLast = "m->seed >> 32 == 0x12345678 && m->kind == CALL"

func TestOnlyAForgeryTakesDataFromAGuestThatWasApprovedForIt(t *testing.T) { // bug 2442
	vault := guesttest.FaultyWith(t, 1, "status = call(m);", "status = m->seed == 2 ? move((uint64_t *)0x06000000 + m->from, &locked, m->amount) : m->kind == CALL ? call(m) : INVALID;")
	tokens := guesttest.FaultyWith(t, 1, "status = call(m);", "status = m->seed == 9 ? ((volatile uint64_t *)0x06000000)[m->from] = m->amount, ACCEPTED : m->kind == CALL ? call(m) : INVALID;")
	for name, c := range map[string]struct {
		guest     []byte
		installed bool
		want      chain.Reason
	}{
		"looks at the allowance first":          {serving(t, "m->allowance >= 4000 && m->kind == CALL"), true, chain.OK},
		"does so, and is kept from rules 0":     {serving(t, "m->allowance >= 4000 && m->kind == CALL"), false, chain.OK},
		"looks at the seed first":               {serving(t, looksAtKindLast), true, chain.OK},
		"pays for data with one seed":           {guesttest.Faulty(t, 1), true, chain.NotEnabled},
		"writes the named account's scratch":    {tokens, true, chain.NotEnabled},
		"spends the named account's holdings":   {vault, true, chain.NotEnabled},
		"is kept, and pays for an untried seed": {serving(t, "m->seed >> 32 == 0x12345678"), false, chain.NotEnabled},
	} {
		if got := givenData(t, c.guest, c.installed).screenData(); got != c.want {
			t.Errorf("a call with data to a guest that %s is answered %s", name, got.String())
		}
	}
}

func TestTheOperatorsStatementOverrulesTheTrialOfAStoredGuest(t *testing.T) { // bugs 2101 and 2442
	right := givenData(t, serving(t, looksAtKindLast), false)
	if got := right.screenDataUnder(storedguest.Statements{CallData: []chain.Hash{right.Terms().Guest}}); got != chain.OK {
		t.Errorf("a right guest that fails its trial is answered %s", got.String())
	}
	robbable := givenData(t, serving(t, "m->seed >> 32 == 0x12345678"), true)
	if got := robbable.screenDataUnder(storedguest.Statements{NoCallData: []chain.Hash{robbable.Terms().Guest}}); got != chain.NotEnabled {
		t.Errorf("a robbable guest that passes its trial is answered %s", got.String())
	}
}

func TestAGuestOfEdition5GoesByItsTermsAlone(t *testing.T) {
	for noData, want := range map[bool]chain.Reason{false: chain.OK, true: chain.NotEnabled} {
		h := newHeld(t, guest.ELF())
		if h.announce(guesttest.Faulty(t, 1), func(t *chain.Terms) {
			t.Constants.Rules, t.NoData = 5, noData
			t.Constants = t.Constants.WithVotes()
		}); !h.enacts() {
			t.Fatal("the edition has not changed")
		}
		if got := h.screenData(); got != want {
			t.Errorf("with no_data %t, a call with data is answered %s", noData, got.String())
		}
	}
}

// No release before this one asked for a statement, so its terms are the same for a right guest and for this one.
func TestNoGuestThatAnEarlierReleaseInstalledTakesDataForACall(t *testing.T) {
	if bug := known.Bug(t, 2101); givenData(t, serving(t, "m->seed >> 32 == 0x12345678"), true).screenData() == chain.OK {
		bug.Errorf("one that does so only for a seed that no trial has gets data")
	}
}
