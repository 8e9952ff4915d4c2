package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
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

func TestRenamePublishesNothingOfAnotherProcess(t *testing.T) {
	for name, earlierVersions := range map[string][]string{"free name": nil, "replaced file": {"old"}} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			for _, content := range earlierVersions {
				f.importObject("doc", content)
			}
			file := f.startProcess(0).startWrite("tmp", rewriteFlags, "half")
			require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
			f.hosts[1].requireContent("doc", "")
			require.NoError(t, errors.Join(file.WriteAll([]byte(" and half")), file.Close()))
			f.waitForTree(tree{"doc": "half and half"})
			require.Equal(t, append(earlierVersions, "half and half"), f.readAllVersions()["doc"])
		})
	}
}

func TestRenameByAChildPublishesNothingOfItsParent(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
for name, saved in (("created", None), ("empty", b""), ("edited", b"AAAAAA")):
    if saved is not None:
        write_file(local + "tmp", saved)
    descriptor = os.open(local + "tmp", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"half")
    join_processes([start_process(os.rename, local + "tmp", local + name)])
    require_equal(read_file(remote + name), saved or b"")
    os.close(descriptor)`)
	f.waitForTree(tree{"created": "half", "empty": "half", "edited": "halfAA"})
}

func TestLinkSavesOnlyWhatItsCallerHasWritten(t *testing.T) {
	f := useSharedCluster(t)
	created := f.hosts[0].startWrite("created", os.O_WRONLY|os.O_CREATE, "half")
	require.ErrorIs(t, f.hosts[1].Link("created", "remote"), syscall.EBUSY)
	require.ErrorIs(t, f.startProcess(0).Link("created", "local"), syscall.EBUSY)
	f.hosts[1].requireContent("created", "")
	require.NoError(t, errors.Join(created.WriteAll([]byte(" and half")), f.hosts[0].Link("created", "own")))
	f.hosts[1].requireContent("own", "half and half")

	f.hosts[0].writeFile("saved", "old")
	f.hosts[0].startWrite("saved", rewriteFlags, "new")
	require.NoError(t, f.startProcess(0).Link("saved", "second"))
	f.hosts[1].requireContent("second", "old")
	require.NoError(t, f.hosts[0].Link("saved", "third"))
	f.hosts[1].requireContent("third", "new")

	mapped := f.hosts[0].openFile("mapped", os.O_RDWR|os.O_CREATE)
	require.NoError(t, errors.Join(mapped.Truncate(3), mapped.StoreMapped([]byte("new"))))
	require.NoError(t, f.hosts[0].Link("mapped", "stored"))
	f.hosts[1].requireContent("stored", "new")

	f.hosts[0].openFile("empty", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	require.NoError(t, f.hosts[0].Link("empty", "lock"))
	f.waitForTree(tree{
		"created": "half and half", "own": "half and half", "saved": "new", "second": "new", "third": "new",
		"mapped": "new", "stored": "new", "empty": "", "lock": "",
	})
}

func TestBareExtensionIsPublishedAtTheLastClose(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(mappedScan + `
address = map_scan(4, os.O_CREAT)
require_equal(read_file(remote + "scan"), b"")
ctypes.memmove(address, b"scan", 4)
libc.munmap(ctypes.c_size_t(address), ctypes.c_size_t(4))

write_file(local + "table", b"ab")
descriptor = os.open(local + "table", os.O_RDWR)
os.posix_fallocate(descriptor, 0, 4)
os.close(os.dup(descriptor))
require_equal(read_file(remote + "table"), b"ab")
os.close(descriptor)
require_equal(read_file(local + "table"), b"ab\0\0")`)
	f.waitForTree(tree{"scan": "scan", "table": "ab\x00\x00"})
	require.Equal(t, []string{"scan"}, f.readAllVersions()["scan"])
}

func TestBareExtensionIsDurableAtAnEarlierClose(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	f.hosts[0].writeFile("table", "ab")
	script := f.startSuspendedScript(formatPython(`
import os
descriptor = os.open("table", os.O_RDWR)
os.ftruncate(descriptor, 4)
os.close(os.dup(descriptor))
suspend()
os._exit(0)`))
	f.hosts[1].requireContent("table", "ab")
	f.cluster.Hosts[0].Kill()
	f.hosts = f.hosts[1:]
	f.waitForTree(tree{"table": "ab\x00\x00"})
	require.NoError(t, script.finishScript())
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

func TestRenameOfASecondLinkSavesTheOpenFile(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("printf old > doc; touch draft")
	f.hosts[0].startWrite("draft", rewriteFlags, "new")
	f.hosts[0].runScript("ln draft tmp")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	f.hosts[1].requireContent("doc", "new")
	f.waitForTree(tree{"doc": "new", "draft": "new"})
}
