package seat

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Executed is a closed epoch, and the history that the seat has worked out for it.
type Executed struct {
	Epoch uint64
	Terms chain.Enactment // It is zero for those of the genesis.
	Start chain.StateRoot
	Inbox chain.Hash
	Span  chain.Span
	Setup uint64 // See worklist.SetupOf.
	// Endorse lets the playing key sign the epoch. That can confirm it at once, so an honest seat sets it only for what it has executed itself.
	Endorse bool
}

// BackEpochs replaces what the seat backs by some consecutive epochs, oldest first. They must include the oldest pending one,
// and may include confirmed ones. The client signs each that it may endorse, once the heads show that to be the oldest pending.
func (c *Client) BackEpochs(epochs []Executed) { c.BackAndVote(epochs, chain.Vote{}) }

// BackAndVote is BackEpochs with a vote, or with none if that is zero. A vote can settle its epochs at once, so an honest seat
// names an epoch's inputs only if it has executed them itself.
func (c *Client) BackAndVote(epochs []Executed, vote chain.Vote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !vote.Valid() {
		c.vote = seatwire.SignedVote{}
	} else if last := c.vote; vote.First != last.First || vote.Start != last.Start || !slices.Equal(vote.Epochs, last.Epochs) {
		c.vote = seatwire.SignedVote{Vote: vote, Signature: vote.Sign(c.config.Chain, c.config.Secret)}
	}
	c.executed = slices.Clone(epochs)
	news, _ := c.news.Get()
	c.backExecuted(news.Newest.Settlement.Confirmed)
}

// Back replaces what the seat backs. The replicas hear of it within a head's time at most.
func (c *Client) Back(b seatwire.Backing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.executed = nil
	c.backing.Set(b)
}

// followConfirmations is called after each head, with the lock held.
func (c *Client) followConfirmations(confirmed uint64) {
	if len(c.executed) > 0 && confirmed != c.backedFrom {
		c.backExecuted(confirmed)
	}
}

// backExecuted backs the executed epochs that follow a confirmed one. It is called with the lock held.
func (c *Client) backExecuted(confirmed uint64) {
	c.backedFrom = confirmed
	b := seatwire.Backing{Vote: c.vote}
	for _, e := range c.executed {
		if e.Epoch <= confirmed || len(b.Epochs) == seatwire.MaxNodes {
			continue
		}
		b.Epochs = append(b.Epochs, worklist.Executed{Epoch: e.Epoch, Start: e.Start, Inbox: e.Inbox, Span: e.Span, Setup: e.Setup})
		if id := c.config.Chain; e.Endorse && e.Epoch == confirmed+1 {
			c.endorsed = chain.Endorsement{Chain: id, Epoch: e.Epoch, Terms: e.Terms.Name(id), Start: e.Start, Inbox: e.Inbox, Span: e.Span}
			b.Endorsement = seatwire.Endorsement{Epoch: e.Epoch, Signature: c.endorsed.Sign(c.config.Secret)}
		}
	}
	last, _ := c.backing.Get()
	if len(last.Nodes) > 0 || last.Endorsement != b.Endorsement || last.Vote.Signature != b.Vote.Signature || !slices.Equal(last.Epochs, b.Epochs) {
		c.backing.Set(b)
	}
}
