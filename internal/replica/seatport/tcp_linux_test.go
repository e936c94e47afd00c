package seatport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// position reads the sequence numbers of a connection's next segment, which takes a privilege.
func position(conn net.Conn) (seq, ack uint32, err error) {
	const repairReceiving, repairSending, repairOff = 1, 2, -1
	err = lobby.Control(conn, func(fd int) error {
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, 1); err != nil {
			return err
		}
		next := func(queue int) uint32 {
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, queue)
			n, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)
			return uint32(n)
		}
		seq, ack = next(repairSending), next(repairReceiving)
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, repairOff)
	})
	return seq, ack, err
}

// segment is one byte of a connection on loopback, with TCP's header.
func segment(conn net.Conn, seq, ack uint32) []byte {
	be, s := binary.BigEndian, make([]byte, 22)
	be.PutUint16(s, uint16(conn.LocalAddr().(*net.TCPAddr).Port))
	be.PutUint16(s[2:], uint16(conn.RemoteAddr().(*net.TCPAddr).Port))
	be.PutUint32(s[4:], seq)
	be.PutUint32(s[8:], ack)
	s[12], s[13], s[14] = 5<<4, 0x10, 0xff // These are the header's length, the flag for an acknowledgement, and the window.
	sum := uint32(2*(0x7f00+1) + unix.IPPROTO_TCP + 21)
	for i := 0; i < len(s); i += 2 {
		sum += uint32(be.Uint16(s[i:]))
	}
	sum = sum&0xffff + sum>>16
	be.PutUint16(s[16:], ^uint16(sum+sum>>16))
	return s[:21]
}

// held is how much of the kernel's memory the first seat's playing connection has in its receive buffer.
func (r *rig) held() int {
	bytes := make(chan int, 1)
	r.ports[0].order(func(l *loop) {
		n, _ := unix.GetsockoptInt(l.seats[0].players[0].fd, unix.SOL_SOCKET, unix.SO_MEMINFO) // This is its first field.
		bytes <- n
	})
	return <-bytes
}

// With a buffer of megabytes, the work on such a heap once held the loop in one read for a second.
func TestBytesThatAreOutOfOrderPileUpOnlyAsFarAsASeatOwes(t *testing.T) {
	raw, err := net.Dial("ip4:tcp", "127.0.0.1")
	if err != nil {
		t.Skipf("it needs the right to send raw packets: %v", err)
	}
	defer raw.Close()
	r := newRig(t, 125e6, nil)
	conn := r.asked(0)
	seq, ack, err := position(conn.Conn)
	must(t, err)
	most := 0
	for i := range uint32(8000) {
		_, err := raw.Write(segment(conn, seq+2+2*i, ack))
		must(t, err)
		if i%100 == 0 {
			most = max(most, r.held())
		}
	}
	if most < 16<<10 || most > 4*chain.MaxProofSize {
		t.Errorf("the kernel held %d bytes for a seat that owes one proof", most)
	}
}

func TestASeatThatAsksForTinyPacketsPaysForTheirHeaders(t *testing.T) {
	const linkRate = 4e6
	r := newRig(t, linkRate, largest)
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 88) })
	}}
	var conn net.Conn
	r.dialTCP = func(ctx context.Context, address string) (_ net.Conn, err error) {
		conn, err = dialer.DialContext(ctx, "tcp", address)
		return conn, err
	}
	var got atomic.Int64
	start := time.Now()
	r.download(0, true, &got)
	r.await("parts", func() bool { return got.Load() >= 20 })
	must(t, lobby.Control(conn, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		cost := float64(info.Bytes_received) + packetOverhead*float64(info.Segs_in)
		if most := linkRate * time.Since(start).Seconds(); cost > most || cost < 2*float64(info.Bytes_received) {
			t.Errorf("%d bytes have cost %.0f on a link that could carry %.0f", info.Bytes_received, cost, most)
		}
		return err
	}))
}

// hoard has a seat leave parts unread until the kernel holds all that it will. The function that
// it returns reads them for a while, and says how many bytes a second that took of the link.
func (r *rig) hoard(segment int) (draw func() float64) {
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10)
		})
	}}
	var conn net.Conn
	r.dialTCP = func(ctx context.Context, address string) (_ net.Conn, err error) {
		conn, err = dialer.DialContext(ctx, "tcp", address)
		return conn, err
	}
	r.download(0, false, nil)
	r.await("a hoard", func() bool { return r.ports[0].Counts.BytesOut.Load() > fetchingSendBuffer })
	cost := func() (bytes float64) {
		must(r.t, lobby.Control(conn, func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			bytes = float64(info.Bytes_received) + packetOverhead*float64(info.Segs_in)
			return err
		}))
		return bytes
	}
	return func() float64 {
		start, before := time.Now(), cost()
		must(r.t, conn.SetReadDeadline(start.Add(500*time.Millisecond)))
		_, _ = io.Copy(io.Discard, conn) // It ends at the deadline.
		return (cost() - before) / time.Since(start).Seconds()
	}
}

// These two allow for the bytes that the seat's own kernel had room for.
func TestAHoardInTinyPacketsCannotOverfillTheLink(t *testing.T) {
	const linkRate = 400e3
	if rate := newRig(t, linkRate, largest).hoard(88)(); rate > 1.25*linkRate {
		t.Errorf("it took %.0f%% of the link", 100*rate/linkRate)
	}
}

func TestAHoardCannotBeDrawnWhileABlockIsOnItsWay(t *testing.T) {
	const linkRate = 400e3
	r := newRig(t, linkRate, largest)
	draw := r.hoard(1460)
	r.cut()
	r.awaitSweeps(2)
	if rate := draw(); rate > linkRate/2 {
		t.Errorf("it took %.0f%% of the link", 100*rate/linkRate)
	}
}

func TestALinkThatIsFullOfTheSmallestPacketsCountsAsFull(t *testing.T) {
	// This is a second of a gigabit, in frames of 60 bytes.
	got, err := receivedBy([]byte("    lo: 1 1 0\n  eth0:89285700 1488095 0\n"), "eth0")
	if err != nil || got < 124_999_000 || got > 125_000_000 {
		t.Errorf("it counts %d bytes: %v", got, err)
	}
}

func TestAFloodThatReachesNoSocketStillStopsTheTicks(t *testing.T) {
	received, err := InterfaceCounter("lo")
	must(t, err)
	r := newRig(t, 1e3, nil)
	r.endRound()
	r.ports[0].order(func(l *loop) { l.Received = received })
	flood, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer flood.Close()
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = flood.WriteTo(make([]byte, 1400), flood.LocalAddr())
		}
	}()
	r.await("the jam", func() bool { return r.ports[0].Counts.Jams.Load() > 0 })
	r.expectNoRoundToEnd()
	r.ports[0].order(func(l *loop) { l.Received = nil })
	r.endRound()
}
