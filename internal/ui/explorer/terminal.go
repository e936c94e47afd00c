package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/progress"
)

// A game that is waited for is drawn again this often: over the last drawing on
// a terminal, and below it anywhere else.
const (
	redrawEvery  = 500 * time.Millisecond
	reprintEvery = 5 * time.Second
	clearScreen  = "\x1b[H\x1b[2J"
)

// Terminal shows a game as text.
type Terminal struct {
	Ledger   *client.Client
	Watchers []*client.Watcher
	Timeout  time.Duration // for the ledger's first answers
	Out      *os.File
	JSON     bool // one object for each drawing, on a line of its own
}

// Show draws an epoch's game as it stands; 0 means the live epoch.
// It may go on drawing it until it is decided.
func (t Terminal) Show(ctx context.Context, epoch uint64, untilDecided bool) error {
	m, err := t.open(ctx, epoch)
	if err != nil {
		return err
	}
	every, inPlace := reprintEvery, untilDecided && !t.JSON && term.IsTerminal(int(t.Out.Fd()))
	if inPlace {
		every = redrawEvery
	}
	var share wait.Latest[float64]
	display := progress.New(os.Stderr)
	stopBar := display.Show(func() (string, float64) {
		done, _ := share.Get()
		return "replaying the game's blocks", done
	}, display.Line)
	err = m.replay(ctx, t.Ledger, func() bool {
		share.Set(m.share())
		return !m.replaying()
	})
	stopBar()
	for err == nil {
		if err := t.print(ctx, m, inPlace); err != nil || !untilDecided || m.decided() {
			return err
		}
		drawn := time.Now()
		err = m.replay(ctx, t.Ledger, func() bool { return time.Since(drawn) >= every })
	}
	return err
}

func (t Terminal) open(ctx context.Context, epoch uint64) (*mirror, error) {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	status, err := t.Ledger.Status(ctx)
	switch {
	case err != nil:
		return nil, fmt.Errorf("no replica answered: %w", err)
	case status.OpenEpoch == 1:
		return nil, errors.New("no epoch has closed, so there is no game yet; an epoch closes only once it holds a message")
	case epoch >= status.OpenEpoch:
		return nil, fmt.Errorf("%w; the last to close was %d", errNoGame, status.OpenEpoch-1)
	case epoch == 0:
		epoch = liveEpoch(status)
	}
	return openMirror(ctx, t.Ledger, status, epoch)
}

func (t Terminal) print(ctx context.Context, m *mirror, inPlace bool) error {
	g := m.describe()
	var steps []*step
	for _, rift := range g.Rifts {
		if rift.Proved && len(steps) < stepsShown {
			steps = append(steps, m.step(rift.Start))
		}
	}
	text, watchers := draw(g, steps), map[string]apiJSON{}
	for _, w := range t.Watchers {
		ctx, cancel := context.WithTimeout(ctx, patience)
		status, err := w.Status(ctx)
		cancel()
		watchers[w.Addr()] = orNull(status, err)
		if err != nil {
			text += fmt.Sprintf("\nValidator %s DOES NOT ANSWER: %v\n", w.Addr(), err)
		} else {
			text += "\n" + drawWatcher(w.Addr(), status)
		}
	}
	switch {
	case t.JSON:
		return json.NewEncoder(t.Out).Encode(map[string]any{"game": g, "steps": steps, "watchers": watchers})
	case inPlace:
		text = clearScreen + text
	}
	_, err := fmt.Fprintln(t.Out, text)
	return err
}
