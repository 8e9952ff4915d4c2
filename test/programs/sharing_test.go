package programs

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listSharingScenarios has a scenario for each program in testdata/sharing. They need real threads,
// fork and signals.
func listSharingScenarios(t *testing.T) map[string]func(scenario) {
	directory, err := filepath.Abs("testdata/sharing")
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*-*.py"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	scenarios := map[string]func(scenario){}
	for _, path := range paths {
		scenarios[strings.TrimSuffix(filepath.Base(path), ".py")] = func(s scenario) {
			if strings.HasPrefix(s.name, "bind-") {
				s.requireRoot()
			}
			sharesOpens := fmt.Sprint("SHARES_OPENS=", slices.Contains(s.cluster.Config.MountArgs, "--shared-opens"))
			s.runScript(`python3 -B -X faulthandler "$PROGRAM"`, "PROGRAM="+path, sharesOpens)
		}
	}
	return scenarios
}

func TestSharing(t *testing.T) { runScenarios(t, listSharingScenarios(t)) }
