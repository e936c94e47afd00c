package peerport

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// A replica carries a peer's handshake to another peer, which the first cannot reach. The
// handshake is between the two ends, so the carrier can neither forge it nor replay an old one.

// ProtocolTunnel is served by [Transport.ServeTunnel]. The caller's first byte is the place that it wants to reach.
const ProtocolTunnel = "kestrel-tunnel/1"

// tunnelBytes is the most that a tunnel carries each way. That is enough for handshakes alone.
const tunnelBytes = 64 << 10

// DialVia is [Transport.Dial] through tunnels at some peers, of which the nearest comes first.
// The connection is good only for its handshake, unless there are none.
func (t *Transport) DialVia(ctx context.Context, carriers []ID, to ID, protocol string) (net.Conn, error) {
	last := len(carriers) - 1
	if last < 0 {
		return t.Dial(ctx, to, protocol)
	}
	tunnel, err := t.DialVia(ctx, carriers[:last], carriers[last], ProtocolTunnel)
	if err != nil {
		return nil, err
	}
	_, _ = tunnel.Write([]byte{byte(to)}) // The handshake sees any failure.
	t.preauth.Lock()
	k := t.preauth.with[to].next(t.own.Place, false)
	t.preauth.Unlock()
	ctx, cancel := context.WithTimeout(ctx, t.patience*time.Duration(1+len(carriers)))
	defer cancel()
	return t.callOver(ctx, tunnel, to, k, protocol)
}

// ServeTunnel joins a caller to the peer that it names, for a short while.
func (t *Transport) ServeTunnel(ctx context.Context, caller net.Conn) {
	ctx, hangUp := context.WithTimeout(ctx, t.patience*time.Duration(t.own.Replicas))
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = Socket(caller).Close() }) // It has nothing more to say.
	var to [1]byte
	if _, err := io.ReadFull(caller, to[:]); err != nil || t.addresses[ID(to[0])] == "" {
		return
	}
	callee, err := t.env.Dialer(lobby.Dialer(false))(ctx, "tcp", t.addresses[ID(to[0])])
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { reset(callee) })
	carry := func(from, to net.Conn) {
		_, _ = io.CopyN(to, from, tunnelBytes) // Both ends see any failure as a hang-up.
		hangUp()
	}
	var carrying sync.WaitGroup
	carrying.Go(func() { carry(caller, callee) })
	carry(callee, caller)
	carrying.Wait()
}
