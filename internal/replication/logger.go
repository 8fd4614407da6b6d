package replication

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger is a raft.Logger and a pebble.Logger. Their informational
// messages are debug output here, and their fatal ones must not return.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) log(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, values...))
	}
}

func (l libraryLogger) Debugf(format string, v ...any)   { l.log(slog.LevelDebug, format, v...) }
func (l libraryLogger) Infof(format string, v ...any)    { l.log(slog.LevelDebug, format, v...) }
func (l libraryLogger) Warningf(format string, v ...any) { l.log(slog.LevelWarn, format, v...) }
func (l libraryLogger) Errorf(format string, v ...any)   { l.log(slog.LevelError, format, v...) }
func (l libraryLogger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l libraryLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }

func (l libraryLogger) Debug(v ...any)   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Info(v ...any)    { l.Infof("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Warning(v ...any) { l.Warningf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Error(v ...any)   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Fatal(v ...any)   { panic(fmt.Sprint(v...)) }
func (l libraryLogger) Panic(v ...any)   { panic(fmt.Sprint(v...)) }
