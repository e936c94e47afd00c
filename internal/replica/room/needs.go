package room

import "github.com/kestrel-bridge/kestrel/internal/replica/archive"

// Needs are what a chain's constants ask of a disk. An amendment may change them.
type Needs struct {
	ForGames   float64 // The games and the payouts can take so many bytes once users have stopped.
	ForExodus  float64 // A withdrawal by every account takes so many.
	Needed     float64 // Games and rationed users can take so many bytes within the retention. It is 0 if that has no end.
	ForRations float64 // Users are rationed once only so many are left, or sooner on a large disk. It is 0 if the retention has no end.
	Rations    archive.Rations
}

// SetNeeds may be called at any time.
func (g *Guard) SetNeeds(n Needs) { g.inForce.Store(&n) }

func (g *Guard) needs() Needs {
	if n := g.inForce.Load(); n != nil {
		return *n
	}
	return Needs{}
}
