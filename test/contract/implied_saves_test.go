package contract

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const rewriteFlags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

func TestRenameSavesItsOpenSource(t *testing.T) {
	for name, prepareSource := range map[string]func(*e2e.Fixture) error{
		"never saved": func(f *e2e.Fixture) error {
			return f.Hosts[0].OpenFile("tmp", rewriteFlags).WriteAll([]byte("new"))
		},
		"saved": func(f *e2e.Fixture) error {
			file := f.Hosts[0].StartWrite("tmp", rewriteFlags, "n")
			return errors.Join(file.Sync(), file.WriteAll([]byte("ew")))
		},
		"mapped": func(f *e2e.Fixture) error {
			file := f.Hosts[0].OpenFile("tmp", os.O_RDWR|os.O_CREATE)
			return errors.Join(file.Truncate(3), file.StoreMapped([]byte("new")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("doc", "old")
			f.WaitForObject("doc", "old")
			require.NoError(t, errors.Join(prepareSource(f), f.Hosts[0].Rename("tmp", "doc")))
			f.Hosts[1].RequireContent("doc", "new")
			f.WaitForTree(e2e.Tree{"doc": "new"})
		})
	}
}

func TestRenamePublishesNothingOfAnotherProcess(t *testing.T) {
	for name, earlierVersions := range map[string][]string{"free name": nil, "replaced file": {"old"}} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			for _, content := range earlierVersions {
				f.ImportObject("doc", content)
			}
			file := f.StartProcess(0).StartWrite("tmp", rewriteFlags, "half")
			require.NoError(t, f.Hosts[0].Rename("tmp", "doc"))
			f.Hosts[1].RequireContent("doc", "")
			require.NoError(t, errors.Join(file.WriteAll([]byte(" and half")), file.Close()))
			f.WaitForTree(e2e.Tree{"doc": "half and half"})
			require.Equal(t, append(earlierVersions, "half and half"), f.ReadAllVersions()["doc"])
		})
	}
}

func TestRenameByAChildPublishesNothingOfItsParent(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
for name, saved in (("created", None), ("empty", b""), ("edited", b"AAAAAA")):
    if saved is not None:
        write_file(local + "tmp", saved)
    descriptor = os.open(local + "tmp", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"half")
    join_processes([start_process(os.rename, local + "tmp", local + name)])
    require_equal(read_file(remote + name), saved or b"")
    os.close(descriptor)`)
	f.WaitForTree(e2e.Tree{"created": "half", "empty": "half", "edited": "halfAA"})
}

func TestLinkSavesOnlyWhatItsCallerHasWritten(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	created := f.Hosts[0].StartWrite("created", os.O_WRONLY|os.O_CREATE, "half")
	require.ErrorIs(t, f.Hosts[1].Link("created", "remote"), syscall.EBUSY)
	require.ErrorIs(t, f.StartProcess(0).Link("created", "local"), syscall.EBUSY)
	f.Hosts[1].RequireContent("created", "")
	require.NoError(t, errors.Join(created.WriteAll([]byte(" and half")), f.Hosts[0].Link("created", "own")))
	f.Hosts[1].RequireContent("own", "half and half")

	f.Hosts[0].MustWriteFile("saved", "old")
	f.Hosts[0].StartWrite("saved", rewriteFlags, "new")
	require.NoError(t, f.StartProcess(0).Link("saved", "second"))
	f.Hosts[1].RequireContent("second", "old")
	require.NoError(t, f.Hosts[0].Link("saved", "third"))
	f.Hosts[1].RequireContent("third", "new")

	mapped := f.Hosts[0].OpenFile("mapped", os.O_RDWR|os.O_CREATE)
	require.NoError(t, errors.Join(mapped.Truncate(3), mapped.StoreMapped([]byte("new"))))
	require.NoError(t, f.Hosts[0].Link("mapped", "stored"))
	f.Hosts[1].RequireContent("stored", "new")

	f.Hosts[0].OpenFile("empty", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	require.NoError(t, f.Hosts[0].Link("empty", "lock"))
	f.WaitForTree(e2e.Tree{
		"created": "half and half", "own": "half and half", "saved": "new", "second": "new", "third": "new",
		"mapped": "new", "stored": "new", "empty": "", "lock": "",
	})
}

func TestBareExtensionIsPublishedAtTheLastClose(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(mappedScan + `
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
	f.WaitForTree(e2e.Tree{"scan": "scan", "table": "ab\x00\x00"})
	require.Equal(t, []string{"scan"}, f.ReadAllVersions()["scan"])
}

