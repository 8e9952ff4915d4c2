package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConflictCopyHasThePermissionsThatAnotherHostHasSet(t *testing.T) {
	for name, variant := range map[string]struct {
		script       string
		changeObject func(*fixture)
		expected     string
	}{
		"unlink":      {"chmod 600 doc; rm doc", nil, "0:3000 600"},
		"replacement": {"chown 1001:2000 doc; echo new > next; chmod 666 next; mv next doc", nil, "1001:2000 660"},
		"unchanged":   {"rm doc", nil, "0:3000 660"},
		"delete":      {"chmod 600 doc", func(f *fixture) { f.deleteObject("doc") }, "0:3000 600"},
		"PUT":         {"chgrp 2000 doc", func(f *fixture) { f.putObject("doc", "object") }, "0:3000 600"},
	} {
		t.Run(name, func(t *testing.T) {
			skipUnlessRoot(t)
			f := useSharedCluster(t)
			f.putObjectWithUserMetadata("doc", "base", map[string]string{"file-owner": "0", "file-group": "3000", "file-permissions": "0100660"})
			f.runTool("sync", f.directory)
			writer := f.hosts[0].startWrite("doc", os.O_WRONLY, "private")
			f.hosts[1].runScript(variant.script)
			if f.runTool("sync", f.directory); variant.changeObject != nil {
				variant.changeObject(f)
				f.runTool("sync", f.directory)
			}
			require.NoError(t, writer.Close())
			require.Equal(t, variant.expected, f.hosts[1].runScript("stat -c '%u:%g %a' $(grep -l private doc.conflict-*)"))
		})
	}
}
