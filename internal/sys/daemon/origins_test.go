package daemon

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestOnlyTheConfiguredSitesMayCall(t *testing.T) {
	const site = "https://wallet.example.com"
	for _, c := range []struct {
		origins              []string
		from, method, answer string
	}{
		{nil, site, "POST", ""},
		{[]string{site}, site, "POST", site},
		{[]string{"https://Wallet.example.com:443/"}, site, "POST", site},
		{[]string{site}, site, "GET", ""},
		{[]string{site}, "http://wallet.example.com", "POST", ""},
		{[]string{site}, site + ".evil.example", "POST", ""},
		{[]string{"*"}, site, "POST", "*"},
	} {
		p, err := NewPort(Public{Origins: c.origins}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		preflight, call := httptest.NewRequest(http.MethodOptions, "/", nil), httptest.NewRequest(c.method, "/", nil)
		preflight.Header.Set("Access-Control-Request-Method", c.method)
		preflight.Header.Set("Access-Control-Request-Headers", "connect-protocol-version,connect-timeout-ms,content-type")
		for _, r := range []*http.Request{preflight, call} {
			r.Header.Set("Origin", c.from)
			w := httptest.NewRecorder()
			allowOrigins(p.origins, http.NotFoundHandler()).ServeHTTP(w, r)
			if got := w.Header().Get("Access-Control-Allow-Origin"); got != c.answer {
				t.Errorf("with origins %q, %s from %s allows %q, not %q", c.origins, r.Method, c.from, got, c.answer)
			}
		}
	}
}

func TestAnOriginIsOnlyASite(t *testing.T) {
	for _, origin := range []string{"", "example.com", "https://a.com/wallet", "https://*.a.com", "https://a.com; script-src *", "ftp://a.com"} {
		if _, err := NewPort(Public{Origins: []string{origin}}, nil); err == nil || !strings.HasPrefix(err.Error(), "origins") {
			t.Errorf("%q: %v", origin, err)
		}
	}
}

func TestTheHealthCheckAgreesWithReadiness(t *testing.T) {
	needs.RealClock(t)
	for want, ready := range map[grpchealth.Status]error{grpchealth.StatusServing: nil, grpchealth.StatusNotServing: errors.New("catching up")} {
		mux := NewMux(NewRegistry(), func() error { return ready })
		mux.Handle("/kestrel.v1.Ledger/", http.NotFoundHandler())
		server := httptest.NewUnstartedServer(mux)
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		c := grpchealth.NewClient(server.Client(), server.URL, connect.WithGRPC())
		for _, service := range []string{"", "kestrel.v1.Ledger"} {
			if answer, err := c.Check(t.Context(), &grpchealth.CheckRequest{Service: service}); err != nil || answer.Status != want {
				t.Errorf("service %q: %v, %v; want %v", service, answer, err, want)
			}
		}
		if _, err := c.Check(t.Context(), &grpchealth.CheckRequest{Service: "kestrel.v1.Watcher"}); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("a service that the node lacks: %v", err)
		}
	}
}
