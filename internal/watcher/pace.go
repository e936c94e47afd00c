package watcher

import (
	"context"
	"errors"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Each block names the head as it was when the block was sent. So a watcher whose blocks are held up on the way, as by a proxy
// that buffers them, seems current to itself. It finds out by doing once a block what every call does.

var (
	errBlocksLate = errors.New("it executes blocks too late to answer in time; a proxy may be holding them back, or its core may be crowded")
	errUntried    = errors.New("it has yet to see blocks come in time; if this lasts, a proxy may be holding them back")
	errUnreached  = errors.New("it cannot reach the ledger")
)

// pace is how a session's tries have gone.
type pace struct {
	// These have a bit for each of the last eight tries, the newest lowest, that is set if the try failed in that way.
	unreached, late uint8
	// owed is how many more tries in a row must each find a new block in time, before the session is first ready.
	owed int
}

// firstPace owes two tries, since one can fall just as a proxy lets its blocks go, and the next then cannot.
var firstPace = pace{owed: 2}

// after adds a try. It is fresh if a block has come since the one before.
func (p pace) after(unreached, late, fresh bool) pace {
	p.unreached, p.late = p.unreached<<1, p.late<<1
	if unreached {
		p.unreached++
	} else if late {
		p.late++
	}
	if p.owed > 0 && fresh && !unreached && !late {
		p.owed--
	} else if p.owed > 0 {
		p.owed = firstPace.owed
	}
	return p
}

// unready overlooks one failure, which an election or the end of an epoch may cause.
func (p pace) unready() error {
	switch {
	case p.unreached&0b11 == 0b11:
		return errUnreached
	case bits.OnesCount8(p.late) >= 2:
		return errBlocksLate
	case p.owed > 0:
		return errUntried
	}
	return nil
}

// keepPace returns when ctx ends.
func (p *process) keepPace(ctx context.Context) {
	tries, before := firstPace, p.current().height
	for p.pace.Set(tries); wait.For(ctx, p.callPatience()/2); p.pace.Set(tries) {
		asking, cancel := context.WithTimeout(ctx, p.callPatience())
		head, err := p.fresh.head(asking)
		cancel()
		waiting, cancel := context.WithTimeout(ctx, p.callPatience()/2)
		late := err == nil && p.view.Await(waiting, func(v view) bool { return v.height >= head.height }) != nil
		cancel()
		height := p.current().height
		tries, before = tries.after(err != nil, late, height > before), height
	}
}

// whyNotAnswering is why the watcher is not ready for calls, or nil.
func (p *process) whyNotAnswering(v view) error {
	if v.unready != nil {
		return v.unready
	}
	tries, _ := p.pace.Get()
	return tries.unready()
}
