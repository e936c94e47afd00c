// Package flood attacks the replicas' ports instead of the game. Its aim is a
// block that ticks without the honest move, and failing that a slow ledger, a
// replica out of memory, or users who are shut out.
//
// The dishonest seats and the hosts are dealt out among the kinds of flood. Each
// kind is a list of tactics (tactics.go, hosts.go), and each tactic is a function that uses
// one connection for as long as it lasts and is then called again. Seats play with
// every replica (seats.go) and download from each (fetch.go). Hosts make calls (calls.go)
// and abuse the protocols beneath them. What is due comes from a mirror of the game (view.go).
// Everything that passes is counted, so that a flood that does nothing is seen.
package flood

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/setting"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Kind is a way to flood.
type Kind uint8

// The kinds.
const (
	Garbage    Kind = iota // worthless moves, as many as the replicas will read
	Copies                 // every due move of the true history
	Withhold               // questions that are never answered
	Slow                   // dribbling senders and readers
	Handshakes             // finished, unfinished and never begun
	Downloads              // of the state and old blocks
	Uploads                // false and stalled parts of a state
	Stakes                 // users' moves that only the leader can refuse
	Burn                   // what costs far more to read than to send
	Hoard                  // memory and places, held for as long as possible
	Silent                 // connections that say nothing
	Queries                // the dearest ones
	Leech                  // copies of the largest moves, as many as the seats can have themselves asked for
	Burst                  // every host at once, before any has been charged for anything
	Batches                // the fullest and dearest calls of SubmitBatch
)

var kindWords = []string{"garbage", "copies", "withhold", "slow", "handshakes", "downloads", "uploads", "stakes", "burn", "hoard", "silent", "queries", "leech", "burst", "batches"}

func (k Kind) String() string { return kindWords[k] }

// MarshalText writes a kind's name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a kind's name.
func (k *Kind) UnmarshalText(text []byte) error { return setting.ParseWord(k, kindWords, text) }

// NeedsTruth reports whether the kind makes the moves of the true history.
func (k Kind) NeedsTruth() bool { return k == Copies }

// MaxHosts is how many addresses of loopback a flood can use.
const MaxHosts = 250 * 250

// Plan says what a flood does.
type Plan struct {
	Hosts int    `toml:"hosts" default:"16" help:"Distinct source addresses. They are used only against replicas on loopback; otherwise this machine is the one host."`
	How   []Kind `toml:"how" required:"" placeholder:"KIND" help:"Shared out among the seats and hosts: garbage, copies, withhold, slow, handshakes, downloads, uploads, stakes, burn, hoard, silent, queries, leech, burst, batches."`
	Port  Port   `toml:"port" placeholder:"PORT" help:"Flood only this port: public or seats."`
}

// Options are the flood's targets and means.
type Options struct {
	Genesis   *genesis.Genesis // the manifest is enough
	Seed      uint64           // of the dishonest validators
	Replicas  []string         // their public ports
	SeatPorts []string         // their seats' ports, in the same order

	// Truth gives an epoch's true history, once that is known. It may be nil.
	Truth func(epoch uint64) (attack.Truth, bool)
	// Pending, if set, takes the place of Truth on a continuous chain. See attack.Attacker.ListPending.
	Pending func(attack.Lister) []chain.Node
	// Record, if set, is told of the moves that may have reached a block. The rest would fill a disk.
	Record *record.Writer
	// For, if set, ends the flood so long after it has got going, for which the ledger must have answered it.
	For time.Duration
	// Lying is how many seats, from the first, also play lies. Those leave their turns to the lies.
	Lying int
	// At, if set, is the one replica whose public port is flooded, counting from 1.
	At int
	// Except lists kinds whose seats and hosts are left to another process.
	Except []Kind
	// Of Machines that flood together, this is the Machine'th, counting from 0.
	// It plays only its share of the seats.
	Machine, Machines int
}

