package daemon

import (
	"io"
	"log/slog"
)

// Logging is the part of a daemon's settings that concerns its log.
type Logging struct {
	LogLevel  string `toml:"log_level,omitempty" enum:"debug,info,warn,error" default:"info" help:"The least level to log: ${enum}."`
	LogFormat string `toml:"log_format,omitempty" enum:"text,json" default:"text" help:"The log's format: ${enum}."`
}

// Logger returns a logger that writes to w.
func (l Logging) Logger(w io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(l.LogLevel)) // an empty level is info
	options := &slog.HandlerOptions{Level: level}
	if l.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
