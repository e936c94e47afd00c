package trace_test

import (
	"encoding"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestEachKindOfHashIsReadBackFromItsText(t *testing.T) {
	want := "ab" + strings.Repeat("0", 60) + "cd"
	for _, hash := range []interface {
		encoding.TextMarshaler
		encoding.TextUnmarshaler
		fmt.Stringer
	}{new(trace.Span), new(trace.Base), new(trace.StateRoot)} {
		err := hash.UnmarshalText([]byte(want))
		if text, _ := hash.MarshalText(); err != nil || string(text) != want || hash.String() != want {
			t.Errorf("a %T is read as %s: %v", hash, text, err)
		}
		if hash.UnmarshalText([]byte(want[2:])) == nil {
			t.Errorf("a %T that is too short is read", hash)
		}
	}
}
