package daemon

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func serve(t *testing.T, p *Port, handler http.Handler) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = p.Serve(t.Context(), l, handler) }) // if it fails, so do the calls
	t.Cleanup(serving.Wait)
	return l.Addr().String()
}

func send(t *testing.T, addr string, request []byte) net.Conn {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = conn.Write(request) // the port may hang up
	return conn
}

func expectServed(t *testing.T, addr string) {
	t.Helper()
	answer, err := http.Post("http://"+addr, "text/plain", strings.NewReader("hello"))
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatalf("a newcomer is answered %s", answer.Status)
	}
}

// expectHungUp must not be satisfied by one of the server's timeouts.
func expectHungUp(t *testing.T, conn net.Conn, within time.Duration) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(within))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is still open")
	}
}

func awaitHolding(t *testing.T, p *Port, bytes int) {
	t.Helper()
	for deadline := time.Now().Add(bodyTimeout); p.hosts.holding() < bytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are counted, and not %d", p.hosts.holding(), bytes)
		}
	}
}

var ok = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") })

func TestIdleConnectionsMakeWayForANewcomer(t *testing.T) {
	addr := serve(t, smallPort(t, 3*connectionBytes), ok)
	oldest := send(t, addr, []byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n"))
	send(t, addr, nil)
	send(t, addr, nil)
	expectServed(t, addr)
	expectHungUp(t, oldest, idleTimeout/4)
}

func TestSlowTransfersMakeWayForANewcomer(t *testing.T) {
	const size = 30 << 20
	for name, request := range map[string]string{
		"sender": fmt.Sprintf("POST /read HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size/requestFactor)),
		"reader": "GET /write HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle("/", ok)
			mux.HandleFunc("/write", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size/answerFactor)) })
			p := smallPort(t, size+2*connectionBytes)
			addr := serve(t, p, mux)
			slow := send(t, addr, []byte(request))
			awaitHolding(t, p, size+connectionBytes+callBytes)
			expectServed(t, addr)
			expectHungUp(t, slow, bodyTimeout/2)
		})
	}
}

// unread opens calls over HTTP/2, and gives their answers a window of 0 bytes.
func unread(calls int, path string, fields int) []byte {
	const data, headers, settings, endStream, endHeaders = 0, 1, 4, 1, 4
	out := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	frame := func(kind, flags byte, stream int, payload []byte) {
		out = binary.BigEndian.AppendUint32(out, uint32(len(payload))<<8|uint32(kind))
		out = append(binary.BigEndian.AppendUint32(append(out, flags), uint32(stream)), payload...)
	}
	frame(settings, 0, 0, []byte{0, 4, 0, 0, 0, 0})
	// In HPACK: POST, http, then the authority, the path and the content type.
	head := slices.Concat([]byte{0x83, 0x86, 1, 1, 'x', 4, byte(len(path))}, []byte(path), []byte("\x0f\x10\x11application/proto"))
	for i := range fields {
		head = fmt.Appendf(head, "\x00\x04h%03d\x01v", i)
	}
	for i := range calls {
		frame(headers, endHeaders, 2*i+1, head)
		frame(data, endStream, 2*i+1, nil)
	}
	return out
}

func TestSmallAnswersThatAreNeverReadCount(t *testing.T) {
	const calls = 50
	addr := serve(t, smallPort(t, connectionBytes+(calls-1)*callBytes), ok)
	expectHungUp(t, send(t, addr, unread(calls, "/", 0)), writeTimeout/2)
	expectServed(t, addr)
}

func realMemory() int {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapInuse + m.StackInuse)
}

