package attack

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// StandIns is a [[seats]] table of a scenario: seats that tell no lie and make no game move. They share the
// attacker's execution, and each has connections of its own. Outside their spells they endorse the truth at once.
type StandIns struct {
	Count int            `toml:"count"`
	Does  Conduct        `toml:"does"`
	Lag   chain.Duration `toml:"lag_s"` // from an epoch's close until a late seat signs it

	At      chain.Duration `toml:"at_s"`     // when the first spell begins
	For     chain.Duration `toml:"for_s"`    // how long each lasts; 0 means for good
	Every   chain.Duration `toml:"every_s"`  // from the start of one to that of the next; 0 means that there is only one
	Until   chain.Duration `toml:"until_s"`  // when the spells stop; 0 means never
	InTurns bool           `toml:"in_turns"` // Each spell falls on the next seat alone.

	Join  chain.Duration `toml:"join_s"`  // when they stake; with 0 the genesis seats them
	Leave chain.Duration `toml:"leave_s"` // when they unstake; 0 means never
}

// Conduct is what a stand-in does during a spell.
type Conduct uint8

// Silent is about the time of the spell. The others are about the epochs that close in it, for as long as those are pending.
const (
	Agree Conduct = iota
	Late
	Silent   // It has no connection.
	HoldOut  // It is connected, and never signs.
	SignLast // It signs when the window has all but passed.
	WrongEnd // It has miscomputed, and signs what nobody claims.
)

var conductWords = []string{"agree", "late", "silent", "hold_out", "last_moment", "wrong_end"}

func (c Conduct) String() string { return conductWords[c] }

// UnmarshalText reads a scenario's word for a conduct.
func (c *Conduct) UnmarshalText(text []byte) error { return setting.ParseWord(c, conductWords, text) }

func (s StandIns) validate(table int) error {
	bad := func(key, problem string) error {
		return &setting.Error{Key: fmt.Sprintf("seats[%d].%s", table+1, key), Problem: problem}
	}
	switch {
	case s.Count < 1 || s.Count > chain.MaxClaims:
		return bad("count", fmt.Sprintf("must be from 1 to %d", chain.MaxClaims))
	case min(s.Lag, s.At, s.For, s.Every, s.Until, s.Join, s.Leave) < 0:
		return bad("at_s", "no time may be negative")
	case s.Does == Late != (s.Lag > 0):
		return bad("lag_s", `and does = "late" go together`)
	case s.Every > 0 && (s.For == 0 || s.For > s.Every):
		return bad("every_s", "needs a for_s that is no longer")
	case s.InTurns && s.Every == 0:
		return bad("in_turns", "needs every_s")
	case s.Leave > 0 && s.Leave <= s.Join:
		return bad("leave_s", "must come after join_s")
	}
	return nil
}

// standIn is one seat of a table.
type standIn struct {
	StandIns
	number int
}

// firstStandIn numbers the stand-ins' keys apart from those of the dishonest validators.
const firstStandIn = 1 << 20

// standIns lists them in the order of their keys.
func (p Plan) standIns() (all []standIn) {
	for _, table := range p.StandIns {
		for number := range table.Count {
			all = append(all, standIn{table, number})
		}
	}
	return all
}

// conduct is what the seat does so long after the start.
func (s standIn) conduct(elapsed time.Duration) Conduct {
	into, spell := chain.Duration(elapsed)-s.At, 0
	if s.Every > 0 && into > 0 {
		into, spell = into%s.Every, int(into/s.Every)
	}
	over := s.Until > 0 && chain.Duration(elapsed) >= s.Until
	if into < 0 || over || s.For > 0 && into >= s.For || s.InTurns && spell%s.Count != s.number {
		return Agree
	}
	return s.Does
}

func (s standIn) connected(elapsed time.Duration) bool {
	return elapsed >= time.Duration(s.Join) && s.conduct(elapsed) != Silent
}

// miscomputed is what a seat with a fault has in place of a true hash.
func miscomputed[H ~[32]byte](truth H) H {
	truth[0]++
	return truth
}

// signs reports whether by now the seat signs the truth of an epoch that closed at some time.
func (s standIn) signs(closed, now time.Duration, lastCall bool) bool {
	switch s.conduct(closed) {
	case Late:
		return now >= closed+time.Duration(s.Lag)
	case HoldOut, WrongEnd:
		return false
	case SignLast:
		return lastCall
	default:
		return true
	}
}

// joinAndLeave sends the stand-ins' stakes and unstakes at their times.
func (s *sender) joinAndLeave(ctx context.Context) error {
	var seats errgroup.Group
	for i, seat := range s.plan.standIns() {
		moveAt := func(at chain.Duration, move chain.Move) error {
			if at == 0 || !s.clock.Await(ctx, time.Duration(at)) {
				return nil
			}
			if err := s.move(ctx, firstStandIn+i, move); err != nil {
				return fmt.Errorf("stand-in %d cannot %s: %w", i+1, move.Kind(), err)
			}
			return nil
		}
		seats.Go(func() error {
			if err := moveAt(seat.Join, chain.Stake{Amount: s.constants.Bond}); err != nil {
				return err
			}
			return moveAt(seat.Leave, chain.Unstake{Amount: s.constants.Bond})
		})
	}
	return seats.Wait()
}
