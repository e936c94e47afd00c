package scenarios_test

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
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

// meddling is what someone on the path does with a connection, once he has passed its knock on.
type meddling func(ctx context.Context, seat, replica net.Conn)

func swallowBackings(_ context.Context, seat, replica net.Conn) {
	go func() { _, _ = io.Copy(io.Discard, seat) }()
	_, _ = io.Copy(seat, replica)
}

// hoardHeads passes the replica's frames on more slowly than they come, but often enough that the seat hears no silence.
func hoardHeads(ctx context.Context, seat, replica net.Conn) {
	go func() { _, _ = io.Copy(replica, seat) }()
	hoard := make(chan []byte, 1<<12)
	go func() {
		defer close(hoard)
		for header := make([]byte, seatwire.HeaderSize); ; {
			if _, err := io.ReadFull(replica, header); err != nil {
				return
			}
			rest := make([]byte, seatwire.FrameSize(header)-len(header))
			_, _ = io.ReadFull(replica, rest) // The next read sees any failure.
			hoard <- slices.Concat(header, rest)
		}
	}()
	for frame := range hoard {
		_, _ = seat.Write(frame)
		wait.For(ctx, 160*time.Millisecond)
	}
}

// meddle returns an address that leads to another by way of an attacker.
func (x *target) meddle(addr string, how meddling) string {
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
				if _, err := io.CopyN(replica, seat, int64(seatwire.KnockSize)); err == nil {
					how(x.ctx, seat, replica)
				}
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
			key := filepath.Join(t.TempDir(), "key")
			if err := client.WriteKey(key, attack.Secret(1, 1)); err != nil {
				t.Fatal(err)
			}
			v := validator(t, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+200), ports...)
			if err := v.Start(); err != nil {
				t.Fatal(err)
			}
			defer func() { _, _ = v.Process.Kill(), v.Wait() }()
			x.awaitBlocks(c.quiet)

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
		})
	}
}
