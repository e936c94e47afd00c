package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// While most replicas have no log, nothing that they hold tells a first start from lost disks, or shows how much is lost.
// The authority says which it is, by a [place.Consent] that it sends to each gate.
//
// A gate holds that only in memory. It counts only while every replica is in the boot that it names, and the best log ends
// where it says. No report carries it, since the thief of a replaced key could then claim one.

// ErrOtherBoot means that a consent was signed before this replica last started.
var ErrOtherBoot = errors.New("the consent is for another start of this replica")

// Consent gives the gate the authority's consent. The caller has checked its signature and its chain.
func (m *Member) Consent(consent place.Consent) error {
	err := ErrStopped
	m.step(func(c *core) { err = c.takeConsent(consent) })
	return err
}

func (c *core) takeConsent(consent place.Consent) error {
	if len(consent.Boots) != len(c.peers)+1 || nonce(consent.Boots[c.id-1]) != c.boot {
		return ErrOtherBoot
	}
	c.learn(consent.Roster...)
	held := slices.ContainsFunc(c.consents, func(other place.Consent) bool { return bytes.Equal(other.Encode(), consent.Encode()) })
	if held || c.gate == nil || c.out.err != nil {
		return c.out.err
	}
	c.consents = append(c.consents, consent)
	if c.gate.phase == phaseProbing {
		c.nextRound()
	}
	return nil
}

// consented reports whether some consent is for the replicas that gave these reports, and for their best log.
func (c *core) consented(all map[ID]report, best Position) bool {
	var boots []uint64
	for _, id := range slices.Sorted(maps.Keys(all)) {
		boots = append(boots, uint64(all[id].Boot))
	}
	return slices.ContainsFunc(c.consents, func(consent place.Consent) bool {
		return consent.Action == actionFor(best) && slices.Equal(consent.Boots, boots) && best == Position{consent.Term, consent.Index}
	})
}

// actionFor is the action that needs consent if most logs are lost, and the best one ends at a position.
func actionFor(best Position) place.Action {
	if best.Index == 0 {
		return place.ActionFound
	}
	return place.ActionRecover
}

// lostMajority lists the replicas that have lost their logs, if there are so many that the best log may lack a committed entry.
func lostMajority(all map[ID]report) (lost []ID) {
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if all[id].Lost {
			lost = append(lost, id)
		}
	}
	if 2*len(lost) <= len(all) {
		return nil
	}
	return lost
}

// Format writes an empty log that is vouched for, as founding a chain does. Replicas that
// all start on such logs need no consent, and ones that have lost them do. The directory must be new.
func Format(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(dir); err == nil {
		return fmt.Errorf("%s holds a log already", dir)
	}
	s, _, err := openStore(disk, dir, slog.New(slog.DiscardHandler), func(error) {}) // A write that fails says so itself.
	if err != nil {
		return fmt.Errorf("making a log in %s: %w", dir, err)
	}
	return errors.Join(s.write([]write{{vouched: true}}), s.close())
}
