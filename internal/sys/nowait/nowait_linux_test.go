package nowait_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
	"github.com/kestrel-bridge/kestrel/internal/sys/nowait"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(t, err)
	far, err = listener.AcceptTCP()
	must(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestAStreamCarriesMoreThanTheKernelHoldsAndThenEnds(t *testing.T) {
	near, far := pair(t)
	must(t, near.SetWriteBuffer(64<<10))
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	wrote := make(chan error)
	go func() {
		_, err := io.Copy(nowait.Stream(near), bytes.NewReader(sent))
		wrote <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(nowait.Stream(far))
	must(t, errors.Join(err, <-wrote))
	if !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came, which are not the %d that were sent", len(got), len(sent))
	}
}

func TestAStreamFailsAsItsConnectionWould(t *testing.T) {
	for want, fault := range map[error]func(near, far *net.TCPConn) error{
		os.ErrDeadlineExceeded: func(near, _ *net.TCPConn) error { return near.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(near, _ *net.TCPConn) error { return near.Close() },
		syscall.ECONNRESET:     func(_, far *net.TCPConn) error { return errors.Join(far.SetLinger(0), far.Close()) },
	} {
		for _, use := range []func(io.ReadWriter, []byte) (int, error){io.ReadWriter.Read, io.ReadWriter.Write} {
			near, far := pair(t)
			err := fault(near, far)
			for err == nil {
				_, err = use(nowait.Stream(near), make([]byte, 64<<10))
			}
			if !errors.Is(err, want) || os.IsTimeout(err) != os.IsTimeout(want) {
				t.Errorf("the error is %q, and not %q", err, want)
			}
		}
	}
}

func TestADatagramArrivesInEitherFamily(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
			if err != nil {
				t.Skip(err)
			}
			defer socket.Close()
			to := socket.LocalAddr().(*net.UDPAddr).AddrPort()
			must(t, lobby.Control(socket, func(fd int) error { return nowait.Send(fd, []byte("probe"), nil, to) }))
			got := make([]byte, 16)
			if n, _, err := nowait.Receive(socket, got, nil); err != nil || string(got[:n]) != "probe" {
				t.Errorf("%q came: %v", got[:n], err)
			}
		})
	}
}
