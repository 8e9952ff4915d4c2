package demo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestDemoCompletesEveryStep(t *testing.T) {
	var output strings.Builder
	require.NoError(t, Run(t.Context(), devclustertest.Start(t, devcluster.Config{Hosts: 2}), &output))
	require.Contains(t, output.String(), `read "edited by the adjuster" from claims/report.conflict-`)
}
