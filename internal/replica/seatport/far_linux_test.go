package seatport

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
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
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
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

// pile is a desk at which moves stay due until they are taken. The loop uses it, except between Cut and Applied.
type pile struct {
	open  []*seatwire.Question
	taken map[seatwire.Question]bool
	last  time.Time // A move was last taken then.
}

func (p *pile) Due(backers []round.Backer) []round.Due {
	return slices.Repeat([]round.Due{{Questions: p.open}}, len(backers))
}

func (p *pile) Take(_ chain.Key, q seatwire.Question, _ []byte) round.Grade {
	if p.taken[q] {
		return round.Needless
	}
	p.taken[q], p.last = true, time.Now()
	return round.Taken
}

// leadAfar starts some replicas, of which the first leads. An honest seat, which gives answers of one size, reaches only the last, from the far end of a link.
func leadAfar(b *testing.B, replicas int, desk round.Desk, size int) (*Port, View) {
	link, constants, view := newFarLink(b), chain.Reference(), firstView()
	hosts, authority := newHosts(b, replicas, time.Duration(constants.BlockTime))
	var ports []*Port
	tunnel := func(context.Context, uint8) (net.Conn, error) {
		return connectTo(func(conn *net.TCPConn) { ports[0].ServeTunnel(b.Context(), conn) })
	}
	for i, host := range hosts {
		port := New(Config{Host: host, Constants: constants, LinkRate: 125e6, Log: slog.New(slog.DiscardHandler), Desk: emptyDesk{}, Tunnel: tunnel})
		own := view
		own.Replica = uint8(i + 1)
		port.Tell(own)
		var listener net.Listener
		var err error
		link.in(func() { listener, err = net.Listen("tcp", fmt.Sprint(nearAddress, ":", farPort+replicas-1-i)) })
		must(b, err)
		go func() { _ = port.Serve(b.Context(), listener) }()
		ports = append(ports, port)
	}
	port := ports[0]
	port.Lead(desk, view)

	honest := player.New(player.Config{
		Secret: secret(0), Authority: authority, Ports: append(slices.Repeat([]string{player.NoPort}, replicas-1), fmt.Sprint(farAddress, ":", farPort)),
		Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return make([]byte, size) },
		Dial: func(ctx context.Context, address string) (conn net.Conn, err error) {
			link.in(func() { conn, err = seatwire.DialTCP(ctx, address) })
			return conn, err
		},
	})
	honest.Back(backing)
	go honest.Run(b.Context())
	return port, view
}

// The simulation's link carries at its full rate from the first byte, and TCP does not. Here all but a lane
// falls due in every other block, and a commit is so slow that a round has no time to spare. missed_ticks must be 0.
//
//	go test ./internal/replica/seatport -run - -bench Afar -benchtime 10x
func BenchmarkALaneFromAfar(b *testing.B) {
	const blockTime, commit = 2 * time.Second, 500 * time.Millisecond
	for name, moves := range map[string]struct {
		kind                  chain.Kind
		size, count, replicas int
	}{
		"proofs": {chain.KindProve, 38_898, 210, 1}, "relayed proofs": {chain.KindProve, 38_898, 210, 2},
		"splits": {chain.KindSplit, 4182, 1500, 1}, "relayed splits": {chain.KindSplit, 4182, 1500, 2},
	} {
		b.Run(name, func(b *testing.B) {
			desk := &pile{taken: map[seatwire.Question]bool{}}
			port, view := leadAfar(b, moves.replicas, desk, moves.size)
			time.Sleep(2 * blockTime) // The seat finds its way meanwhile.
			due, began, longest, missed := time.Now().Add(blockTime), time.Now(), time.Duration(0), 0
			for ; b.Loop(); port.Applied(view) {
				tick := <-port.Cut(due)
				due, longest = round.NextDue(due, time.Now(), blockTime), max(longest, desk.last.Sub(began))
				desk.open = slices.DeleteFunc(slices.Clone(desk.open), func(q *seatwire.Question) bool { return desk.taken[*q] })
				if tick && len(desk.open) > 0 {
					missed++
				}
				for view.Height%2 == 1 && len(desk.open) < moves.count {
					name := chain.Name{Kind: moves.kind, Node: chain.Node{Epoch: view.Height, Start: uint64(len(desk.open))}}
					desk.open = append(desk.open, &seatwire.Question{Move: name})
				}
				time.Sleep(commit)
				began = time.Now()
				view.Height++
			}
			if len(desk.taken) == 0 && b.N > 1 {
				b.Error("the seat has not played")
			}
			b.ReportMetric(float64(missed), "missed_ticks")
			b.ReportMetric(longest.Seconds(), "s/lane")
		})
	}
}
