package attack

import (
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// Place is where a lie first goes wrong.
type Place uint8

// Lies of one epoch never share a step: a taken step passes to the next free one.
const (
	Uniform    Place = iota // any executed step
	First                   // the history's first leaves
	Last                    // its last leaves
	Clustered               // within 4,096 steps of one another
	Pow2                    // a multiple of a power of two, or a step to either side
	AfterHalt               // anywhere in the idle tail
	Withdrawal              // a step that handles one
	Spread                  // so that the paths share as little as they can
	Costliest               // just before a checkpoint, each in a stretch of its own
	Nested                  // the exception: all share an early step, and dispute one another after it
	FailedCall              // a step of a call that the kernel undoes, and every other time one of its last
)

// Kind is what a lie says.
type Kind uint8

// The first three end in a state that would really pay as they say.
const (
	Steal       Kind = iota // a withdrawal pays the thief half of the free escrow
	Omit                    // an accepted withdrawal is rejected
	Redirect                // a withdrawal pays the thief instead
	HistoryOnly             // the end is right, and the middle wrong
	OutboxOnly              // only the last seal is wrong, wherever the lie was placed
	WrongLength             // it halts there or, if the machine has halted, steps again
	WrongInput              // a withdrawal is read with another amount
	Garbage                 // no execution lies behind the rest
	OldGuest                // the first epoch of a new guest is executed by the old one
	NewGuest                // the last epoch of the old guest installs the new one
	OldScratch              // a new guest starts on the memory that its installation should clear
	WrongAsset              // a withdrawal pays as many units to the same key, in another asset
)

// Start is when a group posts its false claims.
type Start uint8

// A start that waits for others gives up after the budgets, so that a chain
// without an honest validator is still attacked.
const (
	Soonest      Start = iota // as soon as they are forged; a scenario says nothing
	BeforeHonest              // the same, with a note if the honest claim wins the race
	AfterHonest               // once the true claim is posted
	MidWindow                 // half a window after the first claim
	LastBlock                 // in the last block in which a rival still stops a lone claim
	AllAtLast                 // the same with no head start and no tick to spare, so that most claims come too late
)

// Timing is when a group makes its moves.
type Timing uint8

// Under any timing, a move is made at its last moment if it has not been yet.
const (
	AtOnce     Timing = iota
	LastMoment        // when the true path is about to reach the window
	Trickle           // claims and moves alike, spread over what is left of the window
	OnFault           // at once, after the honest validator's next fault
)

// Tactic is something that a group does besides defending its lies.
type Tactic uint8

// The tactics combine freely.
const (
	Copy         Tactic = iota // race the honest side to each of its moves
	ClaimAbandon               // post the true claim, leave it, and ask for the bond back
	CopyAbandon                // copy, but only the upper half of the heights
	SelfPlay                   // play false nodes against one another too
	BorrowTime                 // every other lie waits, then takes aged nodes as its children
	BuildOnFalse               // play the next epoch from a false end state
	WalkAway                   // each lie stops at a depth of its own, from the claim to the leaf
	Illegal                    // with each move, one that is unbonded, late, malformed or replayed
	DoubleBond                 // claim again on a locked bond, and try to withdraw it
	ForgedPayout               // ask for pages that are forged, early, past the end or paid
	Prove                      // claims that share a step prove forged frames after it, with the largest witnesses
	Dawdle                     // offer only a few moves in each round, so that every one adds its debt to the wait
	Endorse                    // every member signs the group's first lie of each epoch
	VoteOnly                   // every member votes for that lie's end, and nobody claims it, so that no dispute spares the honest seat
)

var (
	placeWords  = []string{"uniform", "first", "last", "clustered", "pow2", "after_halt", "withdrawal", "spread", "costliest", "nested", "failed_call"}
	kindWords   = []string{"steal", "omit", "redirect", "history_only", "outbox_only", "wrong_length", "wrong_input", "garbage", "old_guest", "new_guest", "old_scratch", "wrong_asset"}
	startWords  = []string{"soonest", "before_honest", "after_honest", "mid_window", "last_block", "all_at_last"}
	timingWords = []string{"at_once", "last_moment", "trickle", "on_fault"}
	tacticWords = []string{
		"copy", "claim_abandon", "copy_abandon", "self_play", "borrow_time",
		"build_on_false", "walk_away", "illegal", "double_bond", "forged_payout", "prove", "dawdle", "endorse", "vote_only",
	}
)

func (p Place) String() string  { return placeWords[p] }
func (k Kind) String() string   { return kindWords[k] }
func (s Start) String() string  { return startWords[s] }
func (t Timing) String() string { return timingWords[t] }
func (t Tactic) String() string { return tacticWords[t] }

// UnmarshalText reads a scenario's word for a place.
func (p *Place) UnmarshalText(text []byte) error { return setting.ParseWord(p, placeWords, text) }

// UnmarshalText reads a scenario's word for a kind of lie.
func (k *Kind) UnmarshalText(text []byte) error { return setting.ParseWord(k, kindWords, text) }

// UnmarshalText reads a scenario's word for a start.
func (s *Start) UnmarshalText(text []byte) error { return setting.ParseWord(s, startWords, text) }

// UnmarshalText reads a scenario's word for a timing.
func (t *Timing) UnmarshalText(text []byte) error { return setting.ParseWord(t, timingWords, text) }

// UnmarshalText reads a scenario's word for a tactic.
func (t *Tactic) UnmarshalText(text []byte) error { return setting.ParseWord(t, tacticWords, text) }
