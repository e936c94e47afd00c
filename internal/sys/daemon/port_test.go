package daemon

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func newTestPort(t *testing.T, c Public) *Port {
	c.PublicCores = 1
	p, err := NewPort(c, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func serve(t *testing.T, p *Port, handler http.Handler) (addr string) {
	needs.RealClock(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = p.Serve(t.Context(), l, handler) }) // if it fails, so do the calls
	t.Cleanup(serving.Wait)
	return l.Addr().String()
}

// send connects from the host'th address of loopback.
func send(t *testing.T, addr string, host int, request string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(host))}}
	conn, err := dialer.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience / 2)) // so that none of the port's own timeouts can satisfy a test
	_, _ = io.WriteString(conn, request)               // the port may hang up
	return conn
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }

// answerOn is the status and the body of the next answer.
func answerOn(t *testing.T, from io.Reader, method string) string {
	t.Helper()
	answer, err := http.ReadResponse(bufio.NewReader(from), &http.Request{Method: method})
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("%d %s", answer.StatusCode, body)
}

func expectAnswer(t *testing.T, from io.Reader, want string) {
	t.Helper()
	if got := answerOn(t, from, http.MethodGet); !strings.HasPrefix(got, want) {
		t.Fatalf("the answer is %.80q, and not %.80q", got, want)
	}
}

func expectReset(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the connection ended with %v, and not with a reset", err)
	}
}

func (p *Port) await(t *testing.T, enough func(*schedule) bool) {
	t.Helper()
	for deadline, done := time.Now().Add(patience/2), false; !done; time.Sleep(ms) {
		p.update(func(s *schedule, _ time.Duration) { done = enough(s) })
		if time.Now().After(deadline) {
			t.Fatal("the port never got there")
		}
	}
}

func testMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "ok%s", body)
	})
	mux.HandleFunc("/stream", func(w http.ResponseWriter, _ *http.Request) {
		for _, word := range []string{"one", "", "two"} {
			fmt.Fprint(w, word)
			_ = http.NewResponseController(w).Flush()
		}
	})
	mux.HandleFunc("/nothing", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	mux.HandleFunc("/long", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 20*placeBytes)) })
	mux.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { panic("on purpose") })
	return mux
}

func TestStrangersGetHTTP1(t *testing.T) {
	addr := serve(t, newTestPort(t, Public{}), testMux())
	post := func(fields, body string) string { return "POST / HTTP/1.1\r\nHost: x\r\n" + fields + "\r\n\r\n" + body }
	sized := func(n int) string { return post(fmt.Sprint("Content-Length: ", n), strings.Repeat("a", n)) }
	chunked := func(n int) string {
		return post("Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", n, strings.Repeat("a", n)))
	}
	for name, c := range map[string]struct {
		request string
		answers []string
		closes  bool
	}{
		"two at once":        {get("/") + get("/stream"), []string{"200 ok", "200 onetwo"}, false},
		"only the head":      {"HEAD /stream HTTP/1.1\r\nHost: x\r\n\r\n", []string{"200 "}, false},
		"no content":         {get("/nothing"), []string{"204 "}, false},
		"a long answer":      {get("/long"), []string{"200 " + string(make([]byte, 20*placeBytes))}, false},
		"the largest":        {sized(maxBodyBytes), []string{"200 ok" + strings.Repeat("a", maxBodyBytes)}, false},
		"in chunks":          {chunked(3), []string{"200 okaaa"}, false},
		"asking for leave":   {post("Expect: 100-continue\r\nContent-Length: 1", "a"), []string{"100 ", "200 oka"}, false},
		"a byte too many":    {sized(maxBodyBytes + 1), []string{"429 "}, true},
		"too many in chunks": {chunked(maxBodyBytes + 1), []string{"429 "}, true},
		"the last":           {post("Connection: close", ""), []string{"200 ok"}, true},
		"HTTP/1.0":           {"GET /stream HTTP/1.0\r\n\r\n", []string{"200 onetwo"}, true},
		"HTTP/2":             {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", []string{"505 "}, true},
	} {
		t.Run(name, func(t *testing.T) {
			conn := send(t, addr, 1, c.request)
			from := bufio.NewReader(conn)
			for _, want := range c.answers {
				if got := answerOn(t, from, strings.Fields(c.request)[0]); !strings.HasPrefix(got, want) {
					t.Fatalf("the answer is %.80q, and not %.80q", got, want)
				}
			}
			if !c.closes {
				_, _ = io.WriteString(conn, get("/"))
				expectAnswer(t, from, "200 ok")
			} else if _, err := from.ReadByte(); !errors.Is(err, io.EOF) {
				t.Errorf("after the answer comes %v", err)
			}
		})
	}
	var fields string
	for i := range maxHeaderFields + 1 {
		fields += fmt.Sprintf("H%d: v\r\n", i)
	}
	for _, request := range []string{
		"nonsense\r\n", get("/" + strings.Repeat("a", maxHeaderBytes)), post(fields+"H: v", ""), get("/panic"),
		post(fmt.Sprint("Content-Length : ", len(get("/"))), get("/")),
	} {
		expectReset(t, send(t, addr, 1, request))
	}
	expectAnswer(t, send(t, addr, 1, get("/")), "200 ok")
}

