package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// An operator accepts a loss by a setting, and may forget to take it out. So the setting must fit one loss and no other.
// The end of the best log does not tell losses apart, since one backup always ends at the same entry. Instead each log
// that starts afresh draws a brand, and the setting names the brands of all the logs. A majority cannot be lost again
// unless some log starts afresh, and that changes the number, whichever machine has the setting by then.

// A brand is the nonce of the boot that found a log empty, or dropped it. It is stored with the log, so that it outlasts
// the restart by which an operator consents. It stays when the gate opens, since other gates may still need that consent.
// It is zero in a log from a release that had no brands.
type brand uint64

// lossNumber names a loss, given the end of the best log and every replica's report. It always has 15 digits.
// So it is neither an entry nor the zero of an absent setting, and it stays exact in a script that reads it as a float.
func lossNumber(best Position, all map[ID]report) uint64 {
	const least = 100_000_000_000_000
	named := binary.BigEndian.AppendUint64(nil, best.Index)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		named = binary.BigEndian.AppendUint64(named, uint64(all[id].Brand))
	}
	digest := sha256.Sum256(named)
	return least + binary.BigEndian.Uint64(digest[:])%(9*least)
}
