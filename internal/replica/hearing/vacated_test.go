package hearing

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A port learns of seats from heads, which may come later than calls. So it may still hold the line of a seat that was given up before the game began (bug 830).
func TestASeatThatTheCallDoesNotListIsAskedForNoMove(t *testing.T) {
	b := newTable(t)
	b.called(1, listOf(seals(3)...))
	vacated, seated := b.connect(chain.Key{'v'}, truth), b.connect(honest, truth)
	if asked := b.ask(vacated); len(asked) > 0 {
		t.Errorf("a key with no seat is asked for %v", asked)
	}
	if len(b.ask(seated)) == 0 {
		t.Error("a seat with the same backing is asked for nothing")
	}
}
