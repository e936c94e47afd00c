package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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
			server := httptest.NewServer(g)
			t.Cleanup(server.Close)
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

func (g *guard) holding() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.held
}
