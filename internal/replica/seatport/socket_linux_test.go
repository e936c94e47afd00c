package seatport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func newSocket(t *testing.T) (*socket, net.Conn) {
	near := make(chan *net.TCPConn)
	far, err := connectTo(func(conn *net.TCPConn) { near <- conn })
	must(t, err)
	s, err := detach(<-near)
	must(t, err)
	t.Cleanup(func() { s.reset(); far.Close() })
	return s, far
}

func TestASocketKeepsWhatTheKernelHasNoRoomForAndFailsOnceItsPeerHasGone(t *testing.T) {
	needs.RealClock(t)
	s, far := newSocket(t)
	s.limitSending(4 << 10)
	sent := bytes.Repeat([]byte("0123456789"), 1<<20)
	for piece := range slices.Chunk(sent, 1<<20) {
		must(t, s.write(piece))
	}
	s.limitSending(1 << 20)
	got, ended := make([]byte, len(sent)), make(chan error, 1)
	go func() {
		_, err := io.ReadFull(far, got)
		ended <- err
	}()
	r := &rig{t: t}
	r.await("the rest", func() bool { return s.write(nil) != nil || len(ended) > 0 })
	if len(ended) == 0 || <-ended != nil || !bytes.Equal(got, sent) {
		t.Fatal("something else has arrived")
	}
	far.Close()
	r.await("a failure", func() bool { return errors.Is(s.write(sent[:1]), errGone) })
}

// A seat that has sent the start of one backing too many has more unread than it has room for.
func TestTheRestOfAFrameIsReadWhateverTheLimit(t *testing.T) {
	needs.RealClock(t)
	s, far := newSocket(t)
	l, frames := &loop{Port: new(Port), scratch: make([]byte, 100)}, 0
	s.unread = make([]byte, seatwire.HeaderSize-1)
	_, err := far.Write([]byte{0})
	must(t, err)
	(&rig{t: t}).await("the frame", func() bool {
		s.readable = true
		must(t, l.readFrames(s, 0, func([]byte) error { frames++; return nil }))
		return frames == 1
	})
}

func TestAWindowFollowsWhatASeatOwesWithOrWithoutPrivilege(t *testing.T) {
	needs.RealClock(t)
	s, _ := newSocket(t)
	const owed, refused = 128 << 10, -1
	s.limitReceiving(owed)
	if window, err := unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP); window < owed || window > 2*owed {
		t.Errorf("the window is %d bytes: %v", window, err)
	}
	setBuffer(s.fd, refused, unix.SO_RCVBUF, 8<<10)
	if size, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF); size != 16<<10 {
		t.Errorf("the buffer has %d bytes: %v", size, err)
	}
}

func TestTheLargestProofAndTheLargestBackingMayArriveInHalves(t *testing.T) {
	r := newRig(t, 125e6, nil)
	conn := r.asked(0)
	fullest := backing
	fullest.Nodes = slices.Repeat(backing.Nodes, seatwire.MaxNodes)
	for _, m := range []seatwire.Message{r.proof(), fullest} {
		frame := conn.Cipher.Seal(nil, m)
		for half := range slices.Chunk(frame, len(frame)/2+1) {
			_, err := conn.Write(half)
			must(t, err)
			r.awaitSweeps(3)
		}
	}
	r.endRound()
	r.awaitAsk(conn)
}

func TestEachBlockIsFollowedAtOnceByAHeadThatShowsTheBackingAndAnyMiss(t *testing.T) {
	r := newRigOf(t, 1, 2*time.Second, func(*Config) {})
	idle, passing := r.asked(0), r.asked(1)
	// Their first turns began in the middle of a round, and so cannot be reported. The next begin with theirs.
	must(t, idle.Send(seatwire.Answer{}))
	must(t, passing.Send(seatwire.Answer{}))
	r.endRound()
	r.awaitAsk(idle)
	r.awaitAsk(passing)
	must(t, passing.Send(seatwire.Answer{}))
	r.inLoop(func(l *loop) { l.timing.Head = time.Hour })
	r.endRound()
	for conn, missed := range map[*seatwire.Conn]bool{idle: true, passing: false} {
		var head seatwire.Head
		sawMiss := false
		for head.Height < r.view.Height {
			m, err := conn.Receive(patience)
			must(t, err)
			head, _ = m.(seatwire.Head)
			sawMiss = sawMiss || head.Missed
		}
		if !head.Backed || sawMiss != missed {
			t.Errorf("the head is %+v, and it is %t that one told of a miss", head, sawMiss)
		}
	}
}

func TestASeatThatDoesNotReadHasOnePieceKeptForIt(t *testing.T) {
	r := newRig(t, 125e6, largest)
	r.download(0, false, nil)
	unsent := func() (n int) {
		r.inLoop(func(l *loop) {
			for _, s := range l.seats { // There are none until the first sweep.
				for _, f := range s.fetching {
					n += len(f.unsent)
				}
			}
		})
		return n
	}
	r.await("a full buffer", func() bool { return unsent() > 0 })
	r.awaitSweeps(20)
	if n := unsent(); n > seatwire.FramedSize(seatwire.PieceSize) {
		t.Errorf("%d bytes are kept", n)
	}
}

// Otherwise a recovery would take longer than its budget allows for.
func TestASeatThatDownloadsAloneHasTheWholeShareThoughOthersAreConnected(t *testing.T) {
	const linkRate = 10e6
	r := newRig(t, linkRate, largest)
	idle := r.dial(1, seatwire.Fetch)
	must(t, idle.Send(seatwire.Want{}))
	_, err := idle.Receive(patience)
	must(t, err)
	r.download(0, true, new(atomic.Int64))
	r.await("the whole share", func() (whole bool) {
		r.inLoop(func(l *loop) {
			for _, f := range l.seats[0].fetching {
				whole = f.pacing > linkRate*seatwire.DownloadPercent/100
			}
		})
		return whole
	})
}

// It would otherwise keep one of the replica's descriptors for ever.
func TestAStrangerIsReset(t *testing.T) {
	r := newRig(t, 125e6, nil)
	stranger, err := net.Dial("tcp", r.addresses[0])
	must(t, err)
	defer stranger.Close()
	must(t, stranger.SetDeadline(time.Now().Add(patience)))
	_, err = stranger.Write([]byte{0})
	must(t, err)
	if _, err := io.ReadAll(stranger); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the stranger's connection ends with %v", err)
	}
}
