package seatport

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	player "github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// The slowest link that a validator may have. Its queue holds as much as is in flight.
const (
	farRate   = 100e6 / 8
	farOneWay = 50 * time.Millisecond
)

// farLink is a network namespace in which every packet to farAddress comes back from
// there, late and at a limited rate. So both ends of a connection are the kernel's own TCP.
type farLink struct {
	inside chan func()
	ended  <-chan struct{}
	tun    *os.File
}

const (
	nearAddress, farAddress = "192.0.2.1", "192.0.2.2"
	farPort                 = 7300
)

func newFarLink(b *testing.B) *farLink {
	l, made := &farLink{inside: make(chan func()), ended: b.Context().Done()}, make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and the namespace with it.
		made <- l.create()
		for {
			select {
			case f := <-l.inside:
				f()
			case <-l.ended:
				return
			}
		}
	}()
	if err := <-made; err != nil {
		b.Skipf("it needs the right to make a network namespace, and the ip command: %v", err)
	}
	b.Cleanup(func() { l.tun.Close() })
	go l.reflect()
	return l
}

func (l *farLink) create() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("far") // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	l.tun = os.NewFile(uintptr(fd), "tun")
	return exec.Command("sh", "-c", "ip addr add "+nearAddress+"/24 dev far && ip link set far txqueuelen 10000 up").Run()
}

// in calls f inside the namespace.
func (l *farLink) in(f func()) {
	done := make(chan struct{})
	select {
	case l.inside <- func() { f(); close(done) }:
		<-done
	case <-l.ended:
		runtime.Goexit()
	}
}

func (l *farLink) reflect() {
	type packet struct {
		data []byte
		at   time.Time
	}
	var free [2]time.Time
	var ways [2]chan packet
	for i := range ways {
		ways[i] = make(chan packet, 1<<16)
		defer close(ways[i])
		go func() {
			for p := range ways[i] {
				time.Sleep(time.Until(p.at))
				_, _ = l.tun.Write(p.data) // It may be lost, like any packet.
			}
		}()
	}
	for buffer := make([]byte, 2048); ; {
		n, err := l.tun.Read(buffer)
		if err != nil {
			return
		}
		way, now := 0, time.Now()
		if binary.BigEndian.Uint16(buffer[20:]) == farPort {
			way = 1
		}
		if buffer[0]>>4 != 4 || free[way].Sub(now) > 2*farOneWay {
			continue
		}
		if free[way].Before(now) {
			free[way] = now
		}
		free[way] = free[way].Add(time.Duration(float64(n+38) / farRate * float64(time.Second)))
		// Swapping the two addresses leaves the checksums right.
		ways[way] <- packet{slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:n]), free[way].Add(farOneWay)}
	}
}

// leadAfar starts some replicas, of which the first leads. An honest seat reaches only the last, from the far end of a link.
func leadAfar(b *testing.B, replicas int) *rig {
	link := newFarLink(b)
	r := startRig(b, replicas, 2*time.Second, func(*Config) {}, func(port int) (listener net.Listener, err error) {
		link.in(func() { listener, err = net.Listen("tcp", fmt.Sprint(nearAddress, ":", farPort+replicas-1-port)) })
		return listener, err
	})
	honest := player.New(player.Config{
		Secret: secret(0), Authority: r.authority, Ports: append(slices.Repeat([]string{player.NoPort}, replicas-1), fmt.Sprint(farAddress, ":", farPort)),
		Oracle: oracle,
		Dial: func(ctx context.Context, address string) (conn net.Conn, err error) {
			link.in(func() { conn, err = seatwire.DialTCP(ctx, address) })
			return conn, err
		},
	})
	honest.Back(backing)
	go honest.Run(b.Context())
	return r
}

// The simulation's link carries at its full rate from the first byte, and TCP does not. Here all but a lane
// is due after every block, and a commit is so slow that a round has no time to spare. missed_ticks must be 0.
//
//	go test ./internal/replica/seatport -run - -bench Afar -benchtime 10x
func BenchmarkALaneFromAfar(b *testing.B) {
	const blockTime, commit = 2 * time.Second, 500 * time.Millisecond
	for name, moves := range map[string]struct{ height, count, replicas int }{
		"proofs": {0, 200, 1}, "proofs at a follower": {0, 200, 5}, "splits": {25, 1500, 1}, "splits at a follower": {25, 1500, 5},
	} {
		b.Run(name, func(b *testing.B) {
			r := leadAfar(b, moves.replicas)
			r.pile, r.height, r.due = moves.count, moves.height, nil
			time.Sleep(blockTime) // The seat calls meanwhile.
			var waited []chain.Node
			missed := 0
			for ; b.Loop(); r.apply() {
				time.Sleep(blockTime - commit)
				if r.cut() {
					if slices.ContainsFunc(r.due, func(n chain.Node) bool { return slices.Contains(waited, n) }) {
						missed++
					}
					waited = slices.Clone(r.due)
				}
				time.Sleep(commit)
			}
			if r.taken.Load() == 0 && b.N > 1 {
				b.Error("the seat has not played")
			}
			b.ReportMetric(float64(missed), "missed_ticks")
		})
	}
}
