package validator

import "github.com/kestrel-bridge/kestrel/chain"

// A validator that is slower than the chain falls a window behind, and is passed over. It then gives up its replay and jumps to
// the newest record, from where one vote would have users wait for it all over again. The ledger cannot tell that from a
// return after an outage, but the validator can. So after such a jump it gives no vote on a confirmed epoch until it keeps up,
// except on the newest.
//
// That takes no veto from a seat that has one, since its votes on pending epochs go on.

// mostProbationWindows bounds a period, which doubles each time that the validator has passed and then falls behind again.
const mostProbationWindows = 32

// probation says whether the validator keeps up with the chain. The zero value is that of one that has never fallen behind.
type probation struct {
	heardSince uint64 // It has heard of the blocks from this height on, and got its downloads, with no long gap.
	arrived    uint64 // So many parts had arrived,
	fedAt      uint64 // and this is the last height at which that rose, or none was wanted.
	executed   uint64 // This is the newest epoch that it has executed, or has jumped to.
	windows    uint64 // The length of a period. It is 0 until the first.

	until      uint64 // The present period ends at this height. It is 0 unless the validator is on probation.
	from       uint64 // The period began when this was the epoch executed,
	fromBehind uint64 // and so many later ones were confirmed.
}

func (p *probation) holds() bool { return p.until > 0 }

// reach follows the execution of an epoch.
func (p *probation) reach(epoch uint64) { p.executed = max(p.executed, epoch) }

// hear follows a head. A validator that has been cut off or paused has an excuse for being behind.
func (p *probation) hear(c *chain.Constants, last, height uint64) {
	if c == nil || height > last+c.VoteTicks {
		p.heardSince = height
	}
}

// download follows a new block. A validator that gets none of the parts that it wants is cut off too, though it hears the heads.
func (p *probation) download(c *chain.Constants, height, arrived uint64, wanting bool) {
	if !wanting || arrived != p.arrived {
		p.arrived, p.fedAt = arrived, height
	} else if c != nil && height > p.fedAt+c.Window/3 {
		p.heardSince = height
	}
}

// jump follows a move to a recorded state, and does nothing unless that skips an epoch. A validator that had no state to
// replay from has yet to show how fast it is.
func (p *probation) jump(c *chain.Constants, height, recorded, confirmed uint64, replaying bool) {
	if recorded <= p.executed {
		return
	}
	p.executed = recorded
	if !p.holds() {
		if !c.Voting() || !replaying || height < p.heardSince+c.Window {
			return
		}
		p.windows = min(max(2*p.windows, 1), mostProbationWindows)
	}
	p.beginPeriod(c, height, confirmed)
}

func (p *probation) beginPeriod(c *chain.Constants, height, confirmed uint64) {
	p.until, p.from, p.fromBehind = height+p.windows*c.Window, p.executed, p.behind(confirmed)
}

func (p *probation) behind(confirmed uint64) uint64 { return confirmed - min(confirmed, p.executed) }

// review ends the probation once the validator has executed its way to the newest confirmed epoch, or has lost no ground in a whole period.
func (p *probation) review(c *chain.Constants, height, confirmed uint64) {
	works, behind, over := p.executed > p.from, p.behind(confirmed), height >= p.until
	switch {
	case !p.holds():
	case works && (behind == 0 || over && behind <= p.fromBehind+2*c.TicksPerMove):
		p.until = 0
	case over:
		p.beginPeriod(c, height, confirmed)
	}
}

// reviewProbation follows each change of the base, or of what has been executed. The base was the given one before.
func (f *follower) reviewProbation(was base) {
	p, height, held := &f.probation, f.news.Newest.Height, f.probation.holds()
	p.jump(f.constants, height, f.base.epoch, f.agenda.Confirmed, f.states[was.epoch] != nil)
	switch p.review(f.constants, height, f.agenda.Confirmed); {
	case p.holds() && !held:
		f.log.Warn("it could not keep up with the chain, and has skipped to the newest record; nobody waits for its votes until it keeps up", "epoch", f.base.epoch)
	case held && !p.holds():
		f.log.Info("it keeps up with the chain again")
	}
}
