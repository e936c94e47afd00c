package seatwire_test

import (
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// An earlier release resets a connection whose backing outgrows the slack.
func TestTheSetupsAroundASwitchFitTheSlack(t *testing.T) {
	b := longestBacking()
	for i := range b.Epochs {
		b.Epochs[i].Setup = 0
	}
	_, bare := b.Encode()
	for i := range b.Epochs {
		b.Epochs[i].Setup = uint64(min(max(i, 4), 6))
	}
	tag, body := b.Encode()
	if got, err := seatwire.Decode(tag, body); err != nil || !reflect.DeepEqual(got, b) {
		t.Errorf("%+v is read as %+v: %v", b, got, err)
	}
	if grown := len(body) - len(bare); grown > seatwire.Slack {
		t.Errorf("it grew by %d bytes", grown)
	}
}
