package links

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// MaxStatement is the length of the longest body of a statement. That is a call, with the largest tree of games that any constants allow.
const MaxStatement = chain.MaxWorkList

// repeatEvery spaces statements that say nothing new. Each replica receives every statement four times, and 4 s of silence are borne.
const repeatEvery = 500 * time.Millisecond

// board holds the newest statement of each place on each topic.
//
// Serials start from the clock, so that those of a replica which has restarted are usually above its old ones. If they are
// not, its peers send it the old statement, and it signs its own again with a higher serial. OSPF does the same.
type board struct {
	held   map[slot]*posted
	serial uint64 // This replica's next statement has a higher one.
}

type slot struct {
	topic place.Topic
	place uint8
}

func slotOf(s place.Statement) slot { return slot{s.Topic, s.Signer.Place} }

// posted is a statement on the board. Only holders and taken ever change.
type posted struct {
	Message
	holders holders
	taken   bool
}

// order sorts statements by topic and place.
func order(p, q *posted) int {
	return cmp.Or(cmp.Compare(p.Topic, q.Topic), cmp.Compare(p.Signer.Place, q.Signer.Place))
}

// inOrder drops the statements of replaced keys, and lists the rest.
func (b *board) inOrder(roster place.Roster) []*posted {
	maps.DeleteFunc(b.held, func(_ slot, p *posted) bool { return roster.Refuses(p.Signer) })
	return slices.SortedFunc(maps.Values(b.held), order)
}

// Publish signs a statement, which replaces this replica's last of its kind, and floods it. It does nothing if it has just published the same.
// The mesh keeps the body, which must not be changed.
func (m *Mesh) Publish(kind Kind, body []byte) {
	if !knownTopic(place.Topic(kind)) || len(body) > MaxStatement {
		m.config.Log.Error("a statement cannot be sent to the other replicas", "kind", kind, "bytes", len(body))
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.board.held[slot{place.Topic(kind), m.config.Credentials.Place}]
	if last == nil || time.Since(last.At) >= repeatEvery || !bytes.Equal(last.Body, body) {
		m.sign(place.Topic(kind), body, time.Now())
	}
}

func knownTopic(t place.Topic) bool { return place.OfSeats <= t && t <= place.OfOffer }

// sign posts a statement of this replica's. The caller holds the lock, so serials are posted in their order.
func (m *Mesh) sign(topic place.Topic, body []byte, at time.Time) {
	m.board.serial++
	m.post(Message{Kind: Kind(topic), At: at, Statement: m.config.Credentials.State(m.config.Chain, topic, m.board.serial, body)})
}

func (m *Mesh) post(message Message) {
	p := &posted{Message: message}
	p.holders.add(message.From, m.opened)
	m.board.held[slotOf(message.Statement)] = p
	if message.Kind == Seats || message.Kind == Head {
		m.headsChanged.Set(struct{}{})
	}
	m.wakeAll()
}

// Heads returns each signer's newest statements of the kinds Seats and Head, and a channel that is closed at the next.
func (m *Mesh) Heads() (newest []Message, changed <-chan struct{}) {
	roster := m.config.Roster()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.board.inOrder(roster) {
		if p.Kind == Seats || p.Kind == Head {
			newest = append(newest, p.Message)
		}
	}
	_, changed = m.headsChanged.Get()
	return newest, changed
}

var errForged = errors.New("the statement is not its signer's")

// hearStatement posts a peer's statement if it is news. A forgery is an error, since no replica passes on what it has not checked.
func (m *Mesh) hearStatement(from uint8, s place.Statement, age time.Duration) error {
	m.mu.Lock()
	news := m.isNews(from, s)
	m.mu.Unlock()
	if !news {
		return nil
	}
	known := slices.Contains(m.config.Roster(), s.Signer)
	if !known && !s.Signer.SignedBy(m.config.Credentials.Authority) || !s.SignedFor(m.config.Chain) {
		return fmt.Errorf("checking a statement of %s: %w", s.Signer, errForged)
	}
	if !known {
		m.config.Learn(s.Signer)
	}
	roster := m.config.Roster()

	m.mu.Lock()
	defer m.mu.Unlock()
	switch own := m.board.held[slotOf(s)]; {
	case roster.Refuses(s.Signer) || !m.isNews(from, s):
	case s.Signer != m.config.Credentials.Certificate:
		m.post(Message{Kind: Kind(s.Topic), From: from, At: time.Now().Add(-age), Statement: s})
	default: // It is from before this replica restarted.
		m.board.serial = max(m.board.serial, s.Serial)
		if own != nil {
			m.sign(own.Topic, own.Body, own.At)
		}
	}
	return nil
}

// isNews reports whether a statement would replace the one on the board. If it is that very one, it notes that the peer holds it.
func (m *Mesh) isNews(from uint8, s place.Statement) bool {
	held := m.board.held[slotOf(s)]
	switch {
	case held == nil:
		return true
	case held.Signer != s.Signer:
		return place.Roster{s.Signer}.Refuses(held.Signer)
	case held.Signature == s.Signature:
		held.holders.add(from, m.opened)
		return false
	}
	// Two statements have one serial only across a restart, and then the signer must hear of the other.
	return cmp.Or(cmp.Compare(s.Serial, held.Serial), slices.Compare(s.Signature[:], held.Signature[:])) > 0
}

// holders notes the peers that have sent a message here, and so need no copy. That holds only for the
// connections that were open then, since on a later one the peer may have restarted.
type holders map[uint8]uint64

// add takes the count of the connections so far. The place 0 is nobody's.
func (h *holders) add(peer uint8, opened uint64) {
	if peer == 0 {
		return
	}
	if *h == nil {
		*h = holders{}
	}
	(*h)[peer] = opened
}

func (h holders) has(c *connection) bool { return h[c.peer.place] >= c.number }
