package rates

import "math"

// Ration is how much the users may add to one block, so that the disks last; see package room.
// It counts withdrawals. No other move takes more of a disk, except a sale and a call with data.
type Ration struct {
	Free, Paid int
	// An account whose last free withdrawal was in this period or before gets its next one whatever Free says.
	RestedSince uint64
}

// Unrationed lets users have all that the rules allow.
var Unrationed = Ration{Free: math.MaxInt, Paid: math.MaxInt}
