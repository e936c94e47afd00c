package scenarios_test

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// meddling is what someone on the path does with a connection, once he has passed its initiation on.
type meddling func(ctx context.Context, seat, replica net.Conn)

func swallowBackings(_ context.Context, seat, replica net.Conn) {
	go func() { _, _ = io.Copy(io.Discard, seat) }()
	_, _ = io.Copy(seat, replica)
}

// nextFrame is nil once the connection has ended.
func nextFrame(from net.Conn) []byte {
	header := make([]byte, seatwire.HeaderSize)
	if _, err := io.ReadFull(from, header); err != nil {
		return nil
	}
	rest := make([]byte, seatwire.FrameSize(header)-len(header))
	_, _ = io.ReadFull(from, rest) // The next read sees any failure.
	return slices.Concat(header, rest)
}

// hoardHeads passes the replica's frames on more slowly than they come, but often enough that the seat hears no silence.
func hoardHeads(ctx context.Context, seat, replica net.Conn) {
	go func() { _, _ = io.Copy(replica, seat) }()
	hoard := make(chan []byte, 1<<12)
	go func() {
		defer close(hoard)
		for frame := nextFrame(replica); frame != nil; frame = nextFrame(replica) {
			hoard <- frame
		}
	}()
	for frame := range hoard {
		_, _ = seat.Write(frame)
		wait.For(ctx, 160*time.Millisecond)
	}
}

// meddle returns an address that leads to another by way of an attacker, who leaves the calls for some purposes alone.
func (x *target) meddle(addr string, how meddling, spared ...seatwire.Purpose) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(x.ctx, func() { l.Close() })
	go func() {
		for seat, err := l.Accept(); err == nil; seat, err = l.Accept() {
			go func() {
				defer seat.Close()
				replica, err := net.Dial("tcp", addr)
				if err != nil {
					return
				}
				defer replica.Close()
				initiation := make([]byte, seatwire.MaxFirstPacket)
				n, err := io.ReadAtLeast(seat, initiation, seatwire.InitiationSize)
				if err != nil {
					return
				}
				_, _ = replica.Write(initiation[:n]) // The next read sees any failure.
				if slices.Contains(spared, seatwire.Purpose(initiation[1])) {
					go func() { _, _ = io.Copy(replica, seat) }()
					_, _ = io.Copy(seat, replica)
					return
				}
				how(x.ctx, seat, replica)
			}()
		}
	}()
	return l.Addr().String()
}

// The validator's four other paths are sound, and heads never stop coming on this one.
func TestWhoeverHoldsOnlyThePathToTheLeaderCannotHaveALieConfirmed(t *testing.T) {
	needs.Time(t)
	for name, c := range map[string]struct {
		how   meddling
		quiet uint64 // He sets his trap for so many blocks.
	}{"swallowing backings": {swallowBackings, 4}, "hoarding heads": {hoardHeads, 80}} {
		t.Run(name, func(t *testing.T) {
			x := newTarget(t, "--dishonest=2", "--providers=0", "--set=block_time=250ms", "--set=trace_bits=18", "--set=epoch_blocks=4",
				"--set=window=35", "--set=censorship_budget=10", "--set=absence_budget=10")
			ports, leader := slices.Clone(x.seatPorts), must(x.ledger.Replica(x.ctx)).Leader-1
			ports[leader] = x.meddle(ports[leader], c.how)
			x.truthWins(t, ports, c.quiet)
		})
	}
}

// truthWins starts a validator that plays by way of some ports, and posts a lie after so many quiet blocks.
func (x *target) truthWins(t *testing.T, ports []string, quiet uint64) {
	key := filepath.Join(t.TempDir(), "key")
	if err := client.WriteKey(key, attack.Secret(1, 1)); err != nil {
		t.Fatal(err)
	}
	v := validator(t, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+200), ports...)
	if err := v.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = v.Process.Kill(), v.Wait() }()
	x.awaitBlocks(quiet)

	secret, started := must(client.ReadKey(x.Key)), x.height()
	must(x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
	x.awaitBlocks(4)
	lie := overlay.BlankClaim(x.genesis.Constants, 1, chain.StateRoot{1})
	if err := overlay.Post(x.ctx, chain.KeyOf(attack.Secret(1, 0)), attack.Secret(1, 0), x.genesis, x.seatPorts, lie); err != nil {
		t.Fatal(err)
	}
	for b, err := range x.ledger.Follow(x.ctx, started) {
		if err != nil {
			t.Fatal(err)
		}
		if confirmed := b.Outcome.Confirmed; confirmed != nil {
			if confirmed.Span == lie.Span {
				t.Error("the lie was confirmed")
			}
			return
		}
	}
}

// decoy holds the paths to the leader and to one follower. Each call to the leader brings the seat one head, and so takes
// its turn. He keeps the follower silent for a while, and then wakes it, so that the seat does not call there again.
type decoy struct {
	mu             sync.Mutex
	woken          time.Time
	toSeat, toLead []func() // These pass on what the follower's path has held back.
}

func (d *decoy) release(held *[]func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, pass := range *held {
		pass()
	}
	*held = nil
}

func (d *decoy) follower(_ context.Context, seat, replica net.Conn) {
	hold := func(held *[]func(), to, from net.Conn) {
		for frame := nextFrame(from); frame != nil; frame = nextFrame(from) {
			d.mu.Lock()
			*held = append(*held, func() { _, _ = to.Write(frame) })
			d.mu.Unlock()
		}
	}
	_, _ = seat.Write(nextFrame(replica))
	go hold(&d.toSeat, seat, replica)
	hold(&d.toLead, replica, seat)
}

func (d *decoy) leader(ctx context.Context, seat, replica net.Conn) {
	reply, head := nextFrame(replica), nextFrame(replica)
	d.mu.Lock()
	silent := d.woken.Add(510 * time.Millisecond)
	d.mu.Unlock()
	wait.For(ctx, time.Until(silent))
	_, _ = seat.Write(slices.Concat(reply, head))
	if head == nil {
		return
	}
	backing := nextFrame(seat)
	d.release(&d.toSeat)
	d.mu.Lock()
	d.woken = time.Now()
	d.mu.Unlock()
	wait.For(ctx, 5*time.Millisecond)
	d.release(&d.toLead)
	wait.For(ctx, 25*time.Millisecond)
	_, _ = replica.Write(backing)
	go func() { _, _ = io.Copy(replica, seat) }()
	_, _ = io.Copy(io.Discard, replica)
}

func TestWhoeverKeepsTwoPathsAliveAndUselessCannotHaveALieConfirmed(t *testing.T) {
	needs.Time(t)
	x := newTarget(t, "--dishonest=2", "--providers=0", "--set=block_time=1s", "--set=trace_bits=18", "--set=epoch_blocks=4",
		"--set=window=35", "--set=censorship_budget=10", "--set=absence_budget=10")
	ports, leader := slices.Clone(x.seatPorts), int(must(x.ledger.Replica(x.ctx)).Leader-1)
	first := 1
	if leader == 1 {
		first++
	}
	var d decoy
	ports[leader] = x.meddle(ports[leader], d.leader, seatwire.Fetch)
	ports[first] = x.meddle(ports[first], d.follower, seatwire.Fetch)
	x.truthWins(t, ports, 4)
}
