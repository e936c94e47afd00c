package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// docs/witnesses.md has the rules. A witness is named here by the byte from which its key comes.

func (w *world) list(serial uint64, keys, previous string) chain.WitnessList {
	l := chain.WitnessList{Serial: serial}
	for _, name := range []byte(keys) {
		l.Keys = append(l.Keys, chain.KeyOf(secretOf(name)))
	}
	for _, name := range []byte(previous) {
		l.Previous = append(l.Previous, chain.KeyOf(secretOf(name)))
	}
	return l.Sign(secretOf(authority), w.ID())
}

func (w *world) vouchers(names string) (all []chain.Approval) {
	for _, name := range []byte(names) {
		all = append(all, w.Incarnation().Vouch(secretOf(name), w.ID()))
	}
	return all
}

func (w *world) relist(stage chain.WitnessStage, names string) chain.Entry {
	return chain.Entry{Move: chain.Relist{Stage: stage, Vouchers: w.vouchers(names)}}
}

func (w *world) resume(names string) chain.Entry {
	return chain.Entry{Move: chain.Resume{Vouchers: w.vouchers(names)}}
}

func outage() chain.Entry { return chain.Entry{Move: chain.Outage{}} }

var byAuthority = string([]byte{authority})

// witnessed gives a world the witnesses x, y and z.
func (w *world) witnessed() *world {
	w.last(chain.OK, w.relist(w.list(1, "xyz", "").FirstStage(), "xyz"))
	return w
}

func TestSettlementsResumeAfterAnOutageThoughNoBlockIsATick(t *testing.T) { // bug 2204
	for _, names := range []string{"xz", byAuthority} {
		w := pending(t, voting(), 1).witnessed()
		w.noTicks = true
		w.last(chain.Early, outage(), w.votes(anyStory('t'), honestSeat, liarSeat), settles(1, anyStory('t')))
		w.restart()
		if w.last(chain.OK, w.resume(names), settles(1, anyStory('t'))); w.ConfirmedEpoch() != 1 {
			t.Errorf("%q have vouched, and nothing is confirmed", names)
		}
	}
}

func TestOnlyAQuorumForThisOutageEndsItsWait(t *testing.T) {
	w := pending(t, voting(), 1).witnessed()
	w.last(chain.Malformed, w.resume("xyz"))
	w.last(chain.OK, outage())
	earlier, earlierWord := w.resume("xyz"), w.resume(byAuthority)
	w.last(chain.OK, outage())
	w.last(chain.BadSignature, earlier)
	w.last(chain.BadSignature, earlierWord)
	w.last(chain.BadSignature, w.resume("xx"))
	w.last(chain.NoQuorum, w.resume("xw"))
	w.last(chain.NoQuorum, w.resume(""))
	w.last(chain.Malformed, w.transfer(), w.resume("xy"))
	w.last(chain.Malformed, outage(), w.resume("xy"))
	w.last(chain.Malformed, w.resume("xy"), restored(w))
	if w.WaryTicks() != 0 {
		t.Errorf("the wait has %d ticks left", w.WaryTicks())
	}
}

func TestNothingEndsAFirmWaitAndEachOutageBeginsItAgain(t *testing.T) {
	w := pending(t, voting(), 1).witnessed()
	w.last(chain.OK, restored(w))
	whole := w.WaryTicks()
	w.try()
	w.try()
	w.restart()
	if w.last(chain.OK, outage()); w.WaryTicks() != whole || !w.WaitIsFirm() {
		t.Fatalf("the wait has %d ticks of %d, and firm is %v", w.WaryTicks(), whole, w.WaitIsFirm())
	}
	w.last(chain.Malformed, w.resume("xyz"+byAuthority))
}

func TestADeadSeatGetsItsVetoBackOnlyIfAWaitIsServed(t *testing.T) {
	dead := func() *world {
		w := drained(t, voting(), honestSeat).witnessed()
		w.closeWith(chain.Transfer{To: bob, Amount: 1})
		w.last(chain.OK, outage())
		w.wantTokens(liar, 0)
		return w
	}
	w := dead()
	w.last(chain.OK, w.resume("yz"), w.votes(anyStory('t'), honestSeat), settles(2, anyStory('t')))

	w = dead()
	for w.try(w.votes(anyStory('t'), honestSeat)); w.WaryTicks() > 0; w.try() {
		w.wantTokens(liar, 0)
	}
	if w.ConfirmedEpoch() == 1 {
		w.last(chain.Early, settles(2, anyStory('t')))
	}
	if w.tokens(liar) == 0 {
		t.Error("the wait has run out, and the seat has no veto")
	}

	w = dead()
	w.last(chain.OK, restored(w))
	for range 5 {
		w.try()
	}
	drained := w.tokens(liar)
	if w.last(chain.OK, outage()); drained == 0 || w.tokens(liar) <= drained {
		t.Errorf("an outage in a firm wait takes the seat from %d tokens to %d", drained, w.tokens(liar))
	}
}

