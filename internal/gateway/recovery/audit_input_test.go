package recovery_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/recovery"
)

func TestCompressedAuditLogIsReadOrRefused(t *testing.T) {
	const line = `{"path":"doc"}` + "\n"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(line))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	for content, expected := range map[string]string{"": "", line: line, compressed.String(): line} {
		auditLog, err := recovery.DecodeAuditLog(strings.NewReader(content))
		require.NoError(t, err)
		text, err := io.ReadAll(auditLog)
		require.NoError(t, err)
		require.Equal(t, expected, string(text))
	}
	_, err = recovery.DecodeAuditLog(strings.NewReader("\xfd7zXZ\x00"))
	require.ErrorContains(t, err, "decompress it first")
}

func TestReportNamesAGapInTheAuditLogAfterTheLastSurvivingChange(t *testing.T) {
	limit := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	report := &recovery.Report{Shards: []recovery.RecoveredShard{{Shard: 3, CompleteUntil: limit}}}
	require.NoError(t, report.AddAuditLog(strings.NewReader(`
{"time":"2027-01-10T11:00:00Z","level":"WARN","msg":"audit records lost","audit":true,"count":2}
{"time":"2027-01-10T13:00:00Z","level":"WARN","msg":"audit records lost","audit":true,"count":5}`)))
	expected := recovery.AuditedChange{Time: limit.Add(time.Hour), Action: "audit records lost", Path: "/"}
	require.Equal(t, []recovery.AuditedChange{expected}, report.DoubtfulChanges)
}
