package scenarios_test

import (
	"context"
	"crypto/ed25519"
	"flag"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

var (
	heldBack = flag.Duration("held-back", 2*time.Second, "how long the holder of an old key delays a starting validator's calls to the true replicas")

	// -full-window shows that the defence holds at full size: after 1,765 false heads the true claim came 2 blocks after the start,
	// and won. It is off by default because the reference's window alone lasts ten minutes. Turn it on after a change to how a
	// validator starts. See journal/bugs/bug-07-a-replaced-key-stalled-a-validator.md.
	fullWindow = flag.Bool("full-window", false, "play the holder of an old key at the reference's block time, window and budgets")
)

// replaceKey stops the devnet, gives a replica a key of the next generation, and starts it again. It returns the old credentials.
func (x *target) replaceKey(number uint8, args ...string) place.Credentials {
	_, _ = x.Process.Signal(os.Interrupt), x.Wait()
	dir := filepath.Join(x.dir, "replica"+strconv.Itoa(int(number)), setup.CredentialsDir)
	old, authority := must(keydir.Load(dir)), must(client.ReadKey(filepath.Join(x.dir, setup.AuthorityKey)))
	if err := os.RemoveAll(dir); err != nil {
		x.Fatal(err)
	}
	if err := keydir.Save(dir, must(place.Draw(authority, old.Replicas, number, old.Generation+1))); err != nil {
		x.Fatal(err)
	}
	x.devnet = startDevnet(x.T, append(args, "--dir", x.dir)...)
	x.Cancel = func() error { return x.Process.Signal(os.Interrupt) }
	return old
}

// listen serves each connection to a new address.
func (x *target) listen(serve func(net.Conn)) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(x.ctx, func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return l.Addr().String()
}

// afar returns an address that leads to another, with a round trip of 100 ms. No call gets through before a certain time.
func (x *target) afar(addr string, open *atomic.Pointer[time.Time]) string {
	const trip = 100 * time.Millisecond
	carry := func(to, from net.Conn) {
		type packet struct {
			data []byte
			due  time.Time
		}
		flying := make(chan packet, 1<<10)
		go func() {
			defer close(flying)
			for buf := make([]byte, 64<<10); ; {
				n, err := from.Read(buf)
				if err != nil {
					return
				}
				flying <- packet{slices.Clone(buf[:n]), time.Now().Add(trip / 2)}
			}
		}()
		for p := range flying {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // The next read sees any failure.
		}
		to.Close()
	}
	return x.listen(func(near net.Conn) {
		time.Sleep(time.Until(*open.Load()))
		if far, err := net.Dial("tcp", addr); err == nil {
			go carry(far, near)
			carry(near, far)
		}
	})
}

// oldKey answers a seat's calls with a key that has been replaced. It gives the manifest, and then sends heads until the
// seat hangs up. Each head is possible by itself. They name a later epoch each time if step is not zero.
func (x *target) oldKey(stolen place.Credentials, seat ed25519.PrivateKey, step uint64, heads *atomic.Int64) string {
	host, manifest := seatwire.NewHost(x.genesis.ID(), stolen, seatwire.Timing{}), x.genesis.Manifest()
	host.Seat([]seatwire.Seat{{Owner: chain.KeyOf(seat), Playing: chain.KeyOf(seat)}})
	var mu sync.Mutex
	gaveManifest := make(chan struct{}, 1)
	return x.listen(func(raw net.Conn) {
		packet := make([]byte, seatwire.MaxFirstPacket)
		size, _ := raw.Read(packet)
		mu.Lock()
		guest, reply, refusal := host.Admit(packet[:size], time.Now())
		mu.Unlock()
		if _, err := raw.Write(reply); err != nil || refusal != nil {
			return
		}
		conn := seatwire.NewConn(raw, guest.Cipher)
		if guest.Purpose == seatwire.Fetch {
			if m, _ := conn.Receive(0); m == seatwire.Want(parts.ManifestOf(x.genesis.ID())) && conn.Send(seatwire.Part(manifest)) == nil {
				wait.Wake(gaveManifest)
			}
			_, _ = io.Copy(io.Discard, raw)
			return
		}
		select {
		case <-gaveManifest:
		case <-x.ctx.Done():
		}
		const mostHeads = 20_000
		for i := range uint64(mostHeads) {
			epoch := 1000 + i*step
			head := seatwire.Head{Replica: stolen.Place, BlockTime: time.Duration(x.genesis.Constants.BlockTime), Serving: true, Height: 1 << 40}
			head.Standing = chain.Standing{
				State: chain.StateRoot{1}, Stage: chain.Disputing,
				Closed: chain.Inbox{Epoch: epoch, Messages: abi.MaxMessages, Root: chain.Hash{1}},
				Open:   chain.Inbox{Epoch: epoch + 1, Messages: abi.MaxMessages, Root: chain.Hash{1}},
			}
			if conn.Send(sparring.Signed(head, x.genesis.ID(), stolen)) != nil {
				return
			}
			heads.Add(1)
			time.Sleep(time.Millisecond)
		}
	})
}

// The validator starts in mid-game. Four of its five addresses lead to true replicas, which all know the new key. The thief
// delays its first calls to those by two seconds, which is censorship well within the budget. After that he is never heard again.
func TestAReplacedKeyCannotUseUpAStartingValidator(t *testing.T) {
	needs.Time(t)
	const memory = 4 << 30 // This is what the runbook gives a validator.
	for _, c := range []struct {
		name string
		step uint64
	}{{"control: every head names the same epoch", 0}, {"each head names a later epoch", 2}} {
		t.Run(c.name, func(t *testing.T) {
			clocks := []string{"--set=block_time=1s", "--set=window=40", "--set=censorship_budget=10", "--set=absence_budget=15"}
			if *fullWindow {
				clocks = []string{"--set=block_time=2s", "--set=window=300", "--set=censorship_budget=90", "--set=absence_budget=120"}
			}
			x := newTarget(t, append(clocks, "--dishonest=2", "--providers=0", "--set=trace_bits=18", "--set=epoch_blocks=4")...)
			var cancel context.CancelFunc
			x.ctx, cancel = context.WithTimeout(t.Context(), 15*time.Minute)
			defer cancel()
			stolen := x.replaceKey(3)
			secret, seat := must(client.ReadKey(x.Key)), attack.Secret(1, 1)
			must(x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
			lie := overlay.BlankClaim(x.genesis.Constants, 1, chain.StateRoot{1})
			if err := overlay.Post(x.ctx, chain.KeyOf(attack.Secret(1, 0)), attack.Secret(1, 0), x.genesis, x.seatPorts, lie); err != nil {
				t.Fatal(err)
			}

			var heads atomic.Int64
			var open atomic.Pointer[time.Time]
			var ports []string
			for _, addr := range x.seatPorts {
				ports = append(ports, x.afar(addr, &open))
			}
			ports[2] = x.oldKey(stolen, seat, c.step, &heads)
			key, log := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "log")
			if err := client.WriteKey(key, seat); err != nil {
				t.Fatal(err)
			}
			options := process.Options{Argv: validator(t, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+200), ports...).Args, Log: log}

			// It is started again whenever it has used up its machine's memory, as systemd would do after the kernel had killed it.
			var peak uint64
			var kills int
			var supervising sync.WaitGroup
			running, stop := context.WithCancel(x.ctx)
			supervising.Go(func() {
				for running.Err() == nil {
					open.Store(new(time.Now().Add(*heldBack)))
					v := must(process.Start(options))
					for v.Usage().PeakRSS < memory && wait.For(running, 20*time.Millisecond) {
					}
					v.Kill()
					peak = max(peak, v.Usage().PeakRSS)
					if running.Err() == nil {
						kills++
					}
					wait.For(running, time.Second)
				}
			})
			started, claimedAfter := x.height(), "never"
			for b, err := range x.ledger.Follow(x.ctx, started+1) {
				if err != nil {
					t.Error(err)
					break
				}
				if len(b.Outcome.Game.Claims) > 0 {
					claimedAfter = strconv.FormatUint(b.Height-started, 10) + " blocks after the first start"
					if b.Height-started > x.genesis.Constants.AbsenceBudget {
						t.Error("the true claim came after the absence budget")
					}
				}
				if confirmed := b.Outcome.Confirmed; confirmed != nil {
					if confirmed.Span == lie.Span {
						t.Error("the lie was confirmed")
					}
					break
				}
			}
			stop()
			supervising.Wait()
			said := strings.SplitAfter(string(must(os.ReadFile(log))), "\n")
			t.Logf("the thief sent %d heads; the true claim came: %s; peak memory %d MiB; killed %d times. It said:\n%s",
				heads.Load(), claimedAfter, peak>>20, kills, strings.Join(said[:min(len(said), 20)], ""))
			if kills > 0 {
				t.Error("the validator ran out of memory")
			}
		})
	}
}
