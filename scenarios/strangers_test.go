package scenarios_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/sys/pause"
)

const busySeats = 100

// keepBusy has dishonest seats call every replica without a pause.
func (x *target) keepBusy(ctx context.Context, running *sync.WaitGroup, each func(secret ed25519.PrivateKey, addr string) func()) {
	for i := range busySeats {
		for _, addr := range x.doors {
			do := each(attack.Secret(1, i+1), addr)
			running.Go(func() {
				for ctx.Err() == nil {
					do()
				}
			})
		}
	}
}

func (x *target) startValidator(secret ed25519.PrivateKey) (addr string, pid int) {
	key, addr := filepath.Join(x.TempDir(), "key"), "127.0.0.1:"+strconv.Itoa(x.port+200)
	if err := client.WriteKey(key, secret); err != nil {
		x.Fatal(err)
	}
	v := kestrel(x.T, "validator", "--genesis", filepath.Join(x.dir, "genesis"), "--key", key, "--data-dir", x.TempDir(),
		"--listen", addr, "--replicas", strings.Join(x.Replicas, ","))
	if err := v.Start(); err != nil {
		x.Fatal(err)
	}
	x.Cleanup(func() { _, _ = v.Process.Kill(), v.Wait() })
	return addr, v.Process.Pid
}

// A stranger's call makes the validator ask the ledger, at its seat's expense and on the
// connection that brings it the inbox. Strangers who hang up at once must not pile such calls up.
func TestStrangersWhoHangUpDoNotUseUpTheValidatorsSeat(t *testing.T) {
	long(t)
	x := newTarget(t, "--dishonest="+strconv.Itoa(busySeats+1), "--set=trace_bits=18")
	addr, _ := x.startValidator(attack.Secret(1, 0))
	request := &api.BalanceRequest{Chain: x.genesis.ID().String()}
	untilAnswered := func() time.Duration {
		began := time.Now()
		for ; time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if _, err := api.NewWatcherClient(http.DefaultClient, "http://"+addr).Balance(x.ctx, request); err == nil {
				break
			}
		}
		return time.Since(began)
	}
	var running sync.WaitGroup
	busy, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	untilAnswered()
	x.keepBusy(busy, &running, func(secret ed25519.PrivateKey, addr string) func() {
		web := must(seat.NewHTTPClient(secret, x.genesis.Authority))
		return func() {
			r := must(http.NewRequestWithContext(busy, http.MethodGet, "https://"+addr+"/", nil))
			if answer, err := web.Do(r); err == nil {
				answer.Body.Close()
			}
		}
	})
	x.awaitBlocks(2)
	t.Logf("before the strangers came, an answer took %v", untilAnswered())

	calling, hangUp := context.WithTimeout(x.ctx, 30*time.Second)
	defer hangUp()
	var strangers sync.WaitGroup
	// One is patient, so that the validator moves on to a replica at which it has no debt yet.
	strangers.Go(func() {
		for pause.For(calling, 3*time.Second) {
			_, _ = api.NewWatcherClient(http.DefaultClient, "http://"+addr).Balance(calling, request)
		}
	})
	for range 4 {
		strangers.Go(func() {
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			for stranger := api.NewWatcherClient(&http.Client{Transport: transport}, "http://"+addr); calling.Err() == nil; {
				brief, cancel := context.WithTimeout(calling, time.Millisecond+rand.N(2*time.Millisecond))
				_, _ = stranger.Balance(brief, request)
				cancel()
			}
		})
	}
	strangers.Wait()
	took := untilAnswered()
	if t.Logf("after they had gone, it took %v", took); took > 10*time.Second {
		t.Error("the validator could not ask the ledger anything")
	}
}

// The attacker has overheard one greeting of the validator's.
func TestARepeatedKnockDoesNotKeepItsSeatOut(t *testing.T) {
	long(t)
	x := newTarget(t, "--dishonest="+strconv.Itoa(busySeats+1), "--set=trace_bits=18")
	addr := x.doors[0]
	identity := func(seat int) *tls.Config {
		return must(door.SeatTLS(attack.Secret(1, seat), x.genesis.Authority, door.Protocol))
	}
	var running sync.WaitGroup
	flooding, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	repeat := func(greeting []byte, answered func(net.Conn)) {
		for pause.For(flooding, 5*time.Millisecond) {
			if conn, err := net.Dial("tcp", addr); err == nil {
				stop := context.AfterFunc(flooding, func() { conn.Close() })
				_ = conn.(*net.TCPConn).SetLinger(0)
				_, _ = conn.Write(greeting)
				answered(conn)
				stop()
				conn.Close()
			}
		}
	}
	for i := range busySeats {
		own := greeting(identity(i + 1))
		running.Go(func() { repeat(own, func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) }) })
	}
	overheard := greeting(identity(0))
	for range 40 {
		running.Go(func() { repeat(overheard, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }) })
	}
	pause.For(x.ctx, 9*time.Second)
	for began := time.Now(); time.Since(began) < time.Minute; {
		if conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", addr, identity(0)); err == nil {
			t.Logf("the seat got in after %v", time.Since(began))
			conn.Close()
			return
		}
	}
	t.Error("the seat was kept out for a minute")
}

// Each host asks the explorer a few new questions, and hangs up. A call that goes on
// without its connection is counted against nobody who could be dropped.
func TestCallsThatOutliveTheirConnectionsDoNotFillTheValidatorsMemory(t *testing.T) {
	if long(t); runtime.GOOS != "linux" {
		t.Skip("only Linux has so many addresses of its own")
	}
	x := newTarget(t, "--dishonest=1", "--set=trace_bits=18", "--set=epoch_blocks=2", "--set=block_time=250ms")
	addr, pid := x.startValidator(attack.Secret(1, 0))
	secret := must(client.ReadKey(x.Key))
	must(x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 2500}))
	x.awaitBlocks(12)
	calling, stop := context.WithTimeout(x.ctx, 20*time.Second)
	defer stop()
	var strangers sync.WaitGroup
	for i := range 200 {
		strangers.Go(func() {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, byte(1+i))}}
			for calling.Err() == nil {
				if conn, err := dialer.DialContext(calling, "tcp", addr); err == nil {
					_, _ = conn.Write(closeups(24))
					pause.For(calling, 400*time.Millisecond)
					_ = conn.(*net.TCPConn).SetLinger(0)
					conn.Close()
				}
			}
		})
	}
	strangers.Wait()
	_, status, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))), "VmHWM:")
	mib := must(strconv.Atoi(strings.Fields(status)[0])) >> 10
	if t.Logf("the validator took %d MiB", mib); mib > 1024 {
		t.Error("that is twice what all strangers may hold")
	}
}

// closeups opens a connection in HTTP/2, and asks for parts of the first game.
func closeups(calls int) []byte {
	const headers, settings, endStreamAndHeaders = 1, 4, 5
	out := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	frame := func(kind, flags byte, stream int, payload []byte) {
		out = binary.BigEndian.AppendUint32(out, uint32(len(payload))<<8|uint32(kind))
		out = append(binary.BigEndian.AppendUint32(append(out, flags), uint32(stream)), payload...)
	}
	frame(settings, 0, 0, nil)
	for i := range calls {
		path := fmt.Sprintf("/explorer/closeup?epoch=1&height=0&at=%d", rand.N(1<<18))
		// In HPACK: GET, http, the authority and the path.
		frame(headers, endStreamAndHeaders, 2*i+1, append([]byte{0x82, 0x86, 1, 1, 'x', 4, byte(len(path))}, path...))
	}
	return out
}
