package seat

import (
	"slices"
	"testing"
	"time"
)

func TestASpareCallBeginsOnlyWhenAPortHasNoLinkAndHasNotAnswered(t *testing.T) {
	e, links := newExchange(t)
	var answered time.Time
	spares := func(ms int, want ...int) {
		t.Helper()
		e.after(ms, links[1:])
		if got := e.startSpares(e.now, func(int) time.Time { return answered }); !slices.Equal(got, want) {
			t.Fatalf("it makes spare calls to %v, and not to %v", got, want)
		}
	}
	spares(999)
	e.after(1, links[1:], 0)
	spares(249)
	spares(1, 0)
	spares(200)
	answered = e.now
	spares(249)
	spares(1, 0)
	links = append(links, e.add(0, func() {}, e.now))
	spares(900)
}
