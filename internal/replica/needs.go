package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// keepNeeds has the guard of the disks follow amendments, until ctx ends.
func (r *Replica) keepNeeds(ctx context.Context) error {
	var lastOpen, lastPlayed chain.Constants
	r.applied.AfterEachBlock(ctx, func() {
		if open, played := r.termsInUse(); open != lastOpen || played != lastPlayed {
			r.room.SetNeeds(r.needsOf(open, played))
			lastOpen, lastPlayed = open, played
		}
	})
	return nil
}

// termsInUse returns the constants of the open epoch, and those of the games.
func (r *Replica) termsInUse() (open, played chain.Constants) {
	r.applied.Look(func(l *ledger.Ledger) { open, played = l.Constants(), l.Played() })
	return open, played
}

func (r *Replica) needsOf(open, played chain.Constants) room.Needs {
	keep := r.applied.Retention
	return room.Needs{
		ForGames: max(archive.SettlingBytes(open), archive.SettlingBytes(played)), ForExodus: archive.ExodusBytes(),
		Needed: keep.NeededBytes(open), ForRations: keep.RationBytes(open), Rations: archive.RationsOf(open),
	}
}