func TestThoseWhoKeepThePortWaitingAreResetForANewcomer(t *testing.T) {
	for name, c := range map[string]struct {
		request string
		places  int
	}{
		"silent":      {"", 1},
		"idle":        {get("/"), 1},
		"slow sender": {"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nabc", 1},
		"slow reader": {get("/long"), 21},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTestPort(t, Public{})
			p.schedule.places = c.places
			addr := serve(t, p, testMux())
			slow := send(t, addr, 1, c.request)
			p.await(t, func(s *schedule) bool {
				return s.taken == c.places && s.callers[0].burden(time.Since(p.made)) > 2*bearable
			})
			expectAnswer(t, send(t, addr, 2, get("/")), "200 ok")
			expectReset(t, slow)
		})
	}
}

func TestPuttingACallerOutEndsItsCall(t *testing.T) {
	p, waiting, ended := newTestPort(t, Public{}), make(chan struct{}), make(chan error)
	addr := serve(t, p, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ended <- Aside(r.Context(), func() error {
			close(waiting)
			<-r.Context().Done()
			return nil
		})
	}))
	conn := send(t, addr, 1, get("/"))
	<-waiting
	p.update(func(s *schedule, _ time.Duration) { s.evict(s.callers[0]) })
	if err := <-ended; !errors.Is(err, errPutOut) {
		t.Errorf("the handler is told %v", err)
	}
	expectReset(t, conn)
}

func TestHandlersRunOnlyInTurnsAndWaitOutsideThem(t *testing.T) {
	const calls = 50
	p := newTestPort(t, Public{})
	var arrived sync.WaitGroup
	arrived.Add(calls)
	var withoutTurn atomic.Int64
	addr := serve(t, p, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		expect := func(turn bool) {
			p.update(func(*schedule, time.Duration) {
				if doing := r.Context().Value(connectionKey{}).(*connection).caller.activity; turn != (doing == running || doing == stuck) {
					withoutTurn.Add(1)
				}
			})
		}
		expect(true)
		_ = Aside(r.Context(), func() error {
			expect(false)
			arrived.Done()
			arrived.Wait()
			return nil
		})
		expect(true)
	}))
	var conns []net.Conn
	for host := range calls {
		conns = append(conns, send(t, addr, 1+host, get("/")))
	}
	for _, conn := range conns {
		expectAnswer(t, conn, "200")
	}
	if n := withoutTurn.Load(); n > 0 {
		t.Errorf("%d times a handler ran without a turn, or waited with one", n)
	}
}

// The handler knows nothing of the port, so no procedure can be written that escapes this.
func TestAHandlerThatHangsDoesNotUseUpTheTurns(t *testing.T) {
	p, mux, disk := newTestPort(t, Public{}), testMux(), make(chan struct{})
	mux.HandleFunc("/disk", func(http.ResponseWriter, *http.Request) { <-disk })
	addr := serve(t, p, mux)
	var hung []net.Conn
	for host := range stuckPerTurn {
		hung = append(hung, send(t, addr, 1+host, get("/disk")))
	}
	p.await(t, func(s *schedule) bool { return s.shut("/disk") })
	expectAnswer(t, send(t, addr, 100, get("/")), "200 ok")
	expectAnswer(t, send(t, addr, 101, get("/disk")), "503")
	close(disk)
	for _, conn := range hung {
		expectAnswer(t, conn, "200")
	}
	expectAnswer(t, send(t, addr, 102, get("/disk")), "200")
}

func TestOneCallerWhoNeverStopsSendingDoesNotKeepItsTurn(t *testing.T) {
	p := newTestPort(t, Public{})
	addr := serve(t, p, testMux())
	const requests = 20_000
	conn := send(t, addr, 1, "")
	go io.Copy(io.Discard, conn)                                //nolint:errcheck // it ends with the test
	go io.WriteString(conn, strings.Repeat(get("/"), requests)) //nolint:errcheck // likewise
	p.await(t, func(s *schedule) bool { return len(s.callers) == 1 && s.callers[0].heavy })
	expectAnswer(t, send(t, addr, 2, get("/")), "200 ok")
}

func TestADownloadIsChargedByItsBytes(t *testing.T) {
	p := newTestPort(t, Public{})
	expectAnswer(t, send(t, serve(t, p, testMux()), 1, get("/long")), "200")
	// Once it is sent, the caller is no longer in any procedure, and has its one place.
	p.await(t, func(s *schedule) bool {
		c := s.callers[0]
		return c.host.cost(time.Since(p.made)) > 18*placeBytes*byteTime && c.procedure == "" && s.taken == 1
	})
}

