package consensus

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport/stream"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
)

// A roster is sent only when it changes, so it must be kept even if its letter is skipped.
func TestAStreamSkipsWhatALaterReleaseAddsAndKeepsItsRoster(t *testing.T) {
	roster, sent := place.Roster{{Place: 1}}, probe{Nonce: 7}
	var unknown, section wire.Writer
	section.Section(200, func(w *wire.Writer) { w.U8(1) })
	unknown.Bytes(append(encodeRoster(roster), section...))
	unknown.U8(200)
	known, err := codec.Encode(nil, stream.Envelope{Message: sent})
	var frames bytes.Buffer
	must(t, errors.Join(err, frame.Write(&frames, unknown), frame.Write(&frames, known, section)))

	var got []stream.Envelope
	err = codec.Receive(struct {
		io.Reader
		io.Writer
	}{&frames, io.Discard}, time.Hour, func(l stream.Envelope) { got = append(got, l) })
	if !errors.Is(err, io.EOF) || len(got) != 1 || got[0].Message != sent || !slices.Equal(got[0].Roster, roster) {
		t.Errorf("it read %+v, and ended with %v", got, err)
	}
}
