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

func TestSyncFailsOnlyForAnUnlockedEditOfAnotherHandle(t *testing.T) {
	const edit = `os.pwrite(writer, b"X", 1)`
	const lockOther = `fcntl.flock(os.open(local + "lock", os.O_RDWR), fcntl.LOCK_EX); `
	for name, variant := range map[string]struct {
		flags, change    string
		fails            bool
		afterSync, final string
	}{
		"unlocked edit":           {"0", edit, true, "abc", "aXc"},
		"write at the end":        {"0", `os.pwrite(writer, b"X", 3)`, true, "abc", "abcX"},
		"mapped store":            {"0", `mapping = mmap.mmap(writer, 0); mapping[1:2] = b"X"`, true, "abc", "aXc"},
		"edit under its lock":     {"0", `fcntl.flock(writer, fcntl.LOCK_EX); ` + edit, false, "abc", "aXc"},
		"edit under another lock": {"0", lockOther + edit, false, "abc", "aXc"},
		"rewrite":                 {"os.O_TRUNC", `os.write(writer, b"X")`, false, "abc", "X"},
		"append":                  {"os.O_APPEND", `os.write(writer, b"X")`, false, "abcX", "abcX"},
		"saved edit":              {"0", edit + `; os.fsync(writer)`, false, "aXc", "aXc"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			syncCall := `os.fsync(os.open(local + "doc", os.O_RDONLY))`
			if variant.fails {
				syncCall = "require_eio(lambda: " + syncCall + ")"
			}
			f.RunPython(`
def run_writer():
    writer = os.open(local + "doc", os.O_RDWR | ` + variant.flags + `)
    ` + variant.change + `
    os.write(changed[1], b"x")
    os.read(synced[0], 1)
    os.fsync(writer)

write_file(local + "lock", b"")
write_file(local + "doc", b"abc")
changed, synced = os.pipe(), os.pipe()
writer_id = start_process(run_writer)
os.read(changed[0], 1)
try:
    ` + syncCall + `
    require_equal(read_file(remote + "doc"), b"` + variant.afterSync + `")
finally:
    os.write(synced[1], b"x")
join_processes([writer_id])`)
			f.WaitForTree(e2e.Tree{"doc": variant.final, "lock": ""})
		})
	}
}

func TestSyncWithOwnChangesSucceedsBesideAnUnlockedEdit(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "abc")
	other := f.StartProcess(0).StartWrite("doc", os.O_WRONLY, "O")
	require.NoError(t, f.Hosts[0].StartWrite("doc", os.O_WRONLY, "SS").Sync())
	f.Hosts[1].RequireContent("doc", "SSc")
	require.ErrorIs(t, other.Close(), syscall.EIO)
	f.WaitForTree(e2e.Tree{"doc": "SSc", "doc.conflict": "Obc"})
}

func TestSyncOfAnotherHandleSurvivesTheCrashOfItsHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	large := e2e.GenerateContent(1, 9<<20)
	for _, name := range []string{"edited", "rewritten", "large", "moved", "saved", "unsynced"} {
		f.Hosts[0].MustWriteFile(name, "base")
	}
	writer, syncer := f.StartProcess(0), f.StartProcess(0)
	syncFile := func(name string) error { return syncer.OpenFile(name, os.O_RDONLY).Sync() }

	edited := writer.StartWrite("edited", os.O_WRONLY, "1")
	require.ErrorIs(t, syncFile("edited"), syscall.EIO)
	require.NoError(t, edited.WriteAll([]byte("2")))
	require.ErrorIs(t, syncFile("edited"), syscall.EIO)
	require.NoError(t, edited.WriteAll([]byte("3")))
	writer.StartWrite("rewritten", rewriteFlags, "half")
	writer.StartWrite("large", rewriteFlags, large)
	writer.StartWrite("moved", rewriteFlags, "before the rename")
	saved := writer.StartWrite("saved", rewriteFlags, "half")
	writer.StartWrite("unsynced", rewriteFlags, "lost")
	require.NoError(t, errors.Join(syncFile("rewritten"), syncFile("large"), syncFile("moved"), syncFile("saved")))
	require.NoError(t, errors.Join(saved.WriteAll([]byte(" and half")), saved.Close(), syncer.Rename("moved", "target")))
	f.Hosts[1].RequireContent("rewritten", "base")

	f.Cluster.Hosts[0].Kill()
	f.Hosts = f.Hosts[1:]
	f.WaitForTree(e2e.Tree{
		"edited": "base", "edited.conflict": "12se", "rewritten": "base", "rewritten.conflict": "half",
		"large": "base", "large.conflict": large, "target": "base", "moved.conflict": "before the rename",
		"saved": "half and half", "unsynced": "base",
	})
}

func TestFenceKeepsOnlyWhatASyncHasMadeDurable(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.Hosts[0].MustWriteFile("claim", "base")
	claim := f.StartProcess(0).OpenFile("claim", os.O_RDWR)
	require.NoError(t, errors.Join(claim.Lock(e2e.ExclusiveFlock), claim.WriteAll([]byte("D"))))
	require.NoError(t, f.Hosts[0].OpenFile("claim", os.O_RDONLY).Sync())
	require.NoError(t, claim.WriteAll([]byte("STALE")))

	f.Cluster.Hosts[0].Pause()
	successor := f.Hosts[1].OpenFile("claim", os.O_RDWR)
	require.NoError(t, errors.Join(successor.Lock(e2e.ExclusiveFlock), successor.WriteAll([]byte("next"))))
	require.NoError(t, successor.Close())
	f.Cluster.Hosts[0].Resume()
	require.ErrorIs(t, claim.Close(), syscall.EIO)
	f.WaitForTree(e2e.Tree{"claim": "next", "claim.conflict": "Dase"})
}

// The end of the lease shows whether a gateway still has the durable writes.
func TestDurableWritesThatEndInAnotherWayLeaveNoCopy(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.RunPython(`
def write_durably(name):
    write_file(local + name, b"base")
    descriptor = os.open(local + name, os.O_RDWR | os.O_TRUNC)
    os.write(descriptor, name.encode())
    with open(local + name, "ab") as synced:
        os.fsync(synced)
    return descriptor

def write_and_die():
    write_durably("killed")
    os.kill(os.getpid(), 9)

removed, truncated = write_durably("removed"), write_durably("truncated")
os.unlink(local + "removed")
write_file(local + "truncated", b"new")
for descriptor in (removed, truncated):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.close(descriptor)
with open(remote + "truncated") as file:
    fcntl.flock(file, fcntl.LOCK_EX)
os.waitpid(start_process(write_and_die), 0)`)
	f.Hosts[0].MustWriteFile("marker", "base")
	f.Hosts[0].StartWrite("marker", rewriteFlags, "durable")
	require.NoError(t, f.Hosts[0].OpenFile("marker", os.O_RDONLY).Sync())
	f.WaitForTree(e2e.Tree{"truncated": "new", "killed": "base", "killed.conflict": "killed", "marker": "base"})

	f.Cluster.Hosts[0].Kill()
	f.Hosts = f.Hosts[1:]
	f.WaitForTree(e2e.Tree{
		"truncated": "new", "killed": "base", "killed.conflict": "killed",
		"marker": "base", "marker.conflict": "durable",
	})
}
