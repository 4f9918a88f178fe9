package raftnode

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// raftLogger adapts slog to raft.Logger. The library's informational messages repeat on every failed
// pre-vote, and one warning on every proposal that a full backlog refuses, so they are logged at the debug level.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) log(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(values ...any)   { l.Debugf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Info(values ...any)    { l.Debug(values...) }
func (l raftLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l raftLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l raftLogger) Debugf(format string, values ...any) { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Infof(format string, values ...any)  { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Errorf(format string, values ...any) { l.log(slog.LevelError, format, values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

func (l raftLogger) Warningf(format string, values ...any) {
	if strings.HasSuffix(format, "dropping proposal") {
		l.Debugf(format, values...)
	} else {
		l.log(slog.LevelWarn, format, values...)
	}
}
