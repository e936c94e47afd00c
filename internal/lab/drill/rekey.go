package drill

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// rekey plays the authority and a replica's operator, and gives the replica a key of the next generation.
func (in *injector) rekey(v *victim, action scenario.Action) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	i := slices.Index(in.replicas, v)
	old := in.layout.Credentials[i] // The victim's lock guards its own entry.
	next, err := place.Draw(in.layout.Secrets[setup.AuthorityKey], old.Replicas, old.Place, old.Generation+1)
	if err != nil {
		return err
	}
	in.layout.Credentials[i] = next
	in.taps.impersonate(next)
	if err := v.SetCredentials(next); err != nil || action == scenario.Rekey {
		return err
	}
	return v.Supplant()
}
