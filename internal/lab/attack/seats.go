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
	backed []chain.Node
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
	for _, squad := range a.squads {
		for _, member := range squad.members {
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
		Secret: s.keys[w.signer].secret, Chain: s.chain, Authority: s.genesis.Authority, Ports: s.ports, Env: s.env, NoSpares: true,
		Oracle: func(_ context.Context, q seatwire.Question) seatwire.Answer { return s.answer(w, q) },
	})
	s.clients[w] = &seatClient{Client: c}
	s.running.Go(func() { c.Run(s.ctx) })
}

// back tells the ledger of every hand that has changed.
func (s *seats) back() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.playing(); c != nil {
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
	var b seatwire.Backing
	if c := s.playing(); c != nil {
		b = c.backing(w, s.leeching)
	}
	if client := s.clients[w]; client != nil && !slices.Equal(b.Nodes, client.backed) {
		client.backed = b.Nodes
		client.Back(b)
	}
}

// answer passes pages and parts, which would only help the honest side.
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
	c := s.playing()
	if c == nil || q.ForPart() || q.Move.Kind == chain.KindPayPage {
		return nil, false
	}
	news, _ := s.clients[w].News()
	move, ok := c.answer(w, q.Move, news.Leader.Height)
	s.backOne(w)
	return move, ok
}
