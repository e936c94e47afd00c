package replica

import (
	"fmt"
	"runtime/pprof"
	"strings"
	"testing"
	"time"
)

// failOnLeftovers fails a simulated test if a replica's goroutine outlives it, and so waits for something that watches no
// context. Whatever such a goroutine holds, such as a token, would never be given back. Only a hung disk may keep one.
func failOnLeftovers(t *testing.T) {
	label := fmt.Sprintf("%p", t)
	pprof.SetGoroutineLabels(pprof.WithLabels(t.Context(), pprof.Labels("test", label)))
	t.Cleanup(func() {
		pprof.SetGoroutineLabels(t.Context())
		time.Sleep(time.Minute)
		var profile strings.Builder
		must(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
		for stack := range strings.SplitSeq(profile.String(), "\n\n") {
			if strings.Contains(stack, `"`+label+`"`) && strings.Contains(stack, "/internal/replica/") && !strings.Contains(stack, "(*gate).pass") {
				t.Errorf("left over: %s", stack)
			}
		}
	})
}
