package seatwire_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A validator of the last release skips the newer section, and must find the older one as it was.
func TestAHeadSaysWhetherItsSeatIsAwaitedInASectionOfItsOwn(t *testing.T) {
	old := seatwire.Head{Timeliness: seatwire.Timeliness{Voted: 1, OwedTicks: 2, LateTicks: 3, Tokens: 4, SafeTokens: 5, FullTokens: 6}}
	head := old
	head.Timeliness.Awaited, head.Timeliness.OwedBlocks, head.Timeliness.AbsentTicks = true, 7, 8
	_, before := old.Encode()
	tag, body := head.Encode()
	m, err := seatwire.Decode(tag, body)
	if got, _ := m.(seatwire.Head); err != nil || got.Timeliness != head.Timeliness || !bytes.HasPrefix(body, before) {
		t.Errorf("it is read as %+v: %v", got.Timeliness, err)
	}
}
