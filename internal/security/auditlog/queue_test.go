package auditlog

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// fullDisk refuses each record that contains "lost change".
type fullDisk struct{ bytes.Buffer }

func (d *fullDisk) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("lost change")) {
		return 0, syscall.ENOSPC
	}
	return d.Buffer.Write(data)
}

func TestOneGapRecordFollowsLostRecords(t *testing.T) {
	var disk fullDisk
	writer := startQueuedWriter(&disk, func() {}, formatGap)
	for _, line := range []string{"first\n", "lost change\n", "lost change\n", "second\n", "third\n"} {
		record := queuedRecord{[]byte(line), make(chan struct{})}
		writer.queue <- record
		<-record.done
	}
	require.Equal(t, 1, strings.Count(disk.String(), GapMessage))
	require.Regexp(t, `^first\nsecond\n\n\{"time":"[^"]+",.*"count":2\}\nthird\n$`, disk.String())
}
