package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryConflictCopyIsAsPrivateAsItsFile(t *testing.T) {
	t.Parallel()
	private := map[string]string{"file-permissions": "0100600"}
	for name, createCopy := range map[string]func(*fixture){
		"unread object": func(f *fixture) {
			f.importObject("doc", "draft")
			f.hosts[0].requireContent("doc", "draft")
			f.importObject("doc", "medical record")
			f.hosts[1].runScript("echo note >> doc; chmod 600 doc")
			f.hosts[0].writeFile("doc", "edited draft")
		},
		"displaced save": func(f *fixture) {
			release := f.holdExports("doc")
			f.hosts[0].runScript("echo program > doc; chmod 4644 doc")
			f.putObjectWithUserMetadata("doc", "object", private)
			release()
		},
		"losing rename": func(f *fixture) {
			temporary := f.hosts[0].startWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
			f.putObjectWithUserMetadata("doc", "object", private)
			f.waitForOutput(f.hosts[1], "stat -c %a doc", "600")
			require.NoError(f.t, temporary.Close())
			f.hosts[0].runScript("chmod 644 temporary; mv temporary doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			createCopy(f)
			f.waitForOutput(f.hosts[1], "stat -c %a doc doc.conflict-*", "600\n600")
		})
	}
}

func TestChownOfANewFileKeepsTheOwnerOfAnEarlierObject(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	temporary := f.hosts[0].startWrite("temporary", os.O_WRONLY|os.O_CREATE, "edit")
	f.putObjectWithUserMetadata("doc", "object", map[string]string{"file-permissions": "0100600", "file-owner": "1001", "file-group": "1001"})
	f.waitForOutput(f.hosts[0], "stat -c '%u:%g %a' doc", "1001:1001 600")
	require.NoError(t, temporary.Close())
	f.hosts[0].runScript("rm doc; echo other > doc; chown 1002:500 doc; rm doc; mv temporary doc")
	f.waitForOutput(f.hosts[1], "cat doc.conflict-*", "object")
	require.Equal(t, "1001:1001 600", f.hosts[1].runScript("stat -c '%u:%g %a' doc.conflict-*"))
}
