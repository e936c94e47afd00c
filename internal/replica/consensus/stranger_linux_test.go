package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Strangers call from the peers' own address, some in silence, some with hellos, and some with preauths that are no good.
func TestReplicasComeBackWhileStrangersCall(t *testing.T) {
	c := newCluster(t, 3, testTimeout)
	c.write(5, 100)
	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer cancel()
	hello := make([]byte, 300)
	near, far := net.Pipe()
	flooding.Go(func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() })
	_, err := io.ReadFull(far, hello)
	must(t, errors.Join(err, far.Close()))
	for id := range c.members {
		for _, first := range [][]byte{{22}, hello, badPreauth(uint8(id%3 + 1))} {
			flooding.Go(func() {
				for wait.For(ctx, 4*time.Millisecond) {
					if r := c.node(id); r != nil {
						callAndLinger(r.address, first)
					}
				}
			})
		}
	}
	renewed, err := place.Draw(c.authority, 3, 3, 2)
	must(t, err)
	for id, change := range map[ID]func(*member){
		1: func(*member) {},
		2: func(m *member) { m.disk = emptyDisk() },
		3: func(m *member) { m.disk, m.credentials = emptyDisk(), renewed },
	} {
		c.cutPower(id)
		change(c.members[id])
		c.start(id)
		c.write(5, 100)
		c.checkAll()
	}
}

// badPreauth names a place, and has zeros for its admission token, salt, number and MAC.
func badPreauth(place uint8) []byte { return append([]byte{'K', place}, make([]byte, 8+8+8+16)...) }

func callAndLinger(address string, first []byte) {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		_, _ = conn.Write(first)
		time.AfterFunc(200*time.Millisecond, func() {
			_ = conn.(*net.TCPConn).SetLinger(0)
			_ = conn.Close()
		})
	}
}
