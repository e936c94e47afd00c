package seatport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// The loop counts bytes, but an attacker chooses packets. Each rule in this file closes an attack
// on TCP itself. A seat's half is in package seatwire, in the file of the same name.
// An option that cannot be set means a socket that has failed, and the next read or write says so.

// A receive buffer follows what the seat owes, between these bounds. The larger carries 100 Mbit/s with
// room to spare at a round trip of 100 ms. The smaller is for a connection that carries only wants.
const leastReceiveBuffer, mostReceiveBuffer = 4 << 10, 2 << 20

// tuning is what has been set on a socket, what it has been charged, and the payload of its packets when it last was.
type tuning struct{ receiveBuffer, pacing, charged, segment int }

// tuneListener sets what accepted sockets inherit. A connection is not accepted until it has sent something.
func tuneListener(listener any) error {
	return lobby.Control(listener, func(fd int) error {
		tuneLobby(fd)
		got, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		if err == nil && got < 2*mostReceiveBuffer { // The kernel doubles the size, to allow for its own records.
			err = fmt.Errorf("the kernel limits a socket's buffer to %d bytes; raise net.core.rmem_max and wmem_max to %d", got/2, mostReceiveBuffer)
		}
		return errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 5))
	})
}

// tuneLobby sets the buffer, whose size at the handshake decides how large a window a connection can ever have.
func tuneLobby(fd int) { setBuffer(fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, mostReceiveBuffer) }

// awaitInitiation has nothing to do, since the listener has waited.
func awaitInitiation(*socket) {}

// setBuffer passes the system's limit if the process is allowed to.
func setBuffer(fd, forced, plain, size int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, forced, size) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, plain, size)
	}
}

// limitSending keeps a seat that does not read from holding more of the kernel's memory.
func (s *socket) limitSending(bytes int) { setBuffer(s.fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, bytes) }

// limitReceiving makes the receive buffer only as large as what the seat may send. Tiny segments that are
// out of order stay in that buffer, and the kernel's work on a large heap of them can hold a read for a second.
func (s *socket) limitReceiving(room int) {
	size := leastReceiveBuffer
	if room > 0 {
		size = 64 << 10 // Any seat can owe this much, and a smaller window would slow an honest turn's start.
	}
	for size < min(room, mostReceiveBuffer) {
		size *= 2
	}
	if size != s.receiveBuffer {
		s.receiveBuffer = size
		setBuffer(s.fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, size)
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size*3/2)
	}
}

// pace has the kernel take no more of the link than so many bytes a second. The kernel
// counts only payloads, and a seat can ask for packets that are mostly headers.
func (s *socket) pace(rate int) {
	if s.segment > 0 {
		rate = rate * s.segment / (s.segment + packetOverhead)
	}
	rate = min(max(rate, 1), 1<<31-1)
	if rate != s.pacing {
		s.pacing = rate
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate)
	}
}

// packetOverhead is what a packet takes of an Ethernet link besides its payload.
const packetOverhead = 90

// cost returns what the kernel has sent since the last call besides the bytes that were written, in
// headers and repeats. It also says whether any of those bytes have yet to arrive.
func (s *socket) cost() (overhead int, queued bool) {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	before := s.charged
	s.segment = int(info.Snd_mss)
	s.charged = packetOverhead*int(info.Segs_out) + int(info.Bytes_retrans)
	return max(s.charged-before, 0), info.Notsent_bytes > 0 || info.Unacked > 0
}

// unanswered reports whether the other machine has acknowledged nothing for so long, though something was sent to it.
func (s *socket) unanswered(long time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Unacked > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond > long
}

// frameOverhead is what a packet takes of an Ethernet link besides the bytes that an interface counts.
// A flood of the smallest packets fills a link while those bytes come to only 71% of it.
const frameOverhead = 24

// receivedBy reads the kernel's table of interfaces, and returns what one's packets have taken of its link.
func receivedBy(table []byte, name string) (uint64, error) {
	for row := range bytes.Lines(table) {
		if fields := bytes.Fields(bytes.Replace(row, []byte(":"), []byte(" "), 1)); len(fields) > 2 && string(fields[0]) == name {
			counted, badBytes := strconv.ParseUint(string(fields[1]), 10, 64)
			packets, badPackets := strconv.ParseUint(string(fields[2]), 10, 64)
			return counted + frameOverhead*packets, errors.Join(badBytes, badPackets)
		}
	}
	return 0, errors.New("there is no such interface")
}

// receivedByEach is receivedBy for one interface, or for all but loopback.
func receivedByEach(table []byte, name string) (map[string]uint64, error) {
	counts := map[string]uint64{}
	for row := range bytes.Lines(table) {
		label, _, ok := bytes.Cut(row, []byte(":"))
		found := string(bytes.TrimSpace(label))
		if !ok || found != name && (name != AnyInterface || found == "lo") {
			continue
		}
		count, err := receivedBy(row, found)
		if err != nil {
			return nil, err
		}
		counts[found] = count
	}
	if len(counts) == 0 && name != AnyInterface {
		return nil, errors.New("there is no such interface")
	}
	return counts, nil
}

// InterfaceCounter returns a function that reads how many bytes a network interface has received. For AnyInterface,
// each reading adds those of whichever was busiest since the last. The numbers are in the kernel's memory, and no disk is touched.
func InterfaceCounter(name string) (func() uint64, error) {
	// The file stays open, so that a process which has run out of files can still read it.
	file, err := os.Open("/proc/self/net/dev")
	if err != nil {
		return nil, fmt.Errorf("reading the counter of %s: %w", name, err)
	}
	read := func() (map[string]uint64, error) {
		table, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt32))
		if err != nil {
			return nil, err
		}
		return receivedByEach(table, name)
	}
	last, err := read()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reading the counter of %s: %w", name, err), file.Close())
	}
	var total uint64
	return func() uint64 {
		now, _ := read() // An interface that has gone receives nothing.
		var most uint64
		for each, count := range now {
			before, known := last[each]
			if known && count > before {
				most = max(most, count-before)
			}
		}
		last, total = now, total+most
		return total
	}, nil
}

// CheckBuffers returns an error if the kernel allows a socket less than the port asks for.
func CheckBuffers() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("opening a socket: %w", err)
	}
	defer unix.Close(fd)
	setBuffer(fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, mostReceiveBuffer)
	setBuffer(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, fetchingSendBuffer)
	receiving, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // A failure leaves 0, which is too little.
	sending, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	if receiving < 2*mostReceiveBuffer || sending < 2*fetchingSendBuffer { // The kernel doubles the sizes.
		return fmt.Errorf("a seat that is far away may be too slow to fill a lane; raise net.core.rmem_max and wmem_max to %d", mostReceiveBuffer)
	}
	return nil
}
