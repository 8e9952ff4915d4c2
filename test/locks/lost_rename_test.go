package locks

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLosingRenameOfALinkLeavesTheLocksOfItsOtherName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("ledger", "base")
	file := f.Hosts[0].OpenFile("ledger", os.O_RDWR)
	f.ImportObject("latest", "object")
	f.Hosts[0].RunScript("ln -f ledger latest")
	f.Hosts[0].RequireContent("latest", "object")
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
}

func TestStaleUnlinkKeepsThePutThatWonALockedRename(t *testing.T) {
	for name, script := range map[string]string{"plain source": "true", "linked source": "ln tmp link"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			archiver := f.StartProcess(2)
			archiver.RequireContent("doc", "base")
			createLockedFile(f, "tmp")
			f.Hosts[0].RunScript(script)
			f.ImportObject("doc", "object")
			require.NoError(t, errors.Join(f.Hosts[1].OpenFile("doc", os.O_RDONLY).Lock(e2e.ExclusiveFlock),
				f.Hosts[0].Rename("tmp", "doc"), archiver.Unlink("doc")))
			f.Hosts[0].RunScript("grep -qx object doc.conflict-*")
		})
	}
}
