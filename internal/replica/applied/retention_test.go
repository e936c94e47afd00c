package applied

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func TestARetentionIsReadAsWritten(t *testing.T) {
	for text, want := range map[string]Retention{"30d": DefaultRetention, "1h30m0s": Retention(90 * time.Minute), "forever": Forever} {
		var got Retention
		must(t, got.UnmarshalText([]byte(text)))
		if written, _ := got.MarshalText(); got != want || string(written) != text {
			t.Errorf("%s was read as %d, and written as %s", text, got, written)
		}
	}
	for _, text := range []string{"", "0", "0d", "0s", "30", "-1h", "1.5d", "99999d", "never"} {
		if new(Retention).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

// drawnTimeline has epochs of very uneven lengths, which obey the rule for closing.
type drawnTimeline struct {
	constants        chain.Constants
	height, recorded uint64
	epochs           []ledger.Epoch
}

func drawTimeline(random *rand.Rand) drawnTimeline {
	h := drawnTimeline{constants: chain.Constants{BlockTime: chain.Duration(time.Second), MoveLifetime: 2 + random.Uint64N(100)}}
	for number := range 1 + random.Uint64N(20) {
		length := 1 + random.Uint64N(1<<random.UintN(10))
		if number > 0 {
			h.epochs[number-1].PaidAt = h.height + 1 + random.Uint64N(length)
		}
		h.epochs, h.height = append(h.epochs, ledger.Epoch{Number: number + 1, OpenedAt: h.height + 1}), h.height+length
	}
	h.recorded = h.OpenEpoch() - 1
	if h.recorded > 0 && random.IntN(2) == 0 {
		h.recorded--
		h.epochs[h.recorded].PaidAt = 0
	}
	return h
}

func (h drawnTimeline) Height() uint64 { return h.height }

func (h drawnTimeline) Constants() chain.Constants { return h.constants }

func (h drawnTimeline) RecordedEpoch() uint64 { return h.recorded }

func (h drawnTimeline) OpenEpoch() uint64 { return uint64(len(h.epochs)) }

func (h drawnTimeline) Epoch(number uint64) (ledger.Epoch, bool) { return h.epochs[number-1], true }

func TestTheFloorIsBelowAllThatIsNeededOrPromised(t *testing.T) {
	random, pruned := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		h, seconds := drawTimeline(random), 1+random.Uint64N(1<<random.UintN(11))
		floor := FirstKept(h, Retention(seconds)*Retention(time.Second))
		if FirstKept(h, Forever) != 1 {
			t.Fatal("it prunes what is kept for ever")
		}
		if floor == 1 {
			continue
		}
		pruned++
		listed := firstListed(h, floor)
		for need, from := range map[string]uint64{
			"the retention":      h.height - min(h.height, seconds+listed-floor),
			"an expired move":    h.height - min(h.height, 2*h.constants.MoveLifetime),
			"the closed inbox":   h.epochs[max(len(h.epochs)-2, 0)].OpenedAt,
			"the recorded epoch": h.epochs[max(h.recorded, 1)-1].OpenedAt,
		} {
			if floor > from {
				t.Fatalf("the floor is %d, and %s needs block %d, in %+v", floor, need, from, h)
			}
		}
		for _, e := range h.epochs {
			if e.OpenedAt < floor && (e.PaidAt == 0 || e.PaidAt >= listed) {
				t.Fatalf("the floor is %d and lists start at %d, but epoch %d is paid at %d", floor, listed, e.Number, e.PaidAt)
			}
		}
	}
	if pruned < 5000 {
		t.Errorf("only %d timelines were pruned", pruned)
	}
}

func (h drawnTimeline) OldestKept() uint64 { return h.RecordedEpoch() }

// FuzzRetention checks that no text is taken to mean that nothing is kept.
func FuzzRetention(f *testing.F) {
	for _, text := range []string{"30d", "65535d", "1h30m", "forever"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var r, again Retention
		if r.UnmarshalText(text) != nil {
			return
		}
		written, _ := r.MarshalText()
		if err := again.UnmarshalText(written); err != nil || r <= 0 || again != r {
			t.Fatalf("%d was written as %s, and read as %d: %v", r, written, again, err)
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
