package seat

import (
	"context"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// keyUpdate says that the holder at an address trusts a key which news has replaced. That key may be its own.
type keyUpdate struct {
	address      string
	holder, news place.Certificate
}

// noteOutdated has a replica informed, if the seat's roster refuses any certificate that it trusts. It never
// waits. If an update is waiting for that port already, the replica's next head or notice brings this one up again.
func (c *Client) noteOutdated(port int, address string, holder place.Certificate, trusted place.Roster) {
	roster := c.caller.Learn(nil)
	i := slices.IndexFunc(trusted, roster.Refuses)
	if i < 0 {
		return
	}
	select {
	case c.keyUpdates[port] <- keyUpdate{address, holder, roster.Holder(trusted[i].Place)}:
	default:
	}
}

// inform delivers one port's key updates until ctx ends. Each port has its own, so that whoever holds one path delays no other.
func (c *Client) inform(ctx context.Context, port int) {
	for {
		e, err := receive(ctx, c.keyUpdates[port])
		if err != nil {
			return
		}
		call, cancel := context.WithTimeout(ctx, callPatience)
		err = c.caller.Inform(call, e.address, e.holder, e.news)
		cancel()
		c.log.Debug("told a replica that a key has been replaced", "replica", e.address, "by", e.news, "error", err)
		wait.For(ctx, c.timing().Head)
	}
}
