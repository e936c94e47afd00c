package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTheWalletMayCallOnlyItsNodes(t *testing.T) {
	c := WalletConfig{WalletReplicas: []string{"https://r.example"}, WalletProviders: []string{"https://p.example:7801"}}
	mux := http.NewServeMux()
	New(t.Context(), Options{Wallet: c}).Mount(mux)
	for path, end := range map[string]string{"/": "; connect-src 'self'", "/wallet": "; connect-src 'self' https://r.example https://p.example:7801"} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		got := w.Header().Get("Content-Security-Policy")
		if w.Code != http.StatusOK || !strings.HasPrefix(got, "default-src 'none'; script-src 'self';") || !strings.HasSuffix(got, end) {
			t.Errorf("%s: status %d, and the policy %q", path, w.Code, got)
		}
	}
	if c.WalletWatchers = []string{"https://w.example *"}; c.CheckWallet() == nil {
		t.Error("a setting can widen the policy")
	}
}
