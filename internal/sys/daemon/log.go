package daemon

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A log is a file or a pipe that the daemon does not control, and a write to
// it may never return. So no goroutine that logs ever writes: it leaves its line
// in a bounded queue, or drops the line if the queue is full.

const (
	// maxLogBacklog bounds the bytes that wait to be written. That is some thousands of lines.
	maxLogBacklog = 1 << 20
	// logPatience is how long a daemon that has stopped waits for its last lines to be written.
	logPatience = 2 * time.Second
)

// droppedLines counts the lines that this process has dropped, for its metrics.
var droppedLines atomic.Uint64

// Logging is the part of a daemon's settings that concerns its log.
type Logging struct {
	// These choose only what is logged, and in which form. The level debug is off by default, and is for tracing a fault. The format
	// json is off because text is for people; the units in deploy/ choose it. No gain was measured, and no journal entry covers them.
	LogLevel  string `toml:"log_level,omitempty" enum:"debug,info,warn,error" default:"info" help:"The least level to log: ${enum}."`
	LogFormat string `toml:"log_format,omitempty" enum:"text,json" default:"text" help:"The log's format: ${enum}."`
}

// Logged runs a daemon as the whole of this process, with a log that goes to out
// and never holds it up. What libraries log goes the same way. The daemon
// outlives the terminal or the program that reads its log.
//
// If out still hangs when the daemon has stopped, Logged ends the process. The
// caller would hang in printing the error, and nothing would restart the daemon.
func (l Logging) Logged(out io.Writer, daemon func(*slog.Logger) error) error {
	queue := l.queue(out)
	log := l.logger(queue)
	slog.SetDefault(log)

	// Left alone, either signal would end the process without a word.
	signal.Ignore(syscall.SIGPIPE)
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			log.Warn("ignoring SIGHUP: settings are read only at a start, and SIGTERM stops the daemon")
		}
	}()

	err := daemon(log)
	if !queue.writes.Flush(logPatience) {
		os.Exit(exitStatus(err))
	}
	return err
}

// To returns the log that Logged would, for a daemon that shares its process.
func (l Logging) To(out io.Writer) *slog.Logger { return l.logger(l.queue(out)) }

func (l Logging) queue(out io.Writer) *logQueue {
	return &logQueue{writes: wait.Backlog{Limit: maxLogBacklog}, out: out, direct: l.logger(out)}
}

func exitStatus(err error) int {
	if err != nil {
		return 1
	}
	return 0
}

func (l Logging) logger(w io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(l.LogLevel)) // an empty level is info
	options := &slog.HandlerOptions{Level: level}
	if l.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}

// logQueue is a writer of whole lines that never blocks. It is safe for concurrent use.
type logQueue struct {
	writes wait.Backlog // Only its jobs use out and direct.
	out    io.Writer
	direct *slog.Logger // It writes to out, and says how many lines were dropped.

	dropped atomic.Int64 // These lines came after all that wait to be written.
}

// Write queues a line. Once one is dropped, so are all that follow until the
// others have been written, so that the log shows exactly where its gap is.
func (q *logQueue) Write(line []byte) (int, error) {
	line = slices.Clone(line)
	write := func() { _, _ = q.out.Write(line) } // There is nowhere to report that the log has failed.
	if q.dropped.Load() > 0 || !q.writes.Add(len(line), write) {
		droppedLines.Add(1)
		if q.dropped.Add(1) == 1 {
			q.writes.Add(0, func() {
				q.direct.Error("lines were dropped here, because the log did not take them in time", "lines", q.dropped.Swap(0))
			})
		}
	}
	return len(line), nil
}
