// Package sparring gives a validator something to fight within one process: the
// ledger's real rules and pool, five replicas' ports with no consensus behind them,
// and liars. Seats are asked and blocks are made only when the caller says so, which
// lets a test ask what is in the very next one, and a benchmark time the validator alone.
package sparring

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Ledger is safe for concurrent use, but only one goroutine may call Ask and Commit.
type Ledger struct {
	ports
	manifest   []byte
	start      chain.StateRoot
	era        uint64                // It counts the restores that led to this ledger.
	oldest     atomic.Uint64         // The epochs before this one are pruned.
	forgetful  atomic.Int64          // This replica says that it has pruned every closed epoch.
	withheld   atomic.Uint64         // No message of this epoch is served.
	unrecorded atomic.Bool           // No state is recorded.
	changed    wait.Latest[struct{}] // It is set whenever a head would say something new.

	mu    sync.Mutex
	rules *ledger.Ledger
	pool  *instant.Pool[chain.Name] // The ticket of a move that was not an answer is zero.
	salt  uint64
	// pooled names the answers that wait for a block with room, so that they are not asked for again.
	pooled map[chain.Name]bool
	// parts holds what has been supplied of the recorded state and the confirmed one, and of no others.
	parts map[parts.ID][]byte
	// past holds what a replica would read from its disk: each epoch's messages, and the parts of the first state.
	past         map[uint64]*partstore.Inboxes
	first        map[parts.ID][]byte
	epochHeaders []parts.EpochHeader // That of epoch 1 comes first.
	echoes       map[chain.Key]ed25519.PrivateKey
	lines        []*line         // These are the playing connections.
	signed       place.Statement // This is the last head.
}

// New returns a ledger before its first block.
func New(g *genesis.Genesis) (*Ledger, error) {
	rules, err := ledger.New(g, judge.Check)
	if err != nil {
		return nil, err
	}
	l := &Ledger{
		manifest: g.Manifest(), rules: rules, pool: instant.New[chain.Name](),
		pooled: map[chain.Name]bool{}, parts: map[parts.ID][]byte{},
		start: g.Start, past: map[uint64]*partstore.Inboxes{},
	}
	l.pool.EndWith(func(d *ledger.Draft) { l.agree(d); l.settle(d) })
	return l, l.open(g)
}

// Restored returns the ledger that the same five replicas would keep after a restore from a backup of the genesis.
func (l *Ledger) Restored(g *genesis.Genesis) (*Ledger, error) {
	restored, err := New(g)
	if err != nil {
		return nil, err
	}
	restored.era = l.era + 1
	restored.authority, restored.signer, restored.roster = l.authority, l.signer, nil
	for _, own := range l.credentials {
		restored.install(own)
	}
	return restored, nil
}

// Offer puts a move in the pool as if the sender had signed it.
func (l *Ledger) Offer(sender chain.Key, move chain.Move) chain.Reason {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offer(sender, move, chain.Name{})
}

func (l *Ledger) offer(sender chain.Key, move chain.Move, ticket chain.Name) chain.Reason {
	l.salt++
	expiry := l.rules.Height() + 2
	if move.Kind().Game() {
		expiry = l.rules.Height() + l.rules.Constants().MoveLifetime
	}
	return l.pool.Add(l.rules, chain.Entry{Sender: sender, Expiry: expiry, Salt: l.salt, Move: move}, ticket)
}

// Supply gives the replicas a whole state, as some other seat would.
func (l *Ledger) Supply(s *machine.State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := s.Index()
	l.parts[parts.IndexOf(s.Root())] = index.Encode()
	for _, e := range index.Entries {
		l.parts[e.ID()] = s.Part(e.Place)
	}
	if s.Root() == l.start {
		l.first = maps.Clone(l.parts)
	}
}

// SupplyText has the replicas serve some bytes by their hash until the next block, as they do terms.
func (l *Ledger) SupplyText(text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.parts[parts.TermsOf(sha256.Sum256(text))] = text
}

