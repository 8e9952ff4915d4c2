package recovery_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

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
