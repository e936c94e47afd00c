// Package storedguest supplies the statement on call data that the terms of editions 1 to 4 may lack.
//
// A guest that takes a call's data for a call lets anyone call in any account's name. From edition 5 on, replicas go by the
// terms' no_data alone. Earlier releases could give a guest data without asking anyone, and their terms do not show whether
// they asked. So such a guest is tried once, and one that fails gets no data until the operator or the council says otherwise.
//
// The result is not stored, since a replica with an empty disk must reach it too. See journal/stated-guests.md.
package storedguest

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// Statements are a replica's settings. They say what no trial can show, and are empty by default since they name one chain's guests.
// Set them, alike on every replica, once someone has read the guest.
type Statements struct {
	CallData   []chain.Hash `toml:"call_data,omitempty" placeholder:"HASH" help:"Guests of editions 1 to 4 that take only messages of kind 4 for calls, and so may have data though they fail their trial."`
	NoCallData []chain.Hash `toml:"no_call_data,omitempty" placeholder:"HASH" help:"Guests whose calls get no data, whatever their terms say."`
}

// Gate is safe for concurrent use.
type Gate struct {
	Statements
	Log *slog.Logger

	failed sync.Map // Each candidate that has been tried has a bool.
}

type candidate struct {
	guest    chain.Hash
	approved bool // It came with an edition in which calls have data.
}

// Withholds reports whether calls get no data, though the terms in force allow it.
func (g *Gate) Withholds(l *ledger.Ledger) bool {
	hash := l.Terms().Guest
	switch {
	case guest.IsBuiltIn(hash):
		return false
	case slices.Contains(g.NoCallData, hash):
		return true
	case slices.Contains(g.CallData, hash), l.GuestPredatesData(), l.GuestCameWith().Constants.Has(chain.Applications):
		return false
	}
	c := candidate{hash, l.GuestWasApprovedForData()}
	if failed, tried := g.failed.Load(c); tried {
		return failed.(bool)
	}
	why := whyUnfit(l, c.approved)
	if g.failed.Store(c, why != ""); why != "" {
		g.Log.Warn("calls get no data; if the guest takes only messages of kind 4 for calls, list it in call_data, and otherwise in no_call_data",
			"guest", hash, "why", why)
	}
	return why != ""
}

// whyUnfit is empty if the guest in force passes the trial by which fb3032d8 gave it data.
func whyUnfit(l *ledger.Ledger, approved bool) string {
	loaded, err := guestInForce(l)
	if err != nil {
		return err.Error()
	}
	switch trial := loaded.DataTrial(); {
	case trial.Forges():
		return "it acts for the account that a call's data names"
	case !approved && !trial.TellsDataFromCalls():
		return "it was written before calls had data, and is not seen to tell that from a call"
	}
	return ""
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
