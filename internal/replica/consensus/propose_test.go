package consensus

import (
	"errors"
	"sync"
	"testing"
	"time"
)

// stuckProposal returns a ledger of one, whose clock never ticks, once its disk has begun to
// write a proposal. That write ends when release is called. The channel gives what Propose returns.
func stuckProposal(t *testing.T) (m *Member, proposed <-chan error, release func()) {
	c := newCluster(t, 1, 24*time.Hour)
	c.write(1, 8)
	leader, term := c.leading()
	c.eventually("the disk is idle", func() bool {
		leader.mu.Lock()
		defer leader.mu.Unlock()
		return len(leader.core.unstored) == 0
	})
	writing, released, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	begin, release := sync.OnceFunc(func() { close(writing) }), sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	c.members[1].drag.Store(new(func() {
		begin()
		<-released
	}))
	last := leader.Status().Committed
	go func() { result <- leader.Propose(t.Context(), term, entryFor(0, 8)) }()
	<-writing
	c.eventually("the log has the proposal", func() bool {
		leader.mu.Lock()
		defer leader.mu.Unlock()
		return leader.core.log.last().Index > last
	})
	if committed := leader.Status().Committed; committed != last {
		t.Fatalf("entry %d is committed, and no disk holds it", committed)
	}
	return leader.Member, result, release
}

func TestAnEntryIsCommittedOnlyOnceItsWriteHasEnded(t *testing.T) {
	_, proposed, release := stuckProposal(t)
	release()
	must(t, <-proposed)
}

// A caller that is slow to wake sees at once that its replica was deposed, and that the entries which replaced its own are applied.
func TestAProposalIsNotSavedByAnotherLeadersEntryInItsPlace(t *testing.T) {
	m, proposed, _ := stuckProposal(t)
	m.mu.Lock()
	at := m.core.log.last()
	at.Term++
	m.publish(milestones{view: View{Term: at.Term, Leader: 2}, done: at})
	m.mu.Unlock()
	if err := <-proposed; !errors.Is(err, ErrDeposed) {
		t.Errorf("the proposal ends with %v", err)
	}
}
