package links

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func samples() []message {
	call := func(body []byte) message {
		return statement{place.Statement{Topic: place.OfCall, Serial: 7, Body: body}, time.Second}
	}
	long := noise(1, leastCompressed)
	return []message{
		pulse{2, 1}, roster{{Place: 1}}, want(parts.ID{Kind: parts.OfIndex}), move("move"), part{packed: []byte("part")},
		call([]byte("short")), call(long), call(append(long, 1)),
	}
}

// encode lets a change be made to each message before it is cut into frames.
func encode(t testing.TB, messages []message, change func(*wire.Writer)) []byte {
	var stream bytes.Buffer
	out := sender{to: bufio.NewWriter(&stream)}
	for _, m := range messages {
		must(t, out.begin(m))
		change((*wire.Writer)(&out.unsent[out.underWay()]))
		for out.underWay() < classes {
			must(t, out.sendPiece())
		}
	}
	must(t, out.to.Flush())
	return stream.Bytes()
}

func unchanged(*wire.Writer) {}

func decodeAll(stream []byte) (all []message, err error) {
	in := receiver{from: bytes.NewReader(stream)}
	for err == nil {
		var m message
		if m, _, _, err = in.receivePiece(); m != nil {
			all = append(all, m)
		}
	}
	return all, err
}

func TestWhatALaterReleaseAddsIsSkipped(t *testing.T) {
	var stream bytes.Buffer
	must(t, frame.Write(&stream, []byte{byte(classes), 1}, []byte("a new class")))
	must(t, frame.Write(&stream, []byte{byte(moves), 1, 200}, []byte("a new tag")))
	newTopic := statement{Statement: place.Statement{Topic: 60, Body: noise(2, leastCompressed)}}
	stream.Write(encode(t, append([]message{newTopic, newTopic}, samples()...), func(w *wire.Writer) {
		w.Section(9, func(w *wire.Writer) { w.U64(1) })
	}))
	if got, err := decodeAll(stream.Bytes()); !errors.Is(err, io.EOF) || !reflect.DeepEqual(got, samples()) {
		t.Errorf("it read %d of %d messages, and then %v", len(got), len(samples()), err)
	}
}

func TestAMessageThatIsTooLongIsRefused(t *testing.T) {
	call := func(size int) message {
		return statement{Statement: place.Statement{Topic: place.OfCall, Body: make([]byte, size)}}
	}
	for name, messages := range map[string][]message{
		"a move":                 {move(make([]byte, longest[moves]))},
		"a statement":            {call(MaxStatement + 1)},
		"a compressed statement": {call(leastCompressed), call(MaxStatement + 1)},
	} {
		if got, err := decodeAll(encode(t, messages, unchanged)); !errors.Is(err, errTooLong) || len(got) != len(messages)-1 {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func FuzzAStreamIsReadBackOrRefused(f *testing.F) {
	f.Add(encode(f, samples(), unchanged))
	for _, m := range samples() {
		f.Add(encode(f, []message{m}, unchanged))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		first, _ := decodeAll(stream)
		second, err := decodeAll(encode(t, first, unchanged))
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(first, second, func(a, b message) bool { return reflect.DeepEqual(a, b) }) {
			t.Errorf("%v came back as %v, %v", first, second, err)
		}
	})
}
