package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

const (
	pollTime = 100 * time.Millisecond
	// patience is how long anything may take that should take a moment.
	patience = time.Minute
)

// supervise watches over the run until the scenario is played out. Whatever
// it waits for has a deadline, so a run always ends.
func (d *director) supervise() error {
	for leader := -1; ; {
		due := time.Now().Add(pollTime)
		select {
		case err := <-d.cluster.Crashes():
			return err
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case <-time.After(pollTime):
		}
		d.lags = append(d.lags, time.Since(due))
		d.measureHonest()
		d.fireLoadHalves()
		o := d.currentOutage()
		survey := d.survey()
		if err := d.replaceDestroyed(o, survey); err != nil {
			return err
		}
		if now := leaderOf(survey); now >= 0 && now != leader {
			leader = now
			d.narrator.say(survey[now].Height, ledger, "%s leads the ledger", d.replicas[now].Name)
		}
		if over, err := d.over(survey); over || err != nil {
			return err
		}
	}
}

func (d *director) fireLoadHalves() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for epoch := range d.load.Progress().Halves {
		d.fire(cue{epoch + 1, scenario.LoadHalf})
	}
}

// measureHonest samples what cannot be read afterwards.
func (d *director) measureHonest() {
	v := d.honest
	if len(v) > 0 {
		d.sampled++
		next := v[d.sampled%len(v)]
		next.Usage()
		d.diskPeak = max(d.diskPeak, diskUsed(next.Data()))
	}
}

// over reports whether every epoch is paid, every fault has ended and every
// replica has caught up, or else why that cannot be expected any more.
func (d *director) over(survey []*api.ReplicaResponse) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	wait := patience + 10*time.Duration(d.Chain.BlockTime)
	if !d.outage.passing() && min(time.Since(d.now.time), time.Since(d.calm.time)) > wait {
		return false, fmt.Errorf("the ledger has made no block for %s, though no fault is in progress%s", wait, whyNotServing(survey))
	}
	for _, p := range d.disputes {
		if p.settled == 0 {
			return false, d.overdue(p)
		}
		if p.knowsTruth && p.winner != p.truth && len(d.disputes) < d.Epochs {
			return false, fmt.Errorf("a false claim won epoch %d, so the later epochs were not run", p.Epoch)
		}
	}
	if len(d.disputes) < d.Epochs {
		return false, d.unclosed()
	}
	d.allPaid.Do(func() {
		close(d.paid)
		time.AfterFunc(patience, func() { close(d.longPaid) })
	})
	if d.pending+d.flooding > 0 || slices.Contains(d.acting, freeUser) {
		return false, nil
	}
	d.stopStuffing() // or a load that it outbids would never end
	if d.dismiss(); len(d.acting) > 0 {
		return false, d.unfinished()
	}
	last := d.disputes[len(d.disputes)-1].settled
	behind := slices.IndexFunc(d.replicas, func(r *victim) bool {
		answer := survey[slices.Index(d.replicas, r)]
		return !d.outage.destroyed(r.Name) && (!answer.GetServing() || answer.Height < last)
	})
	if behind >= 0 && time.Since(d.calm.time) > wait && d.now.height > last+uint64(wait/time.Duration(d.Chain.BlockTime)) {
		return false, fmt.Errorf("%s has not caught up%s", d.replicas[behind].Name, whyNotServing(survey))
	}
	return behind < 0, nil
}

// overdue gives an epoch a window more than it is promised, counted from the
// end of the last fault, so that the checker sees how late it really was.
func (d *director) overdue(p *dispute) error {
	limit := 2*d.Chain.Window + d.Chain.Bounds().DisputeBound
	if d.outage.passing() || d.now.height <= max(p.closed, d.calm.height)+limit {
		return nil
	}
	return fmt.Errorf("epoch %d is still not paid, %d blocks after its close", p.Epoch, d.now.height-p.closed)
}

// unfinished waits for the users and the attackers. A load that its epochs
// could not hold goes on into later ones, for as long as more of it is saved.
func (d *director) unfinished() error {
	if saved := d.load.Progress().Saved; saved != d.saved {
		d.saved, d.savedAt = saved, d.now.height
	}
	limit := 2 * (d.Chain.EpochBlocks + d.Chain.Window + d.Chain.Bounds().DisputeBound)
	if d.now.height <= max(d.savedAt, d.calm.height)+limit {
		return nil
	}
	return fmt.Errorf("every epoch is paid, but %s still wait for something", strings.Join(d.acting, " and "))
}

func (d *director) unclosed() error {
	var due uint64
	if n := len(d.disputes); n > 0 {
		due = d.disputes[n-1].settled
	}
	due = max(due+d.Chain.EpochBlocks, d.calm.height)
	if d.outage.passing() || d.now.height <= due+uint64(patience/time.Duration(d.Chain.BlockTime)) {
		return nil
	}
	return fmt.Errorf("epoch %d has not closed by block %d, so none of its load was saved", len(d.disputes)+1, d.now.height)
}

func whyNotServing(survey []*api.ReplicaResponse) (text string) {
	for _, r := range survey {
		if r != nil && !r.Serving {
			text += fmt.Sprintf("; replica%d says: %s", r.Id, r.Why)
		}
	}
	return text
}
