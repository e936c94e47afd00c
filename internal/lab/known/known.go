// Package known marks a test as expected to fail, because of a bug that is still open.
//
// Only the assertions that the bug breaks are marked. The test runs like any other, and
// fails if anything else goes wrong. It also fails if the bug does not show, so that a
// mark cannot outlive its bug. Each number has a line among the README's known issues.
package known

import (
	"sync/atomic"
	"testing"
)

// A Failure stands in for the test in those assertions that one open bug breaks.
type Failure struct {
	t      testing.TB
	number int
	shown  atomic.Bool
}

// Bug says that the test must show the open bug with this number, by a call of Errorf.
func Bug(t testing.TB, number int) *Failure {
	t.Helper()
	f := &Failure{t: t, number: number}
	t.Cleanup(func() {
		if !f.shown.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("bug %d did not show; if it is fixed, remove this mark and its line in README.md", number)
		}
	})
	return f
}

// Errorf reports the failure that was expected. The test goes on.
func (f *Failure) Errorf(format string, args ...any) {
	f.t.Helper()
	f.shown.Store(true)
	f.t.Logf("expected failure, bug %d: "+format, append([]any{f.number}, args...)...)
}
