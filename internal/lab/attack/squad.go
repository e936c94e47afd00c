package attack

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Outcome is what one group has done so far.
type Outcome struct {
	Epoch   uint64 `json:"epoch"`
	Members int    `json:"members"`
	Claims  int    `json:"claims"` // false claims that the ledger took
	Lies    int    `json:"lies"`   // distinct steps at which those first go wrong
	Moves   int    `json:"moves"`  // claims, splits and proofs that it took
	Won     bool   `json:"won"`    // one of the false claims was confirmed
	Stolen  uint64 `json:"stolen"` // and paid the thief this much

	Signers int `json:"signers,omitempty"` // the members who signed a lie

	// WrongAnswers counts the illegal moves that it gave when it was asked. They get no reason.
	WrongAnswers int `json:"wrong_answers,omitempty"`

	Refused map[chain.Reason]int `json:"refused,omitempty"` // at the public port
	Notes   []string             `json:"notes,omitempty"`   // where it fell short of its plan
}

// squad is a group in the field.
type squad struct {
	roster
	outcome  Outcome
	unposted map[int]int     // how many false claims each member has yet to post
	steps    map[uint64]bool // at which its posted claims go wrong

	started, claiming      bool
	startHeight, startTick uint64
	probed, sentLate       bool
	doubled                map[int]bool // members who have tried to double their bond
	signers                map[int]bool // members who have endorsed its lie
	illegal                int          // illegal moves so far
}

func newSquad(r roster) *squad {
	unposted := map[int]int{}
	for _, member := range r.claimants {
		unposted[member]++
	}
	return &squad{
		roster: r, unposted: unposted, steps: map[uint64]bool{}, doubled: map[int]bool{}, signers: map[int]bool{},
		outcome: Outcome{Epoch: r.Epoch, Members: r.Members, Refused: map[chain.Reason]int{}, Notes: r.notes},
	}
}

func (s *squad) note(format string, args ...any) {
	if note := fmt.Sprintf(format, args...); !slices.Contains(s.outcome.Notes, note) {
		s.outcome.Notes = append(s.outcome.Notes, note)
	}
}

// hasLied reports whether the ledger has taken one of the squad's claims or, if it makes none, whether a member has voted for its lie.
func (s *squad) hasLied() bool {
	return s.outcome.Claims > 0 || s.uses(VoteOnly) && s.outcome.Signers > 0
}

func (s *squad) report() Outcome {
	o := s.outcome
	o.Refused, o.Notes = maps.Clone(o.Refused), slices.Clone(o.Notes)
	return o
}

// lie is one false claim.
type lie struct {
	*forgery
	squad *squad
	index int         // among its squad's claims
	claim chain.Claim // It is made with the forgery, since thousands may be wanted in one block.

	posted     bool
	postedTick uint64
}

func (l *lie) member() int { return l.squad.claimants[l.index] }

// playsLies reports whether the lie answers nodes that only other lies rival.
func (l *lie) playsLies() bool { return l.nest != nil || l.squad.uses(SelfPlay) }

// signer is who answers for the lie's nodes.
func (l *lie) signer() signer {
	if l.squad.copies() {
		return signer{l.squad, inTurn(l.squad.players(), l.index)}
	}
	return signer{l.squad, l.member()}
}