func TestAnOutageBeginsANoticeAgainUnlessTheWitnessesVouch(t *testing.T) { // bug 3003
	c := voting()
	c.UnbondBlocks = 100
	announce := func(w *world) chain.Entry {
		return w.entry(stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants.MoveFee++ }), authority))
	}
	for name, test := range map[string]struct {
		then func(*world)
		left uint64
	}{
		"nobody vouches":       {func(w *world) { w.try() }, 99},
		"they vouch":           {func(w *world) { w.try(w.resume("xy")) }, 88},
		"after another outage": {func(w *world) { w.try(outage()); w.try(w.resume("xy")) }, 87},
		"in a paused block":    {func(w *world) { w.try(w.resume("xy"), w.hold(chain.PauseNotice)) }, 89},
		"a conflict follows":   {func(w *world) { w.try(w.resume("xy")); w.try(restored(w)) }, 100},
		"after a restart":      {func(w *world) { w.try(w.hold(chain.RestartNotice)); w.try(w.resume("xy")) }, 99},
		"for other terms":      {func(w *world) { w.try(announce(w)); w.try(w.resume("xy")) }, 99},
		"with other terms":     {func(w *world) { w.try(w.resume("xy"), announce(w)) }, 100},
	} {
		w := newWorld(t, c).witnessed()
		w.last(chain.OK, announce(w))
		for range 10 {
			w.try()
		}
		w.last(chain.OK, outage())
		w.restart()
		if test.then(w); w.Amended().NoticeLeft != test.left {
			t.Errorf("%s: the notice has %d blocks left, and not %d", name, w.Amended().NoticeLeft, test.left)
		}
	}
}

func TestAFirstListNeedsAllItsWitnessesAndEndsNoWaitThatWasRunning(t *testing.T) {
	w := pending(t, voting(), 1)
	first := w.list(1, "xyz", "").FirstStage()
	forged := first
	forged.List = first.List.Sign(secretOf('x'), w.ID())
	w.last(chain.BadSignature, w.relist(forged, "xyz"))
	w.last(chain.BadSignature, w.relist(w.list(1, "xxy", "").FirstStage(), "xy"))
	w.last(chain.NoQuorum, w.relist(first, "xy"))
	w.last(chain.Malformed, w.relist(first, ""))
	w.last(chain.OK, outage())
	w.last(chain.NoQuorum, w.resume("xyz"))
	w.last(chain.Early, w.relist(first, "xyz"))
	w.last(chain.OK, restored(w))
	w.last(chain.OK, w.relist(first, "xyz"))
	w.last(chain.Malformed, w.relist(first, "xyz"))
}

func TestAChangeOfTheWitnessesNeedsBothListsInBothItsStages(t *testing.T) {
	w := pending(t, voting(), 1).witnessed()
	second := w.list(2, "zuv", "xyz")
	joint, final := second.FirstStage(), chain.WitnessStage{List: second}
	w.last(chain.Malformed, w.relist(final, "xyzuv"))
	w.last(chain.Malformed, w.relist(w.list(2, "zuv", "xy").FirstStage(), "xyzuv"))
	w.last(chain.NoQuorum, w.relist(joint, "xyz"))
	early := w.relist(final, "xyzuv")
	w.last(chain.OK, w.relist(joint, "xzu"))
	w.last(chain.BadSignature, early)
	w.last(chain.OK, outage())
	w.restart()
	w.last(chain.NoQuorum, w.resume("xyz"))
	w.last(chain.NoQuorum, w.resume("zuv"))
	w.last(chain.OK, w.resume("xyuv"))
	w.last(chain.NoQuorum, w.relist(final, "zuv"))
	w.last(chain.OK, w.relist(final, "yzv"))
	w.last(chain.OK, outage())
	w.last(chain.NoQuorum, w.resume("xyz"))
	w.last(chain.OK, w.resume("uv"))

	// Only a block that begins a firm wait may skip stages.
	fourth := chain.WitnessStage{List: w.list(4, "w", "uv")}
	w.last(chain.Malformed, w.relist(fourth, "uvw"))
	w.last(chain.Malformed, restored(w), w.relist(joint, ""))
	w.last(chain.OK, restored(w), w.relist(fourth, ""))
}

func TestEarlierEditionsTakeNoEntryOnWitnesses(t *testing.T) {
	w := pending(t, beforeVotes(), 1)
	w.last(chain.Malformed, outage())
	w.last(chain.Malformed, w.relist(w.list(1, "x", "").FirstStage(), "x"))
	w.last(chain.OK, restored(w))
	w.last(chain.Malformed, w.resume(byAuthority))
	if w.Incarnation() != (chain.Incarnation{}) || w.WaitIsFirm() {
		t.Error("a roll of edition 4 has left a trace in the witnesses' state")
	}
}
