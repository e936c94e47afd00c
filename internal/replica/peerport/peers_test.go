package peerport

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// peerThat is one peer, which answers over HTTP/2 as it is told.
func peerThat(t *testing.T, answers http.HandlerFunc) Peers {
	server := httptest.NewUnstartedServer(answers)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	transport := server.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.InsecureSkipVerify = true
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}
	return Peers{[]ID{1}, server.Client()}
}

func TestAnAnswerThatBreaksOffNeverEndsCleanly(t *testing.T) {
	needs.RealClock(t)
	begin := func(w http.ResponseWriter) {
		_, _ = io.WriteString(w, "some")
		w.(http.Flusher).Flush()
	}
	for name, c := range map[string]struct {
		answers http.HandlerFunc
		says    string
	}{
		"it refuses":      {func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "not now", http.StatusConflict) }, "replica 1"},
		"it fails":        {func(w http.ResponseWriter, _ *http.Request) { begin(w); panic(http.ErrAbortHandler) }, "replica 1"},
		"it never begins": {func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, "silent"},
		"it never ends":   {func(w http.ResponseWriter, r *http.Request) { begin(w); <-r.Context().Done() }, "silent"},
	} {
		err := peerThat(t, c.answers).Get(t.Context(), 1, "/", 200*time.Millisecond, func(from io.Reader) error {
			_, err := io.ReadAll(from)
			return err
		})
		if err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s, and the answer ends with %v", name, err)
		}
	}
}
