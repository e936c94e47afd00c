package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

const (
	pollTime = 100 * time.Millisecond
	// patience is how long anything may take that should take a moment.
	patience = time.Minute
)

// supervisor runs the cluster and its clients from start to stop, decides when
// the scenario is played out, and writes the report.
type supervisor struct {
	*director

	// The run's lock guards these three.
	acting        []string // the clients who have more to do
	freeWait      uint64   // how many blocks the free withdrawal took
	pennilessCash uint64   // and how many the fast exit beside it

	// These belong to watchStarvation until it returns.
	starvedLeader, starvedHonest starvation
	frozenLeader                 freeze

	// The rest belongs to the goroutine that called Run.
	stopStuffing      func()
	allPaid           sync.Once
	wholeArchives     int
	sampled, saved    int
	savedAt, diskPeak uint64
	surveys           int
	disks             growth
	floors            []uint64 // of each replica, when it last answered
	lags              []time.Duration
	costs             costs
}

// supervise watches over the run until the scenario is played out. Whatever
// it waits for has a deadline, so a run always ends.
func (s *supervisor) supervise() error {
	for {
		due := time.Now().Add(pollTime)
		select {
		case err := <-s.cluster.Crashes():
			return err
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-time.After(pollTime):
		}
		s.lags = append(s.lags, time.Since(due))
		s.measureHonest()
		s.fireLoadCues()
		o := s.injector.currentOutage()
		survey := s.injector.survey()
		if err := s.injector.replaceDestroyed(o, survey); err != nil {
			return err
		}
		s.injector.noteLeader(survey)
		s.measureReplicas(survey)
		s.measureCosts()
		if over, err := s.over(survey); over || err != nil {
			return err
		}
	}
}

// measureHonest samples what cannot be read afterwards.
func (s *supervisor) measureHonest() {
	v := s.honest
	if len(v) > 0 {
		s.sampled++
		next := v[s.sampled%len(v)]
		next.Usage()
		s.diskPeak = max(s.diskPeak, diskUsed(next.Data()))
	}
}

// measureReplicas samples the replicas' disks once a second, or at every poll if their
// growth has a limit. That is a ratio of peaks, and a compaction's lasts for under half a second.
func (s *supervisor) measureReplicas(survey []*api.ReplicaResponse) {
	if s.floors == nil {
		s.floors = make([]uint64, len(survey))
	}
	for i, r := range survey {
		if r != nil {
			s.floors[i] = r.Disk.GetFloor()
		}
	}
	s.surveys++
	if s.Expect.AtMost.DiskGrowth != nil || s.surveys%int(time.Second/pollTime) == 0 {
		var largest uint64
		for _, r := range s.replicas {
			largest = max(largest, diskUsed(r.Data()))
		}
		s.disks = append(s.disks, largest)
	}
}

// over reports whether every epoch is paid, every fault has ended and every
// replica has caught up, or else why that cannot be expected any more.
func (s *supervisor) over(survey []*api.ReplicaResponse) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := patience + 10*time.Duration(s.Chain.BlockTime)
	if !s.injector.outage.passing() && min(time.Since(s.now.time), time.Since(s.injector.calm.time)) > wait {
		return false, fmt.Errorf("the ledger has made no block for %s, though no fault is in progress%s", wait, whyNotServing(survey))
	}
	isPaid := s.epochsArePaid
	if s.flow != nil {
		isPaid = s.flowIsPaid
		if s.sybils != nil && s.loadIsAnswered() && !s.pennilessUsersWait() {
			s.stopStuffing() // or some epoch would always be unpaid
		}
	}
	if paid, err := isPaid(); !paid {
		return false, err
	}
	s.allPaid.Do(func() {
		close(s.paid)
		time.AfterFunc(patience, func() { close(s.longPaid) })
	})
	if s.injector.pending+s.flooder.flooding > 0 || s.pennilessUsersWait() {
		return false, nil
	}
	if s.Stuffing.Tip > 0 || s.Stuffing.Accounts > 0 {
		s.stopStuffing() // or a load that it outbids would never end
	}
	s.dismiss()
	if slices.Contains(s.acting, theTimetable) {
		return false, nil
	}
	// On a continuous chain the attackers' seats stay to the end.
	if slices.ContainsFunc(s.acting, func(who string) bool { return s.flow == nil || who != theAttackers }) {
		return false, s.unfinished()
	}

	var last uint64
	if s.flow != nil {
		last = s.flow.paidAt
	} else {
		last = s.disputes[len(s.disputes)-1].settled
	}
	behind := slices.IndexFunc(s.replicas, func(r *victim) bool {
		answer := survey[slices.Index(s.replicas, r)]
		return !s.injector.outage.destroyed(r.Name) && (!answer.GetServing() || answer.Height < last)
	})
	if behind >= 0 && time.Since(s.injector.calm.time) > wait && s.now.height > last+uint64(wait/time.Duration(s.Chain.BlockTime)) {
		return false, fmt.Errorf("%s has not caught up%s", s.replicas[behind].Name, whyNotServing(survey))
	}
	return behind < 0, nil
}