func TestBareExtensionIsDurableAtAnEarlierClose(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.Hosts[0].MustWriteFile("table", "ab")
	script := f.StartSuspendedScript(e2e.FormatPython(`
import os
descriptor = os.open("table", os.O_RDWR)
os.ftruncate(descriptor, 4)
os.close(os.dup(descriptor))
suspend()
os._exit(0)`))
	f.Hosts[1].RequireContent("table", "ab")
	f.Cluster.Hosts[0].Kill()
	f.Hosts = f.Hosts[1:]
	f.WaitForTree(e2e.Tree{"table": "ab\x00\x00"})
	require.NoError(t, script.FinishScript())
}

func TestSyncSavesTheBytesThatItsDescriptorReads(t *testing.T) {
	for name, flags := range map[string]int{"read-only": os.O_RDONLY, "writable": os.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			writer := f.Hosts[0].StartWrite("doc", rewriteFlags, "record")
			require.NoError(t, f.StartProcess(0).OpenFile("doc", flags).Sync())
			f.Hosts[1].RequireContent("doc", "record")
			require.NoError(t, errors.Join(writer.WriteAll([]byte("s")), writer.Close()))
			f.WaitForTree(e2e.Tree{"doc": "records"})
		})
	}
}

func TestTwoRewritesByOneProcessAreNotMixed(t *testing.T) {
	for name, prepareFile := range map[string]func(*e2e.Process){
		"absent": func(*e2e.Process) {},
		"empty":  func(p *e2e.Process) { p.MustWriteFile("doc", "") },
		"saved":  func(p *e2e.Process) { p.MustWriteFile("doc", "base") },
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			prepareFile(f.Hosts[0])
			first, second := f.Hosts[0].OpenFile("doc", rewriteFlags), f.Hosts[0].OpenFile("doc", rewriteFlags)
			require.NoError(t,
				errors.Join(first.WriteAll([]byte("AAAA")), first.Sync(), first.WriteAll([]byte("AA")), first.Close()))
			require.NoError(t, errors.Join(second.WriteAll([]byte("BB")), second.Close()))
			f.WaitForTree(e2e.Tree{"doc": "AAAAAA", "doc.conflict": "BB"})
		})
	}
}

func TestRenameOfASecondLinkSavesTheOpenFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("printf old > doc; touch draft")
	f.Hosts[0].StartWrite("draft", rewriteFlags, "new")
	f.Hosts[0].RunScript("ln draft tmp")
	require.NoError(t, f.Hosts[0].Rename("tmp", "doc"))
	f.Hosts[1].RequireContent("doc", "new")
	f.WaitForTree(e2e.Tree{"doc": "new", "draft": "new"})
}

func TestRenameDoesNotSaveFileThatHasLostTheSourceName(t *testing.T) {
	require.NoError(t, e2e.UseSharedCluster(t).FindViolation("old", `
write_file(local + "doc", b"old")
writer, reader = (os.open(local + "doc", os.O_RDWR) for _ in range(2))
os.write(writer, b"n")
write_file(local + "other", b"")
os.rename(local + "other", local + "doc")
os.rename(local + "doc", local + "other")
print(os.pread(reader, 3, 0).decode())`))
}
