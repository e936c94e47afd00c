package seatport

import "github.com/kestrel-bridge/kestrel/internal/replica/hearing"

// Upgrade says whether the replicas could apply a hold. It waits for a sweep to end.
func (t Leadership) Upgrade() hearing.Upgrade {
	answer := make(chan hearing.Upgrade, 1)
	t.port.order(func(l *loop) { answer <- l.hearer.Upgrade() })
	select {
	case u := <-answer:
		return u
	case <-t.port.stopped:
		return hearing.UpgradeUnknown
	}
}
