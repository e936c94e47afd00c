package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// These files are in the data directory, and have a line for each epoch in which the guest has mishandled money, up to a bound.
const (
	// depositFile keeps up the alarm until an operator deletes it, since no later block shows that somebody is owed money.
	depositFile = "mishandled-deposit"
	// knownDepositsFile has every line that has been reported, and stays. An epoch that is executed again would otherwise bring back an alarm that was cleared.
	// Each line ends with the block by which it had happened.
	knownDepositsFile = "reported-deposits"
)

// A guest may mishandle money in every epoch, so the files are bounded. The log has all.
const (
	// mostStanding lines are followed by moreEpochs, and no others.
	mostStanding = 32
	moreEpochs   = "more epochs: the log lists them, and " + knownDepositsFile + " has the newest"
	// mostKnown is more than a start executes again. An older epoch brings back a cleared alarm if the chain is replayed.
	mostKnown = 4096
)

var errMishandled = errors.New("Kestrel's program has mishandled money") //nolint:staticcheck // It starts with a name.

// mishandling is a deposit that was neither credited nor refunded, or was both, or a debit for which nobody was paid.
type mishandling struct {
	message uint32
	asset   chain.AssetNumber
	amount  uint64
	what    string
}

func (m mishandling) String() string {
	return fmt.Sprintf("message %d, of %s, %s", m.message, sumOf(m.asset, m.amount), m.what)
}

func (e *epoch) mishandle(message uint32, asset chain.AssetNumber, amount uint64, what string) {
	if e.mishandled = append(e.mishandled, mishandling{message, asset, amount, what}); asset == 0 {
		e.mishandledSum = add(e.mishandledSum, amount)
	}
}

// mishandledLine sums up an epoch that has mishandled deposits. The text before its colon names the epoch.
func (e epoch) mishandledLine() string {
	line := fmt.Sprintf("epoch %d: %s", e.number, e.mishandled[0])
	if len(e.mishandled) > 1 {
		line += fmt.Sprintf("; it is the first of %d, of %s in all, which the log lists", len(e.mishandled), phrase.Dollars(e.mishandledSum))
	}
	return line
}

// depositAlarm is nil unless the guest has mishandled one of the epoch's deposits.
func (e epoch) depositAlarm() error {
	if len(e.mishandled) == 0 {
		return nil
	}
	return fmt.Errorf("%w in %s", errMishandled, e.mishandledLine())
}

// reports has a line for each of some epochs, oldest report first.
type reports []string

func readReports(text []byte) reports {
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

func epochOf(line string) string {
	epoch, _, _ := strings.Cut(line, ":")
	return epoch
}

// with returns a copy in which a line takes the place of its epoch's earlier one.
func (r reports) with(line string) reports {
	epoch := epochOf(line)
	if i := slices.IndexFunc(r, func(old string) bool { return epochOf(old) == epoch }); i >= 0 {
		return slices.Concat(r[:i], reports{line}, r[i+1:])
	}
	return slices.Concat(r, reports{line})
}

// has reports whether a line is there, at whatever block.
func (r reports) has(line string) bool {
	return slices.ContainsFunc(r, func(old string) bool {
		rest, found := strings.CutPrefix(old, line)
		return found && (rest == "" || rest[0] == '\t')
	})
}

type blockID struct {
	height uint64
	hash   chain.Hash
}

func idOf(b *chain.Block) blockID { return blockID{b.Height, b.Hash()} }

// blockOf returns the block with which a line ends. It is zero if an earlier release wrote the line.
func blockOf(line string) (b blockID) {
	_, place, _ := strings.Cut(line, "\t")
	var hash string
	if _, err := fmt.Sscanf(place, alarmPlace, &b.height, &hash); err != nil || b.hash.UnmarshalText([]byte(hash)) != nil {
		return blockID{}
	}
	return b
}

// depositAlarms is what a watcher has reported of mishandled deposits. It is safe for concurrent use.
type depositAlarms struct {
	mu              sync.Mutex
	standing, known reports        // These are the lines of the two files.
	logged          map[string]int // So many of an epoch's are in this process's log.
	queued          bool           // A job in the backlog has yet to take the lines.
}

func (a *depositAlarms) alarm() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch n := len(a.standing); {
	case n == 0:
		return nil
	case slices.Contains(a.standing, moreEpochs):
		return fmt.Errorf("%w in more than %d epochs, such as %s", errMishandled, n-1, a.standing[0])
	case n == 1:
		return fmt.Errorf("%w in %s", errMishandled, a.standing[0])
	}
	return fmt.Errorf("%w in %d epochs, such as %s", errMishandled, len(a.standing), a.standing[0])
}

