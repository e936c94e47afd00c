package pool

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// dataTrials remembers each guest's trial by the guest's hash. Only an amendment can add one.
var dataTrials sync.Map

// guestTakesData reports whether calls may have data. A guest that took it for a call would take the caller's own bytes for the sender.
// An earlier release installed guests and raised the edition with no such trial, so each replica makes it for itself.
func guestTakesData(l *ledger.Ledger) bool {
	hash := l.Terms().Guest
	if guest.IsBuiltIn(hash) {
		return true
	}
	if l.GuestPredatesData() {
		return false
	}
	passed, tried := dataTrials.Load(hash)
	if !tried {
		loaded, err := guestInForce(l)
		passed = err == nil && !loaded.TakesDataForACall()
		dataTrials.Store(hash, passed)
	}
	return passed == true
}

func guestInForce(l *ledger.Ledger) (*image.Image, error) {
	file, pieces := l.Guest()
	if len(pieces) == 0 {
		return image.Genesis(file, nil)
	}
	loaded := &image.Image{Program: l.Terms().Program}
	for _, p := range pieces {
		loaded.Segments = append(loaded.Segments, image.Segment{Address: p.Address, Data: p.Data})
	}
	return loaded, nil
}
