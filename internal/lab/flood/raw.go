package flood

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// connect dials a public port, and makes a handshake if that speaks TLS.
func (l *line) connect(ctx context.Context) (net.Conn, error) {
	conn, err := l.dial(ctx)
	if err != nil || !l.usesTLS() {
		return conn, err
	}
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}} // an attacker does not mind who answers
	secured := tls.Client(conn, config)
	return secured, secured.HandshakeContext(ctx)
}

func (l *line) usesTLS() bool {
	return strings.HasPrefix(client.URL(l.Replicas[l.replica]), "https://")
}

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

// http1 is a call as HTTP/1.1 sends it. One without a codec is a GET.
func (c call) http1() []byte {
	if c.codec == "" {
		return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", c.path)
	}
	return append(postHead(c.path, c.codec, len(c.body)), c.body...)
}

func postHead(path, codec string, length int) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", path, codec, length)
}
