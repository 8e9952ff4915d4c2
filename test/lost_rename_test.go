package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLosingRenameOfALinkLeavesTheLocksOfItsOtherName(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("ledger", "base")
	file := f.hosts[0].openFile("ledger", os.O_RDWR)
	f.importObject("latest", "object")
	f.hosts[0].runScript("ln -f ledger latest")
	f.hosts[0].requireContent("latest", "object")
	require.NoError(t, file.Lock(exclusiveFlock))
}

func TestStaleUnlinkKeepsThePutThatWonALockedRename(t *testing.T) {
	for name, script := range map[string]string{"plain source": "true", "linked source": "ln tmp link"} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			archiver := f.startProcess(2)
			archiver.requireContent("doc", "base")
			f.createLockedFile("tmp")
			f.hosts[0].runScript(script)
			f.importObject("doc", "object")
			require.NoError(t, errors.Join(f.hosts[1].openFile("doc", os.O_RDONLY).Lock(exclusiveFlock), f.hosts[0].Rename("tmp", "doc"), archiver.Unlink("doc")))
			f.hosts[0].runScript("grep -qx object doc.conflict-*")
		})
	}
}
