package seatport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestASeatsCallsWaitOnlyForItsOwnOfTheSameKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, running := New(Config{Rate: 1}), make(chan string, 99)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		handler := p.meter(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			running <- r.URL.Path
			<-ctx.Done()
		}))
		call := func(key byte, path string) {
			s := p.seatOf(chain.Key{key})
			go handler.ServeHTTP(nil, httptest.NewRequestWithContext(context.WithValue(ctx, connKey{}, s), http.MethodPost, path, nil))
			synctest.Wait()
		}
		for range 10 {
			call(0, "/stream")
		}
		call(0, "/query")
		if call(1, "/stream"); len(running) != callsEach+2 {
			t.Errorf("%d calls run", len(running))
		}
	})
}

type readConn struct {
	net.Conn
	io.Reader
}

func (c readConn) Read(p []byte) (int, error) { return c.Reader.Read(p) }

func TestEachFrameOfHTTPIsPaidForHoweverItArrives(t *testing.T) {
	ping := append([]byte{0, 0, 8, 6, 0, 0, 0, 0, 0}, make([]byte, 8)...)
	data := append([]byte{0, 1, 0, 0, 0, 0, 0, 0, 1}, make([]byte, 256)...)
	stream := slices.Concat([]byte(http2Preface), slices.Repeat(ping, 100), data, ping)
	for _, r := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		c := &queryConn{Conn: readConn{Reader: r}, paced: new(pacedConn), entry: new(tableEntry), skip: len(http2Preface)}
		if must(io.ReadAll(c)); c.paced.unpaid != 102*frameBytes {
			t.Errorf("%d frames were counted", c.paced.unpaid/frameBytes)
		}
	}
}
