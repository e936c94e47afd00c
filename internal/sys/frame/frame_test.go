package frame

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestFramesComeBackAsTheyWereWritten(t *testing.T) {
	var stream bytes.Buffer
	if err := errors.Join(Write(&stream, []byte("ab"), []byte("c")), Write(&stream), Write(&stream, []byte("de"))); err != nil {
		t.Fatal(err)
	}
	if want := "\x03\x00\x00\x00abc\x00\x00\x00\x00\x02\x00\x00\x00de"; stream.String() != want {
		t.Fatalf("wrote %q, want %q", &stream, want)
	}
	buffer := make([]byte, 2)
	for _, want := range []string{"abc", "", "de"} {
		if got, err := Read(&stream, buffer, 3); err != nil || string(got) != want {
			t.Fatalf("read %q, %v; want %q", got, err, want)
		}
	}
	if string(buffer) != "de" {
		t.Error("a frame that fits was not read into the buffer")
	}
}

func TestAStreamEndsCleanlyOnlyBetweenFrames(t *testing.T) {
	for stream, want := range map[string]error{
		"":                     io.EOF,
		"\x03\x00":             io.ErrUnexpectedEOF,
		"\x03\x00\x00\x00":     io.ErrUnexpectedEOF,
		"\x03\x00\x00\x00ab":   io.ErrUnexpectedEOF,
		"\x04\x00\x00\x00abcd": ErrTooLarge,
		"\xff\xff\xff\xff":     ErrTooLarge,
	} {
		if _, err := Read(bytes.NewBufferString(stream), nil, 3); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", stream, err, want)
		}
	}
}

// failsOnce refuses its first write, and takes the rest.
type failsOnce struct{ writes int }

func (f *failsOnce) Write(p []byte) (int, error) {
	if f.writes++; f.writes == 1 {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

func TestWritingStopsAtTheFirstError(t *testing.T) {
	var w failsOnce
	if err := Write(&w, []byte("a")); !errors.Is(err, io.ErrClosedPipe) || w.writes != 1 {
		t.Errorf("%v after %d writes", err, w.writes)
	}
}
