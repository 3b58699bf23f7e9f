package changelog

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's informational messages are debug output here, and
// its debug output is discarded.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) writeLog(level slog.Level, format string, arguments ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}

func (l raftLogger) Info(arguments ...any)    { l.Infof("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Warning(arguments ...any) { l.Warningf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Error(arguments ...any)   { l.Errorf("%s", fmt.Sprint(arguments...)) }
func (l raftLogger) Fatal(arguments ...any)   { l.Panic(arguments...) }
func (l raftLogger) Panic(arguments ...any)   { panic(fmt.Sprint(arguments...)) }

func (l raftLogger) Infof(format string, arguments ...any) {
	l.writeLog(slog.LevelDebug, format, arguments...)
}

func (l raftLogger) Warningf(format string, arguments ...any) {
	l.writeLog(slog.LevelWarn, format, arguments...)
}

func (l raftLogger) Errorf(format string, arguments ...any) {
	l.writeLog(slog.LevelError, format, arguments...)
}

func (l raftLogger) Fatalf(format string, arguments ...any) { l.Panicf(format, arguments...) }
func (l raftLogger) Panicf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
