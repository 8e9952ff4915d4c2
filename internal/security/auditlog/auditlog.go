// Package auditlog owns the audit log, a file of JSON lines: the changes of files, and the log
// records with the attribute audit=true.
package auditlog

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// reopenInterval is the longest time for which records go to a file that has been renamed.
const reopenInterval = time.Second

var lostCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_audit_records_lost_total", Help: "Audit records that could not be written to --audit-log.",
})

// Log is an audit log.
type Log struct {
	handler slog.Handler
	output  *queuedWriter
}

// Install makes the default logger also append its audit records to the file at path. It returns nil
// if path is empty. Log rotation needs no signal. From then on, neither a blocked file nor a blocked standard error
// stops a caller.
func Install(path string) (*Log, error) {
	log.SetOutput(startQueuedWriter(log.Writer(), func() {}, nil))
	if path == "" {
		return nil, nil
	}
	file := &appendingFile{path: path}
	if _, err := file.Write(nil); err != nil {
		return nil, fmt.Errorf("open the audit log: %w", err)
	}
	output := startQueuedWriter(file, lostCount.Inc, formatGap)
	handler := slog.NewJSONHandler(output, nil)
	// slog's built-in handler writes through package log, which SetDefault would redirect into a cycle.
	defer log.SetOutput(log.Writer())
	defer log.SetFlags(log.Flags())
	slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), auditFilter{handler})))
	return &Log{handler, output}, nil
}

// GapMessage is the msg of the record that follows lost ones. Each of those precedes its time.
const GapMessage = "audit records lost"

// formatGap starts a new line, because a failed write can have left half a record.
func formatGap(lostCount int64) []byte {
	return fmt.Appendf(nil, "\n"+`{"time":%q,"level":"WARN","msg":%q,"audit":true,"count":%d}`+"\n",
		time.Now().Format(time.RFC3339Nano), GapMessage, lostCount)
}

// IsBlocked reports whether records are queued or lost because a write has timed out. l can be nil.
func (l *Log) IsBlocked() bool { return l != nil && l.output.isBlocked() }

// RecordChange writes a record to the file only, because changes would flood the gateway's own log.
func (l *Log) RecordChange(action string, attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, action, 0)
	record.AddAttrs(slog.Bool("audit", true))
	record.AddAttrs(attributes...)
	_ = l.handler.Handle(context.Background(), record) // lostCount has the failure
}

// appendingFile relies on its queuedWriter to serialize writes.
type appendingFile struct {
	path     string
	file     *os.File
	openTime time.Time
}

func (f *appendingFile) Write(data []byte) (byteCount int, err error) {
	if f.file == nil || time.Since(f.openTime) >= reopenInterval {
		_ = f.file.Close()
		f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		f.openTime = time.Now()
	}
	if err == nil {
		byteCount, err = f.file.Write(data)
	}
	return byteCount, err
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
