package daemon

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// overhear returns the next segment from an address that carries data, with a checksum, which loopback leaves out.
func overhear(raw net.PacketConn, from *net.TCPAddr) ([]byte, error) {
	for {
		segment := make([]byte, 1<<16)
		n, _, err := raw.ReadFrom(segment)
		if err != nil {
			return nil, err
		}
		if int(binary.BigEndian.Uint16(segment)) != from.Port || n == int(segment[12]>>4)*4 {
			continue
		}
		segment[16], segment[17] = 0, 0
		sum := uint32(2*(0x7f00+1) + 6 + n) // These are both addresses, the protocol and the length.
		for i := 0; i < n; i += 2 {
			sum += uint32(binary.BigEndian.Uint16(segment[i:]))
		}
		sum = sum&0xffff + sum>>16
		binary.BigEndian.PutUint16(segment[16:], ^uint16(sum+sum>>16))
		return segment[:n], nil
	}
}

// The kernel acknowledges each repeat of a segment. The port is as narrow as a validator's, where those would take 14 s of the share.
func TestAStrangerWhoRepeatsASegmentCannotShutThePort(t *testing.T) {
	needs.RealClock(t)
	needs.OwnNetwork(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	check(err)
	defer unix.Close(control)
	loopback, err := unix.NewIfreq("lo")
	check(err)
	loopback.SetUint16(unix.IFF_UP)
	check(unix.IoctlIfreq(control, unix.SIOCSIFFLAGS, loopback))

	port, err := NewPort(Public{}, slog.New(slog.DiscardHandler))
	check(err)
	port.Narrow(StrangersRate / 40)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	go func() { _ = port.Serve(t.Context(), listener, http.NotFoundHandler()) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	raw, err := net.ListenIP("ip4:tcp", &net.IPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer raw.Close()
	check(raw.SetReadDeadline(time.Now().Add(10 * time.Second)))
	_, err = conn.Write([]byte("GE"))
	check(err)
	segment, err := overhear(raw, conn.LocalAddr().(*net.TCPAddr))
	check(err)
	for range 100_000 {
		_, err = raw.WriteTo(segment, raw.LocalAddr())
		check(err)
	}
	check(conn.Close())
	time.Sleep(500 * time.Millisecond)

	user, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, listener.Addr().(*net.TCPAddr))
	check(err)
	defer user.Close()
	check(user.SetDeadline(time.Now().Add(5 * time.Second)))
	_, err = io.WriteString(user, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	check(err)
	_, err = user.Read(make([]byte, 1))
	check(err)
}
