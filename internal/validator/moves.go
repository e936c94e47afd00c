package validator

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// work gives every idle core a node to answer, the most urgent first. Twice as
// many are out as there are cores, so that none idles while the loop is busy.
func (s *session) work() {
	for s.agenda.Working() < 2*s.Cores {
		node, ok := s.agenda.Start()
		if !ok {
			return
		}
		t := s.truth
		s.spawn(func() error {
			move, err := t.answer(node)
			if err == nil {
				s.tell(func() {
					if s.agenda.Finish(node, move) {
						s.flights.add(move)
					}
				})
			}
			return err
		})
	}
}

// send puts every move that is ready in flight.
func (s *session) send() {
	shown, _ := s.view.Get()
	changed := shown.pending > 0
	for f, ok := s.flights.launch(time.Now()); ok; f, ok = s.flights.launch(time.Now()) {
		s.submit(f)
		changed = true
	}
	if changed {
		s.batched = time.Now()
		s.publish()
	}
}

func (s *session) submit(f *flight) {
	envelope := chain.Envelope{
		Chain: s.chain, Expiry: s.height() + 1 + s.Genesis.Constants.MoveLifetime/2, Moves: f.moves(),
	}
	s.sent.Add(uint64(len(envelope.Moves)))
	ctx, recall := context.WithCancel(s.ctx)
	s.recalls[f] = recall
	s.tasks.Go(func() {
		defer recall()
		receipts, err := s.Ledger.Submit(ctx, envelope.Sign(s.Secret))
		s.noteRefusals(receipts, err)
		s.tell(func() {
			delete(s.recalls, f)
			s.flights.land(f, receipts)
		})
	})
}

// height is the highest block known, which the mirror may have yet to reach.
func (s *session) height() uint64 { return max(s.mirror.height, s.Ledger.Height()) }

// chase follows a tick. Receipts come at about the same time as their block, so
// a replica is given a moment more, but not so long that the next block is lost.
func (s *session) chase() {
	if overdue := s.flights.tick(time.Now()); len(overdue) > 0 {
		time.AfterFunc(time.Duration(s.Genesis.Constants.BlockTime)/4, func() {
			s.tell(func() { s.giveUp(overdue) })
		})
	}
}

// giveUp leaves the replica if it has not answered these flights.
func (s *session) giveUp(flights []*flight) {
	lost, missed := 0, 0
	for _, f := range flights {
		if recall, ok := s.recalls[f]; ok {
			recall()
			delete(s.recalls, f)
			lost, missed = lost+len(f.errands), missed+f.missed
		}
	}
	if lost > 0 {
		s.Log.Warn("a tick passed without an answer to our moves; trying another replica", "height", s.mirror.height, "moves", lost, "due", missed)
		s.missed.Add(uint64(missed))
		s.Ledger.Switch()
	}
}

// noteRefusals logs those that an operator must act on. The others come of
// racing other players, and the next plan sorts them out.
func (s *session) noteRefusals(receipts []chain.Receipt, err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.Log.Warn("an envelope was not answered", "error", err)
	}
	counts := map[chain.Reason]int{}
	for _, r := range receipts {
		counts[r.Reason]++
	}
	for reason, n := range counts {
		switch reason {
		case chain.OK:
		case chain.Duplicate, chain.Early, chain.Late, chain.UnknownNode, chain.Unrivaled, chain.Busy, chain.Expired:
			s.Log.Debug("moves were refused", "moves", n, "reason", reason.String())
		case chain.Unbonded, chain.UnknownAccount:
			s.Log.Error("moves were refused; this key needs a seat and a free bond (kestrel bond)", "moves", n, "key", chain.KeyOf(s.Secret))
		default:
			s.Log.Error("moves were refused", "moves", n, "reason", reason.Error())
		}
	}
}
