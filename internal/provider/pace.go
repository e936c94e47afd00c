package provider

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
	errUnreached  = errors.New("it cannot reach the ledger")
)

// pace has a bit for each of the last eight tries, the newest lowest, that is set if the try failed in some way.
type pace struct{ unreached, late uint8 }

// unready overlooks one failure, which an election or the end of an epoch may cause.
func (p pace) unready() error {
	switch {
	case p.unreached&0b11 == 0b11:
		return errUnreached
	case bits.OnesCount8(p.late) >= 2:
		return errBlocksLate
	}
	return nil
}

// keepPace returns when ctx ends.
func (p *provider) keepPace(ctx context.Context) {
	var tries pace
	for p.pace.Set(tries); wait.For(ctx, p.callPatience()/2); p.pace.Set(tries) {
		tries = pace{tries.unreached << 1, tries.late << 1}
		asking, cancel := context.WithTimeout(ctx, p.callPatience())
		head, err := p.fresh.head(asking)
		cancel()
		if err != nil {
			tries.unreached++
			continue
		}
		waiting, cancel := context.WithTimeout(ctx, p.callPatience()/2)
		if p.view.Await(waiting, func(v view) bool { return v.height >= head.height }) != nil {
			tries.late++
		}
		cancel()
	}
}

// whyNotAnswering is why the watcher is not ready for calls, or nil.
func (p *provider) whyNotAnswering(v view) error {
	if v.unready != nil {
		return v.unready
	}
	tries, _ := p.pace.Get()
	return tries.unready()
}
