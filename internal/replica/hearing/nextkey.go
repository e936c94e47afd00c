package hearing

import "github.com/kestrel-bridge/kestrel/chain"

// NextKeyVotes returns the votes that the seat's validators have also signed with its next playing key.
//
// A rekey drops the seat's votes, and voids those of the old key in its own block. With these the leader can tally the seat again
// in that block, so no withdrawal waits for the rekey. Nothing is promised of them: without them the seat votes a block later.
func (s *Seat) NextKeyVotes() (votes []Entry) {
	for _, l := range s.lines {
		if vote, next := l.backing.Vote, l.backing.NextKeyVote; vote.Valid() && next.Key != (chain.Key{}) && next.Key != s.Playing {
			tally := chain.Tally{Vote: vote.Vote, Signers: []chain.Signer{{Signature: next.Signature}}}
			votes = append(votes, Entry{Seat: s.Owner, Move: tally, Playing: next.Key, Unchecked: true})
		}
	}
	return votes
}
