package fuse

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func startTakeoverCluster(t *testing.T) *e2e.Fixture {
	return e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
}

func requireLocked(f *e2e.Fixture, path string) {
	f.T.Helper()
	file := f.Hosts[1].OpenFile(path, os.O_RDONLY)
	require.ErrorIs(f.T, file.Lock(fileagent.Lock{Kind: fileagent.Flock, IsNonBlocking: true}), syscall.EAGAIN)
	require.NoError(f.T, file.Close())
}

func TestTakeoverKeepsDescriptorsWritesAndLocks(t *testing.T) {
	f := startTakeoverCluster(t)
	host, large := f.Hosts[0], e2e.GenerateContent(1, 9<<20)
	f.Hosts[1].RunScript("printf first > snapshot; printf old > edited; printf gone > removed; printf 0 > log")
	snapshot, removed := host.OpenFile("snapshot", os.O_RDONLY), host.OpenFile("removed", os.O_RDONLY)
	f.Hosts[1].MustWriteFile("snapshot", "second")
	require.NoError(t, host.Unlink("removed"))
	edited := host.OpenFile("edited", os.O_RDWR)
	require.NoError(t, errors.Join(edited.Lock(e2e.ExclusiveFlock), edited.WriteRange(0, []byte("n"))))
	created := host.StartWrite("created", os.O_WRONLY|os.O_CREATE|os.O_EXCL, large)
	preview := f.StartProcess(0).OpenFile("created", os.O_RDONLY)
	log := host.StartWrite("log", os.O_WRONLY|os.O_APPEND, "1")

	f.TakeOver()
	f.TakeOver("--cache-size=8MiB")

	f.WaitForOutput(f.Hosts[1], "cat log", "01") // The timer of an append needs no further call.
	f.Hosts[1].RequireContent("edited", "old")
	requireLocked(f, "edited")
	e2e.RequireHandleContent(t, snapshot, "first")
	e2e.RequireHandleContent(t, removed, "gone")
	require.NoError(t, errors.Join(edited.WriteRange(1, []byte("ew")), created.WriteAll([]byte("end"))))
	e2e.RequireHandleContent(t, preview, large+"end")
	require.NoError(t, errors.Join(log.WriteAll([]byte("2")), edited.Close(), created.Close(), log.Close()))
	require.NoError(t, f.Hosts[1].OpenFile("edited", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	f.WaitForTree(e2e.Tree{"snapshot": "second", "edited": "new", "created": large + "end", "log": "012"})
}

func TestTakeoverKeepsMappingsDirectoriesAndListings(t *testing.T) {
	f := startTakeoverCluster(t)
	f.Hosts[0].RunScript("mkdir work; cd work; printf old > mapped; mkdir many; touch many/{1..300}")
	script := f.StartSuspendedScript("cd work; " + e2e.FormatPython(`
mapping = mmap.mmap(os.open("mapped", os.O_RDWR), 0)
mapping[0:1] = b"n"
number, listing = os.stat("mapped").st_ino, os.scandir("many")
names = [next(listing).name]
suspend()
mapping[1:3] = b"ew"
mapping.flush()
names += [entry.name for entry in listing]
assert sorted(map(int, names)) == list(range(1, 301)), names
assert os.stat("mapped").st_ino == number
open("relative", "w").write("written")`))
	f.TakeOver()
	f.Hosts[1].RunScript("mv work moved")
	require.NoError(t, script.FinishScript())
	f.Hosts[1].RequireContent("moved/mapped", "new")
	f.Hosts[1].RequireContent("moved/relative", "written")
}

func TestTakeoverKeepsTheOrderOfBlockedLockRequests(t *testing.T) {
	f := startTakeoverCluster(t)
	f.Hosts[1].RunScript("touch doc")
	holder := f.Hosts[1].OpenFile("doc", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	var scripts sync.WaitGroup
	for index, host := range []int{0, 1, 0, 1} {
		scripts.Go(func() {
			_, err := f.Hosts[host].TryScript(fmt.Sprintf("flock doc sh -c 'printf %d >> order'", index))
			if err != nil {
				t.Error(err)
			}
		})
		f.WaitForLockWaiters(index + 1)
	}
	interrupted := exec.Command("flock", filepath.Join(f.Hosts[0].Directory, "doc"), "true")
	require.NoError(t, interrupted.Start())
	f.WaitForLockWaiters(5)

	f.TakeOver()
	f.TakeOver()

	require.NoError(t, interrupted.Process.Signal(syscall.SIGTERM))
	require.Error(t, interrupted.Wait())
	f.WaitForLockWaiters(4)
	require.NoError(t, holder.Close())
	scripts.Wait()
	f.Hosts[0].RequireContent("order", "0123")
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(e2e.ExclusiveFlock))
}

func TestTakeoverKeepsFencing(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=4s"}})
	_, secondDirectory := f.AddSecondMount()
	holder := f.StartProcess(0)
	holder.MustWriteFile("doc", "old")
	locked := holder.OpenFile("doc", os.O_RDWR)
	require.NoError(t, errors.Join(locked.Lock(e2e.ExclusiveFlock), locked.WriteRange(0, []byte("BAD"))))
	f.TakeOver()
	holder.MustWriteFile(filepath.Join(secondDirectory, "other"), "allowed")

	f.Cluster.Hosts[0].Pause()
	f.Hosts[1].RunScript("flock doc true")
	f.Cluster.Hosts[0].Resume()
	require.ErrorIs(t, locked.Sync(), syscall.EIO)
	f.Hosts[0].MustWriteFile("bystander", "new lease")
	f.TakeOver()

	require.ErrorIs(t, locked.Sync(), syscall.EIO)
	require.ErrorIs(t, holder.Unlink("bystander"), syscall.EIO)
	require.ErrorIs(t, holder.Unlink(filepath.Join(secondDirectory, "other")), syscall.EIO)
	require.ErrorIs(t, locked.Close(), syscall.EIO)
	f.WaitUntil(func() error { return holder.Unlink("bystander") })
	f.WaitForTree(e2e.Tree{"doc": "old", "other": "allowed"})
}

func TestTakeoverKeepsWhatAProcessHasRead(t *testing.T) {
	f := startTakeoverCluster(t)
	f.ImportObject("doc", "first")
	editor := f.StartProcess(0)
	editor.RequireContent("doc", "first")
	f.TakeOver()
	f.PutObject("doc", "second")
	f.WaitForOutput(f.Hosts[1], "cat doc", "second")
	editor.MustWriteFile("doc", "edit of first")
	f.WaitForTree(e2e.Tree{"doc": "edit of first", "doc.conflict": "second"})
}

func TestWriterThatIsKilledAfterATakeoverPublishesNothing(t *testing.T) {
	f := startTakeoverCluster(t)
	f.Hosts[0].MustWriteFile("doc", "old")
	writer := f.StartProcess(0)
	require.NoError(t, writer.OpenFile("doc", os.O_RDWR).StoreMapped([]byte("BAD")))
	f.TakeOver()
	require.NoError(t, writer.Kill())
	f.WaitForTree(e2e.Tree{"doc": "old", "doc.conflict": "BAD"})
}

func TestRefusedTakeoverLeavesTheMountRunning(t *testing.T) {
	f := startTakeoverCluster(t)
	mount := f.Cluster.Hosts[0]
	unsaved, processID := f.Hosts[0].StartWrite("doc", os.O_WRONLY|os.O_CREATE, "unsaved"), mount.PID()
	for expected, arguments := range map[string][]string{
		`--shared-opens is "true", and "false" in the running mount`: {"--shared-opens"},
		`--subdirectory is "other", and "" in the running mount`:     {"--subdirectory=other"},
		`the certificate's name is "h1", and "h0"`:                   {"--tls-dir", f.Cluster.Hosts[1].TLSDirectory},
		"expected standard or strict":                                {"--consistency=eventual"},
	} {
		require.ErrorContains(t, mount.TakeOver(t.Context(), arguments...), expected)
	}
	output, err := exec.Command(f.Cluster.Config.Binary, "mount", "--takeover", t.TempDir(),
		"--gateways", f.Cluster.Gateways[0].Address, "--tls-dir", mount.TLSDirectory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is not a duplexfs mount")

	require.Equal(t, processID, mount.PID())
	require.NoError(t, unsaved.Close())
	f.WaitForTree(e2e.Tree{"doc": "unsaved"})
}

func TestSuccessorDoesNotUseTheMountThatItTakesOver(t *testing.T) {
	f := startTakeoverCluster(t)
	mount, wrapperPath := f.Cluster.Hosts[0], filepath.Join(t.TempDir(), "wrapper")
	startAfter := func(script string) error {
		content := fmt.Sprintf("#!/bin/bash\nd=%s; %s; exec %s \"$@\"\n", f.Hosts[0].Directory, script,
			f.Cluster.Config.Binary)
		// A fork of this process that held the file open for writing would make its execution fail.
		require.NoError(t, exec.Command("bash", "-c", `printf %s "$1" > $0; chmod +x $0`, wrapperPath, content).Run())
		mount.Binary = wrapperPath
		return mount.TakeOver(t.Context())
	}
	require.ErrorContains(t, startAfter("cd $d"), "the working directory must not be on the mount")
	require.ErrorContains(t, startAfter("exec > $d/output"), "standard output must not be on the mount")
	require.NoError(t, startAfter("exec 9> $d/doc; flock 9"))
	f.Hosts[1].RunScript("flock doc true")
	f.Hosts[0].MustWriteFile("doc", "content")
}

func TestOtherUserCannotTakeOver(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := startTakeoverCluster(t)
	table, err := os.ReadFile("/proc/net/unix")
	require.NoError(t, err)
	stat, err := f.Hosts[0].Stat(".")
	require.NoError(t, err)
	_, suffix, isFound := strings.Cut(string(table), fmt.Sprintf("@duplexfs-takeover-%d-", stat.Dev))
	require.True(t, isFound)
	address := fmt.Sprintf("duplexfs-takeover-%d-%s", stat.Dev, strings.Fields(suffix)[0])
	readOffer := func(user int) string {
		return f.Hosts[0].RunScript(e2e.FormatPython(fmt.Sprintf(`
os.setuid(%d)
connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
connection.connect("\0%s")
print(connection.recv(65536).decode())`, user, address)))
	}
	require.Contains(t, readOffer(0), `"offer"`)
	require.Empty(t, readOffer(65534))
}

func TestTakeoverWaitsForARunningCall(t *testing.T) {
	f := startTakeoverCluster(t)
	mount := f.Cluster.Hosts[0]
	f.TakeOver("--consistency=strict")
	saved := f.Hosts[0].StartWrite("doc", os.O_WRONLY|os.O_CREATE, "content")
	release, result := f.HoldExports(""), make(chan error, 1)
	go func() { result <- saved.Close() }()
	f.WaitForHeldRequests(true)
	require.ErrorContains(t, mount.TakeOver(t.Context(), "--timeout=3s"), "the mount was busy at each attempt")
	release()
	f.TakeOver()
	require.NoError(t, <-result)
	f.WaitForTree(e2e.Tree{"doc": "content"})
}

func TestTakeoverThatIsKilledLosesNoSavedByte(t *testing.T) {
	t.Parallel()
	binary := devclustertest.BuildBinary(t, "-tags", "failpoint")
	for step, expected := range map[failpoint.Step]struct{ isPredecessorKilled, isReplaced, survives bool }{
		failpoint.TakeoverSuspended: {isPredecessorKilled: true},
		failpoint.TakeoverSent:      {isPredecessorKilled: true, isReplaced: true, survives: true},
		failpoint.TakeoverCommitted: {isPredecessorKilled: true, isReplaced: true, survives: true},
		failpoint.TakeoverReceived:  {survives: true},
		failpoint.TakeoverAccepted:  {},
	} {
		t.Run(string(step), func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=4s"}})
			mount := f.Cluster.Hosts[0]
			mount.Binary, mount.Env = binary, []string{"DUPLEXFS_FAILPOINT=" + string(step)}
			if expected.isPredecessorKilled {
				f.TakeOver()
				mount.Env = nil
			}
			file := f.Hosts[0].StartWrite("doc", os.O_RDWR|os.O_CREATE, "saved")
			require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Sync(), file.WriteAll([]byte(", unsaved"))))

			err := mount.TakeOver(t.Context())
			require.Equal(t, expected.isReplaced, err == nil, "%v", err)

			content := "saved"
			if expected.survives {
				requireLocked(f, "doc")
				require.NoError(t, file.Close())
				content += ", unsaved"
			} else {
				// The kernel fails a request that is queued at the end of the connection with ECONNABORTED.
				var errno syscall.Errno
				require.ErrorAs(t, file.Sync(), &errno)
				require.Contains(t, []syscall.Errno{syscall.ECONNABORTED, syscall.ENOTCONN}, errno)
				require.ErrorIs(t, file.Sync(), syscall.ENOTCONN)
				mount.Env = nil
				require.NoError(t, mount.Restart(t.Context()))
				f.Hosts[0] = f.StartProcess(0)
			}
			f.Hosts[1].RunScript("flock doc true")
			f.WaitForTree(e2e.Tree{"doc": content})
		})
	}
}

func TestProgramsSeeNoErrorDuringRepeatedTakeovers(t *testing.T) {
	f := startTakeoverCluster(t)
	f.RunProgramsDuring(func() {
		for range 20 {
			f.TakeOver()
		}
	})
}
