package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

const rewriteFlags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

func TestRenameSavesItsOpenSource(t *testing.T) {
	for name, prepareSource := range map[string]func(*fixture) error{
		"never saved": func(f *fixture) error {
			return f.hosts[0].openFile("tmp", rewriteFlags).WriteAll([]byte("new"))
		},
		"saved": func(f *fixture) error {
			file := f.hosts[0].startWrite("tmp", rewriteFlags, "n")
			return errors.Join(file.Sync(), file.WriteAll([]byte("ew")))
		},
		"mapped": func(f *fixture) error {
			file := f.hosts[0].openFile("tmp", os.O_RDWR|os.O_CREATE)
			return errors.Join(file.Truncate(3), file.StoreMapped([]byte("new")))
		},
		"never saved by another process": func(f *fixture) error {
			return f.startProcess(0).openFile("tmp", rewriteFlags).WriteAll([]byte("new"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].writeFile("doc", "old")
			f.waitForObject("doc", "old")
			require.NoError(t, errors.Join(prepareSource(f), f.hosts[0].Rename("tmp", "doc")))
			f.hosts[1].requireContent("doc", "new")
			f.waitForTree(tree{"doc": "new"})
		})
	}
}

func TestRenameToFreeNamePublishesNothingOfAnotherProcess(t *testing.T) {
	f := useSharedCluster(t)
	file := f.startProcess(0).startWrite("tmp", rewriteFlags, "half")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	f.hosts[1].requireContent("doc", "")
	require.NoError(t, errors.Join(file.WriteAll([]byte(" and half")), file.Close()))
	f.waitForTree(tree{"doc": "half and half"})
	require.Equal(t, map[string][]string{"doc": {"half and half"}}, f.readAllVersions())
}

func TestSyncSavesTheBytesThatItsDescriptorReads(t *testing.T) {
	for name, flags := range map[string]int{"read-only": os.O_RDONLY, "writable": os.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			writer := f.hosts[0].startWrite("doc", rewriteFlags, "record")
			require.NoError(t, f.startProcess(0).openFile("doc", flags).Sync())
			f.hosts[1].requireContent("doc", "record")
			require.NoError(t, errors.Join(writer.WriteAll([]byte("s")), writer.Close()))
			f.waitForTree(tree{"doc": "records"})
		})
	}
}

func TestTwoRewritesByOneProcessAreNotMixed(t *testing.T) {
	for name, prepareFile := range map[string]func(*process){
		"absent": func(*process) {},
		"empty":  func(p *process) { p.writeFile("doc", "") },
		"saved":  func(p *process) { p.writeFile("doc", "base") },
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			prepareFile(f.hosts[0])
			first, second := f.hosts[0].openFile("doc", rewriteFlags), f.hosts[0].openFile("doc", rewriteFlags)
			require.NoError(t, errors.Join(first.WriteAll([]byte("AAAA")), first.Sync(), first.WriteAll([]byte("AA")), first.Close()))
			require.NoError(t, errors.Join(second.WriteAll([]byte("BB")), second.Close()))
			f.waitForTree(tree{"doc": "AAAAAA", "doc.conflict": "BB"})
		})
	}
}

func TestUnlockSavesTruncationByOpen(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("queue", "pay claim 17")
	lock := f.hosts[0].openFile("queue.lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, lock.Lock(exclusiveFlock))
	f.hosts[0].openFile("queue", os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, lock.Unlock(exclusiveFlock))
	f.hosts[1].requireContent("queue", "")
}

func TestRenameOfASecondLinkSavesTheOpenFile(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("printf old > doc; touch draft")
	f.hosts[0].startWrite("draft", rewriteFlags, "new")
	f.hosts[0].runScript("ln draft tmp")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	f.hosts[1].requireContent("doc", "new")
	f.waitForTree(tree{"doc": "new", "draft": "new"})
}
