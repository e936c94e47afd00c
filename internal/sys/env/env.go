// Package env is the seam between a daemon and its machine: the network, the disk and randomness.
//
// A daemon is given one [Env], and reaches those three only through it. The zero value is the real machine.
// A test gives each daemon an Env from package simnet, and runs them all under testing/synctest, which replaces the clock.
//
// A simulated clock moves only while every goroutine waits for a channel, a timer, a sync.Cond or a sync.WaitGroup.
// So never wait for the network or for time while holding a mutex that another goroutine may want.
package env

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Env is what one daemon has of its machine. A field that is nil stands for the real thing.
type Env struct {
	Net Network
	FS  vfs.FS
	// Seeds must be safe for concurrent use. Keys and nonces never come from it, but from crypto/rand.
	Seeds rand.Source
}

// Network stands in for the kernel's sockets. Its addresses are a *net.TCPAddr or a *net.UDPAddr, and its TCP connections are each a [Stream].
type Network interface {
	Listen(address string) (net.Listener, error)
	ListenPacket(address string) (net.PacketConn, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	// Pair returns two connections that are joined to each other, within the process.
	Pair() (a, b net.Conn)
}

// Stream is a connection of a [Network]. It has no descriptor, so it offers what code would otherwise ask of the kernel.
type Stream interface {
	net.Conn
	// TryRead returns what has arrived, which may be nothing.
	TryRead(into []byte) (int, error)
	// TryWrite sends as much as there is room for.
	TryWrite(data []byte) (int, error)
	// AwaitData and AwaitRoom return once a read or a write would not wait. They fail only at the deadline.
	AwaitData() error
	AwaitRoom() error
	// Detach returns the same connection under a new handle. Closing the old one then does nothing.
	Detach() Stream
	// CloseWrite ends the stream in one direction.
	CloseWrite() error
	// SetLinger with 0 makes Close reset the connection.
	SetLinger(seconds int) error
}

// DialFunc is the type of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// SimulatedRange holds the addresses of simulated hosts. The real network refuses to dial them.
func SimulatedRange() netip.Prefix { return netip.MustParsePrefix("127.255.0.0/16") }

// HasKernel reports whether sockets are the kernel's. Only then do socket options, filters and interfaces exist.
func (e Env) HasKernel() bool { return e.Net == nil }

// Listen accepts TCP connections.
func (e Env) Listen(address string) (net.Listener, error) {
	if e.Net != nil {
		return e.Net.Listen(address)
	}
	return net.Listen("tcp", address)
}

// ListenPacket opens a UDP socket. The options apply only to the kernel's sockets.
func (e Env) ListenPacket(ctx context.Context, options *net.ListenConfig, address string) (net.PacketConn, error) {
	if e.Net != nil {
		return e.Net.ListenPacket(address)
	}
	return options.ListenPacket(ctx, "udp", address)
}

// Dial connects over "tcp" or "udp".
func (e Env) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return e.Dialer(new(net.Dialer))(ctx, network, address)
}

// Dialer is Dial with options. Without a kernel only their Timeout applies.
func (e Env) Dialer(options *net.Dialer) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if e.Net == nil {
			if to, err := netip.ParseAddrPort(address); err == nil && SimulatedRange().Contains(to.Addr()) {
				return nil, fmt.Errorf("%s is in %s, which is kept for simulated hosts", address, SimulatedRange())
			}
			return options.DialContext(ctx, network, address)
		}
		if options.Timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, options.Timeout)
			defer cancel()
		}
		return e.Net.DialContext(ctx, network, address)
	}
}

// Disk returns the file system.
func (e Env) Disk() vfs.FS {
	if e.FS != nil {
		return e.FS
	}
	return vfs.Default
}

// NewRand returns a generator for one goroutine. On a real machine nobody can predict it.
func (e Env) NewRand() *rand.Rand {
	if e.Seeds != nil {
		return rand.New(rand.NewPCG(e.Seeds.Uint64(), e.Seeds.Uint64()))
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // The system's randomness does not fail.
	return rand.New(rand.NewChaCha8(seed))
}
