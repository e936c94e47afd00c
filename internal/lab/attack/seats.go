package attack

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// seats holds the dishonest validators' clients of the seats' port. The attacker's lock guards it.
type seats struct {
	*Attacker
	ctx     context.Context // The clients run until it ends.
	running sync.WaitGroup
	ports   []string
	clients map[way]*seatClient
}

type seatClient struct {
	*seat.Client
	backed seatwire.Backing
	hangUp func()
}

// takeSeats connects every member of a group, so that no first move waits for a handshake.
func (a *Attacker) takeSeats(ctx context.Context, replicas []string) (_ *seats, err error) {
	s := &seats{Attacker: a, ctx: ctx, ports: a.seatPorts, clients: map[way]*seatClient{}}
	if len(s.ports) == 0 {
		s.ports, err = seat.DefaultPorts(replicas)
		if err != nil {
			return nil, err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// The seats need this state for their first offer. With lies to tell they pass that one, since no group has been given its epoch yet.
	if len(a.squads) == 0 {
		a.offered.end = a.executor.state
	}
	for _, squad := range a.squads {
		for _, member := range squad.members {
			s.connect(way{signer: member})
		}
	}
	if a.constants.Continuous() {
		for member := range a.plan.Dishonest {
			s.connect(way{signer: member})
		}
	}
	return s, nil
}

func (s *seats) connect(w way) {
	if s.clients[w] != nil || s.ctx.Err() != nil {
		return
	}
	c := seat.New(seat.Config{
		Secret: s.keys[w.signer].secret, Chain: s.chain, Authority: s.genesis.Authority, Ports: s.ports, Env: s.env,
		Oracle:  func(_ context.Context, q seatwire.Question) seatwire.Answer { return s.answer(w, q) },
		Preview: func(ctx context.Context, o seatwire.Offer) (chain.Vote, []chain.PayPage) { return s.preview(ctx, w, o) },
	})
	ctx, hangUp := context.WithCancel(s.ctx)
	s.clients[w] = &seatClient{Client: c, hangUp: hangUp}
	s.running.Go(func() { c.Run(ctx) })
}

// back tells the ledger of every hand that has changed.
func (s *seats) back() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, seat := range s.standIns {
		w := way{signer: firstStandIn + i}
		if seat.connected(s.clock.Elapsed()) {
			s.connect(w)
		} else if s.clients[w] != nil {
			s.clients[w].hangUp()
			delete(s.clients, w)
		}
	}
	for _, c := range s.playing() {
		for w := range c.hands {
			if len(c.hands[w].cards) > 0 {
				s.connect(w)
			}
		}
	}
	for w := range s.clients {
		s.backOne(w)
	}
}

// backOne sends nothing new if nothing has changed, since a seat may send only a few backings.
func (s *seats) backOne(w way) {
	client, b := s.clients[w], s.backing(w)
	if client == nil {
		return
	}
	// With nothing new to vote on, the last vote stands. It still counts once its epochs are confirmed.
	b.Vote = client.backed.Vote
	if vote := s.vote(w); vote.Valid() && (vote.First != b.Vote.First || !slices.Equal(vote.Epochs, b.Vote.Epochs)) {
		b.Vote = seatwire.SignedVote{Vote: vote, Signature: vote.Sign(s.chain, s.keys[w.signer].secret)}
	}
	if slices.Equal(b.Nodes, client.backed.Nodes) && slices.Equal(b.Epochs, client.backed.Epochs) && b.Vote.Signature == client.backed.Vote.Signature {
		return
	}
	for _, e := range b.Epochs {
		terms := s.pendingAt(e.Epoch).campaign.truth.terms.Enactment.Name(s.chain)
		statement := chain.Endorsement{Chain: s.chain, Epoch: e.Epoch, Terms: terms, Start: e.Start, Inbox: e.Inbox, Span: e.Span}
		b.Endorsement = seatwire.Endorsement{Epoch: e.Epoch, Signature: statement.Sign(s.keys[w.signer].secret)}
	}
	client.backed = b
	client.Back(b)
}

// answer passes parts, and a liar passes pages, since those would only help the honest side.
func (s *seats) answer(w way, q seatwire.Question) seatwire.Answer {
	workOut, ok := s.play(w, q)
	if !ok {
		return nil
	}
	move := workOut()
	s.record.Answer(chain.KeyOf(s.keys[w.signer].secret), move)
	return chain.AppendMove(nil, move)
}

func (s *seats) play(w way, q seatwire.Question) (func() chain.Move, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.signer >= firstStandIn && !q.ForPart() {
		return s.earlyPage(q.Move)
	}
	if q.ForPart() || q.Move.Kind == chain.KindPayPage {
		return nil, false
	}
	news, _ := s.clients[w].News()
	move, ok := s.answerInAnyGame(w, q.Move, news.Leader.Height)
	s.backOne(w)
	return move, ok
}
