package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func hear(c net.Conn, patience time.Duration) (string, error) {
	_ = c.SetReadDeadline(time.Now().Add(patience))
	b := make([]byte, 16)
	n, err := c.Read(b)
	return string(b[:n]), err
}

func TestOneDirectionIsBlockedInSilenceAndThenHeals(t *testing.T) {
	needs.RealClock(t)
	n := New()
	defer n.Close()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	a := must(net.Dial("tcp", must(n.Link("a", "b", listener.Addr().String()))))
	b := must(listener.Accept())

	n.SetRule(func(from, _ string) bool { return from != "a" })
	must(a.Write([]byte("late")))
	must(b.Write([]byte("heard")))
	if got, err := hear(a, time.Minute); got != "heard" {
		t.Fatalf("the mute party heard %q, %v", got, err)
	}
	a.Close()
	if got, err := hear(b, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the mute party was heard: %q, %v", got, err)
	}

	n.SetRule(func(_, _ string) bool { return true })
	if got, err := hear(b, time.Minute); got != "late" {
		t.Fatalf("after healing: %q, %v", got, err)
	}
	if _, err := hear(b, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("the hang-up did not arrive: %v", err)
	}
}
