// Package cputime lets a line of the log say how much processor time the process has used, so that tools/timeline can tell computing from waiting.
package cputime

import (
	"log/slog"
	"syscall"
	"time"
)

// Attr is read only if its line is written.
var Attr = slog.Any("cpu", used{})

type used struct{}

func (used) LogValue() slog.Value {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for wrong arguments.
	return slog.DurationValue(time.Duration(u.Utime.Nano() + u.Stime.Nano()))
}
