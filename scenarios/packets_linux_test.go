package scenarios_test

import (
	"crypto/tls"
	"encoding/binary"
	"flag"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// -holes makes the stranger's attack on the link harsher. What the holes add was not measured. It is off by default because it
// needs root. tools/repro/least-packets.sh turns it on; run that after a change to how the port charges for packets. See
// journal/bugs/bug-36-a-stranger-filled-the-outward-link.md.
var leaveHoles = flag.Bool("holes", false, "also send three bytes out of order, as root; see tools/repro/least-packets.sh")

// download asks for the wallet's script again and again, in packets of at most so many bytes. With 0 the kernel decides.
func download(from netip.Addr, to string, segment int) (*net.TCPConn, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment) })
	}}
	conn, err := dialer.Dial("tcp", to)
	if err != nil {
		return nil, err
	}
	requests := strings.Repeat("GET /explorer/wallet.js HTTP/1.1\r\nHost: x\r\n\r\n", 300)
	_, err = tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).Write([]byte(requests))
	if *leaveHoles && err == nil {
		sendAhead(conn.(*net.TCPConn))
	}
	return conn.(*net.TCPConn), err
}

// sendAhead sends three bytes that lie beyond holes. The peer then lists them in every packet, in place of 28 bytes of payload.
func sendAhead(conn *net.TCPConn) {
	const receiving, sending = 1, 2
	var next [3]uint32
	_ = must(conn.SyscallConn()).Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
		for _, queue := range []int{receiving, sending} {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, queue)
			next[queue] = uint32(must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)))
		}
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	})
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	raw := must(net.DialIP("ip4:tcp", &net.IPAddr{IP: near.IP}, &net.IPAddr{IP: far.IP}))
	defer raw.Close()
	for hole := range uint32(3) {
		packet := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(near.Port)), uint16(far.Port))
		packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packet, next[sending]+2+4*hole), next[receiving])
		packet = append(packet, 5<<4, 0x10, 0xff, 0xff, 0, 0, 0, 0, 'x', 'x')
		sum := uint32(unix.IPPROTO_TCP + len(packet))
		for summed := append(append(near.IP.To4()[:4:4], far.IP.To4()...), packet...); len(summed) > 0; summed = summed[2:] {
			sum += uint32(binary.BigEndian.Uint16(summed))
		}
		sum = sum>>16 + sum&0xffff
		binary.BigEndian.PutUint16(packet[16:], ^uint16(sum+sum>>16))
		_, _ = raw.Write(packet)
	}
}

// onTheLink is what some connections have taken of an Ethernet link in each direction, counted as the seats' port counts it.
func onTheLink(conns []*net.TCPConn) (down, up float64) {
	const packetOverhead = 90
	for _, conn := range conns {
		_ = must(conn.SyscallConn()).Control(func(fd uintptr) {
			info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
			down += float64(info.Bytes_received) + packetOverhead*float64(info.Segs_in)
			up += float64(info.Bytes_sent) + packetOverhead*float64(info.Segs_out)
		})
	}
	return down, up
}

// The seats' downloads may take 70% of what a replica sends, and nothing watches the rest. So the
// strangers must keep to their share, or the leader's questions and its log are crowded out unseen.
func TestOneStrangerTakesNoMoreOfTheLinkThanItsShare(t *testing.T) {
	needs.Time(t)
	const span, share = 5 * time.Second, daemon.StrangersRate * 8 / 1e6
	f := found(t, "127.0.0.1")
	for i, c := range []struct {
		name           string
		segment, conns int
		hoard          time.Duration
	}{{"ordinary packets", 1460, 16, 0}, {"small packets", map[bool]int{false: 88}[*leaveHoles], 16, 0}, {"a hoard", 1460, 1000, 15 * time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			if *leaveHoles && c.segment != 0 {
				t.Skip("the firewall makes every packet small")
			}
			var conns []*net.TCPConn
			var mu sync.Mutex
			var dialling sync.WaitGroup
			for range c.conns {
				time.Sleep(time.Millisecond)
				dialling.Go(func() {
					if conn, err := download(netip.AddrFrom4([4]byte{127, 9, 9, byte(1 + i)}), f.public[i], c.segment); err == nil {
						t.Cleanup(func() { conn.Close() })
						mu.Lock()
						defer mu.Unlock()
						conns = append(conns, conn)
					}
				})
			}
			dialling.Wait()
			time.Sleep(c.hoard)
			down, up := onTheLink(conns)
			began, span := time.Now(), map[bool]time.Duration{false: span, true: time.Second}[c.hoard > 0]
			for _, conn := range conns {
				go io.Copy(io.Discard, conn) //nolint:errcheck // it ends when the connection is closed
			}
			time.Sleep(span)
			downAfter, upAfter := onTheLink(conns)
			toMbit := 8 / 1e6 / time.Since(began).Seconds()
			t.Logf("on %d connections, for %s, the replica sent %.0f Mbit/s, and the stranger %.1f", len(conns), span, (downAfter-down)*toMbit, (upAfter-up)*toMbit)
			if (downAfter-down)*toMbit > 1.25*share {
				t.Errorf("that is far more than the strangers' %.0f Mbit/s", share)
			}
		})
	}
}
