package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const suspendedOpen = `exec 3< tmp; suspend`

func TestHandleReachesTheWinnerOfItsRenameOnlyIfItsOpenerCouldOpenThat(t *testing.T) {
	e2e.SkipUnlessRoot(t)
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
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript(`umask 022; mkdir -p public private/public; chmod 700 private
				printf "` + variant.content + `" > tmp`)
			reader := f.StartSuspendedScript(e2e.FormatLockedRead(suspendedOpen))
			rootReader := f.Hosts[1].OpenFile("tmp", os.O_RDONLY)
			f.SaveVersion(variant.path, "winner", 0, variant.mode)
			f.WaitForOutput(f.Hosts[1], "cat "+variant.path, "winner")
			f.Hosts[0].RunScript(variant.beforeRename + "; mv tmp " + variant.path)
			f.Hosts[0].RequireContent(variant.path, "winner")
			require.Equal(t, variant.expected, e2e.FinishLockedRead(t, reader))
			require.NoError(t, rootReader.Lock(e2e.ExclusiveFlock))
			e2e.RequireHandleContent(t, rootReader, "winner")
		})
	}
}

func TestHandleDoesNotReachAPrivatePutThatIsImportedAfterItsRename(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript("umask 022; mkdir -m 700 private; printf base > private/doc; printf temporary > tmp")
	f.RunTool("sync", f.Directory)
	f.WaitForMeasuredFeed()
	reader := f.StartSuspendedScript(e2e.FormatLockedRead(suspendedOpen))
	operations := append([]string{"HeadObject", "ListObjectVersions"}, e2e.WriteOperations...)
	f.ApplyToGateways(control.Rule{
		Action: control.Fail, Operations: operations, KeyPrefix: f.Bucket.Prefix + "private/doc",
	})
	f.PutObject("private/doc", "secret")
	require.NoError(t, f.Hosts[0].Rename("tmp", "private/doc"))
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat private/doc", "secret")
	require.Equal(t, "refused temporary", e2e.FinishLockedRead(t, reader))
}
