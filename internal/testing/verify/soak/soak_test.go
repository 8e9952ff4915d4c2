package soak

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestClaimsGetCorrectAnswersUnderRandomFaults(t *testing.T) {
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t),
		strings.Fields("bench soak --json --seed 1 --load 0.005 --duration 16s "+
			"--hosts 3 --documents 1000 --seed-objects 1000 --fault-interval 3s --faults "+
			"gateway-kill,gateway-partition,feed-duplication")...)
	var log strings.Builder
	command.Stderr = &log
	output, _ := command.Output() // The caches are still filling, so the status can report growth.
	var report Report
	require.NoError(t, json.Unmarshal(output, &report), log.String())
	require.Zero(t, report.Violations, log.String())
	require.NotEmpty(t, report.FaultCounts)
	require.NotNil(t, report.Fsck, report.Findings)
	require.Greater(t, report.Fsck.FileCount, 1000)
	require.Zero(t, report.Fsck.DifferenceCount)
}
