package flood

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
)

// Port is one of a replica's two ports.
type Port string

// The ports.
const (
	Public Port = "public"
	Seats  Port = "seats"
)

// UnmarshalText reads a port's name.
func (p *Port) UnmarshalText(text []byte) error {
	var i uint8
	ports := []string{string(Public), string(Seats)}
	err := setting.ParseWord(&i, ports, text)
	*p = Port(ports[i])
	return err
}

// Outcome is what one kind of flood did to one port of all the replicas.
type Outcome struct {
	How  Kind `json:"how"`
	Port Port `json:"port"`

	// Hosts and Seats count those that made a connection.
	Hosts       int   `json:"hosts"`
	Seats       int   `json:"seats"`
	Connections int64 `json:"connections"`
	Sent        int64 `json:"sent_bytes"`
	Received    int64 `json:"received_bytes"`
	// Calls were begun, and of those Answered had an answer, if only a refusal of what they carried.
	Calls    int64 `json:"calls"`
	Answered int64 `json:"answered"`
	// Relayed counts the envelopes of valid moves whose answer shows that they reached the leader.
	Relayed int64 `json:"relayed"`
	// Backings were sent, for which the replicas asked so many Questions. The seats gave so many Replies, true or not.
	Backings  int64 `json:"backings"`
	Questions int64 `json:"questions"`
	Replies   int64 `json:"replies"`
}

// Describe says what was done, for people.
func (o Outcome) Describe() string {
	text := fmt.Sprintf("%s at the %s port: %d connections from %d hosts and %d seats; %.1f MB sent, %.1f received",
		o.How, o.Port, o.Connections, o.Hosts, o.Seats, float64(o.Sent)/1e6, float64(o.Received)/1e6)
	if o.Calls > 0 {
		text += fmt.Sprintf("; %d calls, %d answered", o.Calls, o.Answered)
	}
	if o.Relayed > 0 {
		text += fmt.Sprintf(", %d by the leader", o.Relayed)
	}
	if o.Backings+o.Questions > 0 {
		text += fmt.Sprintf("; %d backings, %d questions, %d replies", o.Backings, o.Questions, o.Replies)
	}
	return text
}

// Sort orders outcomes by kind, and then by port.
func Sort(outcomes []Outcome) {
	slices.SortFunc(outcomes, func(a, b Outcome) int { return cmp.Or(cmp.Compare(a.How, b.How), cmp.Compare(a.Port, b.Port)) })
}

// counts is an Outcome in the making.
type counts struct {
	connections, sent, received, calls, answered atomic.Int64
	relayed, backings, questions, replies        atomic.Int64

	mu    sync.Mutex
	hosts map[string]bool
	seats map[*seat]bool
}

func (c *counts) connected(from net.Addr, s *seat) {
	c.connections.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hosts[string(from.(*net.TCPAddr).IP.To16())] = true
	if s != nil {
		c.seats[s] = true
	}
}

// tally has the counts of each kind and port. Only Run's goroutine uses the map.
type tally map[Outcome]*counts

func (t *tally) of(kind Kind, port Port) *counts {
	key := Outcome{How: kind, Port: port}
	if *t == nil {
		*t = tally{}
	}
	if (*t)[key] == nil {
		(*t)[key] = &counts{hosts: map[string]bool{}, seats: map[*seat]bool{}}
	}
	return (*t)[key]
}

func (t *tally) outcomes() (outcomes []Outcome) {
	for o, c := range *t {
		c.mu.Lock()
		o.Hosts, o.Seats = len(c.hosts), len(c.seats)
		c.mu.Unlock()
		o.Connections, o.Sent, o.Received = c.connections.Load(), c.sent.Load(), c.received.Load()
		o.Calls, o.Answered, o.Relayed = c.calls.Load(), c.answered.Load(), c.relayed.Load()
		o.Backings, o.Questions, o.Replies = c.backings.Load(), c.questions.Load(), c.replies.Load()
		outcomes = append(outcomes, o)
	}
	Sort(outcomes)
	return outcomes
}

type countedConn struct {
	net.Conn
	counts *counts
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counts.received.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.counts.sent.Add(int64(n))
	return n, err
}
