package flood

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// secure connects, and makes whatever handshake the line's port asks for.
func (l *line) secure(ctx context.Context, protocol string) (net.Conn, error) {
	conn, err := l.dial(ctx)
	if err != nil || !l.usesTLS() {
		return conn, err
	}
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}} // an attacker does not mind who answers
	if l.port == Seats {
		secret := attack.Secret(l.Seed+1, l.number) // a key without a seat
		if l.seat != nil {
			secret = l.seat.secret
		}
		if config, err = door.SeatTLS(secret, l.Genesis.Authority, protocol); err != nil {
			return nil, err
		}
	}
	secured := tls.Client(conn, config)
	return secured, secured.HandshakeContext(ctx)
}

func (l *line) usesTLS() bool {
	return l.port == Seats || strings.HasPrefix(l.Replicas[l.replica], "https://")
}

// clientHello is the first message of a handshake. To send it again costs
// nothing, and to answer it costs an exchange of keys and a signature.
var clientHello = sync.OnceValue(func() []byte {
	near, far := net.Pipe()
	defer far.Close()
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{door.Protocol, door.ProtocolHTTP}, CurvePreferences: []tls.CurveID{tls.X25519}}
	go tls.Client(near, config).Handshake() //nolint:errcheck // it fails once far is closed
	hello := make([]byte, 16<<10)
	n, _ := far.Read(hello)
	return hello[:n]
})

// sendAndAwait counts a call, and an answer if one byte comes back.
func (l *line) sendAndAwait(conn net.Conn, message []byte) error {
	l.counts.calls.Add(1)
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	_, err := conn.Write(message)
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err == nil {
		l.counts.answered.Add(1)
	}
	return err
}

// shakeHands finishes a handshake, waits for the first word, and hangs up.
func (l *line) shakeHands(ctx context.Context) error {
	conn, err := l.secure(ctx, door.ProtocolHTTP)
	if err != nil {
		return err
	}
	return l.sendAndAwait(conn, newH2(0).out)
}

// passThrough has one replica connect it to another, which costs them three handshakes, and hangs up.
func (l *line) passThrough(ctx context.Context) error {
	conn, err := l.secure(ctx, door.Protocol)
	if err != nil {
		return err
	}
	config, err := door.SeatTLS(l.seat.secret, l.Genesis.Authority, door.Protocol)
	if err != nil {
		return err
	}
	other := (l.replica + 1 + rand.N(max(len(l.Doors)-1, 1))) % len(l.Doors)
	l.counts.calls.Add(1)
	if _, err = door.PassThrough(ctx, conn, uint64(other+1), config); err == nil {
		l.counts.answered.Add(1)
	}
	return err
}

func (l *line) replayHello(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return l.sendAndAwait(conn, clientHello())
}

// stopHalfway holds a connection on which it has said nothing, or only its first words.
func (l *line) stopHalfway(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	first := newH2(0).out
	if l.usesTLS() {
		first = clientHello()
	}
	return sendAndHold(conn, first[:len(first)*rand.N(3)/2])
}

// sendAndHold keeps a connection until the replica ends it.
func sendAndHold(conn net.Conn, message []byte) error {
	if _, err := conn.Write(message); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, conn)
	return err
}

func dribble(ctx context.Context, conn net.Conn, message []byte) (err error) {
	for i := 0; i < len(message) && err == nil && wait.For(ctx, time.Second); i++ {
		_, err = conn.Write(message[i : i+1])
	}
	return err
}

func (l *line) dribbleHello(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return dribble(ctx, conn, clientHello())
}

// h2 writes HTTP/2 by hand, since no library will misuse it like this.
type h2 struct {
	out    []byte
	stream uint32 // the next
}

// Types of frame, and their flags.
const (
	h2Data, h2Headers, h2Priority, h2Reset, h2Settings, h2Ping, h2WindowUpdate = 0, 1, 2, 3, 4, 6, 8
	h2EndStream, h2Ack, h2EndHeaders                                           = 1, 1, 4
)

// newH2 opens a connection on which each answer has room for so many bytes.
func newH2(window uint32) *h2 {
	h := &h2{out: []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), stream: 1}
	h.frame(h2Settings, 0, 0, binary.BigEndian.AppendUint32([]byte{0, 4}, window))
	h.frame(h2Settings, h2Ack, 0, nil)
	h.frame(h2WindowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<30))
	return h
}

func (h *h2) frame(kind, flags byte, stream uint32, payload []byte) {
	h.out = binary.BigEndian.AppendUint32(h.out, uint32(len(payload))<<8|uint32(kind))
	h.out = append(binary.BigEndian.AppendUint32(append(h.out, flags), stream), payload...)
}

// call returns the stream that it opened.
func (h *h2) call(c call) uint32 {
	// In HPACK: POST, http, then the authority, the path and the content type.
	head := slices.Concat([]byte{0x83, 0x86, 1, 1, 'x', 4, byte(len(c.path))}, []byte(c.path), []byte{15, 16, byte(len(c.codec))}, []byte(c.codec))
	stream := h.stream
	h.stream += 2
	h.frame(h2Headers, h2EndHeaders, stream, head)
	h.frame(h2Data, h2EndStream, stream, c.body)
	return stream
}

// call is a request of ConnectRPC, as it is sent.
type call struct {
	path, codec string
	body        []byte
}

func unary(path string, m proto.Message) call {
	body, _ := proto.Marshal(m) // none of these can fail
	return call{path, "application/proto", body}
}

func streaming(path string, m proto.Message) call {
	body := unary(path, m).body
	return call{path, "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)}
}

// leaveUnread asks for answers and takes none. Half of the lines give them no
// window, and the others a large one, but never read their socket.
func (l *line) leaveUnread(ctx context.Context) error {
	calls := append(l.dearCalls(), unary(api.LedgerReplicaProcedure, new(api.ReplicaRequest)),
		streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1 << 40}))
	conn, err := l.secure(ctx, door.ProtocolHTTP)
	if err != nil {
		return err
	}
	h, c := newH2(uint32(l.number%2)<<30), calls[rand.N(len(calls))]
	for range 2000 {
		h.call(c)
		l.counts.calls.Add(1)
	}
	// Writing is the only way to learn, without reading, that the replica has hung up.
	for err == nil && ctx.Err() == nil {
		_, err = conn.Write(h.out)
		h.out = nil
		h.frame(h2WindowUpdate, 0, 0, []byte{0, 0, 0, 1})
		wait.For(ctx, time.Second)
	}
	return err
}

// sendEmptyFrames sends what costs a server far more to read than to write:
// calls that are reset at once, pings, settings or priorities.
func (l *line) sendEmptyFrames(ctx context.Context) error {
	conn, err := l.secure(ctx, door.ProtocolHTTP)
	if err != nil {
		return err
	}
	go io.Copy(io.Discard, conn) //nolint:errcheck // the write sees any error
	status, sort := unary(api.LedgerStatusProcedure, new(api.StatusRequest)), rand.N(4)
	for h := newH2(1 << 20); err == nil; h.out = h.out[:0] {
		for range 1000 {
			switch sort {
			case 0:
				h.frame(h2Reset, 0, h.call(status), []byte{0, 0, 0, 8})
				l.counts.calls.Add(1)
			case 1:
				h.frame(h2Ping, 0, 0, noise()[:8])
			case 2:
				h.frame(h2Settings, 0, 0, nil)
			default:
				h.frame(h2Priority, 0, 1+2*rand.Uint32N(1<<20), make([]byte, 5))
			}
		}
		_, err = conn.Write(h.out)
	}
	return err
}
