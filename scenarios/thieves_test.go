package scenarios_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// target is a devnet with no validator, whose seats' keys the test holds.
type target struct {
	*testing.T
	*devnet
	ctx       context.Context
	dir       string
	port      int
	genesis   *genesis.Genesis
	ledger    *client.Client
	seatPorts []string
}

// reservePorts returns the first port of a devnet, which no other test uses until this one ends, in whatever process.
// A devnet takes up to five ports there, and at each hundred above. A socket with no file marks them as taken.
func reservePorts(t *testing.T) int {
	for port := 2000; port < 2100; port += 5 {
		mark, err := net.Listen("unix", "@kestrel-scenarios-"+strconv.Itoa(port))
		if err == nil {
			t.Cleanup(func() { mark.Close() })
			return port
		}
	}
	t.Fatal("twenty other tests have all the ports")
	return 0
}

// newTarget starts a devnet that has no validator.
func newTarget(t *testing.T, args ...string) *target {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	x := &target{T: t, ctx: ctx, dir: t.TempDir(), port: reservePorts(t)}
	x.devnet = startDevnet(t, append([]string{"--dir", x.dir, "--port", strconv.Itoa(x.port), "--validators=0", "--seed=1"}, args...)...)
	x.Cancel = func() error { return x.Process.Signal(os.Interrupt) }
	t.Cleanup(func() { cancel(); _ = x.Wait() })
	x.genesis = must(genesisdir.ReadManifest(filepath.Join(x.dir, "genesis")))
	x.ledger, x.seatPorts = must(client.Dial(x.Replicas)), must(seat.DefaultPorts(x.Replicas))
	return x
}

func (x *target) height() uint64 { return must(x.ledger.Status(x.ctx)).Height }

func (x *target) awaitBlocks(n uint64) {
	x.Helper()
	from := x.height()
	for _, err := range x.ledger.Follow(x.ctx, from+n) {
		if err != nil {
			x.Fatalf("the chain has stopped before block %d: %v", from+n, err)
		}
		return
	}
}

// caller initiations in the name of one of the devnet's dishonest seats.
func (x *target) caller(number int) *seatwire.Caller {
	return seatwire.NewCaller(attack.Secret(1, number), x.genesis.ID(), x.genesis.Authority)
}

// keepInitiating sends a first packet, and calls again as soon as it is turned away.
func keepInitiating(ctx context.Context, dialer *net.Dialer, addr string, packet []byte, pause time.Duration, sent func()) {
	for wait.For(ctx, pause) {
		if conn, err := dialer.DialContext(ctx, "tcp", addr); err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			_ = conn.(*net.TCPConn).SetLinger(0)
			_, _ = conn.Write(packet)
			sent()
			_, _ = io.Copy(io.Discard, conn)
			stop()
			conn.Close()
		}
	}
}

// crowdOut keeps thousands of hosts calling at an address. The dearest packet is a false initiation
// in a seat's name, so most send that. The rest send half of one, or nothing, and so hold their connections.
func crowdOut(ctx context.Context, running *sync.WaitGroup, addr string, initiation []byte, calls *atomic.Int64) {
	for i := range 2200 {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(i/250), byte(1+i%250))}}
		packet := initiation[:len(initiation)*min(i%8, 2)/2]
		running.Go(func() { keepInitiating(ctx, dialer, addr, packet, 20*time.Millisecond, func() { calls.Add(1) }) })
	}
}

// falseInitiation carries the ticket that a replica expects of a seat, so that the replica has to check its MAC.
func (x *target) falseInitiation(number int, addr string) []byte {
	caller := x.caller(number)
	must(caller.Call(x.ctx, addr, seatwire.Play)).Close()
	initiation, _ := caller.Initiation(addr, seatwire.Play)
	initiation[len(initiation)-1]++
	return initiation
}

// No replica has seen the validator's address, as is so when it moves or they restart.
func TestThousandsOfHostsCannotKeepTheValidatorFromConnecting(t *testing.T) {
	needs.Time(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has so many addresses of its own")
	}
	x := newTarget(t, "--dishonest=2", "--set=block_time=250ms", "--set=trace_bits=18", "--set=epoch_blocks=4",
		"--set=window=150", "--set=censorship_budget=10", "--set=absence_budget=100")
	secret := must(client.ReadKey(x.Key))
	must(x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
	x.awaitBlocks(6)
	lie := overlay.BlankClaim(x.genesis.Constants, 1, chain.StateRoot{1})
	if err := overlay.Post(x.ctx, chain.KeyOf(attack.Secret(1, 0)), attack.Secret(1, 0), x.genesis, x.seatPorts, lie); err != nil {
		t.Fatal(err)
	}

	var running sync.WaitGroup
	var calls atomic.Int64
	flooding, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	var initiations [][]byte
	for _, addr := range x.seatPorts {
		initiations = append(initiations, x.falseInitiation(1, addr))
	}
	began := time.Now()
	for i, addr := range x.seatPorts {
		crowdOut(flooding, &running, addr, initiations[i], &calls)
	}
	x.awaitBlocks(12)

	key := filepath.Join(t.TempDir(), "key")
	if err := client.WriteKey(key, attack.Secret(1, 1)); err != nil {
		t.Fatal(err)
	}
	v := validator(t, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+200), x.fromNewHost(x.seatPorts)...)
	if err := v.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = v.Process.Kill(), v.Wait() }()
	started := x.height()
	for b, err := range x.ledger.Follow(x.ctx, started) {
		if err != nil {
			t.Fatal(err)
		}
		if len(b.Outcome.Game.Claims) > 0 {
			t.Logf("the true claim came %d blocks after the validator's start", b.Height-started)
		}
		if c := b.Outcome.Confirmed; c != nil {
			if t.Logf("%.0f calls a second", float64(calls.Load())/time.Since(began).Seconds()); c.Span == lie.Span {
				t.Errorf("the lie was confirmed, %d blocks after the validator's start", b.Height-started)
			}
			return
		}
	}
}

// fromNewHost returns addresses that lead to the same places, from a host that nobody has used.
func (x *target) fromNewHost(addrs []string) (list []string) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 8, 0, 1)}}
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	for _, addr := range addrs {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		context.AfterFunc(x.ctx, func() { l.Close() })
		list = append(list, l.Addr().String())
		go func() {
			for near, err := l.Accept(); err == nil; near, err = l.Accept() {
				if far, err := dialer.DialContext(x.ctx, "tcp", addr); err != nil {
					near.Close()
				} else {
					go carry(near, far)
					go carry(far, near)
				}
			}
		}()
	}
	return list
}

// Seats once stopped the chain by using up their shares of the link, reconnecting, and leaving their sockets full.
func TestSeatsThatUseAllTheirSharesCannotStopTheBlocks(t *testing.T) {
	needs.Time(t)
	r, _, passed := play(t, write(t, `
		accounts = 50_000
		chain = { block_time = "500ms", trace_bits = 24, epoch_blocks = 20, window = 40, censorship_budget = 0, absence_budget = 10 }
		validators.dishonest = 199
		load.withdrawals = 20_000
		flood = [{ on = "load_start", port = "seats", how = ["downloads", "handshakes", "hoard", "burn"] }]
		expect.at_most = { block_gap_max_ms = 15_000, elections = 0 }`))
	if !passed {
		t.Errorf("violations: %v", r.Violations)
	}
	for _, o := range r.Floods[0].Did {
		if o.Answered == 0 {
			t.Errorf("it did too little: %s", o.Describe())
		}
	}
}
