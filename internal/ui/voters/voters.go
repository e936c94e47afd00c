// Package voters puts into words how each seat's votes stand, for kestrel status and the explorer.
package voters

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Standing sums up a seat in a word or two.
type Standing string

// The standings.
const (
	Late      Standing = "late"      // Withdrawals wait for it, beyond its grace.
	Slow      Standing = "slow"      // Withdrawals wait for it, within its grace.
	NoVeto    Standing = "no veto"   // It is new, or a game has passed it over, so nobody waits for it.
	Unheard   Standing = "unheard"   // It owes no vote, but no validator of its is connected.
	Refilling Standing = "refilling" // It votes on time, but its bucket does not cover its budgets.
	OnTime    Standing = "on time"
)

// worstFirst puts first those that cost users time.
var worstFirst = []Standing{Late, Slow, Unheard, NoVeto, Refilling, OnTime}

// usualTicks is how long an honest vote may take.
const usualTicks = 2

// Voter is one seat.
type Voter struct {
	Owner      string   `json:"owner"`
	Standing   Standing `json:"standing"`
	Why        string   `json:"why"`
	Tokens     uint64   `json:"tokens"`
	FullTokens uint64   `json:"full_tokens"`
}

// List describes the seats, worst first. It is empty unless the chain has votes.
func List(seats []*api.Seat) (list []Voter) {
	for _, s := range seats {
		if s.FullTokens > 0 {
			list = append(list, describe(s))
		}
	}
	slices.SortStableFunc(list, func(a, b Voter) int {
		return cmp.Or(slices.Index(worstFirst, a.Standing)-slices.Index(worstFirst, b.Standing), cmp.Compare(a.Tokens, b.Tokens))
	})
	return list
}

func describe(s *api.Seat) Voter {
	v := Voter{Owner: s.Key, Standing: OnTime, Tokens: s.Tokens, FullTokens: s.FullTokens}
	switch awaited := s.Awaited || s.Tokens > 0; { // A replica of an earlier release does not say, and goes by the tokens.
	case !awaited && s.Joining:
		v.Standing, v.Why = NoVeto, "It is new, and nobody waits for it until it has voted. "
	case !awaited:
		v.Standing, v.Why = NoVeto, "Nobody waits for it. "
	case s.SilentTicks > 0:
		v.Standing, v.Why = Late, fmt.Sprintf("Withdrawals wait for it. Its vote has been overdue for %s. ", phrase.Count(s.SilentTicks, "tick"))
		if s.OwedBlocks > 0 { // A slow seat can stay late for ever, so that count does not say how slow it is.
			v.Why = fmt.Sprintf("Withdrawals wait for it. It has owed a vote for %s. ", phrase.Count(s.OwedBlocks, "block"))
		}
	case s.OwedTicks > usualTicks:
		v.Standing, v.Why = Slow, fmt.Sprintf("Withdrawals wait for it. It has owed a vote for %s. ", phrase.Count(s.OwedTicks, "tick"))
	case s.Validators != nil && s.GetValidators() == 0:
		v.Standing, v.Why = Unheard, "No validator of its is connected to the replica that answered. "
	case s.Tokens < s.SafeTokens:
		v.Standing, v.Why = Refilling, fmt.Sprintf("It needs %s to cover its budgets. ", phrase.Count(s.SafeTokens, "token"))
	}
	if s.VotedEpoch == 0 {
		v.Why += "No vote of its counts yet."
	} else {
		v.Why += fmt.Sprintf("It has voted up to epoch %d.", s.VotedEpoch)
	}
	if s.AbsentTicks > 0 {
		v.Why += fmt.Sprintf(" Its bucket has been empty for %s, which count towards its lapse.", phrase.Count(s.AbsentTicks, "tick"))
	}
	if s.Resigned {
		v.Why += " It is leaving."
	}
	return v
}

// Troubled is the start of a List, up to the first seat that is on time.
func Troubled(list []Voter) []Voter {
	if i := slices.IndexFunc(list, func(v Voter) bool { return v.Standing == OnTime }); i >= 0 {
		return list[:i]
	}
	return list
}

// String is one line for a terminal.
func (v Voter) String() string {
	return fmt.Sprintf("%s  %-9s  %d of %d tokens. %s", v.Owner, v.Standing, v.Tokens, v.FullTokens, v.Why)
}
