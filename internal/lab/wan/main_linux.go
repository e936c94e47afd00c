// Wan joins hosts by a wide-area network, packet by packet, so that their real TCP meets its delay and loss.
//
//	wan FILE HOST...
//
// It makes a tun device wanN for each host N, whose address must end in N. The file is read five times a second. Each of its lines is one of:
//
//	path A B MILLISECONDS PERCENT   each way between two hosts takes so long, and loses so many packets
//	link A MBIT                     a host sends no faster than this, and drops what would queue for over 100 ms
//
// A later line overrules an earlier one. Without one, a way has no delay and a link no limit. It stops after an hour.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	longestQueue = 100 * time.Millisecond
	// framing is what a packet takes of an Ethernet link besides its own bytes.
	framing = 38
)

type path struct {
	delay time.Duration
	loss  float64
}

type conditions struct {
	paths map[[2]byte]path
	rates map[byte]float64 // These are in bytes a second.
}

type packet struct {
	bytes []byte
	due   time.Time
}

func main() {
	var now atomic.Pointer[conditions]
	now.Store(read(os.Args[1]))
	devices := map[byte]*os.File{}
	for _, name := range os.Args[2:] {
		host, err := strconv.ParseUint(name, 10, 8)
		if err == nil {
			devices[byte(host)], err = openTun("wan" + name)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	for host := range devices {
		go carry(host, devices, &now)
	}
	for began := time.Now(); time.Since(began) < time.Hour; time.Sleep(200 * time.Millisecond) {
		now.Store(read(os.Args[1]))
	}
}

func openTun(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening the tun driver: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		return nil, fmt.Errorf("making %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

func read(file string) *conditions {
	text, err := os.ReadFile(file)
	if err != nil {
		log.Fatal(err)
	}
	c := &conditions{map[[2]byte]path{}, map[byte]float64{}}
	for line := range strings.Lines(string(text)) {
		var a, b byte
		var ms, percent, mbit float64
		if _, err := fmt.Sscanf(line, "path %d %d %g %g", &a, &b, &ms, &percent); err == nil {
			p := path{time.Duration(ms * float64(time.Millisecond)), percent / 100}
			c.paths[[2]byte{a, b}], c.paths[[2]byte{b, a}] = p, p
		} else if _, err := fmt.Sscanf(line, "link %d %g", &a, &mbit); err == nil {
			c.rates[a] = mbit * 1e6 / 8
		} else {
			log.Fatalf("%s has the line %q", file, line)
		}
	}
	return c
}

// carry takes each packet that a host sends. Each way has a queue of its own, and so keeps its packets in order.
func carry(from byte, devices map[byte]*os.File, now *atomic.Pointer[conditions]) {
	ways := map[byte]chan packet{}
	for to, device := range devices {
		way := make(chan packet, 1<<16)
		ways[to] = way
		go func() {
			for p := range way {
				time.Sleep(time.Until(p.due))
				_, _ = device.Write(p.bytes) // A host whose device is down loses it.
			}
		}()
	}
	const version4, lastOfDestination = 4, 19
	var free time.Time // The host's link is busy until then.
	for buffer := make([]byte, 1<<16); ; {
		n, err := devices[from].Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		if n <= lastOfDestination || buffer[0]>>4 != version4 {
			continue
		}
		c, to, sent := now.Load(), buffer[lastOfDestination], time.Now()
		if rate := c.rates[from]; rate > 0 {
			wait := max(free.Sub(sent), 0)
			if wait > longestQueue {
				continue
			}
			sent = sent.Add(wait + time.Duration(float64(n+framing)/rate*float64(time.Second)))
			free = sent
		}
		if p := c.paths[[2]byte{from, to}]; rand.Float64() >= p.loss {
			select {
			case ways[to] <- packet{append([]byte(nil), buffer[:n]...), sent.Add(p.delay)}:
			default:
			}
		}
	}
}
