package watcher

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The guest stops at each deposit. An earlier release has checked the epochs, and has stored what an older epoch left in the state (bug 832).
func TestAWatcherBelievesNoVerdictThatAnEarlierReleaseStoredForACustomGuest(t *testing.T) {
	elf := guesttest.FaultyWith(t, abi.FirstContract, "balances[m->to] += m->amount;", "fault();")
	for _, pruned := range []bool{false, true} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			w := newWorldOf(t, elf)
			state := w.start
			w.must(w.watch(dir, state))
			for range 3 {
				state = w.recordEpoch(state, false)
			}
			w.must(w.watch(dir, state))
			earlier := verdictFiles{dir: filepath.Join(dir, verdictsDir)}
			w.must(os.RemoveAll(earlier.dir))
			w.must(os.RemoveAll(earlier.ofChanges().dir))
			second, _ := w.ledger.Epoch(2)
			w.must(earlier.endingIn(second.End).write(2, []byte{abi.Accepted}))
			if pruned {
				w.floor = w.ledger.Height()
			}

			s, stop := w.startWatching(dir, state, servedWorld{world: w}, func() (*machine.State, error) { return w.start, nil })
			defer stop()
			var verdict *api.VerdictResponse
			err := errBusy()
			for tries := 0; connect.CodeOf(err) == connect.CodeUnavailable && tries < 60; tries++ {
				time.Sleep(time.Second)
				verdict, err = watcher{process: s.process, feeds: s.ledger}.verdict(t.Context(), s.current(), &api.MessageID{Epoch: 2})
			}
			if pruned && connect.CodeOf(err) != connect.CodeNotFound || !pruned && !verdict.GetLost() {
				t.Errorf("the deposit was lost, pruned is %t, and it answers %v, %v", pruned, verdict, err)
			}
		})
	}
}
