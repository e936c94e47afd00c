package attack

import (
	"errors"
	"sync"

	"github.com/kestrel-bridge/kestrel/internal/access/seat"
)

// way names one of a dishonest validator's two clients. Illegal moves have their
// own, since a bad body ends its connection's turn, and would hold up the lies.
type way struct {
	signer  int
	illegal bool
}

// seats holds the dishonest validators' clients of the seats' port. None of them
// is sent blocks: the attacker follows those once, on the public port.
type seats struct {
	attacker *Attacker
	doors    []string

	mu      sync.Mutex
	clients map[way]*seat.Client
}

// takeSeats connects every member of a group, so that no first move waits for a handshake.
func (a *Attacker) takeSeats(replicas []string) (_ *seats, err error) {
	s := &seats{attacker: a, doors: a.doors, clients: map[way]*seat.Client{}}
	if len(s.doors) == 0 {
		s.doors, err = seat.DefaultDoors(replicas)
	}
	for _, squad := range a.squads {
		for _, member := range squad.members {
			_, dialErr := s.client(way{signer: member})
			err = errors.Join(err, dialErr)
		}
	}
	if err != nil {
		s.close()
	}
	return s, err
}

func (s *seats) client(w way) (*seat.Client, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.clients[w]; c != nil {
		return c, nil
	}
	a := s.attacker
	c, err := seat.Dial(seat.Config{Secret: a.keys[w.signer].secret, Genesis: a.genesis, Doors: s.doors, SubmitOnly: true})
	if err == nil {
		s.clients[w] = c
	}
	return c, err
}

func (s *seats) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.clients {
		c.Close()
	}
}
