// Package auditlog owns the audit log: the log records with the attribute audit=true, as JSON lines in a file.
package auditlog

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
)

// Install makes the default logger also append its audit records to the file at path, unless path is
// empty. The file is opened for each record, so log rotation needs no signal.
func Install(path string) error {
	if path == "" {
		return nil
	}
	if _, err := appendingFile(path).Write(nil); err != nil {
		return fmt.Errorf("open the audit log: %w", err)
	}
	// slog's built-in handler writes through package log, which SetDefault would redirect into a cycle.
	defer log.SetOutput(log.Writer())
	defer log.SetFlags(log.Flags())
	slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), auditFilter{slog.NewJSONHandler(appendingFile(path), nil)})))
	return nil
}

type appendingFile string

func (path appendingFile) Write(data []byte) (int, error) {
	file, err := os.OpenFile(string(path), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	byteCount, err := file.Write(data)
	return byteCount, errors.Join(err, file.Close())
}

type auditFilter struct{ slog.Handler }

func (f auditFilter) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if attribute.Equal(slog.Bool("audit", true)) {
			return f.Handler.Handle(ctx, record)
		}
	}
	return nil
}

func (f auditFilter) WithAttrs(attributes []slog.Attr) slog.Handler {
	return auditFilter{f.Handler.WithAttrs(attributes)}
}

func (f auditFilter) WithGroup(name string) slog.Handler {
	return auditFilter{f.Handler.WithGroup(name)}
}