// add needs the lock.
func (a *depositAlarms) add(line string, by blockID) {
	if next := a.standing.with(line); len(next) <= max(len(a.standing), mostStanding) {
		a.standing = next
	} else {
		a.standing = a.standing.with(moreEpochs)
	}
	if a.known = a.known.with(fmt.Sprintf("%s\t"+alarmPlace, line, by.height, by.hash)); len(a.known) > mostKnown {
		delete(a.logged, epochOf(a.known[0]))
		a.known = a.known[1:]
	}
}

// readDepositAlarms takes up what an earlier process reported.
func (p *process) readDepositAlarms() {
	if text, err := storage.Read(p.env.Disk(), p.dataFile(knownDepositsFile)); err == nil {
		p.mishandled.known = readReports(text)
	}
	text, err := storage.Read(p.env.Disk(), p.dataFile(depositFile))
	if p.mishandled.standing = readReports(text); len(p.mishandled.standing) == 0 && !errors.Is(err, fs.ErrNotExist) {
		p.mishandled.standing = reports{"an epoch that " + depositFile + " no longer names"}
	}
}

// forgetUndoneReports comes before a session executes anything. After a restore the guest can lose
// the same amount at the same place again, and that an operator cleared the first loss must not hide the second.
func (p *process) forgetUndoneReports(ctx context.Context, head uint64) {
	a := &p.mishandled
	a.mu.Lock()
	known := a.known
	a.mu.Unlock()
	var blocks []blockID
	for _, line := range known {
		blocks = append(blocks, blockOf(line))
	}
	slices.SortFunc(blocks, func(a, b blockID) int { return cmp.Compare(a.height, b.height) })
	// Each session has done this, so all are of one history. One that no replica vouches for counts as undone, which can only repeat an alarm.
	undone := func(i int) bool {
		b := blocks[i]
		if b.height == 0 || b.height > head {
			return b.height > head
		}
		err := p.checkBlock(ctx, p.ledger, b.height, b.hash.String())
		return err != nil && !errors.Is(err, client.ErrPruned)
	}
	last := len(blocks) - 1
	if last < 0 || !undone(last) {
		return
	}
	first := blocks[sort.Search(last, undone)]
	if ctx.Err() != nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.known = slices.DeleteFunc(slices.Clone(a.known), func(line string) bool { return blockOf(line).height >= first.height })
	clear(a.logged)
}

// noteMishandled raises the alarm for whatever it has yet to report, and does not wait for the disk. Any goroutine may call it.
func (p *process) noteMishandled(epochs ...epoch) {
	a := &p.mishandled
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range epochs {
		if len(e.mishandled) == 0 {
			continue
		}
		line := e.mishandledLine()
		if a.logged == nil {
			a.logged = map[string]int{}
		}
		logged := min(a.logged[epochOf(line)], len(e.mishandled))
		if a.logged[epochOf(line)] = len(e.mishandled); a.known.has(line) {
			continue
		}
		for _, m := range e.mishandled[logged:] {
			p.log.Error("ALARM: stop deposits", "epoch", e.number, "mishandled", m)
		}
		a.add(line, e.seenBy)
		if !a.queued {
			a.queued = p.unwritten.Add(0, p.writeDepositAlarms)
		}
	}
}

func (p *process) writeDepositAlarms() {
	a := &p.mishandled
	a.mu.Lock()
	standing, known := a.standing, a.known
	a.queued = false
	a.mu.Unlock()
	write := func(file string, lines reports) error {
		return storage.Write(p.env.Disk(), p.dataFile(file), []byte(strings.Join(lines, "\n")+"\n"))
	}
	if err := write(depositFile, standing); err != nil {
		p.log.Error("cannot note the alarm, so a restart may clear it", "error", err)
	} else if err := write(knownDepositsFile, known); err != nil {
		p.log.Warn("cannot keep a copy of the alarm, so it may come back once it is cleared", "error", err)
	}
}
