package consensus

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// No connection lasts for a whole state, so a copy that started afresh each time would never end (bug 295).
func TestAWipedReplicaCopiesAStateOverConnectionsThatKeepBreaking(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Second)
	wiped := c.others(c.write(1, 8))[0]
	c.checkAll() // The other two could not go on if one were still behind its gate.
	c.cutPower(wiped)
	c.members[wiped].disk = emptyDisk()
	c.write(6000, 8) // The state takes 168 kB.
	c.members[wiped].breakAfter.Store(100_000)
	c.start(wiped)
	c.checkAll()
}

func TestTheRestOfAStateIsSentOnlyUnderItsTicketAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(Member)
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