func TestAPortWithACertificateSpeaksOnlyTLS(t *testing.T) {
	cert, key := daemontest.Certificate(t)
	p := newTestPort(t, Public{TLSCert: cert, TLSKey: key})
	addr := serve(t, p, connect.NewUnaryHandlerSimple(api.WatcherStatusProcedure,
		func(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
			return new(api.WatcherStatus), nil
		}))
	other, _ := daemontest.Certificate(t)
	for name, c := range map[string]struct {
		watcher *client.Watcher
		served  bool
	}{
		"with its certificate":    {client.DialWatcher(addr, trusting(t, cert)), true},
		"from inside":             {client.DialWatcher(SelfAddr, client.WithHTTPClient(p.Self())), true},
		"with another":            {client.DialWatcher(addr, trusting(t, other)), false},
		"with the system's roots": {client.DialWatcher("https://" + addr), false},
		"in the clear":            {client.DialWatcher(addr), false},
	} {
		if _, err := c.watcher.Status(t.Context()); (err == nil) != c.served {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func trusting(t *testing.T, path string) client.Option {
	option, err := client.WithCAFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return option
}

func TestStrangersGetStreamsInConnectAndInGRPCWeb(t *testing.T) {
	addr := serve(t, newTestPort(t, Public{}), connect.NewServerStreamHandlerSimple(api.LedgerFollowProcedure,
		func(_ context.Context, _ *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
			return cmp.Or(stream.Send(&api.FollowResponse{Head: 7}), error(connect.NewError(connect.CodeAborted, nil)))
		}))
	for _, options := range [][]connect.ClientOption{nil, {connect.WithGRPCWeb()}} {
		stream, err := api.NewLedgerClient(http.DefaultClient, "http://"+addr, options...).Follow(t.Context(), new(api.FollowRequest))
		if err != nil {
			t.Fatal(err)
		}
		if !stream.Receive() || stream.Msg().Head != 7 || stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeAborted {
			t.Errorf("with %d options, the stream ends with %v", len(options), stream.Err())
		}
	}
}

func TestADearCallGoesOnInTheHeavyQueue(t *testing.T) {
	p := newTestPort(t, Public{})
	addr := serve(t, p, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &r.Context().Value(connectionKey{}).(*connection).caller
		Dear(r.Context())
		_ = Aside(r.Context(), func() error {
			p.update(func(_ *schedule, now time.Duration) { c.host.setCost(now, 0) }) // A busy machine may have made it heavy.
			return nil
		})
		p.update(func(*schedule, time.Duration) { fmt.Fprint(w, c.heavy) })
	}))
	expectAnswer(t, send(t, addr, 1, get("/")), "200 true")
}

func TestOnlyExemptCallersGetHTTP2(t *testing.T) {
	cert, key := daemontest.Certificate(t)
	status := connect.NewUnaryHandlerSimple(api.WatcherStatusProcedure, func(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
		return new(api.WatcherStatus), nil
	})
	for _, exempt := range [][]string{nil, {"127.0.0.0/8"}} {
		plain := serve(t, newTestPort(t, Public{Exempt: exempt}), status)
		if _, err := client.DialWatcher(plain, client.AsExempt()).Status(t.Context()); (err == nil) != (exempt != nil) {
			t.Errorf("in the clear, with %v exempt: %v", exempt, err)
		}
		var version atomic.Int64
		secure := serve(t, newTestPort(t, Public{Exempt: exempt, TLSCert: cert, TLSKey: key}), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			version.Store(int64(r.ProtoMajor))
			status.ServeHTTP(w, r)
		}))
		if _, err := client.DialWatcher(secure, trusting(t, cert)).Status(t.Context()); err != nil || version.Load() != int64(1+len(exempt)) {
			t.Errorf("over TLS, with %v exempt: HTTP/%d, %v", exempt, version.Load(), err)
		}
	}
}

func TestAClientWithManyCallsWaitingSharesConnectionsIfItIsExempt(t *testing.T) {
	const calls = 300
	for _, exempt := range [][]string{nil, {"127.0.0.0/8"}} {
		var arrived, calling sync.WaitGroup
		var shared atomic.Int64
		arrived.Add(calls)
		status := connect.NewUnaryHandlerSimple(api.WatcherStatusProcedure, func(ctx context.Context, _ *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
			arrived.Done()
			return new(api.WatcherStatus), Aside(ctx, func() error { arrived.Wait(); return nil })
		})
		watcher := client.DialWatcher(serve(t, newTestPort(t, Public{Exempt: exempt}), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			shared.Add(int64(r.ProtoMajor - 1))
			status.ServeHTTP(w, r)
		})))
		for range calls {
			calling.Go(func() {
				if _, err := watcher.Status(t.Context()); err != nil {
					t.Errorf("with %v exempt: %v", exempt, err)
					arrived.Done()
				}
			})
		}
		calling.Wait()
		if (shared.Load() > calls/2) != (exempt != nil) {
			t.Errorf("with %v exempt, %d calls came by HTTP/2", exempt, shared.Load())
		}
	}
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

func TestAStrangerThatHangsUpGivesItsPlaceBack(t *testing.T) {
	p := newTestPort(t, Public{})
	conn := send(t, serve(t, p, testMux()), 1, get("/"))
	expectAnswer(t, conn, "200 ok")
	conn.Close()
	p.await(t, func(s *schedule) bool { return s.taken == 0 && len(s.callers) == 0 })
}
