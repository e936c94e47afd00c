package scenario

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// Trigger is the event on which a censor or a fault starts.
type Trigger uint8

// Each fires once an epoch, at its first occurrence.
const (
	Close      Trigger = iota
	ClaimSent          // an honest validator sends its claim, or someone else has posted it
	FirstRival         // the true claim has a rival
	Games500           // 500 honest nodes are under dispute, or as many as the attack reaches
	StepProof          // a proof is committed
	Restart            // a node is started again after a fault
	Confirm
	PayoutHalf // half of the withdrawals are settled
	LateRival  // a rival of the true claim enters in the last block that still stops a lone claim
	LoadHalf   // half of the epoch's requests have been sent
	LoadStart  // the epoch has opened, and its load begins
	Clock      // the time that at_s gives has come
	NewTerms   // the epoch has opened as the first of an amendment
	NewGuest   // likewise, and it installs a guest
	FirstDebt  // a page has become debts
)

var triggerWords = []string{
	"close", "claim_sent", "first_rival", "games_500", "step_proof", "restart", "confirm", "payout_half", "late_rival", "load_half", "load_start", "clock",
	"new_terms", "new_guest", "first_debt",
}

func (t Trigger) String() string { return triggerWords[t] }

// UnmarshalText reads a trigger's name.
func (t *Trigger) UnmarshalText(text []byte) error { return setting.ParseWord(t, triggerWords, text) }

// Pattern is how a censor spends its budget.
type Pattern uint8

// The patterns.
const (
	Burst    Pattern = iota
	Spread           // over what is left of the window
	Targeted         // only while an honest move waits, and at most 3 ticks in a row
)

var patternWords = []string{"burst", "spread", "targeted"}

func (p Pattern) String() string { return patternWords[p] }

// UnmarshalText reads a pattern's name.
func (p *Pattern) UnmarshalText(text []byte) error { return setting.ParseWord(p, patternWords, text) }

// Action is what a fault does.
type Action uint8

// The actions.
const (
	Kill Action = iota
	Pause
	CutOff       // from everyone but each other
	Mute         // cannot send
	Deaf         // cannot hear
	IsolatePeers // a replica loses the other replicas; a validator, every node
	Wipe         // killed, and left with only its keys and configuration
	Stale        // killed, and given its disk as of the close of the epoch before
	Destroy      // killed for good, disk and all
	SlowDisk
	Corrupt   // killed, and a bit is flipped in one of its files
	Truncate  // killed, and one of its files is cut short
	Rot       // a bit is flipped in one of its files while it runs
	Starve    // it runs for a sixteenth of the time, in short bursts
	HangReads // reads of its data never return
	HangDisk  // no call to its data directory returns
	HangLog   // writes to its log never return
	Rekey     // a replica is wiped, and given a key of the next generation; a validator gets a new playing key
	RekeyLive // for a replica alone, whose new key is first used while the old process still runs
	Drop      // the kernel loses every packet to or from a replica
	NextKey   // the validators of a seat are given its next playing key while they run, and its owner then names that
)

var actionWords = []string{
	"kill", "pause", "cut_off", "mute", "deaf", "isolate_peers", "wipe", "stale", "destroy", "slow_disk",
	"corrupt", "truncate", "rot", "starve", "hang_reads", "hang_disk", "hang_log", "rekey", "rekey_live", "drop", "next_key",
}

func (a Action) String() string { return actionWords[a] }

// UnmarshalText reads an action's name.
func (a *Action) UnmarshalText(text []byte) error { return setting.ParseWord(a, actionWords, text) }

// Restarts reports whether the action ends a process and later starts another.
func (a Action) Restarts() bool {
	return a == Kill || a == Wipe || a == Stale || a == Corrupt || a == Truncate || a.Rekeys()
}

// Rekeys reports whether the action replaces a node's key.
func (a Action) Rekeys() bool { return a == Rekey || a == RekeyLive }

// Damages reports whether the action changes a file that is drawn from the seed.
func (a Action) Damages() bool { return a == Corrupt || a == Truncate || a == Rot }

// Hangs reports whether the action keeps some of a process's system calls from returning.
func (a Action) Hangs() bool { return a == HangReads || a == HangDisk || a == HangLog }

// Role is the part that a node plays.
type Role string

// The roles.
const (
	Honest   Role = "honest"
	Provider Role = "provider"
	Leader   Role = "leader"
	Follower Role = "follower"
)

// Who names a node by its role. Numbers count from 1; the leader has none.
type Who struct {
	Role   Role
	Number int
}

func (w Who) String() string {
	if w.Role == Leader {
		return string(Leader)
	}
	return string(w.Role) + strconv.Itoa(w.Number)
}

// UnmarshalText reads a name such as honest1, provider1, leader or follower2.
func (w *Who) UnmarshalText(text []byte) error {
	role := strings.TrimRight(string(text), "0123456789")
	w.Role = Role(role)
	w.Number, _ = strconv.Atoi(string(text[len(role):]))
	known := w.Role == Leader || w.Number > 0 && (w.Role == Honest || w.Role == Provider || w.Role == Follower && w.Number < Replicas)
	if !known || w.String() != string(text) {
		return fmt.Errorf("unknown value %q; use leader, follower1 to follower%d, honest1 and up, or provider1 and up", text, Replicas-1)
	}
	return nil
}

// ManyGames is the 500 of games_500.
const ManyGames = 500
