package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Hearsay travels on the stream that its teller dials, and only from one who hears the leader. A replica may be able to call
// its peers and not be called, or reach only one that was itself told. So one that has long known no leader also asks.
//
// An answer is a byte that says for how many ticks it may be believed, and a letter. Hearsay that is passed on
// is believed for less time than its teller has left, so replicas cannot keep a dead leader alive among themselves.
const (
	leaderPath = "/leader/1"
	askTicks   = electionTicks / 2
	// No replica asks during an ordinary election, which is over in fewer than so many of those waits.
	waitsBeforeAsking = 4
	largestAnswer     = 64 << 10
)

// word returns what this replica can tell of the leader, and for how many ticks that may be believed. It is told which leader Raft hears.
func (d *duties) word(heard ID) (hearsay, int) {
	if heard != 0 {
		return hearsay{d.term, heard}, hearsayTicks
	}
	if h := d.news(); h.Leader != 0 && d.hearsayLeft > askTicks {
		return h, d.hearsayLeft - askTicks
	}
	return hearsay{}, 0
}

func (m *Member) serveLeader(w http.ResponseWriter, _ *http.Request) {
	m.mu.Lock()
	h, ticks := m.currentDuties().word(m.seen.view.Leader)
	roster := m.core.log.roster
	m.mu.Unlock()
	answer, _ := appendLetter([]byte{byte(ticks)}, letter{roster, h}) // Hearsay can always be encoded.
	_, _ = w.Write(answer)                                            // The caller asks again.
}

// keepAsking asks one peer who leads, for as long as this replica neither hears a leader nor is told of one.
func (m *Member) keepAsking(peer ID) {
	for waits := 0; wait.For(m.life, askTicks*m.tickEvery); {
		m.mu.Lock()
		heard, told := m.seen.view.Leader != 0, m.currentDuties().hearsayLeft >= hearsayTicks-electionTicks
		m.mu.Unlock()
		if waits++; heard {
			waits = 0
		}
		if waits >= waitsBeforeAsking && !told {
			if err := m.ask(peer); err != nil {
				m.logger.Debug("a peer does not say who leads", "peer", peer, "error", err)
			}
		}
	}
}

func (m *Member) ask(peer ID) error {
	ctx, cancel := context.WithTimeout(m.life, 2*m.transport.patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peer.URL()+leaderPath, nil)
	if err != nil {
		return err
	}
	began := time.Now()
	response, err := m.transport.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, largestAnswer))
	if err != nil || response.StatusCode != http.StatusOK || response.TLS == nil || len(answer) == 0 {
		return errors.Join(err, fmt.Errorf("it says %s, and %d bytes", response.Status, len(answer)))
	}
	teller, _, _ := introduced(*response.TLS) // The handshake has read it once already.
	l, err := parseLetter(answer[1:])
	if h, ok := l.m.(hearsay); ok {
		ticks := min(int(answer[0]), hearsayTicks) - int(time.Since(began)/m.tickEvery)
		m.step(func(c *core) {
			if c.meet(teller, l.roster) == nil && m.currentDuties().believe(h, ticks) {
				m.duties.teller = teller
			}
		})
	}
	return err
}
