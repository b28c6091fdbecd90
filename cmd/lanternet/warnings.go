package main

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
)

// warningLog shows a person what a client logs as a warning or worse, such as a fork, a refounding or a rollback.
type warningLog struct {
	*app
	attrs []slog.Attr
}

func (warningLog) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (w warningLog) Handle(_ context.Context, record slog.Record) error {
	parts := []string{record.Message}
	record = record.Clone()
	record.AddAttrs(w.attrs...)
	for attr := range record.Attrs {
		parts = append(parts, attr.Key+" "+strconv.QuoteToGraphic(attr.Value.Resolve().String())) // it may be a node's
	}
	w.progress("warning: %s", strings.Join(parts, "; "))
	return nil
}

func (w warningLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return warningLog{w.app, slices.Concat(w.attrs, attrs)}
}

func (w warningLog) WithGroup(string) slog.Handler { return w }
