package consensus

import (
	"fmt"
	"log/slog"
)

// raftLogger passes on what Raft has to say. Its running commentary is for
// debugging only; a [Member] reports changes of leader itself.
type raftLogger struct{ to *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (l raftLogger) Info(v ...any)               { l.Infof("%s", fmt.Sprint(v...)) }
func (l raftLogger) Infof(f string, v ...any)    { l.to.Debug("raft", "says", formatted{f, v}) }
func (l raftLogger) Warning(v ...any)            { l.Warningf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.to.Warn("raft", "says", formatted{f, v}) }
func (l raftLogger) Error(v ...any)              { l.Errorf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.to.Error("raft", "says", formatted{f, v}) }
func (l raftLogger) Fatal(v ...any)              { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (raftLogger) Panic(v ...any)                { panic("raft: " + fmt.Sprint(v...)) }
func (l raftLogger) Panicf(f string, v ...any)   { l.Panic(fmt.Sprintf(f, v...)) }

// formatted is a sentence that is put together only if it is logged.
type formatted struct {
	format string
	args   []any
}

func (f formatted) LogValue() slog.Value { return slog.StringValue(fmt.Sprintf(f.format, f.args...)) }
