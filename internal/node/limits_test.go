package node

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

func dial(t *testing.T, server *httptest.Server) net.Conn {
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func expectServed(t *testing.T, server *httptest.Server) {
	t.Helper()
	answer, err := server.Client().Post(server.URL, "text/plain", strings.NewReader("hello"))
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatalf("a newcomer is answered %s", answer.Status)
	}
}

func TestIdleConnectionsMakeWayForANewcomer(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = newCrowd(3).track
	server.Start()
	t.Cleanup(server.Close)
	oldest := dial(t, server)
	dial(t, server)
	dial(t, server)
	expectServed(t, server)
	if _, err := oldest.Read(make([]byte, 1)); err == nil {
		t.Fatal("the oldest connection is still open")
	}
}

func TestSlowTransfersMakeWayForANewcomer(t *testing.T) {
	const budget = 64 << 20
	for name, request := range map[string]string{
		"sender": fmt.Sprintf("POST /read HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", budget, make([]byte, budget-transferCost)),
		"reader": "GET /write HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			ended := make(chan error, 1)
			mux := http.NewServeMux()
			mux.HandleFunc("/{$}", func(http.ResponseWriter, *http.Request) {})
			mux.HandleFunc("/read", func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.Copy(io.Discard, r.Body)
				ended <- err
			})
			mux.HandleFunc("/write", func(w http.ResponseWriter, _ *http.Request) {
				_, err := w.Write(make([]byte, budget/2))
				ended <- err
			})
			g := &guard{next: mux, budget: budget}
			server := serveGuarded(t, g)
			if _, err := io.WriteString(dial(t, server), request); err != nil {
				t.Fatal(err)
			}
			for g.holding() < budget {
				time.Sleep(time.Millisecond)
			}
			expectServed(t, server)
			if held := g.holding(); held > transferCost {
				t.Errorf("%d bytes are still held", held)
			}
			if <-ended == nil {
				t.Error("the slow transfer was not dropped")
			}
		})
	}
}

func TestOneHostCannotPushOutAnothersTransfer(t *testing.T) {
	const answer = 1 << 20
	g := &guard{budget: 8 * answer}
	stalled, dropped := make(chan struct{}), make(chan string, 100)
	defer close(stalled)
	g.next = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, answer/2)) })
	ask := func(addr string) {
		w := stalledWriter{httptest.NewRecorder(), make(chan struct{}), stalled}
		r := httptest.NewRequestWithContext(withConn(t.Context(), closer{name: addr, closed: dropped}), http.MethodGet, "/", nil)
		r.RemoteAddr = addr
		go g.ServeHTTP(w, r)
		<-w.writing
	}
	ask("validator:1")
	for i := range 20 {
		ask(fmt.Sprint("stranger:", i))
	}
	for i := range 1 + 20 - 8 {
		if got, want := <-dropped, fmt.Sprint("stranger:", i); got != want {
			t.Fatalf("the answer to %s was dropped, want the one to %s", got, want)
		}
	}
}

type stalledWriter struct {
	http.ResponseWriter
	writing, stalled chan struct{}
}

func (w stalledWriter) Write([]byte) (int, error) {
	close(w.writing)
	<-w.stalled
	return 0, net.ErrClosed
}

type closer struct {
	net.Conn
	name   string
	closed chan<- string
}

func (c closer) Close() error {
	c.closed <- c.name
	return nil
}

func serveGuarded(t *testing.T, g *guard) *httptest.Server {
	server := httptest.NewUnstartedServer(g)
	server.Config.ConnContext, server.Config.Protocols = withConn, new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestSmallAnswersThatAreNeverReadCount(t *testing.T) {
	const calls = 50
	answer := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }
	server := serveGuarded(t, &guard{next: http.HandlerFunc(answer), budget: (calls - 1) * transferCost})

	// HTTP/2: the settings give each answer a window of 0 bytes, and each call is GET /.
	frames := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x00")
	for i := range byte(calls) {
		frames = append(frames, 0, 0, 6, 1, 5, 0, 0, 0, 2*i+1, 0x82, 0x86, 0x84, 1, 1, 'x')
	}
	conn := dial(t, server)
	_, err := conn.Write(frames)
	if err := errors.Join(err, conn.SetReadDeadline(time.Now().Add(writeTimeout/2))); err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("more calls wait than the budget holds, and their connection is still open")
	}
	expectServed(t, server)
}

func TestAQuotaKeepsAReserveForEachNewcomer(t *testing.T) {
	q := &Quota{Shared: 10, Reserve: 2, Most: 13}
	var releases []func()
	for _, step := range []struct {
		holder string
		n      int
		want   bool
	}{{"hog", 10, true}, {"hog", 1, false}, {"a", 3, false}, {"a", 2, true}, {"a", 1, false}, {"b", 1, true}, {"c", 1, false}} {
		release, ok := q.Take(step.holder, step.n)
		if ok != step.want {
			t.Fatalf("%+v, with %v held", step, q.held)
		} else if ok {
			releases = append(releases, release)
		}
	}
	for _, release := range releases {
		release()
	}
	if q.total != 0 || len(q.held) != 0 {
		t.Errorf("%v is still held", q.held)
	}
}

func (g *guard) holding() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.held
}
