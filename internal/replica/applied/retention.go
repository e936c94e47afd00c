package applied

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Retention is how long a replica keeps a block. Zero means DefaultRetention.
type Retention time.Duration

// The retentions that have names.
const (
	DefaultRetention = 30 * day
	Forever          = Retention(math.MaxInt64)

	day      = Retention(24 * time.Hour)
	shortest = Retention(1) // keeps only what the ledger needs
)

var bareMinutes = regexp.MustCompile(`^[^a-z]+m$`)

// MarshalText writes what UnmarshalText reads.
func (r Retention) MarshalText() ([]byte, error) {
	switch {
	case r == Forever:
		return []byte("forever"), nil
	case r%day == 0:
		return fmt.Appendf(nil, "%dd", r/day), nil
	}
	return []byte(time.Duration(r).String()), nil
}

// UnmarshalText reads "forever", a whole number of days such as "30d", or a duration such as "1h30m". It refuses
// zero, a bare number and one such as "6m", since whoever writes those may mean to keep everything, or days, or months.
func (r *Retention) UnmarshalText(text []byte) error {
	number, inDays := strings.CutSuffix(string(text), "d")
	days, daysErr := strconv.ParseUint(number, 10, 16)
	duration, _ := time.ParseDuration(string(text)) // It is 0 after an error.
	switch {
	case string(text) == "forever":
		*r = Forever
	case inDays && daysErr == nil && days > 0:
		*r = Retention(days) * day
	case bareMinutes.Match(text):
		return fmt.Errorf(`%q may be months or minutes; write days, as in "180d", or for minutes "%s0s"`, text, text)
	case duration > 0:
		*r = Retention(duration)
	default:
		return fmt.Errorf(`%q is not a retention; write one such as "30d", "12h" or "forever"`, text)
	}
	return nil
}

// Blocks is how many blocks take at least as long as the retention. Missed blocks are not
// made up, so counting them errs towards keeping, and no wrong clock can delete anything.
func (r Retention) Blocks(blockTime chain.Duration) uint64 {
	if r == 0 {
		r = DefaultRetention
	}
	return uint64(r)/uint64(blockTime) + 1
}

// roomBesideTheArchive is for the log, the snapshots and the states, none of which grows with the retention.
const roomBesideTheArchive = 20e9

// MostBytes is the size of a disk that no use of the chain fills, while its epochs are recorded. It is 0 if the retention has no end.
func (r Retention) MostBytes(c chain.Constants) float64 { return r.bytes(c, archive.MostBytes) }

// NeededBytes is the same for users who take no more than the leader's rations.
func (r Retention) NeededBytes(c chain.Constants) float64 { return r.rationedBytes(c, 1) }

// RationBytes is the room that is left when those rations begin. It lasts if the longest games fill no more than a tenth of the retention.
// To keep room for all of them would slow the users of a nearly empty disk; see journal/rationing-the-disks.md.
func (r Retention) RationBytes(c chain.Constants) float64 { return r.rationedBytes(c, 0.1) }

func (r Retention) rationedBytes(c chain.Constants, games float64) float64 {
	return r.bytes(c, func(c chain.Constants, blocks uint64) float64 { return archive.RationedBytes(c, blocks, games) })
}

func (r Retention) bytes(c chain.Constants, ofArchive func(chain.Constants, uint64) float64) float64 {
	if r == Forever {
		return 0
	}
	return ofArchive(c, r.Span(c)) + roomBesideTheArchive
}

// Span is how many blocks are kept at least. A move may lie a lifetime before its expiry, and its sender gets as long again to hear that it has expired.
func (r Retention) Span(c chain.Constants) uint64 {
	return max(r.Blocks(c.BlockTime), 2*c.MoveLifetime)
}

// Timeline is what pruning needs to know of a ledger.
type Timeline interface {
	Height() uint64
	Constants() chain.Constants
	OldestKept() uint64
	OpenEpoch() uint64
	Epoch(number uint64) (ledger.Epoch, bool)
}

// FirstKept is the oldest block that a replica keeps. Every question about the
// blocks of the retention can be answered from there on, and the ledger needs no earlier one.
func FirstKept(l Timeline, r Retention) uint64 {
	span := r.Span(l.Constants())
	if l.Height() <= span {
		return 1
	}
	if l.Constants().RecordEpochs > 0 { // Only the archive knows what was unpaid then; see needs.
		first, _ := l.Epoch(max(l.OldestKept(), 1))
		return min(l.Height()-span, first.OpenedAt)
	}
	// An epoch's blocks pay the withdrawals of the one before, and a payout is described by its withdrawal.
	epoch := epochAt(l, l.Height()-span).Number - 1
	// The recorded epoch is paid. The inboxes that a wiped validator needs are its own and the later ones.
	first, _ := l.Epoch(max(min(epoch, l.OldestKept()), 1))
	return first.OpenedAt
}

