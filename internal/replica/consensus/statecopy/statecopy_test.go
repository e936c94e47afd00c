package statecopy

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRestOfAStateIsSentOnlyUnderItsTicketAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(Server)
		want := func(ticket int, from string, rest []byte) {
			t.Helper()
			w := httptest.NewRecorder()
			m.serveRest(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint(restPath, "?from=", from, "&ticket=", ticket), nil))
			if sent := w.Code == http.StatusOK; sent != (rest != nil) || sent && !bytes.Equal(w.Body.Bytes(), rest) {
				t.Errorf("ticket %d from %s gave %d, %q", ticket, from, w.Code, w.Body)
			}
		}
		for ticket := range mostExports + 1 {
			m.exports.add(fmt.Sprint(ticket), fmt.Append(nil, "state ", ticket))
		}
		want(0, "2", nil)
		want(9, "2", nil)
		for _, from := range []string{"-1", "8", "x"} {
			want(1, from, nil)
		}
		time.Sleep(exportLifetime - time.Second)
		want(1, "2", []byte("ate 1"))
		time.Sleep(2 * time.Second)
		want(1, "6", []byte("1"))
		want(2, "2", nil)
	})
}
