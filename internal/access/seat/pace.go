package seat

import (
	"fmt"
	"net"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/sys/pacing"
)

// A seat gives each replica an equal share of its link. Whoever holds some paths can draw answers
// and repeats down those without end, and could otherwise leave too little for a path that is sound.
const (
	// DefaultMbit is the speed of a validator's link, unless its operator sets another.
	DefaultMbit = 100
	// pathMbit is the share with which a seat loses no tick.
	pathMbit = 20
	// payloadPercent of what a full packet takes of a link is payload, which is all that the kernel's pacing counts.
	payloadPercent = 94
	// A connection that does not have the turn sends only backings and passes. It gets one part in so many of the share.
	idleParts = 96
)

// CheckLink returns an error if a link is too narrow to give each replica a sound path.
func CheckLink(mbit, replicas int) error {
	if least := pathMbit * replicas; mbit < least {
		return fmt.Errorf("link_mbit is %d, so its moves may miss ticks in a large game; %d replicas need a link of %d Mbit/s", mbit, replicas, least)
	}
	return nil
}

// pacerOf returns the function that limits a connection's rate. It is nil for one over loopback, which takes nothing of the link.
func pacerOf(conn net.Conn) func(rate int) {
	if to, ok := conn.RemoteAddr().(*net.TCPAddr); ok && to.IP.IsLoopback() {
		return nil
	}
	return func(rate int) { pacing.Limit(conn, rate) }
}

// pace divides one replica's share among the connections to it. The one on which a turn last began gets nearly all.
func (d *dials) pace(port int) {
	same := slices.DeleteFunc(slices.Clone(d.links), func(l *link) bool { return l.port != port || l.head.Replica == 0 })
	if d.linkRate == 0 || len(same) == 0 {
		return
	}
	playing := same[0]
	for _, l := range same {
		if l.turnBegan.After(playing.turnBegan) {
			playing = l
		}
	}
	share := d.linkRate / max(int(playing.holder.Replicas), 1) * payloadPercent / 100
	for _, l := range same {
		rate := share / idleParts
		if l == playing {
			rate = share - rate*(len(same)-1)
		}
		if l.limit != nil && rate != l.rate {
			l.rate = rate
			l.limit(rate)
		}
	}
}
