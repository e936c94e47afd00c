package daemon

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

// stuckFile takes nothing until it is freed.
type stuckFile struct {
	freed   chan struct{}
	written bytes.Buffer
}

func (f *stuckFile) Write(p []byte) (int, error) {
	<-f.freed
	return f.written.Write(p)
}

// A line that blocked would leave every goroutine waiting, and synctest fails a test for that.
func TestALogThatHangsHoldsNobodyUpAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000
		file, before := &stuckFile{freed: make(chan struct{})}, droppedLines.Load()
		queue := Logging{}.queue(file)
		log := Logging{}.logger(queue)
		for i := range lines {
			log.Info(strings.Repeat("x", 1+i%50), "number", i)
		}
		if queue.writes.Flush(logPatience) {
			t.Fatal("a log that hangs was said to be flushed")
		}
		close(file.freed)
		synctest.Wait()
		log.Info("afterwards")
		if !queue.writes.Flush(logPatience) {
			t.Fatal("a log that works was not flushed")
		}

		if file.written.Len() > 2*maxLogBacklog+1000 {
			t.Errorf("%d bytes were kept", file.written.Len())
		}
		written := strings.Split(strings.TrimSpace(file.written.String()), "\n")
		kept := len(written) - 2
		for i, line := range written[:kept] {
			if !strings.HasSuffix(line, fmt.Sprint("number=", i)) {
				t.Fatalf("line %d is %q", i, line)
			}
		}
		if !strings.HasSuffix(written[kept], fmt.Sprint("lines=", lines-kept)) || !strings.HasSuffix(written[kept+1], "afterwards") {
			t.Errorf("%d of %d lines were kept, and the log ends with %q", kept, lines, written[kept:])
		}
		if counted := droppedLines.Load() - before; counted != uint64(lines-kept) {
			t.Errorf("%d lines were dropped, and the metric says %d", lines-kept, counted)
		}
	})
}
