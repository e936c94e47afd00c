package validator_test

import "testing"

// Bug 1381. The heap is always past this validator's ceiling.
func TestAValidatorThatIsShortOfMemoryStillWinsTheOldestGame(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		o.Memory = 1 << 10
		w.start(o)
		w.busyUntil(5, func(p progress) bool { return p.open == 2 })
		w.lieInTheNewestGame(firstLiar, 1<<w.genesis.Constants.TraceBits-1)
		w.busyUntil(100, func(p progress) bool { return p.paid == 2 })
	}, continuous, rungs["one is pending"])
}