func (s *supervisor) pennilessUsersWait() bool {
	return slices.Contains(s.acting, freeUser) || slices.Contains(s.acting, fastUser)
}

func (s *supervisor) loadIsAnswered() bool {
	sent := s.load.Progress()
	return sent.Saved+sent.Refused >= sent.Planned && s.now.height >= sent.Answered
}

func (s *supervisor) epochsArePaid() (bool, error) {
	for _, p := range s.disputes {
		if p.settled == 0 {
			return false, s.overdue(p)
		}
		if p.knowsTruth && p.winner != p.truth && len(s.disputes) < s.Epochs {
			return false, fmt.Errorf("a false claim won epoch %d, so the later epochs were not run", p.Epoch)
		}
	}
	if len(s.disputes) < s.Epochs {
		return false, s.unclosed()
	}
	return true, nil
}

// overdue gives an epoch a window more than it is promised, counted from the
// end of the last fault, so that the checker sees how late it really was.
func (s *supervisor) overdue(p *dispute) error {
	limit := 2*s.Chain.Window + s.Chain.Bounds().DrillBound
	for _, a := range s.Amends {
		limit = max(limit, 2*a.Constants.Window+a.Constants.Bounds().DrillBound)
	}
	if s.injector.outage.passing() || s.now.height <= max(p.closed, s.injector.calm.height)+limit {
		return nil
	}
	return fmt.Errorf("epoch %d is still not paid, %d blocks after its close", p.Epoch, s.now.height-p.closed)
}

// unfinished waits for the users and the attackers. A load that its epochs
// could not hold goes on into later ones, for as long as more of it is saved.
func (s *supervisor) unfinished() error {
	if saved := s.load.Progress().Saved; saved != s.saved {
		s.saved, s.savedAt = saved, s.now.height
	}
	limit := 2 * (s.Chain.EpochBlocks + s.Chain.Window + s.Chain.Bounds().DrillBound)
	if s.now.height <= max(s.savedAt, s.injector.calm.height)+limit {
		return nil
	}
	return fmt.Errorf("every epoch is paid, but %s still wait for something", strings.Join(s.acting, " and "))
}

func (s *supervisor) unclosed() error {
	var due uint64
	if n := len(s.disputes); n > 0 {
		due = s.disputes[n-1].settled
	}
	due = max(due+s.Chain.EpochBlocks, s.injector.calm.height)
	if s.injector.outage.passing() || s.now.height <= due+uint64(patience/time.Duration(s.Chain.BlockTime)) {
		return nil
	}
	return fmt.Errorf("epoch %d has not closed by block %d, so none of its load was saved", len(s.disputes)+1, s.now.height)
}

func whyNotServing(survey []*api.ReplicaResponse) (text string) {
	for _, r := range survey {
		if r != nil && !r.Serving {
			text += fmt.Sprintf("; replica%d says: %s", r.Id, r.Why)
		}
	}
	return text
}
