// Package pace decides whether a chain for real money may take a guest. It is apart from package
// params because it runs the guest, and replicas, which use that package, hold no interpreter.
package pace

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
)

// CheckGuest is params.CheckAnyGuest for a custom guest, unless someone states that it has been timed. That is believed unless it is seen to be false.
func CheckGuest(c chain.Constants, h params.Hardware, file []byte, timed bool) error {
	switch {
	case !params.IsCustom(file):
		return nil
	case timed:
		return bare.TryPace(file, bare.LikelyCalls()...)
	}
	if err := params.CheckAnyGuest(c, h); err != nil {
		return fmt.Errorf("%w: %w. If you have timed it as docs/raw-guests.md says, add --timed-guest", params.ErrSlowGuest, err)
	}
	return nil
}
