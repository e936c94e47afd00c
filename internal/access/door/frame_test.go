package door

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Both ends would agree on any change to these, but not with a program that is
// already running, or with docs/protocol.md.
func TestTheFormatAndItsLimitsAreThoseOfThisVersion(t *testing.T) {
	for i, f := range samples() {
		if tag := Append(nil, f)[0]; int(tag) != i+1 {
			t.Errorf("a %T has type %d", f, tag)
		}
	}
	if got := hex.EncodeToString(Append(nil, Block{7, []byte{8}})); got != "03"+"09000000"+"0700000000000000"+"08" {
		t.Errorf("a block is sent as %s", got)
	}
	got := []int{MaxOffers, MaxTurns, MaxConnections, MaxHTTPConnections, api.MaxInboxMessages, DefaultMbit, MaxFromSeat, MaxFromReplica}
	if want := []int{4096, 2, 4, 4, 8192, 1000, 335_876, 64 << 20}; !reflect.DeepEqual(got, want) {
		t.Errorf("the limits are %v, want %v", got, want)
	}
}

func TestAFrameThatIsCutShortIsNeverRead(t *testing.T) {
	for _, f := range append(samples(), Block{7, []byte{}}) {
		whole := Append(nil, f)
		if got, err := Read(bytes.NewReader(whole), len(whole)-headerSize); err != nil || !reflect.DeepEqual(got, f) {
			t.Errorf("%+v is read as %+v, %v", f, got, err)
		}
		for n := range len(whole) {
			if _, err := Read(bytes.NewReader(whole[:n]), MaxFromSeat); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("%d bytes of a %T: %v", n, f, err)
			}
		}
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	for name, frame := range map[string][]byte{
		"an unknown type":            {byte(tagPass + 1), 0, 0, 0, 0},
		"a block without its head":   {byte(tagBlock), 7, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7},
		"a length one over the most": {byte(tagBlock), 101, 0, 0, 0},
	} {
		if f, err := Read(bytes.NewReader(frame), 100); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %+v, %v", name, f, err)
		}
	}
}

// recorder keeps what it is given, and fails one write.
type recorder struct {
	writes  [][]byte
	failing int
}

func (r *recorder) Write(b []byte) (int, error) {
	if r.writes = append(r.writes, b); len(r.writes) == r.failing {
		return 0, io.ErrClosedPipe
	}
	return len(b), nil
}

func TestWriteSharesABlocksBytesAndReportsEachFailure(t *testing.T) {
	block, r := Block{1, []byte{2}}, new(recorder)
	if err := Write(r, Seen{1}, block); err != nil || len(r.writes) != 2 || &r.writes[1][0] != &block.Encoded[0] {
		t.Errorf("it wrote %v: %v", r.writes, err)
	}
	for failing := 1; failing <= 3; failing++ {
		if err := Write(&recorder{failing: failing}, block, Seen{1}); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("write %d failed, and it says %v", failing, err)
		}
	}
}

func TestOnlyACallByTheSeatsPortHasASeat(t *testing.T) {
	_, public := SeatOf(t.Context())
	if seat, ok := SeatOf(WithSeat(t.Context(), chain.Key{7})); public || !ok || seat != (chain.Key{7}) {
		t.Errorf("a public call has a seat: %v; a seat's call has %v, %v", public, seat, ok)
	}
}
