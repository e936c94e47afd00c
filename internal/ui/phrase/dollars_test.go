package phrase

import (
	"math"
	"testing"
)

func TestAmountsAreDecimalDollars(t *testing.T) {
	for text, want := range map[string]uint64{
		"25": 25_00, "25.00": 25_00, "25.5": 25_50, "0.07": 7, "0100": 100_00, "0": 0,
		"$1,000.05": 1000_05, "184467440737095516.15": math.MaxUint64,
	} {
		if got, err := ParseDollars(text); got != want || err != nil {
			t.Errorf("%q is read as %d cents, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{
		"", ".50", "25.", "1.005", "1.000", "25,00", "1,000", "1,00.00", "-1", "+1", "0x10", "1e3", "1_000", " 1", "1\n", "٣",
		"184467440737095516.16",
	} {
		if got, err := ParseDollars(text); err == nil {
			t.Errorf("%q is read as %d cents", text, got)
		}
	}
}

func FuzzDollars(f *testing.F) {
	f.Add("1,000.50")
	f.Fuzz(func(t *testing.T, text string) {
		if cents, err := ParseDollars(text); err == nil {
			if again, err := ParseDollars(Dollars(cents)); again != cents || err != nil {
				t.Fatalf("%q is %s, which is read as %d cents, %v", text, Dollars(cents), again, err)
			}
		}
	})
}
