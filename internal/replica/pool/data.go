package pool

import (
	"sync"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// dataTrials remembers each guest's trial by the guest's hash. Only an amendment can add one.
var dataTrials sync.Map

// dataTrial is what a guest was seen to do. See image.DataTrial.
type dataTrial struct{ forges, tellsDataFromCalls bool }

// guestTakesData reports whether calls may have data. A guest that took it for a call would take the caller's own bytes for the sender.
//
// A guest that was approved for data loses it only for a forgery that the replica has seen, since its users may need data to get their money out.
// One that was not approved has had data only if an earlier release raised the edition under it. It keeps that only if it is also seen to know data.
func guestTakesData(l *ledger.Ledger) bool {
	hash := l.Terms().Guest
	if guest.IsBuiltIn(hash) {
		return true
	}
	if l.GuestPredatesData() {
		return false
	}
	stored, _ := dataTrials.Load(hash)
	seen, tried := stored.(dataTrial)
	if !tried {
		if loaded, err := guestInForce(l); err == nil {
			trial := loaded.DataTrial()
			seen = dataTrial{trial.Forges(), trial.TellsDataFromCalls()}
		}
		dataTrials.Store(hash, seen)
	}
	return !seen.forges && (l.GuestWasApprovedForData() || seen.tellsDataFromCalls)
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
