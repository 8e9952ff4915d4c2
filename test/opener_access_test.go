package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const suspendedOpen = `exec 3< tmp; suspend`

// formatLockedRead returns a script in which user 1001 runs start, locks descriptor 3 and reads it into $signals/read.
func formatLockedRead(start string) string {
	return `chmod 777 $signals $signals/..; ` + formatAsUser(1001,
		start+`; { flock 3 2> /dev/null || printf "refused "; cat <&3; } > $signals/read`)
}

func TestHandleReachesTheWinnerOfItsRenameOnlyIfItsOpenerCouldOpenThat(t *testing.T) {
	skipUnlessRoot(t)
	for name, variant := range map[string]struct{ path, mode, beforeRename, content, expected string }{
		"private object":          {"doc", "600", "true", "temporary", "refused temporary"},
		"private temporary file":  {"doc", "600", "chown :2000 tmp; chmod 600 tmp", "temporary", "refused temporary"},
		"empty temporary file":    {"doc", "600", "chown :2000 tmp; chmod 600 tmp", "", "refused"},
		"private directory":       {"private/doc", "644", "true", "temporary", "refused temporary"},
		"private ancestor":        {"private/public/doc", "644", "true", "temporary", "refused temporary"},
		"public object":           {"doc", "644", "true", "temporary", "winner"},
		"public object elsewhere": {"public/doc", "644", "true", "temporary", "winner"},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript(`umask 022; mkdir -p public private/public; chmod 700 private
				printf "` + variant.content + `" > tmp`)
			reader := f.startSuspendedScript(formatLockedRead(suspendedOpen))
			rootReader := f.hosts[1].openFile("tmp", os.O_RDONLY)
			f.saveVersion(variant.path, "winner", 0, variant.mode)
			f.waitForOutput(f.hosts[1], "cat "+variant.path, "winner")
			f.hosts[0].runScript(variant.beforeRename + "; mv tmp " + variant.path)
			f.hosts[0].requireContent(variant.path, "winner")
			require.Equal(t, variant.expected, finishLockedRead(t, reader))
			require.NoError(t, rootReader.Lock(exclusiveFlock))
			requireHandleContent(t, rootReader, "winner")
		})
	}
}

func TestHandleDoesNotReachAPrivatePutThatIsImportedAfterItsRename(t *testing.T) {
	skipUnlessRoot(t)
	f := startMinimalCluster(t)
	f.hosts[0].runScript("umask 022; mkdir -m 700 private; printf base > private/doc; printf temporary > tmp")
	f.runTool("sync", f.directory)
	f.waitForMeasuredFeed()
	reader := f.startSuspendedScript(formatLockedRead(suspendedOpen))
	operations := append([]string{"HeadObject", "ListObjectVersions"}, writeOperations...)
	f.applyToGateways(control.Rule{
		Action: control.Fail, Operations: operations, KeyPrefix: f.bucket.Prefix + "private/doc",
	})
	f.putObject("private/doc", "secret")
	require.NoError(t, f.hosts[0].Rename("tmp", "private/doc"))
	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cat private/doc", "secret")
	require.Equal(t, "refused temporary", finishLockedRead(t, reader))
}

func finishLockedRead(t *testing.T, reader *suspendedScript) string {
	require.NoError(t, reader.finishScript())
	content, err := os.ReadFile(reader.signalDirectory + "/read")
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}
