// Package datadir lays out a replica's data directory, and keeps the copies of the genesis and the roster in it.
package datadir

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// These are the names in a data directory.
const (
	Archive      = "archive"
	Log          = "log"
	States       = "states"
	Floor        = "floor" // It has the state at the floor, and those that will be.
	SpareGenesis = "genesis.zip"
	Roster       = "roster"
	Ration       = "ration.v1" // It has the buckets of package room, once the disks have been short.
)

// FormatTrial gives a new data directory the log of a chain that has just been founded, so that a trial starts with no consent.
// A real chain gets none, since a copy of all those directories would begin it again.
func FormatTrial(dataDir string) error {
	return consensus.Format(vfs.Default, filepath.Join(dataDir, Log))
}

// Unusable never advises an empty directory, since this one may hold the last copy of something.
func Unusable(err error) error {
	return daemon.BadKey("data_dir", "%v; name this replica's own directory, which it may write to and no other process uses, and run the release that wrote it", err)
}
