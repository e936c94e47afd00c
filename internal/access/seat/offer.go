package seat

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// Previewer executes an offer, and returns a vote on it with the pages that it asks for. A zero vote passes.
// It is called for several connections at once. The vote may settle the epoch at once, so it must be true whoever sent the offer.
type Previewer func(context.Context, seatwire.Offer) (chain.Vote, []chain.PayPage)

// reply answers each offer. No question waits for that.
func (p *player) reply(ctx context.Context) error {
	for {
		offer, err := receive(ctx, p.offers)
		if err != nil {
			return err
		}
		for _, reply := range p.repliesTo(ctx, offer) {
			if err := p.conn.Send(reply); err != nil {
				return err
			}
		}
	}
}

func (p *player) repliesTo(ctx context.Context, offer seatwire.Offer) (replies []seatwire.Reply) {
	var vote chain.Vote
	var pages []chain.PayPage
	if p.config.Preview != nil && p.link.secret != nil {
		vote, pages = p.config.Preview(ctx, offer)
	}
	if !vote.Valid() {
		return []seatwire.Reply{nil}
	}
	for _, page := range pages {
		replies = append(replies, chain.AppendMove(nil, page))
	}
	signed := chain.Tally{Vote: vote, Signers: []chain.Signer{{Signature: vote.Sign(p.config.Chain, p.link.secret)}}}
	return append(replies, chain.AppendMove(nil, signed))
}