// Commit makes the next block. It fails if a seat has given a wrong answer.
func (l *Ledger) Commit() (*chain.Block, error) {
	defer l.changed.Set(struct{}{})
	l.mu.Lock()
	defer l.mu.Unlock()
	if target := l.rules.TargetEpoch(); !l.unrecorded.Load() && len(l.lacking(l.partsOf(l.closedEpoch(target).End))) == 0 {
		l.pool.Record(target)
	}
	b, answers := l.pool.Build(l.rules, 0)
	if err := l.rules.Apply(b); err != nil {
		return nil, err
	}
	l.extendEpochHeaders()
	l.reseat()
	if l.past[b.Outcome.Epoch] == nil {
		l.past[b.Outcome.Epoch] = new(partstore.Inboxes)
	}
	l.past[b.Outcome.Epoch].Extend(b.Outcome.Epoch, b.Outcome.FirstMessage, b.Outcome.Messages)
	kept := map[parts.ID]bool{}
	for _, id := range l.wanted() {
		kept[id] = true
	}
	maps.DeleteFunc(l.parts, func(id parts.ID, _ []byte) bool { return !kept[id] })
	for _, a := range answers {
		if l.pooled[a.Ticket] && wrong(a.Receipt.Reason) {
			return nil, fmt.Errorf("the answer for %+v is refused: %w", a.Ticket, a.Receipt.Reason)
		}
		delete(l.pooled, a.Ticket)
	}
	return b, nil
}

// wrong tells the reasons for which a replica would reset a connection from those for an answer that is only late.
func wrong(r chain.Reason) bool {
	return r == chain.Malformed || r == chain.Oversized || r == chain.BadProof
}

// wanted lists the parts of the states that are kept, newest first.
func (l *Ledger) wanted() (ids []parts.ID) {
	for _, kept := range l.rules.KeptStates() {
		ids = append(l.partsOf(kept.End), ids...)
	}
	if l.rules.OldestKept() == 0 {
		ids = append(ids, l.partsOf(l.start)...)
	}
	return ids
}

// partsOf lists only the index until that has been supplied.
func (l *Ledger) partsOf(root chain.StateRoot) []parts.ID {
	ids := []parts.ID{parts.IndexOf(root)}
	if index, err := parts.DecodeIndex(root, l.parts[ids[0]]); err == nil {
		ids = append(ids, index.IDs()...)
	}
	return ids
}

func (l *Ledger) lacking(ids []parts.ID) []parts.ID {
	return slices.DeleteFunc(ids, func(id parts.ID) bool { return l.parts[id] != nil })
}

// readPart returns a part, packed, or nothing.
func (l *Ledger) readPart(id parts.ID) []byte {
	if id.Kind == parts.OfEpochHeader {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.readEpochHeaders(id)
	}
	l.mu.Lock()
	data, inbox, byWeight := l.parts[id], l.past[id.Epoch], l.rules.Played().Rolling()
	if data == nil && l.oldest.Load() <= 1 {
		data = l.first[id]
	}
	if data == nil && id.Kind == parts.OfManifest {
		data, _ = l.rules.Preimage(id.Hash)
	}
	l.mu.Unlock()
	if id.Kind == parts.OfInbox {
		if inbox == nil || id.Epoch == l.withheld.Load() || id.Epoch < l.oldest.Load() {
			return nil
		}
		packed, _ := inbox.Get(id, byWeight)
		return packed
	}
	switch {
	case id == parts.ManifestOf(l.chain):
		return l.manifest
	case data == nil:
		return nil
	}
	return partclient.Pack(id, data)
}

// WithholdInbox has the replicas lack one epoch's messages, or with 0 none.
func (l *Ledger) WithholdInbox(epoch uint64) { l.withheld.Store(epoch) }

// Prune has the replicas let go of the epochs before one.
func (l *Ledger) Prune(oldestKept uint64) { l.oldest.Store(oldestKept) }

// PruneAt has one replica say that it keeps no closed epoch, as with a shorter retention than the others have.
func (l *Ledger) PruneAt(replica int) { l.forgetful.Store(int64(replica)) }

// Drain empties the pool.
func (l *Ledger) Drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.Drain()
	clear(l.pooled)
}

// Look lets a function read the rules' state.
func (l *Ledger) Look(read func(*ledger.Ledger)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	read(l.rules)
}

// Standing says where the epochs stand.
func (l *Ledger) Standing() (s chain.Standing) {
	l.Look(func(rules *ledger.Ledger) { s = rules.Standing() })
	return s
}
