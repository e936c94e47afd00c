package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// On a chain with votes, the seats sign the ends of the closed epochs, and the leader puts those votes in the ledger.
// So the rules see for themselves who owes a vote (waiting.go), and when an epoch may be settled (settle.go).
// docs/votes.md has the exact rules.
//
// A vote runs from a confirmed state through consecutive epochs. So no seat can skip an epoch,
// and one number says how far it has voted.

// Voter is what the ledger keeps of a seat's votes. It is zero unless the played terms have votes.
type Voter struct {
	Voted uint64 // the newest confirmed epoch whose true end it has voted for, or 0
	Spent uint64 // of its chain.WaitBucket
	// Joining says that the seat was staked with fresh money, and has yet to catch up. Its bucket is empty until then, and is then filled.
	Joining bool

	ends ends // It has voted for these ends of the oldest pending epochs.
	// excused is the newest epoch that had closed when the seat last lost votes, or caught up after joining.
	// If it has no true vote on a later epoch, it has had none since that closed.
	excused uint64
}

// setEnds replaces the seat's votes on the pending epochs, of which the newest is closed.
func (v *Voter) setEnds(next ends, closed uint64) {
	if !strings.HasPrefix(string(next), string(v.ends)) {
		v.excused = closed
	}
	v.ends = next
}

// ends is a list of state roots. It is a string, so that seats can be copied and compared.
type ends string

const endSize = len(chain.StateRoot{})

func (e ends) len() int                 { return len(e) / endSize }
func (e ends) at(i int) chain.StateRoot { return chain.StateRoot([]byte(e[i*endSize:][:endSize])) }

func (e ends) with(end chain.StateRoot) ends { return e + ends(end[:]) }

// NextEnd is the end that the seat has voted for in the oldest pending epoch, if it has voted in that.
func (v Voter) NextEnd() (_ chain.StateRoot, voted bool) {
	if v.ends == "" {
		return chain.StateRoot{}, false
	}
	return v.ends.at(0), true
}

// InputsOf names the terms and the inbox of a closed epoch that is not pruned, as a vote does.
func (l *Ledger) InputsOf(epoch uint64) chain.Hash {
	return chain.InputsDigest(l.EnactmentOf(epoch).Name(l.id), l.epoch(epoch).Inbox)
}

// Contested reports whether any game has more than one claim.
func (l *Ledger) Contested() bool { return l.RivalClaims() > 0 }

// standings is what decides how far a seat has voted.
type standings struct {
	confirmed uint64
	claimed   ends // These are the ends of the claims on the oldest pending epochs. There are none while a game is contested.
}

// A liar can claim before the honest seat has had its turn. So a claim tells against a vote only once there has been time to contest it.
func (l *Ledger) standings() standings { return l.standingsAfter(l.Played().WaitBucket().ShortGrace) }

// standingsAfter goes by the claims that have stood for so many ticks.
func (l *Ledger) standingsAfter(stood uint64) standings {
	s := standings{confirmed: l.ConfirmedEpoch()}
	if l.Contested() {
		return s
	}
	for g := l.gameByID[l.rootID()]; g != nil && len(g.claims) > 0 && g.Ticks() >= stood; g = l.gameByID[g.next(0)] {
		s.claimed = s.claimed.with(g.claims[0].end)
	}
	return s
}

// reach is the newest epoch on which a seat has a vote that counts.
//
// A vote against a claim that nobody contests does not count. Otherwise a seat could sign rubbish at once, and block for nothing.
func (s standings) reach(v Voter) uint64 {
	n := 0
	for n < v.ends.len() && (n >= s.claimed.len() || v.ends.at(n) == s.claimed.at(n)) {
		n++
	}
	if n == 0 {
		return v.Voted
	}
	return s.confirmed + uint64(n)
}

// Reaches returns a function that gives the newest epoch on which a seat has a vote that counts. It holds until the ledger changes.
func (l *Ledger) Reaches() func(Voter) uint64 { return l.standings().reach }

// readVote holds a vote to the ledger's own epochs, and returns what a seat with no other vote would have after it.
func readVote(v view, vote chain.Vote) (given Voter, _ chain.Reason) {
	confirmed := v.ConfirmedEpoch()
	switch first, kept := v.Epoch(vote.First); {
	case !vote.Valid():
		return given, chain.Malformed
	case vote.First > confirmed+1, vote.Last() >= v.OpenEpoch():
		return given, chain.Early
	case !kept:
		return given, chain.Late
	case vote.Start != first.Start:
		return given, chain.BadProof
	}
	for i, voted := range vote.Epochs {
		switch e, _ := v.Epoch(vote.First + uint64(i)); {
		case e.Number <= confirmed && voted == chain.VotedEpoch{End: e.End}: // It has no inputs, so it only repeats the ledger's end.
			given.Voted = e.Number
		case voted.Inputs != v.InputsOf(e.Number), e.Number <= confirmed && voted.End != e.End:
			return Voter{}, chain.BadProof
		case e.Number <= confirmed:
			given.Voted = e.Number
		default:
			given.ends = given.ends.with(voted.End)
		}
	}
	return given, chain.OK
}

// Wants returns a test of whether a tally of a vote, as the draft's next entry, could have a seat's signature.
func (d *Draft) Wants(vote chain.Vote) func(Seat) bool {
	given, reason := readVote(d.l, vote)
	s := d.l.standings()
	return func(seat Seat) bool { return reason == chain.OK && wants(s, d.used, seat, given) }
}

// wants takes one vote from a seat in a block, which bounds the block, and only one that takes the seat further.
func wants(s standings, used usage, seat Seat, given Voter) bool {
	return !slices.Contains(used.voters, seat.Account) && s.reach(given) > s.reach(seat.Voter)
}

func checkTally(v view, used usage, m chain.Tally) (effect, chain.Reason) {
	if len(m.Signers) == 0 || used.settled {
		return nil, chain.Malformed
	}
	given, reason := readVote(v, m.Vote)
	if reason != chain.OK {
		return nil, reason
	}
	s, playing := v.standings(), make([]chain.Key, len(m.Signers))
	for i, signer := range m.Signers {
		seat, seated := v.seatAt(signer.Seat)
		switch playing[i] = seat.Playing; {
		case !seated, i > 0 && signer.Seat <= m.Signers[i-1].Seat:
			return nil, chain.Malformed
		case !wants(s, used, seat, given):
			return nil, chain.Duplicate
		}
	}
	if !m.SignedBy(v.ID(), playing) {
		return nil, chain.BadSignature
	}
	return func(d *Draft) {
		for _, signer := range m.Signers {
			seat := d.l.seats[signer.Seat]
			seat.Voted = max(seat.Voted, given.Voted)
			seat.setEnds(given.ends, d.l.OpenEpoch()-1)
			d.putSeat(seat)
			d.used.voters = append(d.used.voters, signer.Seat)
		}
	}, chain.OK
}

// advanceVotes follows an epoch's confirmation. A seat that voted for another end loses its later votes too, since they start from that.
func (d *Draft) advanceVotes(e *Epoch) {
	for _, seat := range d.l.seats {
		switch end, voted := seat.NextEnd(); {
		case !voted:
			continue
		case end == e.End:
			seat.Voted, seat.ends = e.Number, seat.ends[endSize:]
		default:
			seat.ends = ""
		}
		d.putSeat(seat)
	}
}
