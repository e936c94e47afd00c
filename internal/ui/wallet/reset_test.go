package wallet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// acceptsAll is a watcher that accepts every move.
type acceptsAll struct {
	api.UnimplementedWatcherHandler
}

func (acceptsAll) Verdict(context.Context, *api.MessageID) (*api.VerdictResponse, error) {
	return &api.VerdictResponse{Accepted: true}, nil
}

// hangUp writes some bytes, and then closes the connection or resets it.
func hangUp(sent string, reset bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			panic(err)
		}
		_, _ = conn.Write([]byte(sent))
		if tcp, ok := conn.(*net.TCPConn); ok && reset {
			_ = tcp.SetLinger(0)
		}
		_ = conn.Close()
	}
}

func TestAWatcherThatDropsACallIsAskedAgain(t *testing.T) { // bug 5048
	needs.RealClock(t)
	const halfAnAnswer = "HTTP/1.1 200 OK\r\nContent-Type: application/proto\r\nContent-Length: 9\r\n\r\n\x08"
	for name, drop := range map[string]http.HandlerFunc{
		"a reset":               hangUp("", true),
		"a close":               hangUp("", false),
		"a reset in the answer": hangUp(halfAnAnswer, true),
		"a close in the answer": hangUp(halfAnAnswer, false),
		"a cancelled call": func(w http.ResponseWriter, r *http.Request) {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeCanceled, errors.New("it is stopping")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle(api.NewLedgerHandler(oneCall{}))
			mux.Handle(api.NewWatcherHandler(acceptsAll{}))
			var dropped atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/Verdict") && !dropped.Swap(true) {
					drop(w, r)
					return
				}
				mux.ServeHTTP(w, r)
			}))
			defer server.Close()
			ledger, err := client.Dial([]string{server.URL})
			if err != nil {
				t.Fatal(err)
			}
			defer ledger.Close()
			w := &Wallet{Ledger: ledger, Watchers: []*client.Watcher{client.DialWatcher(server.URL)}, Timeout: time.Minute}
			if v := w.verdictOn(t.Context(), chain.MoveID{1}); !v.answer.GetAccepted() || !dropped.Load() {
				t.Errorf("no verdict: %v", v.unknown)
			}
		})
	}
}
