// Package progress shows how far long work has come: as a bar on a terminal,
// and as a plain line now and then anywhere else.
package progress

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	barEvery  = 200 * time.Millisecond
	lineEvery = 5 * time.Second
	barWidth  = 30
	eraseLine = "\r\x1b[K"
)

// Task says what is being done, and what share of it is. An empty label means
// that there is nothing to show.
type Task func() (label string, share float64)

// Display is a file that shows progress. What is written to it goes above the bar.
type Display struct {
	out      io.Writer
	terminal bool

	mu  sync.Mutex
	bar string
}

// New returns a display on f.
func New(f *os.File) *Display {
	info, err := f.Stat()
	return &Display{out: f, terminal: err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("TERM") != "dumb"}
}

// Write writes whole lines.
func (d *Display) Write(lines []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bar != "" {
		fmt.Fprint(d.out, eraseLine)
		defer fmt.Fprint(d.out, d.bar)
	}
	return d.out.Write(lines)
}

// Show follows a task until stop is called. Away from a terminal it calls line,
// which may be a logger's, instead of drawing.
func (d *Display) Show(task Task, line func(label string, percent int)) (stop func()) {
	every := lineEvery
	if d.terminal {
		every = barEvery
	}
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		if d.terminal { // Elsewhere there is no bar, and stopping must not wait for a file that hangs.
			defer d.draw("")
		}
		for ticks := time.Tick(every); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if label, share := task(); d.terminal {
				d.draw(bar(label, share))
			} else if label != "" {
				line(label, int(100*share))
			}
		}
	})
	return func() {
		cancel()
		showing.Wait()
	}
}

// Line writes a plain line of progress. It is for Show, where there is no log.
func (d *Display) Line(label string, percent int) { fmt.Fprintf(d, "%s: %d%%\n", label, percent) }

func (d *Display) draw(bar string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bar != d.bar {
		fmt.Fprint(d.out, eraseLine+bar)
		d.bar = bar
	}
}

func bar(label string, share float64) string {
	if label == "" {
		return ""
	}
	full := min(max(int(share*barWidth), 0), barWidth)
	return fmt.Sprintf("[%s%s] %3d%% %s", strings.Repeat("#", full), strings.Repeat("-", barWidth-full), int(100*share), label)
}
