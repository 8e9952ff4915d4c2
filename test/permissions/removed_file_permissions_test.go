package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestConflictCopyHasThePermissionsThatAnotherHostHasSet(t *testing.T) {
	for name, variant := range map[string]struct {
		script       string
		changeObject func(*e2e.Fixture)
		expected     string
	}{
		"unlink":      {"chmod 600 doc; rm doc", nil, "0:3000 600"},
		"replacement": {"chown 1001:2000 doc; echo new > next; chmod 666 next; mv next doc", nil, "1001:2000 660"},
		"unchanged":   {"rm doc", nil, "0:3000 660"},
		"delete":      {"chmod 600 doc", func(f *e2e.Fixture) { f.DeleteObject("doc") }, "0:3000 600"},
		"PUT":         {"chgrp 2000 doc", func(f *e2e.Fixture) { f.PutObject("doc", "object") }, "0:3000 600"},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.SkipUnlessRoot(t)
			f := e2e.UseSharedCluster(t)
			f.PutObjectWithUserMetadata("doc", "base", map[string]string{
				"file-owner": "0", "file-group": "3000", "file-permissions": "0100660",
			})
			f.RunTool("sync", f.Directory)
			writer := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "private")
			f.Hosts[1].RunScript(variant.script)
			if f.RunTool("sync", f.Directory); variant.changeObject != nil {
				variant.changeObject(f)
				f.RunTool("sync", f.Directory)
			}
			require.NoError(t, writer.Close())
			require.Equal(t, variant.expected, f.Hosts[1].RunScript("stat -c '%u:%g %a' $(grep -l private doc.conflict-*)"))
		})
	}
}