// firstListed is the first block from which every payout is of a withdrawal at or above a floor.
func firstListed(l Timeline, floor uint64) uint64 {
	if floor <= 1 {
		return 1
	}
	return max(floor, epochAt(l, floor-1).PaidAt+1)
}

// epochAt is the epoch whose inbox was open in a block.
func epochAt(l Timeline, height uint64) ledger.Epoch {
	opened := sort.Search(int(l.OpenEpoch()), func(i int) bool {
		e, _ := l.Epoch(uint64(i) + 1)
		return e.OpenedAt > height
	})
	e, _ := l.Epoch(uint64(opened))
	return e
}

// FirstWholeEpoch is the first epoch whose blocks were all kept after the last block. It waits for no disk.
func (a *Chain) FirstWholeEpoch() uint64 { return cmp.Or(a.below.Load(), new(floorEpoch)).Number + 1 }

// floorEpoch is the epoch that was open in the block below a floor.
type floorEpoch struct {
	floor uint64
	ledger.Epoch
}

// epochBelow asks the archive, unless it has done so for the same floor. The epoch is zero if nothing is pruned.
func (a *Chain) epochBelow(floor uint64) (ledger.Epoch, error) {
	if known := a.below.Load(); known != nil && known.floor == floor && known.PaidAt > 0 {
		return known.Epoch, nil
	}
	if floor <= 1 {
		return ledger.Epoch{}, nil
	}
	b, err := a.Archive.Block(floor)
	if err != nil {
		return ledger.Epoch{}, err
	}
	e, err := a.Epoch(b.Outcome.Epoch)
	if err == nil && e.OpenedAt == floor {
		e, err = a.epochClosedBelow(e.Number-1, floor)
	}
	if err == nil {
		a.below.Store(&floorEpoch{floor, e})
	}
	return e, err
}

// epochClosedBelow finds the epoch that the block below a floor has closed. If that block's appendix confirmed it too, the archive
// has let go of its record. The result then has only the number, and the first kept block after which the epoch was paid.
func (a *Chain) epochClosedBelow(number, floor uint64) (ledger.Epoch, error) {
	e, err := a.Epoch(number)
	if _, pruned := errors.AsType[archive.Pruned](err); pruned {
		e = ledger.Epoch{Number: number}
		e.PaidAt, err = a.Archive.PaidAt(number, floor)
	}
	return e, err
}

// firstKept goes by the retention and by keep_from.
func (a *Chain) firstKept(l Timeline) uint64 {
	return max(FirstKept(l, a.Retention), min(a.KeepFrom, FirstKept(l, shortest)))
}

// ListedFrom is the first block of which this replica can list all that touched an account.
func (a *Chain) ListedFrom() (first uint64, _ error) {
	floor, forgets, mayOwe := a.Archive.Floor(), false, false
	a.Look(func(l *ledger.Ledger) {
		first, forgets, mayOwe = firstListed(l, floor), l.Constants().RecordEpochs > 0, l.KeepsDebts()
	})
	if !forgets && !mayOwe {
		return first, nil
	}
	e, err := a.epochBelow(floor)
	if err == nil && mayOwe && floor > 1 {
		first, err = a.Archive.LastDebtPaid(e.Number, floor)
		e.PaidAt = max(e.PaidAt, first)
	}
	if err != nil && a.Archive.Floor() > floor {
		return a.ListedFrom()
	}
	return max(floor, e.PaidAt+1), err
}

// OldestKeptEpoch is the first epoch whose blocks are all kept.
func (a *Chain) OldestKeptEpoch(l Timeline) uint64 {
	if l.Constants().RecordEpochs > 0 {
		return a.FirstWholeEpoch()
	}
	first := a.firstKept(l)
	e := epochAt(l, first)
	if e.OpenedAt < first {
		return e.Number + 1
	}
	return e.Number
}

// Earliest is the first block that can hold a move with an expiry.
func Earliest(c chain.Constants, expiry uint64) uint64 { return expiry - min(expiry, c.MoveLifetime) }
