package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// These files are in the data directory. An operator clears an alarm by deleting its file and starting the daemon again.
const (
	// alarmFile stops a watcher or a provider for as long as it exists, whatever it holds.
	alarmFile = "false-claim"
	// knownFile is a copy of the last alarm, which stays. The audit would otherwise raise that again once it was cleared.
	knownFile = "last-false-claim"
)

// alarmPlace is the second line of knownFile. It has a height and a hash.
const alarmPlace = "raised at block %d %s"

func (p *process) dataFile(name string) string {
	return filepath.Join(filepath.Dir(p.alarmPath), name)
}

// readAlarms takes up the alarms that an earlier process raised.
func (p *process) readAlarms() error {
	if err := storage.MakeDir(p.env.Disk(), filepath.Dir(p.alarmPath)); err != nil {
		return err
	}
	p.readDepositAlarms()
	_, err := p.env.Disk().Stat(p.alarmPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	p.alarm = fmt.Errorf("%w, as %s says; delete that and start it again to go on", errFalseConfirmed, p.alarmPath)
	return err
}

// noteAlarm takes a block by which the lie had been confirmed.
func (p *process) noteAlarm(height uint64, hash chain.Hash) {
	p.log.Error("ALARM: it buys nothing more, and answers for no state", "error", p.alarm)
	if err := storage.Write(p.env.Disk(), p.alarmPath, []byte(p.alarm.Error()+"\n")); err != nil {
		p.log.Error("cannot note the alarm, so a restart may clear it", "error", err)
		return
	}
	if err := storage.Write(p.env.Disk(), p.dataFile(knownFile), fmt.Appendf(nil, "%v\n"+alarmPlace, p.alarm, height, hash)); err != nil {
		p.log.Warn("cannot keep a copy of the alarm, so it may come back once it is cleared", "error", err)
	}
}

// knowsOf reports whether an operator has cleared this very alarm. After a restore the same lie can win anew, so the
// ledger must still have the block at which the alarm was raised. If that is not known, the alarm is raised again, at a newer block.
func (p *process) knowsOf(ctx context.Context, ledger *client.Client, alarm error) bool {
	return p.hasRaised(ctx, ledger, func(text string, _ uint64) bool { return text == alarm.Error() })
}

// hasRaised reports whether the last alarm has such a text and height, and the ledger still has that block.
func (p *process) hasRaised(ctx context.Context, ledger *client.Client, such func(text string, height uint64) bool) bool {
	text, place, _ := strings.Cut(p.lastAlarm(), "\n")
	var height uint64
	var hash string
	if _, err := fmt.Sscanf(place, alarmPlace, &height, &hash); err != nil || !such(text, height) { // An earlier release named no block.
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	return p.checkBlock(ctx, ledger, height, hash) == nil
}

// lastAlarm returns what knownFile holds, or nothing. A disk that hangs must not keep an alarm back.
func (p *process) lastAlarm() string {
	read := make(chan string, 1)
	go func() {
		defer close(read)
		if text, err := storage.Read(p.env.Disk(), p.dataFile(knownFile)); err == nil {
			read <- string(text)
		}
	}()
	select {
	case text := <-read:
		return text
	case <-time.After(readPatience):
		return ""
	}
}

// awaitStateAfterLie follows a start, at some block, that has met a lie whose alarm an operator has cleared. No execution leads
// to a false end, so the watcher can go on only once the ledger has recorded a later state, or has been restored.
func (p *process) awaitStateAfterLie(ctx context.Context, b *chain.Block, epoch uint64) error {
	why := fmt.Errorf("its alarm has been cleared, but it cannot compute the false end of epoch %d, so it waits until the ledger records that or a later state, or is restored", epoch)
	p.log.Warn("not ready", "why", why)
	p.show(why)
	ctx, stop := context.WithCancelCause(ctx)
	var guards sync.WaitGroup
	p.guardStart(ctx, b, &guards, stop)
	guards.Wait()
	return context.Cause(ctx)
}

// alarmIn returns the gravest reason not to deposit, or nil.
func (p *process) alarmIn(v view) error {
	if errors.Is(v.unready, errFalseConfirmed) {
		return v.unready
	}
	return cmp.Or(v.shortfall(), p.mishandled.alarm(), v.anyUnconfirmed(epoch.stop))
}
