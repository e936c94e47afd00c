package witnessing

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// leastGap spares a witness's disk on a chain with very quick blocks. The first block of an incarnation is sent at once.
const leastGap = 200 * time.Millisecond

// Term is one leader's dealings with the witnesses. No method waits for any of them.
type Term struct {
	*Service
	rounds wait.Latest[round] // It is zero until the term's first block.

	warned map[chain.Key]witness.Head // Committed has logged each of these conflicts.

	mu      sync.Mutex
	replies map[chain.Key]reply
	faults  map[chain.Key]error // of each one's last exchange
}

// NewTerm knows nothing of the witnesses yet. Its Run asks them.
func (s *Service) NewTerm() *Term {
	return &Term{Service: s, replies: map[chain.Key]reply{}, faults: map[chain.Key]error{}, warned: map[chain.Key]witness.Head{}}
}

// Cut returns what has been heard, for the block that is about to be built.
func (t *Term) Cut() Heard {
	list, _ := t.list.Get()
	h := Heard{offered: list.Signed()}
	t.Applied.Look(func(l *ledger.Ledger) { h.stage, h.firm = l.WitnessStage(), l.WaitIsFirm() })
	t.mu.Lock()
	defer t.mu.Unlock()
	h.replies = maps.Clone(t.replies)
	if voucher := t.voucher.Load(); voucher != nil {
		h.authority = *voucher
	}
	for key, r := range t.replies {
		r.stale = true
		t.replies[key] = r
	}
	return h
}

// Committed follows the block that was built from what Cut returned, and reports whether a new era must begin now.
// That commit shows that this replica still led when it heard the witnesses. A deposed leader takes its successor's blocks for conflicts.
//
// No witness is told of a block that calls for an era. So if this replica stops first, the next leader sees the same conflicts.
func (t *Term) Committed(before Heard, era Era) (beginEra bool) {
	var n round
	var witnessed bool
	t.Applied.Look(func(l *ledger.Ledger) { n, witnessed = round{standingOf(l), before}, l.Constants().Witnessed() })
	if !witnessed {
		return false
	}
	list, _ := t.list.Get()
	for _, m := range list.Members() {
		if r := before.replies[m.Key]; r.relation == conflict && !r.stale && t.warned[m.Key] != r.Head {
			t.warned[m.Key] = r.Head
			t.Log.Warn("a witness holds a block that this ledger lacks, so old disks have been put back, or the witness was reseeded",
				"witness", m.Name, "reseeded", r.Reseeded(), "height", r.Height, "hash", r.Hash)
		}
	}
	if n.firm && before.callsForEra(era) {
		return true
	}
	t.rounds.Set(n)
	return false
}

// Run keeps a line open to each witness that matters, until ctx ends.
func (t *Term) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	lines := map[witness.Member]context.CancelFunc{}
	for ctx.Err() == nil {
		_, committed := t.rounds.Get()
		list, replaced := t.list.Get()
		wanted := t.membersOf(list)
		for m, hangUp := range lines {
			if !wanted[m] {
				hangUp()
				delete(lines, m)
				t.forget(m.Key)
			}
		}
		for m := range wanted {
			if lines[m] == nil {
				line, hangUp := context.WithCancel(ctx)
				lines[m] = hangUp
				running.Go(func() { t.keepCalling(line, m) })
			}
		}
		t.publish()
		select {
		case <-committed:
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// counts reports whether a member of a file's list is in force or still to come, and so not retired.
func counts(m witness.Member, list witness.List, stage chain.WitnessStage) bool {
	return stage.Names(m.Key) || list.Serial > stage.List.Serial
}

func (t *Term) membersOf(list witness.List) map[witness.Member]bool {
	wanted := map[witness.Member]bool{}
	t.Applied.Look(func(l *ledger.Ledger) {
		for _, m := range list.Members() {
			if l.Constants().Witnessed() && counts(m, list, l.WitnessStage()) {
				wanted[m] = true
			}
		}
	})
	return wanted
}

func (t *Term) forget(key chain.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.replies, key)
	delete(t.faults, key)
}

// keepCalling calls a witness after each block. It calls again at once if the answer allows an order that it could not give before.
func (t *Term) keepCalling(ctx context.Context, m witness.Member) {
	line := witness.NewClient(t.Env, t.Chain, t.Credentials, m)
	defer line.Close()
	var last reply
	for ctx.Err() == nil {
		began := time.Now()
		n, committed := t.rounds.Get()
		last = t.call(ctx, line, m, n, last)
		if _, due := n.order(m.Key, last); due {
			last = t.call(ctx, line, m, n, last)
		}
		select {
		case <-committed:
		case <-ctx.Done():
		}
		if next, _ := t.rounds.Get(); next.Incarnation == last.Incarnation {
			wait.For(ctx, leastGap-time.Since(began))
		}
	}
}

var errForeignStage = errors.New("it holds a list that the authority has not signed")

// call returns the witness's reply, or the zero one.
func (t *Term) call(ctx context.Context, line *witness.Client, m witness.Member, n round, last reply) reply {
	var order *witness.Order
	if o, due := n.order(m.Key, last); due {
		o.Roster, order = t.Member.Status().Roster, &o
	}
	answer, err := line.Exchange(ctx, order)
	if err == nil && answer.Stage.Rank() > n.Stage.Rank() && !answer.Stage.SignedBy(t.Credentials.Authority, t.Chain) {
		err = errForeignStage
	}
	var r reply
	if err == nil {
		r = reply{Answer: answer, relation: t.relate(answer.Held, n, last)}
	}
	t.note(ctx, m, r, err)
	t.publish()
	return r
}

func (t *Term) note(ctx context.Context, m witness.Member, r reply, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	if err != nil && t.faults[m.Key] == nil {
		t.Log.Warn("a witness does not answer", "witness", m.Name, "address", m.Address, "error", err)
	}
	if t.faults[m.Key] = err; err == nil {
		t.replies[m.Key] = r
	}
}

// relate looks a witness's head up. Every block that it can hold was committed, so a leader that lacks one either has lost it or leads no more.
func (t *Term) relate(held witness.Held, n round, last reply) relation {
	switch {
	case held.Empty():
		return empty
	case held.Head == n.Head, held.Head == last.Head && last.relation == inLog:
		return inLog
	}
	var newest chain.Header
	t.Applied.Look(func(l *ledger.Ledger) { newest = l.Head() })
	header := newest
	if held.Height < newest.Height {
		stored, err := t.Applied.Archive.Read(held.Height)
		if err != nil {
			return unknown
		}
		header = chain.EncodedHeader(stored.Encoded)
	}
	if header.Height == held.Height && header.Hash() == held.Hash {
		return inLog
	}
	return conflict
}
