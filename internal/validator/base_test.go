package validator_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Bug 1041.
func TestADownloadMovesToTheNewRecordIfTheOldStateHasGone(t *testing.T) {
	play(t, func(w *world) {
		w.othersAgree()
		twin := w.startAfresh()
		w.busyUntil(300, func(now progress) bool { return now.paid >= 38 })
		released := make(chan struct{})
		w.intercept(func(s sparring.Step) {
			// The inboxes are asked for beside the state. If they all came first, it would need no newer state.
			if want, ok := s.Message.(seatwire.Want); ok && (parts.ID(want) == parts.IndexOf(w.genesis.Start) || want.Epoch == 1) {
				<-released
			}
		})
		w.startAfresh()
		w.busyUntil(20, func(now progress) bool { return now.recorded > 0 })
		w.must(twin.Stop())
		w.Prune(w.progress().recorded)
		close(released)
		for range 7 {
			w.block()
		}
		if wanted := w.wanted(parts.OfIndex); !slices.Contains(wanted, parts.IndexOf(w.Standing().State)) {
			w.Errorf("it has asked only for the states %v", slices.Compact(wanted))
		}
	}, continuous)
}