// flood is one run. Its fields are set before the tactics start, apart from those that lock themselves.
type flood struct {
	Plan
	Options
	id     chain.ID
	seats  []*seat
	seated []chain.Key // These hold all the seats, the honest ones too.
	view   wait.Latest[view]
	junk   junk
	tally  tally
}

// seat is a dishonest validator.
type seat struct {
	number int // among those of its kind
	index  int
	secret ed25519.PrivateKey
}

// Run floods until ctx ends, and says what was done.
func Run(ctx context.Context, p Plan, o Options) ([]Outcome, error) {
	if len(p.How) == 0 || p.Hosts < 1 || p.Hosts > MaxHosts || len(o.SeatPorts) != len(o.Replicas) {
		return nil, fmt.Errorf("a flood needs a kind, from 1 to %d hosts, and both ports of each replica", MaxHosts)
	}
	if o.At < 0 || o.At > len(o.Replicas) {
		return nil, fmt.Errorf("there is no replica %d to flood", o.At)
	}
	ledger, err := client.Dial(o.Replicas)
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	f := &flood{Plan: p, Options: o, id: o.Genesis.ID()}
	if err := f.findSeats(ctx, ledger); err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("asking the ledger for its seats: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() {
		if o.For > 0 && f.awaitStart(ctx) && wait.For(ctx, o.For) {
			stop()
		}
	})
	for place, kind := range p.How {
		if !slices.Contains(o.Except, kind) {
			f.launch(ctx, &running, place)
		}
	}
	err = f.follow(ctx, ledger)
	if ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	stop()
	running.Wait()
	return f.tally.outcomes(), err
}

func (f *flood) findSeats(ctx context.Context, ledger *client.Client) error {
	answer, err := ledger.Seats(ctx)
	for _, s := range answer.GetSeats() {
		var key chain.Key
		err = errors.Join(err, key.UnmarshalText([]byte(s.Key)))
		f.seated = append(f.seated, key)
	}
	for i := range int(f.Genesis.Constants.Seats) {
		if secret := attack.Secret(f.Seed, i); slices.Contains(f.seated, chain.KeyOf(secret)) {
			f.seats = append(f.seats, &seat{number: i / len(f.How), index: i, secret: secret})
		}
	}
	return err
}

// hostsAt lists the hosts that the kind at a place in the list is dealt. If
// there are too few to go round, kinds share them.
func (f *flood) hostsAt(place int) (hosts []netip.Addr) {
	for i := place; i < max(f.Hosts, place+1); i += len(f.How) {
		n := i % f.Hosts
		hosts = append(hosts, netip.AddrFrom4([4]byte{127, 0, byte(1 + n/250), byte(1 + n%250)}))
	}
	return hosts
}

func (f *flood) seatsAt(place int) []*seat {
	return slices.DeleteFunc(slices.Clone(f.seats), func(s *seat) bool {
		return s.index%len(f.How) != place || s.number%max(f.Machines, 1) != f.Machine
	})
}

// launch starts every line of every tactic of one kind, against every replica.
func (f *flood) launch(ctx context.Context, running *sync.WaitGroup, place int) {
	kind, hosts, seats := f.How[place], f.hostsAt(place), f.seatsAt(place)
	for _, t := range slices.Concat(tactics[kind], hostTactics[kind]) {
		for replica := range f.Replicas {
			if f.Port != "" && f.Port != t.port || t.port == Public && !slices.Contains(f.targets(), replica) {
				continue
			}
			l := line{flood: f, port: t.port, replica: replica, hosts: hosts, counts: f.tally.of(kind, t.port)}
			for _, l := range l.multiply(t.lines, seats) {
				running.Go(l.repeat(ctx, t))
			}
		}
	}
}

// targets are the replicas whose public ports are flooded.
func (f *flood) targets() (replicas []int) {
	for i := range f.Replicas {
		if f.At == 0 || f.At == i+1 {
			replicas = append(replicas, i)
		}
	}
	return replicas
}

