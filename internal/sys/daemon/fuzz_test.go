package daemon

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
)

// FuzzStranger checks that whatever one stranger sends, the port lets go of it and serves the next.
func FuzzStranger(f *testing.F) {
	f.Add(get("/") + get("/stream"))
	f.Add("POST / HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n")
	f.Add("HEAD /stream HTTP/1.0\r\nContent-Length: 2\r\n\r\nhi")
	f.Add("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	p, err := NewPort(Public{PublicCores: 1}, slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		f.Fatal(err)
	}
	var serving sync.WaitGroup
	mux := http.NewServeMux()
	mux.Handle("/{$}", testMux())
	mux.Handle("/stream", testMux())
	ctx := f.Context()                              // It may not be asked for once the fuzzing has begun.
	serving.Go(func() { _ = p.Serve(ctx, l, mux) }) // If it fails, so do the calls.
	f.Cleanup(serving.Wait)
	f.Fuzz(func(t *testing.T, request string) {
		conn := send(t, l.Addr().String(), 1, request)
		_ = conn.(*net.TCPConn).CloseWrite() // The port may have hung up.
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the port keeps a connection that has ended")
		}
		next := send(t, l.Addr().String(), 2, get("/"))
		expectAnswer(t, next, "200 ok")
		_ = next.(*net.TCPConn).SetLinger(0) // A long run would otherwise use up the ports.
	})
}

// FuzzFlatCodec checks that the port reads a request as the library does, if it reads it at all.
func FuzzFlatCodec(f *testing.F) {
	seed, _ := proto.Marshal(&api.FeedRequest{Key: "kes1", Limit: 3, Cursor: "4-5", NewestFirst: true})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want api.FeedRequest
		if (flatCodec{}).Unmarshal(data, &got) != nil {
			return
		}
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &want); err != nil || !proto.Equal(&got, &want) {
			t.Fatalf("the port read %v, and the library %v: %v", &got, &want, err)
		}
	})
}