// The budget bounds nothing unless what is counted is at least what is held.
func TestTheCountedMemoryCoversTheRealMemory(t *testing.T) {
	const size, calls = 1<<20 + 1, 2000
	envelope := append(binary.AppendUvarint([]byte{10}, size), make([]byte, size)...)
	post := func(path string, body []byte) []byte {
		return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	for name, c := range map[string]struct {
		request     []byte
		connections int
		calls       int
	}{
		"connections":    {unread(1, "/wait", 0), 200, 200},
		"calls":          {unread(calls, "/wait", 0), 1, calls},
		"headers":        {unread(calls, "/wait", 195), 1, calls},
		"large requests": {post("/wait", envelope), 20, 20},
		"large answers":  {unread(20, "/answer", 0), 1, 20},
	} {
		t.Run(name, func(t *testing.T) {
			arrived := make(chan struct{}, c.calls)
			mux := http.NewServeMux()
			mux.Handle("/wait", connect.NewUnaryHandlerSimple("/wait", func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitRequest, error) {
				decoded := bytes.Clone(r.Envelope)
				arrived <- struct{}{}
				<-ctx.Done()
				runtime.KeepAlive(decoded)
				return r, ctx.Err()
			}))
			mux.Handle("/answer", connect.NewUnaryHandlerSimple("/answer", func(context.Context, *api.SubmitRequest) (*api.SubmitRequest, error) {
				arrived <- struct{}{}
				return &api.SubmitRequest{Envelope: make([]byte, size)}, nil
			}))
			p := smallPort(t, memoryBudget)
			addr, before := serve(t, p, mux), realMemory()
			for range c.connections {
				send(t, addr, c.request)
			}
			for range c.calls {
				<-arrived
			}
			if name == "large answers" {
				awaitHolding(t, p, c.calls*size)
			}
			for counted := 0; counted != p.hosts.holding(); time.Sleep(100 * time.Millisecond) {
				counted = p.hosts.holding()
			}
			held, counted := realMemory()-before, p.hosts.holding()
			if name == "headers" && counted < calls*(callBytes+195*64) {
				t.Error("the headers are not counted")
			}
			if t.Logf("%d KiB are held, and %d counted", held>>10, counted>>10); held > counted {
				t.Fail()
			}
		})
	}
}