// multiply makes the lines of one tactic to one replica.
func (l line) multiply(count int, seats []*seat) (lines []line) {
	switch count {
	case eachSeat, eachSeatTwice:
		for _, s := range seats {
			l.seat, l.number = s, s.number
			lines = append(lines, l)
			if count == eachSeatTwice {
				lines = append(lines, l)
			}
		}
		return lines
	case eachHost:
		count = min(len(l.hosts), mostHostsAtOnce)
	case allHosts:
		count = len(l.hosts)
	case many:
		count = l.manyLines()
	}
	for i := range count {
		l.number, l.stride = i, count
		lines = append(lines, l)
	}
	return lines
}

// line is one connection to one port after another, each made when the last has ended.
type line struct {
	*flood
	port      Port
	replica   int
	seat      *seat // nil for a stranger
	counts    *counts
	caller    *seatwire.Caller // It is made at the seat's first call, and keeps the tickets.
	packet    []byte           // A stranger sends this again and again.
	withToken bool             // Its first packets travel in the SYN.

	hosts []netip.Addr
	// number picks the host of the next connection, and varies the tactic. It
	// grows by stride each time, so that a few lines get round many hosts.
	number, stride int
	earlier        int // connections
}

// awaitStart waits for the first view, since every tactic needs to know the height.
func (f *flood) awaitStart(ctx context.Context) bool {
	return f.view.Await(ctx, func(v view) bool { return v.current }) == nil
}

func (l line) repeat(ctx context.Context, t tactic) func() {
	return func() {
		for l.awaitStart(ctx); ctx.Err() == nil; l.number, l.earlier = l.number+l.stride, l.earlier+1 {
			attempt, hangUp := context.WithCancel(ctx)
			began := time.Now()
			err := t.run(&l, attempt)
			hangUp()
			// Being dropped is no reason to rest, but a port that is shut would have this spin.
			rest := t.gap - time.Since(began)
			if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
				rest = max(rest, 100*time.Millisecond)
			}
			wait.For(ctx, rest)
		}
	}
}

func (l *line) addr() string {
	if l.port == Seats {
		return l.SeatPorts[l.replica]
	}
	_, addr, _ := strings.Cut(client.URL(l.Replicas[l.replica]), "://")
	return addr
}

// dial opens a socket from the line's host, which is reset when ctx ends.
func (l *line) dial(ctx context.Context) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 5 * time.Second, Control: pickPortLate}
	if l.withToken {
		dialer.Control = sendInSYN
	}
	host, _, _ := net.SplitHostPort(l.addr())
	if to, err := netip.ParseAddr(host); host == "localhost" || err == nil && to.Is4() && to.IsLoopback() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.hosts[l.number%len(l.hosts)], 0))
	}
	conn, err := dialer.DialContext(ctx, "tcp", l.addr())
	if errors.Is(err, syscall.ECONNRESET) && dialer.LocalAddr != nil { // it was made, and turned away at once
		l.counts.connected(dialer.LocalAddr, l.seat)
	}
	if err != nil {
		return nil, err
	}
	// A reset leaves nothing behind to use up this machine's ports.
	_ = conn.(*net.TCPConn).SetLinger(0)
	// Left alone, the kernel would take megabytes that the replica never reads, at the flood's expense.
	_ = conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	l.counts.connected(conn.LocalAddr(), l.seat)
	return countedConn{conn, l.counts}, nil
}

func (f *flood) blockTime() time.Duration { return time.Duration(f.Genesis.Constants.BlockTime) }

// anySeat is the key with which a line signs. On a chain with no dishonest seats it has no account.
func (l *line) anySeat() ed25519.PrivateKey {
	if len(l.seats) == 0 {
		return attack.Secret(l.Seed, 0)
	}
	return cmp.Or(l.seat, l.seats[l.number%len(l.seats)]).secret
}
