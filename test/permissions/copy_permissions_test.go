package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestEveryConflictCopyIsAsPrivateAsItsFile(t *testing.T) {
	t.Parallel()
	private := map[string]string{"file-permissions": "0100600"}
	for name, createCopy := range map[string]func(*e2e.Fixture){
		"unread object": func(f *e2e.Fixture) {
			f.ImportObject("doc", "draft")
			f.Hosts[0].RequireContent("doc", "draft")
			f.ImportObject("doc", "medical record")
			f.Hosts[1].RunScript("echo note >> doc; chmod 600 doc")
			f.Hosts[0].MustWriteFile("doc", "edited draft")
		},
		"displaced save": func(f *e2e.Fixture) {
			release := f.HoldExports("doc")
			f.Hosts[0].RunScript("echo program > doc; chmod 4644 doc")
			f.PutObjectWithUserMetadata("doc", "object", private)
			release()
		},
		"losing rename": func(f *e2e.Fixture) {
			temporary := f.Hosts[0].StartWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
			f.PutObjectWithUserMetadata("doc", "object", private)
			f.WaitForOutput(f.Hosts[1], "stat -c %a doc", "600")
			require.NoError(f.T, temporary.Close())
			f.Hosts[0].RunScript("chmod 644 temporary; mv temporary doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createCopy(f)
			f.WaitForOutput(f.Hosts[1], "stat -c %a doc doc.conflict-*", "600\n600")
		})
	}
}

func TestChownOfANewFileKeepsTheOwnerOfAnEarlierObject(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	temporary := f.Hosts[0].StartWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
	f.PutObjectWithUserMetadata("doc", "object", map[string]string{
		"file-permissions": "0100600", "file-owner": "1001", "file-group": "1001",
	})
	f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' doc", "1001:1001 600")
	require.NoError(t, temporary.Close())
	f.Hosts[0].RunScript("rm doc; echo other > doc; chown 1002:500 doc; rm doc; mv temporary doc")
	f.WaitForOutput(f.Hosts[1], "cat doc.conflict-*", "object")
	require.Equal(t, "1001:1001 600", f.Hosts[1].RunScript("stat -c '%u:%g %a' doc.conflict-*"))
}
