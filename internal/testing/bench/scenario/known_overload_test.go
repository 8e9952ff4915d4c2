package scenario

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// A burst shows the queues. The timeouts and a lag above 60 s need minutes of overload; see
// journal/bugs/open-cluster-limits.md.
func TestKnownBugBurstOfTheDesignLoadDelaysCallsAndImports(t *testing.T) {
	config := claims.Config{
		Cluster: startSeededCluster(t), FileLoad: 0.25, ObjectLoad: 1, Duration: 400 * time.Millisecond,
		DocumentCount: 1000, SizeDivisor: 64, IntakeShare: 0.1, DropsLateActions: true,
	}
	results, err := claims.Run(t.Context(), config)
	require.NoError(t, err)
	var slowCalls, lateImports error
	for _, missed := range results.BuildReport().MissedLimits {
		if strings.HasPrefix(missed, "bucket_to_mount") {
			lateImports = errors.Join(lateImports, errors.New(missed))
		} else {
			slowCalls = errors.Join(slowCalls, errors.New(missed))
		}
	}
	devclustertest.LogViolation(t, "K10", slowCalls)
	devclustertest.LogViolation(t, "K11", lateImports)
}