func TestWaitingCallsDoNotKeepTheBuffersOfEarlierOnes(t *testing.T) {
	const large, calls = 4_000_000, 40
	p := smallPort(t, memoryBudget)
	addr := serve(t, p, connect.NewUnaryHandlerSimple("/", func(context.Context, *api.SubmitRequest) (*api.SubmitRequest, error) {
		return &api.SubmitRequest{Envelope: make([]byte, 10_000)}, nil
	}))
	body := append(binary.AppendUvarint([]byte{10}, large), make([]byte, large)...)
	before := realMemory()
	for i := range calls {
		answer, err := http.Post("http://"+addr, "application/proto", bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		slow := unread(1, "/", 0)
		if i%2 == 0 {
			slow = []byte("POST / HTTP/1.1\r\nHost: x\r\nContent-Type: application/proto\r\nContent-Length: 9\r\n\r\n")
		}
		send(t, addr, slow)
		time.Sleep(5 * time.Millisecond) // for it to be handed the buffer, if it can be
	}
	if held, counted := realMemory()-before, p.hosts.holding(); held > counted {
		t.Errorf("%d KiB are held, and %d counted", held>>10, counted>>10)
	}
}

func TestAPortWithACertificateSpeaksOnlyTLS(t *testing.T) {
	cert, key := daemontest.Certificate(t)
	p := newTestPort(t, Public{TLSCert: cert, TLSKey: key})
	addr := serve(t, p, connect.NewUnaryHandlerSimple(api.WatcherStatusProcedure,
		func(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
			return new(api.WatcherStatus), nil
		}))
	trusting := func(path string) client.Option {
		option, err := client.WithCAFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return option
	}
	other, _ := daemontest.Certificate(t)
	for name, c := range map[string]struct {
		watcher *client.Watcher
		served  bool
	}{
		"with its certificate":    {client.DialWatcher(addr, trusting(cert)), true},
		"from inside":             {client.DialWatcher(SelfAddr, client.WithHTTPClient(p.Self())), true},
		"with another":            {client.DialWatcher(addr, trusting(other)), false},
		"with the system's roots": {client.DialWatcher("https://" + addr), false},
		"in the clear":            {client.DialWatcher(addr), false},
	} {
		if _, err := c.watcher.Status(t.Context()); (err == nil) != c.served {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEachPartOfACallIsPaidFor(t *testing.T) {
	const calls, messages, size = 200, 3, 2000
	p := smallPort(t, memoryBudget)
	addr := serve(t, p, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for range messages {
			_, _ = w.Write(make([]byte, size))
			_ = http.NewResponseController(w).Flush()
		}
	}))
	const request = "GET / HTTP/1.1\r\nHost: x\r\n"
	conn := send(t, addr, []byte(strings.Repeat(request+"\r\n", calls)+request+"Connection: close\r\n\r\n"))
	expectHungUp(t, conn, time.Minute)
	// Each message is also one write by the handler and one to the socket.
	expectPaid(t, p, calls*(callPrice+messages*(flushPrice+size*bytePrice+2*transferPrice)))
}

func expectPaid(t *testing.T, p *Port, least time.Duration) {
	t.Helper()
	p.hosts.mu.Lock()
	defer p.hosts.mu.Unlock()
	paid := p.hosts.handed
	for _, h := range p.hosts.byAddr {
		paid -= h.balance
	}
	if paid < least {
		t.Errorf("%v was paid, and not %v", paid, least)
	}
}

func TestAHandshakeIsPaidForEvenIfItIsNeverFinished(t *testing.T) {
	cert, key := daemontest.Certificate(t)
	p := newTestPort(t, Public{TLSCert: cert, TLSKey: key})
	expectHungUp(t, send(t, serve(t, p, ok), []byte("no handshake")), time.Minute)
	expectPaid(t, p, connectionPrice+handshakePrice)
}

func TestAMistakeInThePortsSettingsNamesItsKey(t *testing.T) {
	for key, c := range map[string]Public{
		"tls_key": {TLSCert: "a"}, "tls_cert": {TLSCert: "a", TLSKey: "b"}, "exempt": {Exempt: []string{"localhost"}}, "public_cores": {PublicCores: -1},
	} {
		if _, err := NewPort(c, nil); err == nil || !strings.HasPrefix(err.Error(), key) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// A flood loses thousands of connections a minute, and nothing counts them once they are closed.
func TestAConnectionThatIsLostWithCallsOpenIsFreed(t *testing.T) {
	accounts := make(chan weak.Pointer[connection])
	addr := serve(t, smallPort(t, memoryBudget), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		accounts <- weak.Make(r.Context().Value(connectionKey{}).(*connection))
		<-r.Context().Done()
	}))
	conn := send(t, addr, unread(1, "/", 0))
	account := <-accounts
	conn.Close()
	for deadline := time.Now().Add(idleTimeout / 2); account.Value() != nil; time.Sleep(10 * time.Millisecond) {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatal("the connection is still in memory")
		}
	}
}

func TestOnlyAConnectionWithoutACallIsClosedAsIdle(t *testing.T) {
	p := smallPort(t, memoryBudget)
	p.idleAfter = time.Second
	ended := make(chan struct{}, 2)
	addr := serve(t, p, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/wait" {
			<-r.Context().Done()
			ended <- struct{}{}
		}
	}))
	send(t, addr, unread(1, "/wait", 0))
	send(t, addr, []byte("GET /wait HTTP/1.1\r\nHost: x\r\n\r\n"))
	for _, request := range [][]byte{unread(1, "/", 0), []byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n")} {
		expectHungUp(t, send(t, addr, request), bodyTimeout/2)
	}
	if len(ended) > 0 {
		t.Error("a call was cut off")
	}
}

func TestAnAnswerIsEncodedAsJSONInItsCallersTurn(t *testing.T) {
	handler := connect.NewUnaryHandlerSimple("/", func(context.Context, *api.InboxRequest) (*api.InboxResponse, error) {
		return &api.InboxResponse{Total: 7}, nil
	}, RPCOptions(100))
	for _, refusal := range []error{nil, errDropped} {
		ctx := WithWork(t.Context(), func(do func()) error {
			if refusal == nil {
				do()
			}
			return refusal
		})
		request, answer := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		if handler.ServeHTTP(answer, request); strings.Contains(answer.Body.String(), "total") != (refusal == nil) {
			t.Errorf("with a turn that ends in %v, the answer is %s", refusal, answer.Body)
		}
	}
}
