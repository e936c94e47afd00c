package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

const delay = 10 * time.Millisecond

// rig is a client that is connected to a server.
type rig struct {
	*testing.T
	*Network
	client, server *Process
	near, far      net.Conn
}

func withRig(t *testing.T, test func(r rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := rig{T: t, Network: New(1)}
		r.SetDefault(Link{Delay: delay})
		r.client, r.server = r.Host("client").Start(), r.Host("server").Start()
		listener, err := r.server.Env().Listen(":80")
		r.expect(err, nil)
		r.takes(2*delay, func() { r.near, err = r.dial() })
		r.expect(err, nil)
		r.far, err = listener.Accept()
		r.expect(err, nil)
		test(r)
	})
}

func (r rig) dial() (net.Conn, error) {
	return r.client.Env().Dialer(&net.Dialer{Timeout: time.Second})(r.Context(), "tcp", r.Host("server").Address(80))
}

func (r rig) expect(got, want error) {
	r.Helper()
	if !errors.Is(got, want) {
		r.Fatalf("got %v, want %v", got, want)
	}
}

func (r rig) takes(want time.Duration, do func()) {
	r.Helper()
	began := time.Now()
	do()
	if got := time.Since(began); got != want {
		r.Fatalf("it took %v, want %v", got, want)
	}
}

func (r rig) send(conn net.Conn, text string) {
	r.Helper()
	_, err := io.WriteString(conn, text)
	r.expect(err, nil)
}

// hear reads for at most a minute.
func (r rig) hear(conn net.Conn, want string, end error) {
	r.Helper()
	r.expect(conn.SetReadDeadline(time.Now().Add(time.Minute)), nil)
	got := make([]byte, max(len(want), 1))
	n, err := io.ReadFull(conn, got)
	r.expect(err, end)
	if string(got[:n]) != want {
		r.Fatalf("heard %.20q, want %.20q", got[:n], want)
	}
}

func TestAStreamTakesItsDelayAndItsRate(t *testing.T) {
	withRig(t, func(r rig) {
		r.SetLink("client", "server", Link{Delay: delay, Rate: 1 << 20})
		long := strings.Repeat("kestrel!", 1<<18)
		r.send(r.near, long)
		r.takes(2*time.Second+delay, func() { r.hear(r.far, long, nil) })
		r.send(r.far, long)
		r.takes(delay, func() { r.hear(r.near, long, nil) })
	})
}

func TestAStreamKeepsItsOrderUnderJitterAndLoss(t *testing.T) {
	withRig(t, func(r rig) {
		r.SetLink("client", "server", Link{Jitter: time.Second, Loss: 0.2})
		const text = "the quick brown fox jumps over the lazy dog"
		for _, letter := range text {
			r.send(r.near, string(letter))
		}
		r.expect(r.near.Close(), nil)
		r.hear(r.far, text, nil)
		r.hear(r.far, "", io.EOF)
	})
}

func TestACutHoldsStreamsAndDialsUntilItIsMended(t *testing.T) {
	withRig(t, func(r rig) {
		r.SetLink("client", "server", Link{Cut: true})
		r.send(r.near, "held")
		r.send(r.far, "passes")
		r.hear(r.near, "passes", nil)
		r.hear(r.far, "", os.ErrDeadlineExceeded)
		r.Partition([]string{"client"}, []string{"server"})
		r.send(r.far, "held too")
		r.hear(r.near, "", os.ErrDeadlineExceeded)
		_, err := r.dial()
		r.expect(err, context.DeadlineExceeded)
		r.Heal()
		r.hear(r.far, "held", nil)
		r.hear(r.near, "held too", nil)
	})
}

func TestAFullWindowHoldsTheWriter(t *testing.T) {
	withRig(t, func(r rig) {
		r.SetLink("client", "server", Link{Window: 4})
		go r.send(r.near, "abcdefgh")
		synctest.Wait()
		r.hear(r.far, "abcdefgh", nil)
	})
}

func TestAKillResetsAtOnceAndALossOfPowerOnlyAfterTheNextStart(t *testing.T) {
	withRig(t, func(r rig) {
		r.server.Kill()
		r.takes(delay, func() { r.hear(r.near, "", syscall.ECONNRESET) })
		_, err := r.dial()
		r.expect(err, syscall.ECONNREFUSED)
		_, err = r.server.Listen(":80")
		r.expect(err, net.ErrClosed)
	})
	withRig(t, func(r rig) {
		r.server.PowerOff()
		r.send(r.near, "lost")
		r.hear(r.near, "", os.ErrDeadlineExceeded)
		_, err := r.dial()
		r.expect(err, context.DeadlineExceeded)
		r.Host("server").Start()
		r.hear(r.near, "", syscall.ECONNRESET)
	})
}

func TestAPausedProcessReadsAndWritesLate(t *testing.T) {
	withRig(t, func(r rig) {
		r.server.SetPaused(true)
		time.AfterFunc(time.Second, func() { r.server.SetPaused(false) })
		r.send(r.near, "late")
		r.takes(time.Second, func() { r.hear(r.far, "late", nil) })
		r.server.SetPaused(true)
		r.send(r.far, "held")
		r.hear(r.near, "", os.ErrDeadlineExceeded)
		r.server.SetPaused(false)
		r.hear(r.near, "held", nil)
	})
}

func TestDatagramsAreAnsweredAndACutDropsThem(t *testing.T) {
	withRig(t, func(r rig) {
		socket, err := r.server.ListenPacket(":53")
		r.expect(err, nil)
		conn, err := r.client.Env().Dial(r.Context(), "udp", r.Host("server").Address(53))
		r.expect(err, nil)
		r.SetLink("client", "server", Link{Cut: true})
		r.send(conn, "dropped")
		r.Heal()
		r.send(conn, "echo")
		buffer := make([]byte, 16)
		n, from, err := socket.ReadFrom(buffer)
		r.expect(err, nil)
		_, err = socket.WriteTo(buffer[:n], from)
		r.expect(err, nil)
		r.hear(conn, "echo", nil)
	})
}

func TestTheRealNetworkRefusesASimulatedAddress(t *testing.T) {
	options := &net.Dialer{Control: func(string, string, syscall.RawConn) error {
		t.Error("a socket was made")
		return errors.ErrUnsupported
	}}
	if _, err := (env.Env{}).Dialer(options)(t.Context(), "tcp", New(1).Host("server").Address(80)); err == nil {
		t.Fatal("it was dialled")
	}
}
