package drill

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// topic says whom a line is about, and in what colour.
type topic struct{ name, colour string }

var (
	setting   = topic{"setting", "2"}
	ledger    = topic{"ledger", "34"}
	users     = topic{"users", "36"}
	buyers    = topic{"buyers", "36"}
	defender  = topic{"honest", "32"}
	attackers = topic{"liars", "31"}
	faults    = topic{"fault", "33"}
	judging   = topic{"judge", "35"}
	checker   = topic{"checker", "1"}
	status    = topic{"", "2"}
)

// Narrator tells a run as it happens: a line for each event, and how things
// stand. On a terminal that is one line that stays at the bottom; elsewhere it
// is repeated now and then. It is safe for concurrent use.
type Narrator struct {
	w     io.Writer
	width int // of the terminal, or 0
	every time.Duration
	began time.Time

	mu     sync.Mutex
	spoke  time.Time
	footer string
}

// NewNarrator returns a narrator that writes to w. If that is no terminal, it
// says how things stand whenever it has been silent for every.
func NewNarrator(w io.Writer, every time.Duration) *Narrator {
	n := &Narrator{w: w, every: every, began: time.Now()}
	if f, ok := w.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		n.width, _, _ = term.GetSize(int(f.Fd()))
		n.width = max(n.width, 0)
	}
	return n
}

func (n *Narrator) paint(colour, text string) string {
	// NO_COLOR changes only the look of the output, and is for a reader who wants no colour. No gain was measured, and no journal
	// entry covers it.
	if n.width == 0 || os.Getenv("NO_COLOR") != "" {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[0m"
}

func (n *Narrator) say(height uint64, t topic, format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.line(height, t, fmt.Sprintf(format, args...))
}

func (n *Narrator) line(height uint64, t topic, text string) {
	n.spoke = time.Now()
	elapsed, block := int(n.spoke.Sub(n.began).Seconds()), ""
	if height > 0 {
		block = fmt.Sprintf("#%d", height)
	}
	when := fmt.Sprintf("%2d:%02d %-5s", elapsed/60, elapsed%60, block)
	const margin, narrowest = 20, 30
	if width := n.width - margin - 1; width >= narrowest && len(text) > width {
		text = strings.Join(phrase.Wrap(text, width), "\n"+strings.Repeat(" ", margin))
	}
	n.print(fmt.Sprintf("%s %s %s\n", n.paint("2", when), n.paint(t.colour, fmt.Sprintf("%-7s", t.name)), text))
}

// print writes text above the footer.
func (n *Narrator) print(text string) {
	if n.width > 0 {
		footer := []rune(n.footer)
		text = "\r\x1b[K" + text + n.paint("1", string(footer[:min(len(footer), n.width-1)]))
	}
	fmt.Fprint(n.w, text)
}

// show says how things stand. An empty scene takes the footer away.
func (n *Narrator) show(height uint64, scene string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.footer = scene
	switch {
	case n.width > 0:
		n.print("")
	case scene != "" && time.Since(n.spoke) >= n.every:
		n.line(height, status, scene)
	}
}
