package validator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Epochs 1 and 2 are confirmed during a pause. A restore may have given the first another inbox, with the same end (bug 2251).
func TestAnotherHistoryIsFalseOnlyIfItsInputsAreTheSame(t *testing.T) {
	h, _ := smallHistory(t)
	for messages, lie := range map[uint32]bool{1: true, 2: false} {
		own := newState(h.End())
		own.inbox, own.uncompared, own.claim = chain.Inbox{Epoch: 1, Messages: 1}, true, seatwire.Winner{Epoch: 1, SpanPrefix: 1}
		f := newFollower(t.Context(), idle(t), nil)
		f.constants, f.states[1] = new(chain.Reference()), own
		f.agenda.Confirmed, f.agenda.open.Epoch, f.agenda.Winners = 2, 3, []seatwire.Winner{{Epoch: 1, SpanPrefix: 2}}
		f.agenda.epochHeaders = []parts.EpochHeader{{Start: own.Root(), Inbox: chain.Inbox{Epoch: 2}}}
		if f.keepOnlyProved(); f.alarm != nil {
			t.Fatalf("before it knows the inbox, its alarm is %v", f.alarm)
		}
		f.dropState(1)
		f.agenda.epochHeaders = append(f.agenda.epochHeaders, parts.EpochHeader{Inbox: chain.Inbox{Epoch: 1, Messages: messages}})
		if f.keepOnlyProved(); (f.alarm != nil) != lie {
			t.Errorf("that the inbox is its own is %t, and its alarm is %v", lie, f.alarm)
		}
		f.alarmNote.Flush()
	}
}

// A restore may have given an epoch the same start and inbox, and other terms (bug 2320).
func TestNoClaimIsBeatenByOneOfOtherTerms(t *testing.T) {
	amended := chain.Enactment{Terms: chain.Hash{1}, Since: 1}
	own := claim{history: seatwire.WinnerOf(1, amended, chain.Span{1})}
	for terms, lie := range map[chain.Enactment]bool{amended: true, {}: false} {
		var a agenda
		var r seat.EpochResult
		r.Winner, r.Outcome.End = seatwire.WinnerOf(1, terms, chain.Span{2}), chain.StateRoot{2}
		if a.Winners = []seatwire.Winner{r.Winner}; a.beats(own.history) != lie || own.beatenBy(r) != lie {
			t.Errorf("that the terms are its own is %t; a head beats it: %t; an epoch result does: %t", lie, a.beats(own.history), own.beatenBy(r))
		}
	}
}

// The epoch results on overdue claims, and the epoch headers for beaten ones, come in any order (bug 2404).
func TestTheAlarmNamesTheFirstFalseHistoryWhicheverIsFoundFirst(t *testing.T) {
	replica := place.Certificate{Place: 1}
	byEpochResult := func(f *follower, epoch uint64) {
		o := &overdueClaim{claim: claim{history: seatwire.Winner{Epoch: epoch, SpanPrefix: 1}}}
		o.Inbox.Epoch = epoch
		r := seat.EpochResult{By: replica}
		r.Outcome, r.Winner = o.Outcome, seatwire.Winner{Epoch: epoch, SpanPrefix: 2}
		f.weighOverdue(o, []seat.EpochResult{r})
	}
	for name, find := range map[string]func(*follower, uint64){
		"by an epoch result": byEpochResult,
		"by a head": func(f *follower, epoch uint64) {
			inbox := chain.Inbox{Epoch: epoch}
			f.agenda.Confirmed, f.agenda.epochHeaders, f.agenda.Winners = epoch, []parts.EpochHeader{{Inbox: inbox}}, []seatwire.Winner{{Epoch: epoch, SpanPrefix: 2}}
			f.beaten[epoch] = beatenClaim{inputs: inputs{inbox: inbox}, claim: seatwire.Winner{Epoch: epoch, SpanPrefix: 1}}
			f.compareHistories()
		},
		"with no seat": func(f *follower, epoch uint64) {
			r := seat.EpochResult{By: replica}
			r.Outcome.Inbox.Epoch, r.Winner = epoch, seatwire.Winner{Epoch: epoch, SpanPrefix: 2}
			f.claims = f.claims.with(r.Outcome, seatwire.Winner{Epoch: epoch, SpanPrefix: 1})
			f.weighEpochResults([]seat.EpochResult{r})
		},
	} {
		f := newFollower(t.Context(), idle(t), nil)
		f.news.Believed = place.Roster{replica}
		byEpochResult(f, 2*mostEvidence)
		for epoch := uint64(2*mostEvidence - 1); epoch > 0; epoch-- {
			find(f, epoch)
		}
		find(f, 2*mostEvidence+1)
		if !strings.Contains(fmt.Sprint(f.alarm), "has won epoch 1,") || len(f.evidence) > 2 {
			t.Errorf("%s, it keeps %d pieces of evidence, and its alarm is: %v", name, len(f.evidence), f.alarm)
		}
	}
}
