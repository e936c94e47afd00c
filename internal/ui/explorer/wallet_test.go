package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTheWalletMayCallOnlyItsNodes(t *testing.T) {
	c := WalletConfig{WalletChain: strings.Repeat("1", 64), WalletReplicas: []string{"https://r.example"}, WalletProviders: []string{"https://p.example:7801"}}
	mux := http.NewServeMux()
	New(t.Context(), Options{Wallet: c}).Mount(mux)
	for path, end := range map[string]string{"/": "; connect-src 'self' https://p.example:7801", "/wallet": "; connect-src 'self' https://r.example https://p.example:7801"} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		got := w.Header().Get("Content-Security-Policy")
		if w.Code != http.StatusOK || !strings.HasPrefix(got, "default-src 'none'; script-src 'self';") || !strings.HasSuffix(got, end) {
			t.Errorf("%s: status %d, and the policy %q", path, w.Code, got)
		}
	}
	for watcher, good := range map[string]bool{
		"https://w.example": true, "http://127.0.0.1:7601": true, "https://w.example *": false, "http://w.example": false,
	} {
		c.WalletWatchers = []string{watcher}
		if err := c.CheckWallet(); good != (err == nil) {
			t.Errorf("with the watcher %s, the settings give %v", watcher, err)
		}
	}
}
