package differential

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestShrunkProgramsPass(t *testing.T) {
	cluster := startCluster(t, devcluster.Config{})
	document, err := os.ReadFile("testdata/regressions.yaml")
	require.NoError(t, err)
	var textByName map[string]string
	require.NoError(t, yaml.Unmarshal(document, &textByName))
	for name, text := range textByName {
		t.Run(name, func(t *testing.T) {
			parsed := program{hostCount: 1, cellBytes: 1000, isUnrestricted: strings.HasPrefix(name, "unrestricted")}
			if strings.HasSuffix(name, "on two hosts") {
				parsed.hostCount = 2
			}
			if strings.HasSuffix(name, "with large cells") {
				parsed.cellBytes = 50_000
			}
			parsed.parseOperations(t, text)
			if report := startRunner(t).compareRuns(cluster, parsed, appendTimeout); report != "" {
				t.Fatal(report)
			}
		})
	}
}

// parseOperations appends the calls in text, which semicolons separate.
func (p *program) parseOperations(t *testing.T, text string) {
	for call := range strings.SplitSeq(text, ";") {
		next, err := parseOperation(call)
		require.NoError(t, err, call)
		p.operations = append(p.operations, next)
	}
	require.NotNil(t, p.predictSteps(), "the rules permit more than one outcome")
}
